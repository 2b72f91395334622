#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/catch_up/checkpoint.h"
#include "replication/catch_up/deferred_image.h"
#include "replication/catch_up/disk_image.h"
#include "replication/catch_up/extra_session_exchange.h"
#include "replication/catch_up/poller.h"
#include "replication/catch_up/snapshot_donor.h"
#include "replication/catch_up/table_scanner.h"
#include "replication/core/core.h"
#include "replication/health/health_monitor.h"
#include "replication/primary.h"
#include "replication/replica.h"
#include "replication/requests/drain.h"
#include "replication/requests/request_client.h"
#include "replication/rules/rule_runner.h"
#include "replication/sessions/insert_queue.h"
#include "replication/sessions/observer.h"
#include "replication/unready_diagnosis.h"
#include "replication/views/roster_discovery.h"
#include "replication/views/view_change_initiator.h"
#include "replication/views/view_change_responder.h"

namespace seawall::replication {

/// The sub-protocols of one replica, the routing of messages to them, and the order in which they run.
struct Replica::Parts {
  Parts(ReplicaOptions options, SessionTable& table, Environment& environment, Instant now)
      : core(std::move(options), table, environment, now) {}

  /// Starts the handling of an input.
  void advance_to(Instant now);
  void receive(NodeId source, ByteView encoded);
  void advance_protocols();

  Core core;
  StreamServer stream_server{core};
  SnapshotDonor snapshot_donor{core};
  SnapshotLoader snapshot_loader{core};
  DeferredImage deferred_image{core, snapshot_loader};
  ExtraSessionExchange extra_sessions{core};
  Subscriber subscriber{core, snapshot_loader};
  Poller poller{core, stream_server, subscriber};
  MirrorMonitor mirror_monitor{core};
  HealthMonitor health{core, mirror_monitor};
  RosterDiscovery roster_discovery{core};
  ViewChangeResponder view_change_responder{core};
  ViewChangeInitiator view_change_initiator{core, subscriber, snapshot_loader};
  RuleLibrary rule_library{core};
  RuleRunner rule_runner{core, rule_library};
  Observer observer{core};
  InsertQueue inserts{core};
  RequestClient request_client{core, rule_library};
  Drain drain{core, request_client};
  TableScanner scanner{core};
  ImageReader image_reader{core};
  ImageWriter image_writer{core};
  UnreadyDiagnosis diagnosis{core, health, snapshot_loader, subscriber, rule_runner};
  std::optional<Primary> primary;

  CheckpointEncoder checkpoint_encoder{core};
  bool is_started = false;
  bool is_under_pressure = false;
  std::vector<RequestId> recovery_requests;
  Instant recovery_deadline = kNever;

 private:
  void dispatch(NodeId source, const Message& message, ByteView encoded);
  void handle_reply(NodeId source, const Reply& reply);
  /// Returns the primary's role, which ends here if the view or the table that it rests on has.
  Primary* find_primary_role();
  void update_pressure();
  void complete_recovery_requests();

  Instant rejection_time_ = kNever;
};

}  // namespace seawall::replication

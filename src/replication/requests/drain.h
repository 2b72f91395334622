#pragma once

#include <optional>
#include <vector>

#include "replication/core/core.h"
#include "replication/model/stop_decision.h"
#include "replication/requests/replacement_monitor.h"
#include "replication/requests/request_client.h"

namespace seawall::replication {

/// A graceful stop: ask the primary, signal `down`, hand over, report the unreported hits and leave the membership.
///
/// Invariant: a drain loses no packet and no refresh. The primary agrees only if a quorum and a routed replacement
/// remain. The host stops its workers after the routers have moved, and the node asks to leave only when the table
/// covers every hit up to that instant. Its leaving therefore starts no hold.
class Drain {
 public:
  Drain(Core& core, RequestClient& client);

  void start(RequestId request, bool is_forced, DrainPurpose purpose);
  void announce_shutdown(RequestId request);
  void start_shutdown(RequestId request);
  void finish(RequestId request);
  void cancel();
  /// Every hit before `flush_point` is covered by the replicated table.
  void advance_drain(Instant flush_point);
  /// Returns true on a draining filter if a router that used it has no other filter left.
  [[nodiscard]] bool have_replacements_failed() const;
  [[nodiscard]] bool are_replacements_missing() const { return replacements_ && replacements_->are_missing(); }
  [[nodiscard]] bool are_replacements_unknown() const { return replacements_ && replacements_->are_unknown(); }
  /// See Replica::update_standby.
  bool update_standby();

 private:
  void set_stopping(bool is_stopping);
  void begin_draining(RequestId request);
  void complete_all(std::vector<RequestId>& requests, const RequestResult& result);

  Environment& environment_;
  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  LocalState& local_;
  Outbox& outbox_;
  RequestClient& client_;
  uint64_t cancel_count_ = 0;
  std::vector<RequestId> announcing_;
  Instant announcement_time_ = kNever;
  std::vector<RequestId> starting_;
  Instant start_time_ = kNever;
  std::vector<RequestId> finishing_;
  /// When the workers stopped.
  Instant finish_time_ = kNever;
  Instant leader_time_ = kNever;
  /// Set while this node is a draining filter.
  std::optional<ReplacementMonitor> replacements_;
};

}  // namespace seawall::replication

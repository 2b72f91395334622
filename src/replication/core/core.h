#pragma once

#include "replication/core/clock.h"
#include "replication/core/local_state.h"
#include "replication/core/outbox.h"
#include "replication/core/peer_table.h"
#include "replication/core/view_state.h"
#include "replication/model/options.h"
#include "replication/store/store.h"

namespace seawall::replication {

/// Owns the objects that several sub-protocols use. Only their constructors take it: each keeps references to the
/// objects that it needs, const where it only reads, so its members show all that it can see and change.
struct Core {
  Core(ReplicaOptions replica_options, SessionTable& session_table, Environment& host, Instant now)
      : options(std::move(replica_options)), table(session_table), environment(host), clock(now) {
    local.summary.incarnation = environment.draw_token();
    local.bootstrap_deadline = options.bootstrap_deadline;
    local.stored_last_insert = options.stored_last_insert;
    local.report.max_sessions = options.max_sessions;
  }

  const ReplicaOptions options;
  SessionTable& table;
  Environment& environment;
  Counters counters;
  Clock clock;
  Store store{options, table, environment, counters};
  PeerTable peers{clock, options.id, options.roster};
  ViewState view{clock, peers, store, environment};
  LocalState local{clock, peers, store, view};
  Outbox outbox{options.id, clock, environment, counters};
};

}  // namespace seawall::replication

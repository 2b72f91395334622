#pragma once

#include <array>

#include "session/table.h"
#include "tests/simulation/scenario.h"

namespace seawall::simulation {

/// Returns the key, class and proof level of session `index`. A fifth of the sessions are IPv6.
SessionEntry make_session_entry(size_t index);
/// Gives `entry` the class that make_session_entry has for its key.
void restore_timeout_class(SessionEntry& entry);
/// Returns a session that only fills the table. Samples leave it out.
SessionEntry make_background_entry(uint32_t number);

/// The content of a node's table, read entry by entry, so that no check depends on the product's digest.
struct TableSample {
  SessionMask live;
  /// Live, dirty or unconfirmed: what a filter forwards.
  SessionMask visible;
  SessionMask dirty;
  /// Meaningful for live sessions only.
  std::array<SessionValue, kSessionCount> values{};
  /// An entry that no session has, by key or class.
  bool has_foreign_entry = false;
  Tick tick;
};

TableSample take_table_sample(const SessionTable& table);

}  // namespace seawall::simulation

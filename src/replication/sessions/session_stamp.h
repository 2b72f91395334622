#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/keyed_hash.h"
#include "replication/model/state.h"
#include "replication/model/timing.h"

// How the primary chooses the value that it appends for a key. The choice depends only on the key, the tick and the
// timeouts, so an upgrade of the proof wins against a refresh that was stamped under the same state.
//
// Invariant: no value gives a live session a class with a shorter timeout.
namespace seawall::replication {

/// Spreads keys evenly. It need not resist an attacker.
inline uint64_t mix_key(const SessionKey& key) {
  return (key.remote.low ^ key.remote.high ^ key.server.low << 17 ^ uint64_t{key.remote_port} << 40 ^
          uint64_t{key.server_port} << 48 ^ uint64_t{static_cast<uint8_t>(key.transport)} << 33) *
         0x9e3779b97f4a7c15;
}

template <typename T>
T& select_by_key(std::vector<T>& values, const SessionKey& key) {
  return values[reduce_to_range(mix_key(key), values.size())];
}

/// The extension varies by key, so that the refreshes of sessions that start together drift apart.
inline Tick compute_active_until(const ReplicatedState& state, uint64_t key_hash, uint8_t timeout_class) {
  const auto offset =
      static_cast<int32_t>(reduce_to_range(key_hash, kExtensionPerMilleMax - kExtensionPerMilleMin + 1));
  const int32_t extension =
      compute_extension_ticks(state.timeouts.at(timeout_class).next_ticks, kExtensionPerMilleMin + offset);
  return state.clock.tick + kFilterMarginTicks + extension;
}

inline Tick compute_active_until(const ReplicatedState& state, const SessionKey& key, uint8_t timeout_class) {
  return compute_active_until(state, mix_key(key), timeout_class);
}

/// Appends the refresh or upgrade of a session to `accepted`, unless its `stored` value covers `submitted`. The session
/// keeps its timeout class.
inline void extend_existing(const ReplicatedState& state, const SessionEntry& submitted, const SessionValue& stored,
                            std::vector<SessionEntry>& accepted) {
  if (submitted.value.proof <= stored.proof && stored.active_until >= state.clock.tick + kTrackerMarginTicks) return;
  const Tick active_until =
      std::max(stored.active_until, compute_active_until(state, submitted.key, stored.timeout_class));
  accepted.push_back(
      {submitted.key, {active_until, std::max(submitted.value.proof, stored.proof), stored.timeout_class}});
}

/// Appends the shortest refresh that covers the hits of every node until now, unless the `stored` value covers them.
inline void cover_without_extension(const ReplicatedState& state, const SessionKey& key, const SessionValue& stored,
                                    std::vector<SessionEntry>& accepted) {
  const Tick active_until = state.clock.tick + kTrackerMarginTicks;
  if (stored.active_until < active_until) accepted.push_back({key, {active_until, stored.proof, stored.timeout_class}});
}

/// Like extend_existing, but the session also moves to the class of `submitted`, unless that has a shorter timeout.
/// While the old class has a pending decrease, its former timeout still applies to the packets so far.
inline void update_adopted(const ReplicatedState& state, const SessionEntry& submitted, const SessionValue& stored,
                           std::vector<SessionEntry>& accepted) {
  const uint8_t new_class = submitted.value.timeout_class;
  const ClassTimeout& old_timeout = state.timeouts.at(stored.timeout_class);
  const int32_t new_ticks = state.timeouts.at(new_class).next_ticks;
  if (new_class == stored.timeout_class || new_ticks < old_timeout.next_ticks) {
    return extend_existing(state, submitted, stored, accepted);
  }
  // A refresh has the class that its reporter knew, so this value must also exceed any such stamp of the next ticks.
  // `new_ticks` does not count toward the old timeout, because a later rule set can lower it before that has passed.
  const Tick tick_min =
      state.clock.tick + kFilterMarginTicks + kTrackerMarginTicks +
      (new_ticks < old_timeout.ticks ? old_timeout.ticks : compute_extension_ticks(old_timeout.next_ticks));
  const Tick active_until =
      std::max({stored.active_until + 1, tick_min, compute_active_until(state, submitted.key, new_class)});
  accepted.push_back({submitted.key, {active_until, std::max(submitted.value.proof, stored.proof), new_class}});
}

/// For a flow or a hit that a node reports. Only a higher proof can bring another class.
inline void update_existing(const ReplicatedState& state, const SessionEntry& submitted, const SessionValue& stored,
                            std::vector<SessionEntry>& accepted) {
  if (submitted.value.proof > stored.proof) return update_adopted(state, submitted, stored, accepted);
  extend_existing(state, submitted, stored, accepted);
}

}  // namespace seawall::replication

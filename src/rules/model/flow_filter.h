/// A Bloom filter of flows. Rule sets and backups store it, so its hashes must never change.
#pragma once

#include <span>

#include "base/bytes.h"
#include "session/key.h"

namespace seawall::rules {

uint64_t hash_flow(const SessionKey& key);

/// Takes 2 bytes per flow, and contains any other flow with a probability below 0.1%. It is empty without flows.
Bytes make_flow_filter(std::span<const uint64_t> flow_hashes);
/// Adds `flow_hashes` to `filter`. Returns false and changes nothing if over a quarter of its bits could then be set.
bool extend_flow_filter(Bytes& filter, std::span<const uint64_t> flow_hashes);
/// Returns a filter of at least `size_min` bytes and 4 bytes per flow, whose spare bits extend_flow_filter can use.
Bytes make_extensible_flow_filter(std::span<const uint64_t> flow_hashes, size_t size_min);
/// Returns a filter that contains every flow.
inline Bytes make_full_flow_filter() { return {UINT8_MAX}; }
/// Returns a filter that contains every flow, and stands for a scan that has not been recorded yet.
inline Bytes make_pending_flow_filter() { return {UINT8_MAX, UINT8_MAX}; }
bool may_contain_flow(ByteView filter, uint64_t flow_hash);

}  // namespace seawall::rules

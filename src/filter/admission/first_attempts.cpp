// The part of FlowAdmission that decides the bulk of a flood from the RefusalCache, without parsing it.
#include "filter/admission/flow_admission.h"
#include "filter/overload/answered_syns.h"

namespace seawall::filter {
namespace {

/// Gives each of `indexes` that is in `cache` its reason, and appends it to `syns` or `others`. The rest go to the
/// batch's misses.
template <bool IsIpv6>
[[gnu::flatten, gnu::noinline]] void find_refusals(PacketBatch& batch, std::span<const uint16_t> indexes,
                                                   const RefusalCache& cache, const FlowCache& flow_cache,
                                                   IndexList& syns, IndexList& others) {
  uint16_t* syn_end = syns.get_end();
  uint16_t* other_end = others.get_end();
  for (const size_t index : indexes) flow_cache.locate_flow(batch.keys[index].hash).prefetch();
  for (const size_t index : indexes) {
    const size_t syn_count = to_opaque_count((batch.headers[index].kind & (kTcpSyn | kTcpAck)) == kTcpSyn);
    if (!cache.try_find_reason<IsIpv6>(batch, index, batch.verdicts[index].reason)) [[unlikely]] {
      batch.misses.append(index);
      continue;
    }
    *syn_end = *other_end = static_cast<uint16_t>(index);
    syn_end += syn_count;
    other_end += 1 - syn_count;
  }
  syns.set_end(syn_end);
  others.set_end(other_end);
}

/// Records `attempts`, and calls `visit(index)` for each. Those of a known flow go to the batch's misses instead.
template <typename Visit>
[[gnu::flatten, gnu::noinline]] void record_first_attempts(PacketBatch& batch, const IndexList& attempts,
                                                           const FlowCache& flow_cache, FlowCache::Time now,
                                                           Visit visit) {
  for (const size_t index : attempts) {
    if (flow_cache.locate_flow(batch.keys[index].hash).try_record_first_attempt(now)) [[likely]] {
      visit(index);
    } else {
      batch.misses.append(index);
    }
  }
}

}  // namespace

template <bool IsIpv6>
void FlowAdmission::refuse_first_attempts(PacketBatch& batch, std::span<const uint16_t> indexes) {
  // Below the quota of look-ups, a first attempt may still pass by its address.
  if (!has_look_up_shortage_ || refusal_cache_.is_empty()) {
    batch.misses.append(indexes);
    return;
  }
  const size_t initial_miss_count = batch.misses.size();
  IndexList syns;
  IndexList others;
  find_refusals<IsIpv6>(batch, indexes, refusal_cache_, state_.flow_cache, syns, others);
  if (!syns.empty() && !state_.unused_answers.is_empty(cache_time_)) {
    bool has_answer = false;
    visit_answered_syns(state_, batch, syns, cache_time_, [&](size_t index) {
      batch.verdicts[index] = {};
      has_answer = true;
    });
    if (has_answer) syns.move_if(batch.misses, [&](size_t index) { return batch.verdicts[index] == Verdict{}; });
  }
  record_first_attempts(batch, others, state_.flow_cache, cache_time_, [](size_t /*index*/) {});
  record_first_attempts(batch, syns, state_.flow_cache, cache_time_, [&](size_t index) {
    Reason& reason = batch.verdicts[index].reason;
    if (reason == Reason::kChallenged) reason = refusal_cache_.charge_challenge<IsIpv6>(batch, index, charger_);
  });
  candidate_count_ += static_cast<int64_t>(indexes.size() - (batch.misses.size() - initial_miss_count));
}

template void FlowAdmission::refuse_first_attempts<false>(PacketBatch& batch, std::span<const uint16_t> indexes);
template void FlowAdmission::refuse_first_attempts<true>(PacketBatch& batch, std::span<const uint16_t> indexes);

}  // namespace seawall::filter

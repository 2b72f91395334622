#include "filter/filter.h"

#include <algorithm>

#include "base/branchless.h"
#include "filter/overload/answered_syns.h"
#include "filter/prefix_finder.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

/// The packets of one batch that the RefusalCache refuses, unless their flow or address is known.
struct Attempts {
  /// Gives each of `indexes` that is in `cache` its reason and appends it. The others go to the batch's misses.
  template <bool IsIpv6>
  [[gnu::flatten, gnu::noinline]] void add_packets(PacketBatch& batch, const IndexList& indexes,
                                                   const RefusalCache& cache, const FlowCache& flow_cache) {
    uint16_t* attempt_end = packets.get_end();
    uint16_t* syn_end = syns.get_end();
    for (const size_t index : indexes) {
      const std::optional<Reason> reason = cache.find_reason<IsIpv6>(batch, index);
      if (!reason) [[unlikely]] {
        batch.misses.append(index);
        continue;
      }
      flow_cache.locate_flow(batch.keys[index].hash).prefetch();
      batch.verdicts[index].reason = *reason;
      *attempt_end++ = *syn_end = static_cast<uint16_t>(index);
      syn_end += to_opaque_count((batch.headers[index].kind & (kTcpSyn | kTcpAck)) == kTcpSyn);
    }
    packets.set_end(attempt_end);
    syns.set_end(syn_end);
  }

  IndexList packets;
  IndexList syns;  ///< Among them.
};

}  // namespace

std::span<const Verdict> Filter::classify_batch(std::span<const ByteView> datagrams, const BatchContext& context) {
  static const rules::HeaderScreen kEmptyScreen;
  begin_batch(context);
  batch_.read_datagrams(datagrams, state_.table.get_key_hash(),
                        context.rules == nullptr ? kEmptyScreen : context.rules->get_header_screen());
  batch_.look_up_sessions(state_.table,
                          context.observer_mode);  // In bypass too: the packets keep their sessions alive.
  const std::span<Verdict> verdicts(batch_.verdicts.data(), datagrams.size());
  if (context.local_bypass) {
    std::ranges::fill(verdicts, Verdict{Reason::kLocalBypass});
  } else if (context.rules == nullptr) {
    std::ranges::fill(verdicts, Verdict{Reason::kNoRuleSet});  // A block rule may override any session.
  } else {
    const rules::RuleSet& rules = *context.rules;
    if (shedder_ && context.overload_level != OverloadLevel::kNone) shedder_->shed_misses(context);
    block_sessions(rules);
    cap_sessions(rules);
    AdmissibleMisses admissible;
    IndexList unscreened;
    screen_misses(batch_, rules, rule_counters_, admissible, unscreened);
    if (!unscreened.empty()) match_rules(unscreened, context, admissible);
    refuse_first_attempts(admissible, context);
    if (!batch_.misses.empty()) admit_packets(rules);
  }
  if (batch_.has_fragments) return hold_fragments(context);
  result_datagrams_ = datagrams;
  result_keys_ = batch_.keys.data();
  result_headers_ = batch_.headers.data();
  finish_batch(verdicts);
  return verdicts;
}

void Filter::begin_batch(const BatchContext& context) {
  challenged_indexes_.clear();
  admission_.clear_new_flows();
  if (context.local_bypass || context.rules == nullptr) return;
  limiter_.begin_batch(context.now, context.filters_in_use, context.share_start);
  admission_.begin_batch(context);
  session_cap_.begin_batch(context);
  rule_counters_.select_rules(*context.rules);
}

[[gnu::noinline]] void Filter::cap_sessions(const rules::RuleSet& rules) {
  const IndexList& hits = batch_.hits;
  IndexList samples;
  cap_countdown_.visit_selected(hits.size(), [&](size_t position) { samples.append(hits[position]); });
  const auto cap_session = [&](size_t index, bool is_sampled) __attribute__((noinline)) {
    if (batch_.headers[index].fragment != Fragment::kNone) return;  // charge_group charges its whole datagram.
    Packet packet;  // NOLINT(*-member-init): the parser sets every member
    parse_datagram(batch_.datagrams[index], packet);
    const SessionPackets session{batch_.keys[index].hash, batch_.lookup_results[index].proof, packet.destination_port};
    if (session_cap_.try_charge_packets(packet, session, is_sampled)) return;
    batch_.verdicts[index] = apply_mode({Reason::kSessionCap}, rules.find_prefix(packet.destination));
  };
  if (!session_cap_.has_suspects()) {
    for (const size_t index : samples) cap_session(index, true);
    return;
  }
  const RateMeter& meter = state_.rate_meter;
#pragma GCC unroll 4
  for (const size_t index : hits) meter.prefetch_tags(batch_.keys[index].hash);
  *samples.get_end() = UINT16_MAX;
  const uint16_t* next_sample = samples.begin();
  for (const size_t index : hits) {
    if (index == *next_sample) [[unlikely]] {
      cap_session(*next_sample++, true);
    } else if (meter.is_metered(batch_.keys[index].hash)) [[unlikely]] {
      cap_session(index, false);
    }
  }
}

[[gnu::noinline]] void Filter::refuse_first_attempts(const AdmissibleMisses& admissible, const BatchContext& context) {
  IndexList& misses = batch_.misses;
  misses.clear();
  const RefusalCache* cache = admission_.find_refusal_cache();
  if (cache == nullptr) {
    misses.append(admissible.ipv4);
    misses.append(admissible.ipv6);
    return;
  }
  const FlowCache& flow_cache = state_.flow_cache;
  const FlowCache::Time time = FlowCache::to_time(context.now);
  Attempts attempts;
  attempts.add_packets<false>(batch_, admissible.ipv4, *cache, flow_cache);
  attempts.add_packets<true>(batch_, admissible.ipv6, *cache, flow_cache);
  if (!state_.unused_answers.is_empty(time)) {
    bool has_answer = false;
    visit_answered_syns(state_, batch_, attempts.syns, time, [&](size_t index) {
      batch_.verdicts[index] = {};
      has_answer = true;
    });
    if (has_answer)
      attempts.packets.move_if(misses, [this](size_t index) { return batch_.verdicts[index] == Verdict{}; });
  }
  for (const size_t index : attempts.packets) {
    if (!flow_cache.locate_flow(batch_.keys[index].hash).try_record_first_attempt(time)) [[unlikely]] {
      misses.append(index);  // Admission replaces its verdict.
    }
  }
  admission_.count_skipped_candidates(admissible.ipv4.size() + admissible.ipv6.size() - misses.size());
  if (context.rules->is_enforced_everywhere()) return;
  for (const size_t index : attempts.packets) {
    batch_.verdicts[index] =
        apply_mode(batch_.verdicts[index], context.rules->find_prefix(batch_.get_addresses(index).second));
  }
}

[[gnu::flatten, gnu::noinline]] void Filter::admit_packets(const rules::RuleSet& rules) {
  const IndexList& misses = batch_.misses;
  const PrefixFinder prefix_finder(rules, batch_, misses);
  for (size_t position = 0; position < misses.size(); ++position) {
    PacketState& packet = packets_[position];
    parse_datagram(batch_.datagrams[misses[position]], packet);
    packet.prefix = prefix_finder.find_prefix(packet.destination);
  }
  for (const PacketState& packet : std::span(packets_.data(), misses.size())) {
    rules.prefetch_server(*packet.prefix, packet.destination);
  }
  const std::span<Candidate> candidates(candidates_.data(), misses.size());
  for (size_t position = 0; position < candidates.size(); ++position) {
    const PacketState& packet = packets_[position];
    candidates[position].packet = &packet;
    candidates[position].server = rules.find_server(*packet.prefix, packet.destination);
    candidates[position].flow_hash = batch_.keys[misses[position]].hash;
  }
  admission_.classify_candidates(candidates);
  uint16_t* challenged_end = challenged_indexes_.get_end();
  for (size_t position = 0; position < candidates.size(); ++position) {
    const Verdict verdict = apply_mode({candidates[position].reason}, packets_[position].prefix);
    batch_.verdicts[misses[position]] = verdict;
    *challenged_end = misses[position];
    challenged_end += to_opaque_count(verdict == Verdict{Reason::kChallenged});
  }
  challenged_indexes_.set_end(challenged_end);
}

[[gnu::noinline]] void Filter::finish_batch(std::span<const Verdict> verdicts) {
  if (forwarded_indexes_.size() <= verdicts.size()) forwarded_indexes_.resize(2 * verdicts.size() + 1);
  // Equal verdicts follow each other, so their sums in memory would wait for each other. One word halves that chain.
  constexpr uint64_t kOnePacket = uint64_t{1} << 32;  // Above the bytes of a batch.
  std::array<uint64_t, 2 * kReasons.size()> sums{};
  const PacketHeader* const headers = result_headers_;
  uint32_t* forwarded_end = forwarded_indexes_.data();
#pragma GCC unroll 2
  for (size_t index = 0; index < verdicts.size(); ++index) {
    const Verdict verdict = verdicts[index];
    sums[2 * static_cast<size_t>(verdict.reason) + static_cast<size_t>(verdict.is_observed)] +=
        kOnePacket + headers[index].ip_length;
    *forwarded_end = static_cast<uint32_t>(index);
    forwarded_end += static_cast<size_t>(verdict.is_forwarded());
  }
  forwarded_count_ = forwarded_end - forwarded_indexes_.data();
  for (size_t index = 0; index < sums.size(); ++index) {
    if (sums[index] == 0) continue;
    verdict_counters_.add({static_cast<Reason>(index / 2), index % 2 == 1}, sums[index] / kOnePacket,
                          sums[index] % kOnePacket);
  }
}

Packet Filter::get_packet(size_t index) const {
  Packet packet{};
  parse_datagram(result_datagrams_[index], packet);
  return packet;
}

std::span<uint8_t> Filter::rewrite_as_challenge(std::span<uint8_t> datagram) {
  Packet syn{};
  parse_datagram(datagram, syn);
  const auto ip_offset = static_cast<size_t>(syn.ip_header - datagram.data());
  const size_t size = state_.challenge.write_challenge(syn, admission_.get_tick(), datagram.subspan(ip_offset));
  return datagram.first(ip_offset + size);
}

}  // namespace seawall::filter

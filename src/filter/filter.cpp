#include "filter/filter.h"

#include <algorithm>
#include <bit>

#include "base/branchless.h"
#include "filter/index_groups.h"
#include "filter/prefix_finder.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

struct DispositionBits {
  unsigned forwarded;
  unsigned challenged;
};

/// Returns a bit for each of kIndexGroupSize `verdicts` that has the disposition.
DispositionBits find_dispositions(const Verdict* verdicts) {
  static_assert(sizeof(Verdict) == 4 && offsetof(Verdict, reason) == 0 && offsetof(Verdict, is_observed) == 1);
  const auto load_half = [verdicts](size_t offset) {
    const __m128i words = _mm_loadu_si128(reinterpret_cast<const __m128i*>(verdicts + offset));
    return _mm_and_si128(words, _mm_set1_epi32(UINT16_MAX));
  };
  const __m128i codes = _mm_packus_epi32(load_half(0), load_half(kIndexGroupSize / 2));
  const __m128i challenged = _mm_set1_epi16(static_cast<int16_t>(Reason::kChallenged));
  const __m128i is_observed = _mm_cmpgt_epi16(codes, _mm_set1_epi16(UINT8_MAX));
  const unsigned bits = _mm_movemask_epi8(_mm_packs_epi16(_mm_or_si128(_mm_cmplt_epi16(codes, challenged), is_observed),
                                                          _mm_cmpeq_epi16(codes, challenged)));
  return {bits & UINT8_MAX, bits >> kIndexGroupSize};
}

}  // namespace

std::span<const Verdict> Filter::classify_batch(std::span<const ByteView> datagrams, const BatchContext& context) {
  static const rules::HeaderScreen kEmptyScreen;
  begin_batch(context);
  batch_.read_datagrams(datagrams, state_.table.get_key_hash(),
                        context.rules == nullptr ? kEmptyScreen : context.rules->get_header_screen());
  batch_.look_up_sessions(session_cache_,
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
    if (rules.get_customer_rules() != nullptr) customer_screen_.screen_hits(context);
    cap_sessions(rules);
    if (batch_.has_portless_packets) remove_unmatchable_misses(rules);
    AdmissibleMisses admissible;
    IndexList unscreened;
    screen_misses(batch_, rules, rule_counters_, state_.source_gate, context.now, admissible, unscreened);
    if (!unscreened.empty()) match_rules(unscreened, context, admissible);
    if (rules.get_customer_rules() != nullptr) customer_screen_.screen_allowed_packets(unscreened);
    admit_misses(admissible, rules);
  }
  if (batch_.has_fragments) return hold_fragments(context);
  result_datagrams_ = datagrams;
  result_keys_ = batch_.keys.data();
  result_headers_ = batch_.headers.data();
  finish_batch(verdicts);
  return verdicts;
}

void Filter::begin_batch(const BatchContext& context) {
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

void Filter::admit_misses(const AdmissibleMisses& admissible, const rules::RuleSet& rules) {
  // In parts, so that the first packets of a flood renew an expired refusal for the rest of the batch.
  constexpr size_t kPartSize = 128;
  constexpr size_t kCandidateCountMin = 64;
  batch_.misses.clear();
  for (const IndexList* indexes : {&admissible.ipv4, &admissible.ipv6}) {
    for (size_t first = 0; first < indexes->size(); first += kPartSize) {
      const std::span part(indexes->begin() + first, std::min(kPartSize, indexes->size() - first));
      if (indexes == &admissible.ipv4) {
        admission_.refuse_first_attempts<false>(batch_, part);
      } else {
        admission_.refuse_first_attempts<true>(batch_, part);
      }
      if (batch_.misses.size() >= kCandidateCountMin) admit_packets(rules);
    }
  }
  if (!batch_.misses.empty()) admit_packets(rules);
  if (rules.is_enforced_everywhere()) return;
  for (const IndexList* indexes : {&admissible.ipv4, &admissible.ipv6}) {
    const PrefixFinder prefix_finder(rules, batch_, *indexes);
    for (const size_t index : *indexes) {
      batch_.verdicts[index] =
          apply_mode(batch_.verdicts[index], prefix_finder.find_prefix(batch_.get_addresses(index).second));
    }
  }
}

[[gnu::flatten, gnu::noinline]] void Filter::admit_packets(const rules::RuleSet& rules) {
  if (rules.get_customer_rules() != nullptr) customer_screen_.screen_misses();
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
  get_query_responder().prepend_link_headers(
      [&](const Packet& query) { return batch_.datagrams[misses[&get_state(query) - packets_.data()]]; });
  for (size_t position = 0; position < candidates.size(); ++position) {
    batch_.verdicts[misses[position]] = {candidates[position].reason};
  }
  batch_.misses.clear();
}

[[gnu::noinline]] void Filter::finish_batch(std::span<const Verdict> verdicts) {
  if (forwarded_indexes_.size() <= verdicts.size()) {
    forwarded_indexes_.resize(2 * verdicts.size() + 1);
    challenged_indexes_.resize(forwarded_indexes_.size());
  }
  // Equal verdicts follow each other, so their sums in memory would wait for each other. One word for packets and bytes
  // halves that chain, and so does a second array for the odd indexes.
  constexpr uint64_t kOnePacket = uint64_t{1} << 32;  // Above the bytes of a batch.
  using Sums = std::array<uint64_t, 2 * kReasons.size()>;
  Sums sums{};
  Sums odd_sums{};
  const PacketHeader* const headers = result_headers_;
  uint32_t* forwarded_end = forwarded_indexes_.data();
  uint32_t* challenged_end = challenged_indexes_.data();
  const auto add_packet = [&](size_t index, Sums& target) __attribute__((always_inline)) {
    const Verdict& verdict = verdicts[index];
    target[2 * static_cast<size_t>(verdict.reason) + static_cast<size_t>(verdict.is_observed)] +=
        kOnePacket + headers[index].ip_length;
  };
  size_t first = 0;
  for (; first + kIndexGroupSize <= verdicts.size(); first += kIndexGroupSize) {
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kIndexGroupSize; ++offset) {
      add_packet(first + offset, offset % 2 == 0 ? sums : odd_sums);
    }
    const DispositionBits bits = find_dispositions(&verdicts[first]);
    store_indexes(first, bits.forwarded, forwarded_end);
    forwarded_end += std::popcount(bits.forwarded);
    store_indexes(first, bits.challenged, challenged_end);
    challenged_end += std::popcount(bits.challenged);
  }
  for (size_t index = first; index < verdicts.size(); ++index) {
    add_packet(index, sums);
    *forwarded_end = *challenged_end = static_cast<uint32_t>(index);
    forwarded_end += to_opaque_count(verdicts[index].is_forwarded());
    challenged_end += to_opaque_count(verdicts[index].get_disposition() == Disposition::kChallenge);
  }
  std::ranges::transform(sums, odd_sums, sums.begin(), std::plus());
  forwarded_count_ = forwarded_end - forwarded_indexes_.data();
  challenged_count_ = challenged_end - challenged_indexes_.data();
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
  return state_.challenge.rewrite_datagram(datagram, admission_.get_tick());
}

}  // namespace seawall::filter

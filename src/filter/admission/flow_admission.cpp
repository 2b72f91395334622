#include "filter/admission/flow_admission.h"

#include <numeric>
#include <utility>

#include "filter/admission/icmp_rank.h"

namespace seawall::filter {
namespace {

using Evidence = FlowCache::Evidence;
using rules::Prerequisite;

/// The packets that follow an admitted out-of-state data segment as provisional. A tracker adopts the connection only
/// after the client has acknowledged the server's reply, and other segments may be in flight before that.
constexpr uint8_t kAdoptionPacketCount = 4;

/// Up to this debt of the limit on weak traffic, active flows within their guaranteed rate get its tokens.
constexpr BucketTime kActiveFlowDebtMax = SiteLimit::kBurstDebt * 3 / 2;

bool are_tcp_flags_valid(uint8_t flags) {
  if ((flags & kTcpSyn) != 0) return (flags & (kTcpFin | kTcpRst)) == 0;
  return (flags & (kTcpAck | kTcpRst)) != 0;
}

bool is_new_udp_flow(const Candidate& candidate) {
  return candidate.traffic_class == TrafficClass::kNewFlow && candidate.packet->protocol == kProtocolUdp;
}

bool has_reflector_port(const Packet& packet) {
  return packet.protocol == kProtocolUdp && rules::is_reflector_port(packet.source_port);
}

/// Returns whether many real flows can come from the candidate's reflector port: replies to a server's own sockets
/// within a range of ports, which may precede their hints, or the peers of an NTP or DNS server.
bool may_be_reply_or_peer(const Candidate& candidate) {
  const auto& ports = candidate.service->ports;
  return ports.first != ports.last || candidate.packet->source_port == candidate.packet->destination_port;
}

Prerequisite get_prerequisite(const Candidate& candidate) {
  return is_new_udp_flow(candidate) ? candidate.service->profile->prerequisite : Prerequisite::kNone;
}

bool is_a2s_query(const Candidate& candidate) {
  return candidate.traffic_class == TrafficClass::kQuery && is_a2s_request(*candidate.packet);
}

/// A source is an IPv4 address or an IPv6 /48.
uint64_t get_source_key(const Address& source) {
  return source.is_ipv4() ? source.low : source.high & ~uint64_t{0} << 16;
}

bool is_admission(Reason reason) { return get_disposition(reason) == Disposition::kForward; }

}  // namespace

void FlowAdmission::begin_batch(const BatchContext& context) {
  rules_ = context.rules;
  filters_in_use_ = context.filters_in_use;
  charger_.begin_batch(context);
  source_batch_ = state_.source_gate.begin_batch(*rules_, context.now, filters_in_use_);
  query_responder_.begin_batch(context);
  join_sampler_.credit_joins(state_, context);
  now_ = to_bucket_time(context.now);
  refusal_cache_.begin_batch(*context.rules, now_);
  cache_time_ = FlowCache::to_time(context.now);
  second_ = AllowanceTable::to_second(context.now);
  has_quorum_ = context.has_quorum;
  tick_.reset();
  if (const Duration elapsed = context.now - demand_interval_start_; elapsed >= kDemandInterval) {
    const int64_t look_up_count_max = elapsed / std::chrono::milliseconds(1) * kFirstSightLookUpsPerMillisecond;
    has_look_up_shortage_ = std::exchange(candidate_count_, 0) > look_up_count_max;
    demand_interval_start_ = context.now;
  } else if (candidate_count_ > kDemandInterval.count() * kFirstSightLookUpsPerMillisecond) {
    has_look_up_shortage_ = true;
  }
  if (context.now < look_up_interval_end_) return;
  look_up_interval_end_ = context.now + std::chrono::milliseconds(1);
  remaining_look_up_count_ = kFirstSightLookUpsPerMillisecond;
}

Tick FlowAdmission::get_tick() {
  if (!tick_) tick_ = state_.table.get_clock().tick;
  return *tick_;
}

[[gnu::flatten]] void FlowAdmission::classify_candidates(std::span<Candidate> candidates) {
  candidate_count_ += std::ssize(candidates);
  // Those for open ports grow from the front, and those for closed ports from the back.
  std::array<Candidate*, kCandidateCountMax> storage;  // NOLINT(*-member-init): written before it is read
  Candidate** open_end = storage.data();
  Candidate** closed_begin = storage.end();
  for (Candidate& candidate : candidates) {
    if (!classify_candidate(candidate)) continue;
    *(candidate.traffic_class == TrafficClass::kClosedPort ? --closed_begin : open_end++) = &candidate;
  }
  const std::span undecided(storage.data(), open_end);
  const std::span closed(closed_begin, storage.end());
  // Other instructions between prefetches would keep their page walks from overlapping.
  for (const Candidate* candidate : closed) state_.hint_prefilter.prefetch(candidate->flow_hash);
  for (const Candidate* candidate : undecided) candidate->flow.prefetch();
  if (!state_.unused_answers.is_empty(cache_time_)) {
    for (const Candidate* candidate : undecided) {
      if (is_initial_syn(*candidate->packet)) state_.unused_answers.prefetch(hash_pair(*candidate->packet));
    }
  }
  if (charger_.is_site_contended()) {
    for (const Candidate* candidate : undecided) state_.attempt_sketch.prefetch(candidate->flow_hash);
  }
  for (const Candidate* candidate : undecided) {
    BudgetTable::prefetch(candidate->budget);
    state_.join_credits.prefetch(candidate->port_hash);
    if (candidate->traffic_class == TrafficClass::kQuery) state_.admitted_queries.prefetch(candidate->flow_hash);
    state_.budgets.find_server_totals(candidate->server.index, candidate->service->entry_index).prefetch_buckets();
  }
  const auto hinted_end = std::remove_if(closed.begin(), closed.end(), [this](const Candidate* candidate) {
    return !state_.hint_prefilter.may_contain(candidate->flow_hash, cache_time_);
  });
  const std::span possibly_hinted(closed.begin(), hinted_end);
  for (Candidate* candidate : possibly_hinted) {
    candidate->flow = state_.flow_cache.locate_flow(candidate->flow_hash);
    candidate->flow.prefetch();
  }
  for (const Candidate* candidate : undecided)
    BudgetTable::prefetch_displaced(candidate->budget, candidate->budget_key);
  for (Candidate* candidate : undecided) admit_packet(*candidate);
  for (Candidate* candidate : possibly_hinted) try_admit_by_entry(*candidate);
  if (look_up_count_ != 0) look_up_sources();
  flush_prefilter_inserts();
}

void FlowAdmission::flush_prefilter_inserts() {
  const EntryPrefilter& prefilter = state_.entry_prefilter;
  for (const PrefilterInsert& insert : prefilter_inserts_) prefilter.prefetch(insert.flow_hash);
  for (const auto& [flow_hash, lifetime] : prefilter_inserts_) prefilter.insert_flow(flow_hash, cache_time_, lifetime);
  prefilter_inserts_.clear();
}

void FlowAdmission::insert_provisional_entry(uint64_t flow_hash, FlowCache::Entry entry) {
  state_.flow_cache.locate_flow(flow_hash).insert_entry(entry, cache_time_);
  prefilter_inserts_.push_back({flow_hash, EntryPrefilter::kNewFlowLifetime});
}

bool FlowAdmission::classify_candidate(Candidate& candidate) {
  const Packet& packet = *candidate.packet;
  if (!packet.has_ports()) [[unlikely]] {
    candidate.reason = packet.is_icmp() ? admit_icmp(candidate) : Reason::kOtherProtocol;
    return false;
  }
  if (is_probe_address(packet.source)) [[unlikely]] {
    candidate.reason = Reason::kForgedSource;
    return false;
  }
  if (packet.protocol == kProtocolTcp && !are_tcp_flags_valid(packet.tcp_flags)) {
    candidate.reason = Reason::kInvalidTcpFlags;
    return false;
  }
  candidate.service = &candidate.server.policy->find_service(Transport{packet.protocol}, packet.destination_port);
  const TrafficClass traffic_class = classify_traffic(packet, *candidate.service);
  if (traffic_class == TrafficClass::kClosedPort) {
    candidate.reason = Reason::kClosedPort;
    candidate.traffic_class = traffic_class;
    return true;
  }
  charger_.select_budget(candidate, traffic_class);
  candidate.flow = state_.flow_cache.locate_flow(candidate.flow_hash);
  return true;
}

void FlowAdmission::admit_packet(Candidate& candidate) {
  // This comes first: a late answer must not reach the server, even if a retry has admitted the flow meanwhile.
  if ((candidate.packet->tcp_flags & (kTcpRst | kTcpAck)) == kTcpRst && try_accept_challenge_answer(candidate)) return;
  if (candidate.flow.may_have_entry() && try_admit_by_entry(candidate)) return;
  if (candidate.rate == 0) {
    candidate.reason = get_traits(candidate.traffic_class).refusal;
    return;
  }
  charger_.add_load(candidate);
  if (candidate.traffic_class == TrafficClass::kQuery && query_responder_.try_answer_query(candidate)) return;
  if (SourceGate::may_refuse(*candidate.service, source_batch_) && try_refuse_source(candidate)) return;
  set_validity(candidate);
  const bool needs_evidence = candidate.validity == Validity::kRestricted ||
                              get_prerequisite(candidate) != Prerequisite::kNone || charger_.is_contended(candidate);
  if (!needs_evidence && try_admit_unranked(candidate)) return;

  const Evidence evidence = record_attempt(candidate);
  if (evidence != Evidence::kNone || state_.count_unused_answers(*candidate.packet, cache_time_) != 0 ||
      try_take_look_up(candidate)) {
    look_ups_[look_up_count_].candidate = &candidate;
    look_ups_[look_up_count_++].evidence = evidence;
  } else {
    admit_without_evidence(candidate);
  }
}

[[gnu::noinline]] bool FlowAdmission::try_refuse_source(Candidate& candidate) {
  if (!starts_flow(candidate.traffic_class)) return false;
  const std::optional<Reason> reason = state_.source_gate.find_refusal(*candidate.packet, *candidate.service,
                                                                       source_batch_, charger_.is_contended(candidate));
  if (reason) candidate.reason = *reason;
  return reason.has_value();
}

void FlowAdmission::set_validity(Candidate& candidate) {
  candidate.validity = Validity::kValid;
  if (!is_new_udp_flow(candidate) || may_start_udp_flow(*candidate.packet, *candidate.service->profile)) return;
  // The data of a running flow matches no first packet either, so it is restricted only in a flood.
  const bool is_restricted = has_reflector_port(*candidate.packet)
                                 ? !may_be_reply_or_peer(candidate) || charger_.update_rate_latch(candidate)
                                 : charger_.update_load_level_latch(candidate);
  candidate.validity = is_restricted ? Validity::kRestricted : Validity::kTolerated;
}

Evidence FlowAdmission::record_attempt(Candidate& candidate) {
  if (!records_attempts(candidate.traffic_class)) return Evidence::kNone;
  if (is_a2s_query(candidate) && state_.challenge.verify_answer(*candidate.packet, get_tick())) {
    candidate.flow.record_challenge_answer(cache_time_);
  }
  const Evidence evidence = candidate.flow.record_attempt(cache_time_);
  // A retry that only the sketch remembers goes first within its rank.
  if (charger_.is_site_contended() && evidence == Evidence::kNone &&
      state_.attempt_sketch.record_attempt(candidate.flow_hash)) {
    candidate.load_level = 0;
  }
  return evidence;
}

void FlowAdmission::admit_without_evidence(Candidate& candidate) {
  if (get_prerequisite(candidate) != Prerequisite::kNone) {
    candidate.reason = Reason::kPrerequisite;
    return;
  }
  candidate.reason =
      admit_with_rank(candidate, candidate.validity == Validity::kRestricted ? Rank::kInvalid : Rank::kFirstAttempt);
  // Cached refusals count no load, so a flood is cached only while it keeps its level without them.
  if (candidate.load_level == kLoadLevelMax && !is_admission(candidate.reason)) cache_refusal(candidate);
}

void FlowAdmission::cache_refusal(const Candidate& candidate) {
  const bool is_challenged = get_disposition(candidate.reason) == Disposition::kChallenge;
  if (is_challenged && !is_initial_syn(*candidate.packet)) return;
  const Reason reason = is_challenged ? candidate.refusal : candidate.reason;
  // These reasons do not hold for every other first attempt of the same kind at the target.
  if (reason == Reason::kSiteBudget || candidate.validity == Validity::kTolerated ||
      candidate.query_state != QueryState::kOrdinary || !is_valid_source(candidate.packet->source) ||
      !candidate.service->is_open) {
    return;
  }
  refusal_cache_.insert_refusal(candidate, reason);
}

[[gnu::noinline]] bool FlowAdmission::try_accept_challenge_answer(Candidate& candidate) {
  if (!candidate.service->is_open || !state_.challenge.verify_answer(*candidate.packet, get_tick())) return false;
  const SessionKey key = make_inbound_key(*candidate.packet);
  if (state_.record_challenge_answer(key, cache_time_))
    new_flows_[new_flow_count_++] = {key, HintKind::kChallengeAnswer};
  candidate.reason = Reason::kChallengeAnswer;
  return true;
}

[[gnu::noinline]] bool FlowAdmission::try_admit_by_entry(Candidate& candidate) {
  using Renewal = FlowCache::Renewal;
  // Unrenewed, the entries of a reflection flood cannot accumulate.
  const bool is_from_reflector = is_new_udp_flow(candidate) && has_reflector_port(*candidate.packet);
  const Renewal renewal = !has_quorum_ ? Renewal::kAll : is_from_reflector ? Renewal::kNone : Renewal::kProvisional;
  const std::optional<FlowCache::Entry> entry =
      candidate.flow.touch_entry(cache_time_, renewal, [&] { return try_charge_renewal(candidate.packet->source); });
  if (!entry) return false;
  if (!has_quorum_ || entry->kind == FlowCache::EntryKind::kProvisional) {
    prefilter_inserts_.push_back({candidate.flow_hash, FlowCache::kProvisionalLifetime});
    if (entry->kind != FlowCache::EntryKind::kProvisional)
      state_.hint_prefilter.insert_flow(candidate.flow_hash, cache_time_);
  }
  if (entry->kind == FlowCache::EntryKind::kProvisional) {
    if (!is_entry_applicable(candidate, *entry)) return false;
    if (is_from_reflector && try_restrict_reflector_flow(candidate)) return true;
  }
  charger_.select_budget(candidate, static_cast<TrafficClass>(static_cast<int>(TrafficClass::kProvisional) +
                                                              static_cast<int>(entry->kind)));
  charger_.add_load(candidate);
  if (entry->kind == FlowCache::EntryKind::kActiveFlow) {
    candidate.reason = admit_active_flow(candidate, entry->rank);
  } else {
    candidate.reason = charger_.charge_admitted_flow(
        candidate, *entry,
        !entry->is_in_handshake() && meter_packets(*candidate.packet, *candidate.service->limits, candidate.flow_hash));
  }
  return true;
}

bool FlowAdmission::try_restrict_reflector_flow(Candidate& candidate) {
  charger_.add_load(candidate, /*is_repetition=*/true);
  if (!charger_.update_rate_latch(candidate) ||
      state_.find_pair_level(hash_pair(*candidate.packet), cache_time_) != PairLevel::kNone) {
    return false;
  }
  candidate.reason = admit_with_rank(candidate, Rank::kInvalid);
  return true;
}

bool FlowAdmission::is_entry_applicable(const Candidate& candidate, const FlowCache::Entry& entry) const {
  if (!candidate.service->is_open || candidate.traffic_class == TrafficClass::kQuery) return false;
  if (entry.is_out_of_state && candidate.traffic_class != TrafficClass::kOutOfState) return false;
  // Without a quorum no flow becomes a session, so running players depend on their entries.
  if (entry.is_in_handshake() || !has_quorum_) return true;
  if (entry.is_out_of_state || candidate.service->limits->flows_per_second == 0) return false;
  return get_prerequisite(candidate) != Prerequisite::kTcpSession ||
         state_.address_index.find(hash_pair(*candidate.packet)) == PairLevel::kStrongTcp;
}

Reason FlowAdmission::admit_active_flow(const Candidate& candidate, Rank rank) {
  const Packet& packet = *candidate.packet;
  const rules::ServerLimits& limits = *candidate.service->limits;
  // One host may hold thousands of active flows, each at a player's rate, so those are metered by address.
  const bool is_heavy_address = meter_packets(packet, limits, hash_pair(packet));
  if (is_heavy_address) rank = Rank::kOverAllowance;
  if (limits.session_cap == rules::SessionCap::kOff) {
    return charger_.charge_active_flow(candidate, rank, false);
  }
  const SiteLimit weak_limit = find_weak_limit(state_.site_limits, packet.destination, candidate.server.index,
                                               *candidate.service, now_, filters_in_use_);
  const bool exceeds_weak_limit =
      weak_limit.get_debt() > (is_heavy_address ? SiteLimit::kBurstDebt : kActiveFlowDebtMax);
  const Reason reason = charger_.charge_active_flow(candidate, rank, exceeds_weak_limit);
  if (!exceeds_weak_limit && is_admission(reason)) weak_limit.add_usage(1, packet.ip_length);
  return reason;
}

bool FlowAdmission::try_take_look_up(const Candidate& candidate) {
  if ((has_look_up_shortage_ && records_attempts(candidate.traffic_class)) || remaining_look_up_count_ == 0) {
    return false;
  }
  --remaining_look_up_count_;
  return true;
}

// Answers have an allowance of their own. A browser queries many servers, so it has one for each.
uint64_t FlowAdmission::hash_allowance(const Candidate& candidate, Evidence evidence) const {
  uint64_t purpose = evidence == Evidence::kAnsweredChallenge ? 1 : 0;
  if (!starts_flow(candidate.traffic_class)) purpose |= candidate.budget_key << 3;
  if (is_a2s_query(candidate))
    purpose |= candidate.packet->payload[4] % 4 << 1;  // Each of its three requests needs two packets.
  return state_.flow_hash(get_source_key(candidate.packet->source), purpose);
}

// A flow is renewed every 5 s, so a source keeps the rank for five flows at most.
bool FlowAdmission::try_charge_renewal(const Address& source) {
  constexpr uint64_t kPurpose = 2;  // hash_allowance sets this bit only together with a budget key.
  constexpr uint32_t kSecondsPerRenewal = 1;
  return state_.allowances.charge_attempt(state_.flow_hash(get_source_key(source), kPurpose), Rank::kVerified, second_,
                                          kSecondsPerRenewal);
}

[[gnu::noinline]] void FlowAdmission::look_up_sources() {
  const std::span look_ups(look_ups_.data(), std::exchange(look_up_count_, 0));
  const AddressIndex& index = state_.address_index;
  const bool has_contacted_pairs = !state_.contacted_pairs.is_empty(cache_time_);
  for (SourceLookUp& look_up : look_ups) {
    const Packet& packet = *look_up.candidate->packet;
    look_up.pair_hash = hash_pair(packet);
    look_up.remote_hash = look_up.evidence == Evidence::kTimelyRetry ? index.hash_remote(packet.source) : 0;
    look_up.allowance_hash = hash_allowance(*look_up.candidate, look_up.evidence);
  }
  for (const SourceLookUp& look_up : look_ups) {
    index.prefetch(look_up.pair_hash);
    if (look_up.remote_hash != 0) index.prefetch(look_up.remote_hash);
    if (has_contacted_pairs) state_.contacted_pairs.prefetch(look_up.pair_hash);
    state_.allowances.prefetch(look_up.allowance_hash);
  }
  for (const SourceLookUp& look_up : look_ups) {
    Candidate& candidate = *look_up.candidate;
    // An earlier packet of the batch may have started the flow.
    if (!candidate.flow.may_have_entry() || !try_admit_by_entry(candidate))
      candidate.reason = admit_by_evidence(look_up);
  }
}

Reason FlowAdmission::admit_by_evidence(const SourceLookUp& look_up) {
  Candidate& candidate = *look_up.candidate;
  const PairLevel level = state_.find_pair_level(look_up.pair_hash, cache_time_);
  const bool has_answered = look_up.evidence == Evidence::kAnsweredChallenge;
  // A keepalive comes long after its connection's session has expired, and is no timely retry.
  const bool may_be_keepalive = (candidate.traffic_class == TrafficClass::kOutOfState ||
                                 candidate.traffic_class == TrafficClass::kOutOfStateReply) &&
                                state_.address_index.had_tcp_session(look_up.pair_hash);
  Rank rank = Rank::kFirstAttempt;
  if (has_answered || may_be_keepalive || level >= PairLevel::kStrong ||
      state_.count_unused_answers(*candidate.packet, cache_time_) != 0) {
    rank = Rank::kVerified;
  } else if (level == PairLevel::kWeak) {
    rank = Rank::kKnownAddress;
  } else if (look_up.evidence == Evidence::kTimelyRetry) {
    rank = state_.address_index.find(look_up.remote_hash) != PairLevel::kNone ? Rank::kKnownAddress : Rank::kRetry;
  }

  const Prerequisite prerequisite = get_prerequisite(candidate);
  if ((prerequisite == Prerequisite::kRetry && rank == Rank::kFirstAttempt) ||
      (prerequisite == Prerequisite::kTcpSession && level != PairLevel::kStrongTcp)) {
    return Reason::kPrerequisite;
  }
  if (level == PairLevel::kNone && candidate.validity == Validity::kRestricted)
    return admit_restricted_packet(candidate, look_up.evidence);
  if (!charger_.is_contended(candidate) && try_admit_unranked(candidate)) return candidate.reason;

  const bool is_within_allowance = rank == Rank::kFirstAttempt
                                       ? state_.allowances.has_allowance(look_up.allowance_hash, second_)
                                       : state_.allowances.charge_attempt(look_up.allowance_hash, rank, second_);
  return admit_with_rank(candidate, is_within_allowance ? rank : Rank::kOverAllowance, has_answered);
}

Reason FlowAdmission::admit_restricted_packet(Candidate& candidate, Evidence evidence) {
  const bool may_be_running_flow = evidence != Evidence::kNone && !has_reflector_port(*candidate.packet);
  if (may_be_running_flow && try_admit_unranked(candidate, Rank::kOverAllowance)) return candidate.reason;
  return admit_with_rank(candidate, Rank::kInvalid);
}

[[gnu::noinline]] bool FlowAdmission::try_admit_unranked(Candidate& candidate, Rank flow_rank) {
  candidate.reason = charger_.charge_attempt(candidate, Rank::kUnranked);
  if (!is_admission(candidate.reason)) return false;
  record_admission(candidate, flow_rank);
  return true;
}

Reason FlowAdmission::admit_with_rank(Candidate& candidate, Rank rank, bool has_answered_challenge) {
  // A live host above its allowance, such as a proxy, takes the tokens that would go to the flood. Any other client
  // still goes before it, by its own answer or by a retry.
  const bool is_promoted = has_answered_challenge && rank == Rank::kOverAllowance && is_initial_syn(*candidate.packet);
  const Reason reason = charger_.charge_attempt(candidate, rank, is_promoted);
  if (is_admission(reason)) {
    record_admission(candidate, rank);
    if (reason != Reason::kAdmitted || rank > Rank::kRetry) return reason;
    return std::array{Reason::kAdmittedVerified, Reason::kAdmittedKnownAddress,
                      Reason::kAdmittedRetry}[static_cast<size_t>(rank)];
  }
  const Packet& packet = *candidate.packet;
  // Whoever knows an address can spend its allowance, but must not keep it from being challenged.
  if ((is_initial_syn(packet) || is_a2s_query(candidate)) && !has_answered_challenge &&
      candidate.service->limits->tcp_challenge && is_valid_source(packet.source) &&
      charger_.try_charge_challenge(candidate, std::min(rank, Rank::kFirstAttempt))) {
    candidate.refusal = reason;
    return Reason::kChallenged;
  }
  if (rank == Rank::kOverAllowance && starts_flow(candidate.traffic_class)) return Reason::kSourceAllowance;
  return rank == Rank::kInvalid ? Reason::kInvalidFirstPacket : reason;
}

[[gnu::noinline]] void FlowAdmission::record_admission(const Candidate& candidate, Rank rank) {
  if (candidate.traffic_class == TrafficClass::kQuery) {
    state_.admitted_queries.insert_pair(candidate.flow_hash, cache_time_, 0);
  }
  // A server may answer a query with a challenge, and the browser then repeats the query at once. A TCP flow is
  // adopted only if its next packet passes too.
  if ((candidate.traffic_class == TrafficClass::kQuery || candidate.traffic_class == TrafficClass::kOutOfState) &&
      rank != Rank::kVerified)
    candidate.flow.backdate_attempt(cache_time_);
  const Packet& packet = *candidate.packet;
  rank = std::min(rank, Rank::kOverAllowance);
  // A real client's bare ACK answers a segment of the server, so a tracker needs no further packet.
  if (candidate.traffic_class == TrafficClass::kOutOfState && (packet.payload_length != 0 || !has_quorum_)) {
    insert_provisional_entry(candidate.flow_hash,
                             {.rank = rank,
                              .load_level = candidate.load_level,
                              .packet_count = FlowCache::kHandshakePacketCount - kAdoptionPacketCount,
                              .is_out_of_state = true});
  }
  if (!starts_flow(candidate.traffic_class)) return;
  if (const uint32_t count = state_.count_unused_answers(packet, cache_time_); count != 0) {
    state_.unused_answers.insert_pair(hash_pair(packet), cache_time_, count - 1);
  }
  new_flows_[new_flow_count_++] = {make_inbound_key(*candidate.packet), HintKind::kProvisionalFlow,
                                   static_cast<uint8_t>(rank)};
  if (candidate.load_level > 1 || candidate.is_load_level_lowered || candidate.load_credit != 0) {
    // A flow whose load level was lowered stands for several others that had no chance.
    join_sampler_.add_flow(make_inbound_key(*candidate.packet), candidate.port_hash,
                           candidate.is_load_level_lowered ? 8 : 1);
  }
  insert_provisional_entry(candidate.flow_hash, {.rank = rank, .load_level = candidate.load_level});
}

bool FlowAdmission::meter_packets(const Packet& packet, const rules::ServerLimits& limits, uint64_t hash,
                                  uint32_t count) {
  RateMeter& meter = state_.rate_meter;
  const auto get_flow_limits = [&] { return FlowLimits{limits.get_guaranteed_rate(), limits.get_session_rate_cap()}; };
  if (countdown_.select_next()) meter.add_sample(hash, packet.ip_length, get_flow_limits(), now_, count);
  return meter.is_metered(hash) &&
         meter.measure(hash, packet.ip_length, get_flow_limits(), now_, count) != FlowRate::kNormal;
}

bool FlowAdmission::add_fragment_demand(const Packet& packet, const rules::ServerRef& server, uint16_t server_port,
                                        uint32_t count) {
  const Transport transport = packet.protocol == kProtocolTcp ? Transport::kTcp : Transport::kUdp;
  const uint64_t hash = state_.flow_hash(server.index, server.policy->find_service(transport, server_port).get_code());
  TokenBucket& demand = fragment_demands_[hash % fragment_demands_.size()];
  return demand.try_take(now_, std::max(count, 4U) * (kBucketSecond / 40), kBucketSecond) &&
         demand.get_debt(now_) <= kBucketSecond / 2;
}

// Anyone can forge a weak session and then send fragments from its address, so heavy and weak addresses rank lower.
Reason FlowAdmission::admit_later_fragments(const Packet& packet, uint32_t count, Reason first_reason,
                                            uint16_t server_port) {
  if (count == 0) return Reason::kFragment;
  const rules::ServerRef server = rules_->find_server(packet.destination);
  const rules::ServerLimits& limits = *server.policy->limits;
  const uint64_t pair_hash = hash_pair(packet);
  const PairLevel level = state_.address_index.find(pair_hash);
  Rank rank = first_reason == Reason::kAdmitted ? Rank::kFirstAttempt : Rank::kRetry;
  if (level == PairLevel::kWeak || first_reason == Reason::kExpectedReply) rank = Rank::kKnownAddress;
  if (level >= PairLevel::kStrong) rank = Rank::kVerified;
  if (meter_packets(packet, limits, pair_hash, count)) rank = Rank::kOverAllowance;
  const SiteLimit limit(state_.site_limits, {packet.destination, soft_state::LimitKey::kFragmentsCode}, server.index,
                        {limits.fragment_packets_per_second, UINT32_MAX}, now_, filters_in_use_);
  // A running flow's fragments usually reach one filter, which may borrow for them. Attempts reach all filters alike.
  const bool may_borrow = first_reason == Reason::kFragment || first_reason == Reason::kProvisional ||
                          first_reason == Reason::kActiveFlow || first_reason == Reason::kExpectedReply;
  const BucketTime debt = may_borrow ? limit.get_debt() : limit.get_equal_share_debt();
  const auto get_debt_max = [](Rank other) {
    const int lead = static_cast<int>(Rank::kOverAllowance) - static_cast<int>(other);
    return SiteLimit::kBurstDebt + lead * (SiteLimit::kDebtMax - SiteLimit::kBurstDebt) / 5;
  };
  const bool is_quiet = server_port != 0 && add_fragment_demand(packet, server, server_port, count);
  if (debt > get_debt_max(rank)) {
    // A flood can earn Rank::kRetry, so a quiet service goes before that rank. A flood can also spread over many quiet
    // services, so together they get only a quarter of the limit that way.
    const BucketTime quiet_debt_max = std::midpoint(get_debt_max(Rank::kRetry), get_debt_max(Rank::kKnownAddress));
    if (!is_quiet || rank == Rank::kOverAllowance || debt > quiet_debt_max) return Reason::kFragmentBudget;
    TokenBucket& budget = state_.quiet_fragment_budgets[server.index % state_.quiet_fragment_budgets.size()];
    const BucketTime cost = compute_cost(limits.fragment_packets_per_second, uint64_t{4} * filters_in_use_, count);
    if (!budget.try_take(now_, cost, kBucketSecond / 8)) return Reason::kFragmentBudget;
  }
  if (!charger_.try_charge_site(rank, count, count * packet.ip_length)) return Reason::kSiteBudget;
  limit.add_usage(count, 0);
  return Reason::kFragment;
}

[[gnu::noinline]] Reason FlowAdmission::admit_icmp(Candidate& candidate) {
  const std::optional<Rank> rank = rank_icmp(*candidate.packet, state_, *rules_, cache_time_);
  if (!rank) return Reason::kUnrelatedIcmp;
  charger_.select_budget(candidate, TrafficClass::kIcmp);
  charger_.add_load(candidate);
  return charger_.charge_attempt(candidate, *rank);
}

}  // namespace seawall::filter

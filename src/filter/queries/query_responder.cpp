#include "filter/queries/query_responder.h"

#include "packet/ip_builder.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using rules::CachedQuery;
using rules::QueryChallenge;

/// A port is flooded while its queries exceed the budget by this much, as a contended budget is.
constexpr BucketTime kFloodDebt = kBucketSecond * 3 / 10;
/// From the last scan of a port, also that of a renewal.
constexpr Duration kActiveDuration = 10s;
constexpr Duration kScanInterval = 2ms;
/// A reply is renewed from this age on. Each filter adds its own jitter, so that usually one of them probes.
constexpr Duration kRenewalAge = 1500ms;
constexpr Duration kRenewalJitter = 500ms;
constexpr Duration kProbeInterval = 1s;
/// The server would ignore a filter's cookie, which clients use for 30 s. So replies are renewed after a flood too.
constexpr Duration kRenewalRecordInterval = 1s;
constexpr Duration kRenewalDuration = 30s + kRenewalRecordInterval;
constexpr Duration kRenewalScanInterval = 100ms;
/// A server that limits its own replies, as Quake 3 does to one per 100 ms, would drop the probes along with the flood.
/// So at the start of each epoch, all filters pause the queries of the flood that the cache does not answer.
constexpr Duration kPauseDuration = 300ms;
constexpr Duration kPausedProbeInterval = 60ms;
constexpr uint16_t kVxlanPort = 4789;

Endpoint get_server(const Packet& query) { return {query.destination, query.destination_port}; }

/// Charges a query to `meter`, and returns whether the earlier ones exceeded this filter's share of `rate`. A browser's
/// queries may all reach one filter, so they fit however small its share is. Routers spread flows, so the query stands
/// for one at each filter, unless `is_repetition` says that it only continues a flow.
bool add_metered_query(TokenBucket& meter, uint32_t rate, uint32_t filters_in_use, BucketTime now,
                       bool is_repetition = false) {
  constexpr int kBrowserQueryCountMax = 8;
  const BucketTime cost = compute_cost(rate, filters_in_use);
  const BucketTime flood_debt = std::max(kFloodDebt, kBrowserQueryCountMax * cost);
  const bool is_flooded = meter.get_debt(now) > flood_debt;
  meter.try_take(now, is_repetition ? cost / filters_in_use : cost, flood_debt + std::max(kBucketSecond, 2 * cost));
  return is_flooded;
}

/// Returns whether `candidate` is one of its profile's cached queries.
bool is_cached_query(const Candidate& candidate) {
  return std::ranges::any_of(candidate.service->profile->get_cached_queries(), [&candidate](const CachedQuery& query) {
    return match_query(query, candidate.packet->get_payload()).has_value();
  });
}

/// Returns the queries per second like `candidate` above which its port is flooded.
uint32_t find_flood_rate(const Candidate& candidate) {
  for (const CachedQuery& query : candidate.service->profile->get_cached_queries()) {
    if (query.flood_rate < candidate.rate && match_query(query, candidate.packet->get_payload()))
      return query.flood_rate;
  }
  return candidate.rate;
}

/// Returns the slot for the query of `candidate`, or null.
const ReplyCache::Slot* find_own_slot(const ReplyCache& replies, const Candidate& candidate) {
  const std::span<const CachedQuery> queries = candidate.service->profile->get_cached_queries();
  for (size_t index = 0; index < queries.size(); ++index) {
    if (match_query(queries[index], candidate.packet->get_payload()))
      return replies.find_slot({get_server(*candidate.packet), index});
  }
  return nullptr;
}

/// Returns whether the server has just challenged a probe for `slot`, which may be null, and has not answered since.
bool has_open_challenge(const ReplyCache::Slot* slot, Instant now) {
  return slot != nullptr && slot->get_challenge_time() > slot->get_answer_time() &&
         now < slot->get_challenge_time() + kProbeInterval;
}

}  // namespace

void GeneratedPacket::prepend_link_header(ByteView query_datagram) {
  const ByteView header(query_datagram.data(), query->ip_header);
  SEAWALL_ASSERT(header.size() <= kLinkHeaderSizeMax);
  datagram = {datagram.data() - header.size(), header.size() + datagram.size()};
  std::ranges::copy(header, datagram.data());
}

void QueryResponder::begin_batch(const BatchContext& context) {
  rules_ = context.rules;
  now_ = context.now;
  next_hop_ = context.next_hop;
  filters_in_use_ = context.filters_in_use;
  const rules::SiteLimits& limits = rules_->get_spec().site;
  is_enabled_ = cache_.has_receiver && limits.query_reply_bytes_per_second != 0 &&
                limits.query_reply_address_bytes_per_second != 0;
  // Clients may have the cookies of other filters, whose probes then keep the replies fresh.
  is_active_ = now_ < std::max(cache_.active_until.load(std::memory_order_relaxed),
                               cache_.reply_expiry.load(std::memory_order_relaxed));
}

bool QueryResponder::try_answer_at_port(Candidate& candidate, bool is_contended) {
  const Packet& query = *candidate.packet;
  const BucketTime now = to_bucket_time(now_);
  const PortLoad load = candidate.service->port_flood_rate != 0 ? add_port_query(candidate) : PortLoad{};
  if (!is_contended && !is_active_ && !load.may_exceed_rate && candidate.load_level < kMeteredLoadLevel) return false;
  const uint32_t flood_rate = find_flood_rate(candidate);
  const bool has_own_flood_rate = flood_rate < candidate.rate || (load.exceeds_rate && is_cached_query(candidate));
  const bool is_busy = is_contended || (has_own_flood_rate && candidate.load_level >= kMeteredLoadLevel);
  FloodedPort* port = cache_.ports.find_port(get_server(query), is_busy || load.may_exceed_rate, now);
  if (port == nullptr) return is_active_ && try_answer_verified_query(candidate);
  if (!may_answer(query)) return false;
  if (load.exceeds_rate) port->offered_queries.spend_until(now + kBucketSecond);
  const bool is_flooded = add_offered_query(candidate, *port, flood_rate, is_busy);
  if (is_flooded || load.may_exceed_rate) send_due_probes(candidate, *port, is_contended, has_own_flood_rate);
  if (const std::optional<Reason> reason = !is_flooded && load.may_exceed_rate
                                               ? answer_unrefused_query(candidate, *port, load.is_same_query)
                                               : answer_query(candidate, *port, is_flooded)) {
    candidate.reason = *reason;
    return true;
  }
  if (is_flooded && port->is_paused(now_, has_own_flood_rate) && !has_recent_answer(candidate)) {
    candidate.query_state = QueryState::kPaused;
  } else if (!is_flooded || now_ < port->reply_expiry.load(std::memory_order_relaxed)) {
    // Cached refusals would hide a starting flood from offered_queries.
    candidate.query_state = QueryState::kBesideAnswers;
  }
  return false;
}

bool QueryResponder::may_answer(const Packet& query) const {
  return query.fragment == Fragment::kNone && is_valid_source(query.source) &&
         rules_->find_prefix(query.destination)->mode == rules::Mode::kEnforce;
}

bool QueryResponder::try_answer_verified_query(Candidate& candidate) {
  const auto is_verified = [&](const CachedQuery& query) {
    return query.challenge != QueryChallenge::kNone && match_query(query, candidate.packet->get_payload()) &&
           has_filter_cookie(candidate, query);
  };
  if (std::ranges::none_of(candidate.service->profile->get_cached_queries(), is_verified) ||
      !may_answer(*candidate.packet)) {
    return false;
  }
  FloodedPort port{};  // The limits on a verified query depend on no state of its port.
  const std::optional<Reason> reason = answer_query(candidate, port, /*is_flooded=*/false);
  if (reason) candidate.reason = *reason;
  return reason.has_value();
}

bool QueryResponder::has_filter_cookie(const Candidate& candidate, const CachedQuery& query) const {
  const Packet& packet = *candidate.packet;
  if (query.challenge == QueryChallenge::kA2s) {
    return is_a2s_request(packet) && read_a2s_cookie(packet) != 0 &&
           state_.challenge.verify_reused_cookie(packet, get_tick());
  }
  return query.challenge == QueryChallenge::kGameSpy4 &&
         state_.challenge.verify_positive_cookie(packet, read_gamespy4_cookie(packet.get_payload()), get_tick());
}

QueryResponder::PortLoad QueryResponder::add_port_query(const Candidate& candidate) {
  const FlowCache::Time time = FlowCache::to_time(now_);
  PortLoad load;
  std::optional<uint32_t> last_query_hash;
  if (candidate.load_level < kLoadLevelMax) {  // A heavy flood would only evict the other ports' flows.
    const auto query_hash = static_cast<uint32_t>(
        std::hash<std::string_view>{}(to_string_view(candidate.packet->get_payload())) % PairCache::kValueLimit);
    last_query_hash = cache_.recent_flows.find_value(candidate.flow_hash, time);
    load.is_same_query = last_query_hash == query_hash;
    cache_.recent_flows.insert_pair(candidate.flow_hash, time, query_hash);
  }
  PortMeters& meters = cache_.ports.find_meters(get_server(*candidate.packet));
  const uint32_t rate = candidate.service->port_flood_rate;
  const BucketTime now = to_bucket_time(now_);
  load.exceeds_rate = add_metered_query(meters.lower_estimate, rate, filters_in_use_, now, last_query_hash.has_value());
  load.may_exceed_rate = load.exceeds_rate || add_metered_query(meters.upper_estimate, rate, filters_in_use_, now);
  return load;
}

bool QueryResponder::has_fresh_reply(const Candidate& candidate) const {
  if (now_ >= cache_.reply_expiry.load(std::memory_order_relaxed)) return false;
  for (size_t index = 0; index < candidate.service->profile->get_cached_queries().size(); ++index) {
    const ReplyCache::Slot* slot = cache_.replies.find_slot({get_server(*candidate.packet), index});
    if (slot != nullptr && slot->is_fresh(now_)) return true;
  }
  return false;
}

bool QueryResponder::has_recent_answer(const Candidate& candidate) const {
  const ReplyCache::Slot* slot = find_own_slot(cache_.replies, candidate);
  return slot != nullptr && now_ < slot->get_answer_time() + ReplyCache::kLifetime;
}

bool QueryResponder::add_offered_query(const Candidate& candidate, FloodedPort& port, uint32_t flood_rate,
                                       bool is_busy) const {
  const BucketTime now = to_bucket_time(now_);
  // A fresh reply shows that some filter has just had this flood, so it need not be measured again.
  if (is_busy && port.offered_queries.get_debt(now) <= kFloodDebt && has_fresh_reply(candidate)) {
    port.offered_queries.spend_until(now + kBucketSecond);
  }
  const bool is_flooded = port.offered_queries.get_debt(now) > kFloodDebt;
  port.offered_queries.try_take(now, compute_cost(flood_rate, filters_in_use_), kBucketSecond);
  return is_flooded;
}

void QueryResponder::send_due_probes(const Candidate& candidate, FloodedPort& port, bool is_contended,
                                     bool has_own_flood_rate, bool is_renewal) {
  if (Instant due_time = port.next_scan_time.load(std::memory_order_relaxed);
      now_ < due_time ||
      !port.next_scan_time.compare_exchange_strong(due_time, now_ + kScanInterval, std::memory_order_relaxed)) {
    return;
  }
  if (cache_.active_until.load(std::memory_order_relaxed) < now_ + kActiveDuration) {
    cache_.active_until.store(now_ + kActiveDuration + 1s, std::memory_order_relaxed);
  }
  const rules::Profile& profile = *candidate.service->profile;
  const std::span<const CachedQuery> queries = profile.get_cached_queries();
  const uint32_t epoch = ProbeToken::to_epoch(get_tick());
  const uint64_t random = state_.flow_hash(candidate.flow_hash, now_.time_since_epoch().count());
  const Duration renewal_age = kRenewalAge + Duration(state_.flow_hash(epoch, 0) % kRenewalJitter.count());
  for (size_t index = 0; index < queries.size(); ++index) {
    const CachedQuery& query = queries[index];
    if (!profile.is_query(query.probe, query.probe.size())) continue;
    const QueryKey key{get_server(*candidate.packet), index};
    const ReplyCache::Slot* slot = cache_.replies.find_slot(key);
    if (is_renewal && (query.challenge == QueryChallenge::kNone || slot == nullptr)) continue;
    if (!is_renewal && port.pause_epoch.exchange(epoch, std::memory_order_relaxed) != epoch) {
      port.pauses_all_queries.store(is_contended, std::memory_order_relaxed);
      port.pause_end.store(now_ + kPauseDuration, std::memory_order_relaxed);
    }
    if (slot != nullptr && now_ < slot->get_reply_time() + renewal_age) {
      port.reply_expiry.store(slot->get_reply_time() + ReplyCache::kLifetime, std::memory_order_relaxed);
      if (!is_renewal && query.challenge != QueryChallenge::kNone) record_renewal(candidate, port);
      continue;
    }

    FloodedPort::ProbeState& probe = port.probes[index];
    const Instant send_time = probe.send_time.load(std::memory_order_relaxed);
    const bool has_cookie = slot != nullptr && probe.awaits_challenge.load(std::memory_order_relaxed) &&
                            slot->get_challenge_time() >= send_time && now_ < send_time + kProbeInterval;
    // Probes count towards the server's own limit. If it has reacted to one, no filter needs to repeat that soon.
    // A challenge does not count for the flood's own query in a pause, which is its only chance of a reply.
    const bool is_paused = port.is_paused(now_, has_own_flood_rate);
    const bool needs_answer = is_paused && match_query(query, candidate.packet->get_payload());
    // The other queries leave the server's tokens to that one until its challenge is answered.
    if (is_paused && !needs_answer && has_open_challenge(find_own_slot(cache_.replies, candidate), now_)) continue;
    const bool has_reaction =
        slot != nullptr && now_ < (needs_answer ? slot->get_answer_time() : slot->get_write_time()) + kProbeInterval;
    if (!has_cookie && (has_reaction || now_ < send_time + (is_paused ? kPausedProbeInterval : kProbeInterval)))
      continue;
    if (charger_.charge_attempt(candidate, Rank::kVerified) != Reason::kQuery) return;
    probe.send_time.store(now_, std::memory_order_relaxed);
    // A limited server may have a token for only one packet, so a repetition continues any filter's exchange.
    const bool uses_cookie = has_cookie || has_open_challenge(slot, now_);
    probe.awaits_challenge.store(!uses_cookie, std::memory_order_relaxed);
    const ProbeToken token = uses_cookie ? slot->get_challenged_token()
                                         : ProbeToken::compute(cache_.probe_key.get_keys().current, key, epoch, random);
    probe_count_.add(1);
    generate_packet(candidate, token.get_source(candidate.packet->is_ipv4()), key.server,
                    build_probe(query, token, uses_cookie ? std::optional(slot->get_cookie()) : std::nullopt));
  }
}

void QueryResponder::record_renewal(const Candidate& candidate, FloodedPort& port) {
  if (now_ < port.next_renewal_record_time.load(std::memory_order_relaxed)) return;
  port.next_renewal_record_time.store(now_ + kRenewalRecordInterval, std::memory_order_relaxed);
  const Endpoint server = get_server(*candidate.packet);
  if (renewals_.size() >= ReplyCache::kSlotCount && !renewals_.contains(server)) return;
  Renewal& renewal = renewals_[server];
  renewal.next_hop = next_hop_;
  renewal.flow_hash = candidate.flow_hash;
  renewal.end_time = now_ + kRenewalDuration;
  new_renewals_.emplace_back(&renewal, candidate.packet);
}

void QueryResponder::Renewal::store_query(const Packet& query, ByteView query_datagram) {
  std::array<uint8_t, kIpv6HeaderSize + kUdpHeaderSize> headers{};
  const size_t size = write_ip_packet({.source = query.source,
                                       .destination = query.destination,
                                       .source_port = query.source_port,
                                       .destination_port = query.destination_port},
                                      headers);
  datagram.assign(query_datagram.data(), query.ip_header);
  datagram.insert(datagram.end(), headers.data(), headers.data() + size);
}

void QueryResponder::renew_replies(absl::FunctionRef<void(const Endpoint&)> send_packets) {
  next_renewal_time_ = now_ + kRenewalScanInterval;
  std::erase_if(renewals_, [this](const auto& entry) { return !is_enabled_ || now_ >= entry.second.end_time; });
  for (auto& [server, renewal] : renewals_) {
    FloodedPort* port = cache_.ports.find_port(server, /*may_insert=*/false, to_bucket_time(now_));
    if (port == nullptr) port = &renewal.port;
    // While the flood lasts, its queries cause the probes.
    if (now_ < port->next_scan_time.load(std::memory_order_relaxed) + kRenewalScanInterval / 2) continue;
    Packet query{};
    if (parse_datagram(renewal.datagram, query) != ParseResult::kOk) continue;
    const rules::CompiledPrefix* prefix = rules_->find_prefix(query.destination);
    if (prefix == nullptr || prefix->mode != rules::Mode::kEnforce) continue;
    Candidate candidate{};
    candidate.packet = &query;
    candidate.server = rules_->find_server(*prefix, query.destination);
    candidate.flow_hash = renewal.flow_hash;
    candidate.service = &candidate.server.policy->find_service(Transport::kUdp, query.destination_port);
    if (!candidate.service->is_open) continue;
    charger_.select_budget(candidate, TrafficClass::kQuery);
    if (candidate.rate == 0) continue;
    charger_.add_load(candidate, /*is_repetition=*/true);
    send_due_probes(candidate, *port, /*is_contended=*/false, /*has_own_flood_rate=*/false, /*is_renewal=*/true);
    if (packet_count_ == 0) continue;
    prepend_link_headers([&renewal](const Packet& /*query*/) { return ByteView(renewal.datagram); });
    send_packets(renewal.next_hop);
  }
}

std::optional<Reason> QueryResponder::answer_query(const Candidate& candidate, FloodedPort& port, bool is_flooded) {
  const Packet& packet = *candidate.packet;
  const ByteView payload = packet.get_payload();
  if (const std::optional<ByteView> session_id = match_gamespy4_handshake(payload); session_id && is_flooded) {
    return answer_gamespy4_handshake(candidate, port, *session_id);
  }
  const std::span<const CachedQuery> queries = candidate.service->profile->get_cached_queries();
  for (size_t index = 0; index < queries.size(); ++index) {
    const CachedQuery& query = queries[index];
    const std::optional<ByteView> copied_bytes = match_query(query, payload);
    if (!copied_bytes) continue;
    const QueryKey key{get_server(packet), index};
    const ReplyCache::Slot* slot = cache_.replies.find_slot(key);
    if (slot == nullptr || !slot->is_fresh(now_)) return std::nullopt;

    const bool is_a2s = query.challenge == QueryChallenge::kA2s && is_a2s_request(packet);
    const bool has_a2s_cookie = is_a2s && read_a2s_cookie(packet) != 0;
    const bool is_verified = has_filter_cookie(candidate, query);
    // A query that the server would challenge gets no reply here either.
    const bool needs_cookie = query.challenge == QueryChallenge::kGameSpy4 ||
                              slot->get_reply_time() < slot->get_challenge_time() + ReplyCache::kLifetime;
    if (!is_verified && !is_flooded) return std::nullopt;
    std::optional<Reason> reason;
    if (QueryReply reply;
        (is_verified || !needs_cookie) && cache_.replies.read_reply(key, *copied_bytes, now_, reply)) {
      reason = send_reply(candidate, port, {reply.data(), reply.size()}, is_verified);
    }
    if (reason == Reason::kAnswered || !is_a2s || is_verified) return reason;
    // Not every client answers a challenge that the server itself would not send.
    if (!reason && has_a2s_cookie && may_have_server_cookie(candidate, port)) return std::nullopt;
    if (!reason && !exceeds_server_limit(candidate) && (!needs_cookie || may_need_server_cookie(candidate))) {
      return std::nullopt;
    }
    // A challenge is no larger than its query, so it needs no limit on reflection.
    const bool is_challenged =
        candidate.service->limits->tcp_challenge && charger_.try_charge_challenge(candidate, Rank::kFirstAttempt);
    return is_challenged ? Reason::kChallenged : reason;
  }
  return std::nullopt;
}

std::optional<Reason> QueryResponder::answer_unrefused_query(const Candidate& candidate, FloodedPort& port,
                                                             bool is_same_query) {
  // Above the limit on reflection, a client needs the server's own cookie. So only a flow that ignores challenges gets
  // one from a filter.
  const Packet& packet = *candidate.packet;
  const bool needs_server = is_a2s_request(packet) && (!is_same_query || read_a2s_cookie(packet) != 0);
  const std::optional<Reason> reason = answer_query(candidate, port, /*is_flooded=*/!needs_server);
  return reason == Reason::kReflectionLimit ? std::nullopt : reason;
}

bool QueryResponder::may_have_server_cookie(const Candidate& candidate, FloodedPort& port) const {
  const uint32_t rate = candidate.service->port_flood_rate != 0 ? candidate.service->port_flood_rate : candidate.rate;
  const BucketTime now = to_bucket_time(now_);
  if (!add_metered_query(port.foreign_cookies, rate, filters_in_use_, now)) return true;
  // In a flood of replayed cookies, only a flow that has just reached the server counts. A flood of such flows would
  // renew its own evidence.
  return (candidate.flow.may_have_entry() ||
          state_.admitted_queries.find_value(candidate.flow_hash, FlowCache::to_time(now_))) &&
         !add_metered_query(port.admitted_flow_cookies, rate, filters_in_use_, now);
}

bool QueryResponder::may_need_server_cookie(const Candidate& candidate) const {
  // A2S_INFO has had a challenge only since 2020, and its clients accept another one at any request.
  constexpr size_t kTypeOffset = 4;
  if (candidate.packet->get_payload()[kTypeOffset] == 'T') return false;
  const std::span<const CachedQuery> queries = candidate.service->profile->get_cached_queries();
  for (size_t index = 0; index < queries.size(); ++index) {
    if (queries[index].challenge != QueryChallenge::kA2s) continue;
    const ReplyCache::Slot* slot = cache_.replies.find_slot({get_server(*candidate.packet), index});
    if (slot != nullptr && slot->is_uncacheable(now_)) return true;
  }
  return false;
}

std::optional<Reason> QueryResponder::answer_gamespy4_handshake(const Candidate& candidate, FloodedPort& port,
                                                                ByteView session_id) {
  // The server would ignore the filters' cookie, so the cache must have every reply that the client may ask for.
  const std::span<const CachedQuery> queries = candidate.service->profile->get_cached_queries();
  bool has_reply = false;
  for (size_t index = 0; index < queries.size(); ++index) {
    if (queries[index].challenge != QueryChallenge::kGameSpy4) continue;
    const ReplyCache::Slot* slot = cache_.replies.find_slot({get_server(*candidate.packet), index});
    if (slot == nullptr || !slot->is_fresh(now_)) return std::nullopt;
    has_reply = true;
  }
  if (!has_reply) return std::nullopt;
  const uint32_t cookie = state_.challenge.compute_positive_cookie(*candidate.packet, get_tick());
  return send_reply(candidate, port, std::array{build_gamespy4_challenge(session_id, cookie)}, /*is_verified=*/false);
}

std::optional<Reason> QueryResponder::send_reply(const Candidate& candidate, FloodedPort& port,
                                                 std::span<const QueryPayload> reply, bool is_verified) {
  using Result = ReflectionLimiter::Result;
  const Packet& query = *candidate.packet;
  // No browser has the port of a service, which might answer the reply and so start a loop.
  if (rules::is_reflector_port(query.source_port)) return Reason::kReflectionLimit;
  // Routers trust what filters send, so a server must not get its reply taken for a tunnel packet.
  if (query.source_port == kVxlanPort) return std::nullopt;
  size_t size = reply.size() * ((query.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize);
  for (const QueryPayload& payload : reply) size += payload.size();
  const Result result =
      cache_.limiter.charge_reply({query.source, size, is_verified, get_server(query)}, port.reply_bytes,
                                  rules_->get_spec().site, filters_in_use_, to_bucket_time(now_));
  // The server would send the same reply to the victim. Above the site's limit, ranks select the queries instead.
  if (result == Result::kDestinationLimit) return Reason::kReflectionLimit;
  if (result == Result::kDestinationLimitByOtherPorts) return std::nullopt;
  if (result == Result::kSiteLimit) {
    site_limit_count_.add(1);
    return std::nullopt;
  }
  reply_byte_count_.add(size);
  for (const QueryPayload& payload : reply) {
    generate_packet(candidate, get_server(query), {query.source, query.source_port}, payload);
  }
  return Reason::kAnswered;
}

void QueryResponder::generate_packet(const Candidate& candidate, const Endpoint& source, const Endpoint& destination,
                                     const QueryPayload& payload) {
  if (packet_count_ == packets_.size()) packets_.emplace_back();
  GeneratedPacket& packet = packets_[packet_count_++];
  packet.query = candidate.packet;
  packet.flow_hash = candidate.flow_hash;
  const std::span<uint8_t> output = std::span(packet.buffer).subspan(GeneratedPacket::kLinkHeaderSizeMax);
  packet.datagram = output.first(write_ip_packet({.source = source.address,
                                                  .destination = destination.address,
                                                  .source_port = source.port,
                                                  .destination_port = destination.port,
                                                  .payload = {payload.data(), payload.size()}},
                                                 output));
}

}  // namespace seawall::filter

#include "filter/queries/probe_reply_receiver.h"

#include <algorithm>

namespace seawall::filter {
namespace {

/// For each server. Above this rate of wrong guesses, all its replies are ignored.
constexpr uint64_t kGuessesPerSecond = 10;
/// The token of an older reply may have expired, and would count as a guess.
constexpr std::chrono::seconds kHandoverAgeMax{3};
/// The datagrams of one reply get slightly different times, if they arrive in different messages.
constexpr std::chrono::milliseconds kTimeErrorMax{200};

struct OpenPort {
  std::string_view server_name;
  uint16_t entry_index = 0;
  std::span<const rules::CachedQuery> queries;  ///< Empty if the port is closed.
};

OpenPort find_open_port(const rules::RuleSet& rules, const Endpoint& server) {
  const rules::CompiledPolicy* policy = rules.find_server(server.address).policy;
  if (policy == nullptr) return {};
  const rules::CompiledService& service = policy->find_service(Transport::kUdp, server.port);
  if (!service.is_open) return {};
  const std::span<const rules::Server> entries = rules::find_servers(rules.get_spec(), server.address);
  return {entries.empty() ? std::string_view() : entries[service.entry_index].name, service.entry_index,
          service.profile->get_cached_queries()};
}

}  // namespace

void ProbeReplyReceiver::receive_reply(const ProbeReply& reply, const rules::RuleSet& rules, Instant now,
                                       Duration delay) {
  apply_rules(rules);
  const Endpoint server{reply.key.server, reply.key.server_port};
  const OpenPort port = find_open_port(rules, server);
  const uint64_t server_hash =
      state_.flow_hash(std::array{server.address.high, server.address.low, uint64_t{port.entry_index}});
  TokenBucket& guesses = guess_buckets_[reduce_to_range(server_hash, guess_buckets_.size())];
  if (guesses.get_debt(to_bucket_time(now)) > kBucketSecond) return rejected_count_.add(1);
  for (size_t index = 0; index < port.queries.size(); ++index) {
    const QueryKey key{server, index};
    const std::optional<ProbeToken> token =
        find_probe_token(state_.query_cache.probe_key.get_keys(), key, {reply.key.remote, reply.key.remote_port},
                         state_.table.get_clock().tick);
    if (!token) continue;
    const Instant time = now - delay - std::chrono::milliseconds(reply.age_milliseconds);
    const bool is_stored =
        try_store_reply({reply, time}, *token, {key, std::string(port.server_name), port.queries[index]});
    return (is_stored ? accepted_count_ : rejected_count_).add(1);
  }
  guesses.take(to_bucket_time(now), compute_cost(kGuessesPerSecond, 1));
  rejected_count_.add(1);
}

bool ProbeReplyReceiver::try_store_reply(const TimedProbeReply& datagram, ProbeToken token, const Origin& new_origin) {
  const auto& [reply, time] = datagram;
  const rules::CachedQuery& query = new_origin.query;
  const auto nonce = token.get_nonce();
  const auto copy = std::ranges::search(reply.payload, std::span(nonce).first(query.nonce_size));
  if (!reply.payload.empty() && copy.begin() == reply.payload.end()) return false;

  QueryCache& cache = state_.query_cache;
  ReplyCache::Slot& slot = cache.replies.find_or_insert_slot(new_origin.key);
  // A slot keeps its times only together with its key.
  if (slot.get_write_time() == Instant::min()) origins_[&slot] = new_origin;
  Origin& origin = origins_[&slot];
  if (const std::optional<uint32_t> cookie = parse_server_challenge(query, reply.payload)) {
    if (time < slot.get_challenge_time()) return true;
    slot.store_challenge(token, *cookie, time);
    origin.challenge = datagram;
    return true;
  }
  if (time + kTimeErrorMax < slot.get_reply_time()) return true;
  slot.record_answer(time);
  if (reply.payload.empty()) {
    // An A2S reply may have other datagrams that fit, but it is incomplete without this one.
    if (query.challenge == rules::QueryChallenge::kA2s) origin.uncacheable_datagram = datagram;
    slot.remove_reply();
    return false;
  }
  const ReplyAssembler::Result result = origin.assembler.add_datagram(query, datagram);
  if (result != ReplyAssembler::Result::kComplete || time < origin.uncacheable_datagram.time + ReplyCache::kLifetime) {
    return result != ReplyAssembler::Result::kRejected;
  }

  std::vector<ByteView> payloads;
  for (const TimedProbeReply& part : origin.assembler.get_datagrams()) payloads.emplace_back(part.reply.payload);
  // Only a reply of one datagram has a nonce.
  const auto head_size = copy.begin() - reply.payload.begin();
  Bytes first_payload(payloads[0].begin(), payloads[0].end());
  first_payload.erase(first_payload.begin() + head_size, first_payload.begin() + head_size + query.nonce_size);
  payloads[0] = first_payload;
  cache.replies.store_reply(origin.key, slot, payloads, head_size, origin.assembler.get_reply_time());
  cache.reply_expiry.store(std::max(time + ReplyCache::kLifetime, cache.reply_expiry.load(std::memory_order_relaxed)),
                           std::memory_order_relaxed);
  return true;
}

std::vector<ProbeReply> ProbeReplyReceiver::list_recent_replies(Instant now) const {
  std::vector<ProbeReply> replies;
  const auto add_reply = [&](const TimedProbeReply& datagram) {
    if (now >= datagram.time + kHandoverAgeMax) return;
    replies.push_back({datagram.reply.key, datagram.reply.payload,
                       static_cast<uint16_t>((now - datagram.time) / std::chrono::milliseconds(1) + 1)});
  };
  for (const auto& [slot, origin] : origins_) {
    add_reply(origin.challenge);
    add_reply(origin.uncacheable_datagram);
    if (slot->is_fresh(now)) std::ranges::for_each(origin.assembler.get_datagrams(), add_reply);
  }
  return replies;
}

void ProbeReplyReceiver::apply_rules(const rules::RuleSet& rules) {
  if (std::exchange(rule_version_, rules.get_version()) == rules.get_version()) return;
  absl::erase_if(origins_, [&](const auto& entry) {
    const auto& [slot, origin] = entry;
    const OpenPort port = find_open_port(rules, origin.key.server);
    const bool is_current = origin.key.query_index < port.queries.size() && port.server_name == origin.server_name &&
                            port.queries[origin.key.query_index] == origin.query;
    if (!is_current) slot->clear();
    return !is_current;
  });
}

}  // namespace seawall::filter

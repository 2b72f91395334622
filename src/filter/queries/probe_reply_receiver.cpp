#include "filter/queries/probe_reply_receiver.h"

#include <algorithm>

namespace seawall::filter {
namespace {

/// For each server. Above this rate of wrong guesses, all its replies are ignored.
constexpr uint64_t kGuessesPerSecond = 10;
/// The token of an older reply may have expired, and would count as a guess.
constexpr std::chrono::seconds kHandoverAgeMax{3};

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

void ProbeReplyReceiver::receive_reply(const ProbeReply& reply, const rules::RuleSet& rules, Instant now) {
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
    const bool is_stored =
        try_store_reply(reply, *token, {key, std::string(port.server_name), port.queries[index]}, now);
    return (is_stored ? accepted_count_ : rejected_count_).add(1);
  }
  guesses.take(to_bucket_time(now), compute_cost(kGuessesPerSecond, 1));
  rejected_count_.add(1);
}

bool ProbeReplyReceiver::try_store_reply(const ProbeReply& reply, ProbeToken token, const Origin& origin, Instant now) {
  const ByteView payload = reply.payload;
  const std::optional<uint32_t> cookie = parse_server_challenge(origin.query, payload);
  const auto nonce = token.get_nonce();
  const auto copy = std::ranges::search(payload, std::span(nonce).first(origin.query.nonce_size));
  if (copy.begin() == payload.end() || (!cookie && !origin.query.reply.matches(payload, payload.size()))) return false;

  QueryCache& cache = state_.query_cache;
  ReplyCache::Slot& slot = cache.replies.find_or_insert_slot(origin.key);
  // A slot keeps its times only together with its key.
  if (std::max(slot.get_reply_time(), slot.get_challenge_time()) == Instant::min()) origins_[&slot] = origin;
  const Instant time = now - std::chrono::milliseconds(reply.age_milliseconds);
  if (cookie && time >= slot.get_challenge_time()) {
    slot.store_challenge(token, *cookie, time);
    origins_[&slot].challenge = reply;
  } else if (!cookie && time >= slot.get_reply_time()) {
    slot.store_reply({payload.begin(), copy.begin()}, {copy.end(), payload.end()}, time);
    origins_[&slot].reply = reply;
    cache.reply_expiry.store(now + ReplyCache::kLifetime, std::memory_order_relaxed);
  }
  return true;
}

std::vector<ProbeReply> ProbeReplyReceiver::list_recent_replies(Instant now) const {
  std::vector<ProbeReply> replies;
  const auto add_reply = [&](const ProbeReply& reply, Instant time) {
    if (now >= time + kHandoverAgeMax) return;
    replies.push_back(
        {reply.key, reply.payload, static_cast<uint16_t>((now - time) / std::chrono::milliseconds(1) + 1)});
  };
  for (const auto& [slot, origin] : origins_) {
    add_reply(origin.challenge, slot->get_challenge_time());
    add_reply(origin.reply, slot->get_reply_time());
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

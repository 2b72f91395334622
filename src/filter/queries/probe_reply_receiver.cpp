#include "filter/queries/probe_reply_receiver.h"

#include <algorithm>

namespace seawall::filter {
namespace {

/// For each server. Above this rate of wrong guesses, all its replies are ignored.
constexpr uint64_t kGuessesPerSecond = 10;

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
  bool is_guess = false;
  for (size_t index = 0; index < port.queries.size() && guesses.get_debt(to_bucket_time(now)) <= kBucketSecond;
       ++index) {
    const rules::CachedQuery& query = port.queries[index];
    if (!query.reply.matches(reply.payload, reply.payload.size()) && !parse_server_challenge(query, reply.payload))
      continue;
    if (try_store_reply(reply, {{server, index}, std::string(port.server_name), query}, now))
      return accepted_count_.add(1);
    is_guess = true;
  }
  if (is_guess) guesses.take(to_bucket_time(now), compute_cost(kGuessesPerSecond, 1));
  rejected_count_.add(1);
}

bool ProbeReplyReceiver::try_store_reply(const ProbeReply& reply, Origin origin, Instant now) {
  QueryCache& cache = state_.query_cache;
  const std::optional<ProbeToken> token = find_probe_token(
      cache.probe_key.get_keys(), origin.key, {reply.key.remote, reply.key.remote_port}, state_.table.get_clock().tick);
  if (!token) return false;
  const ByteView payload = reply.payload;
  const auto nonce = token->get_nonce();
  const auto copy = std::ranges::search(payload, std::span(nonce).first(origin.query.nonce_size));
  if (copy.begin() == payload.end()) return false;
  ReplyCache::Slot& slot = cache.replies.find_or_insert_slot(origin.key);
  if (const std::optional<uint32_t> cookie = parse_server_challenge(origin.query, payload)) {
    slot.store_challenge(*token, *cookie, now);
  } else {
    slot.store_reply({payload.begin(), copy.begin()}, {copy.end(), payload.end()}, now);
  }
  origins_.insert_or_assign(&slot, std::move(origin));
  return true;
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

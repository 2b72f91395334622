// Times the rule set at full size, beside the alternatives that journal/rule-matching.md compares it with.
#include <absl/container/flat_hash_set.h>
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>

#include "rules/changes/diff.h"
#include "rules/changes/impact.h"
#include "rules/changes/server_edit.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"

namespace seawall::rules {
namespace {

constexpr uint32_t kServerCount = 45'000;
constexpr size_t kListPrefixCount = 100'000;
constexpr size_t kListCount = 10;
constexpr size_t kSampleCount = 1 << 18;
constexpr size_t kBatchSize = 64;
constexpr uint32_t kSiteIpv4 = 0xc612'0000;
constexpr uint64_t kSiteIpv6 = 0x2001'0db8'0001'0000;

std::mt19937_64& get_random() {
  static std::mt19937_64 random(std::random_device{}());
  return random;
}

uint64_t draw_below(uint64_t limit) { return get_random()() % limit; }

/// IPv6 sources cluster as real ones do: in five /12 blocks, and within them in a few thousand /32 allocations.
Address draw_source(bool is_ipv6) {
  if (!is_ipv6) return Address::from_ipv4(get_random()());
  const uint64_t allocation = (0x240 + 0x20 * draw_below(5)) << 20 | draw_below(1000) * 977;
  return {allocation << 32 | draw_below(uint64_t{1} << 32), get_random()()};
}

Prefix truncate_address(const Address& address, uint8_t length) {
  if (address.is_ipv4()) return {Address::from_ipv4(address.to_ipv4() >> (32 - length) << (32 - length)), length};
  return {{address.high >> (64 - length) << (64 - length), 0}, length};
}

Prefix draw_prefix(bool is_ipv6) {
  return truncate_address(draw_source(is_ipv6), is_ipv6 ? 40 + 8 * draw_below(4) : 20 + draw_below(13));
}

Address get_server_address(uint32_t index, bool is_ipv6) {
  return is_ipv6 ? Address{kSiteIpv6, index} : Address::from_ipv4(kSiteIpv4 + index);
}

/// The first rules deny one list each; the others are for single servers, source ports and payloads.
Rule make_rule(size_t index) {
  Rule rule{fmt::format("rule-{}", index), Action::kDeny};
  const auto port = static_cast<uint16_t>(draw_below(65536));
  if (index < kListCount) {
    rule.match.source.list_names = {fmt::format("list-{}", index)};
  } else if (index % 3 == 0) {
    rule.match = {.destination = {{{get_server_address(draw_below(kServerCount), false), 32}}},
                  .destination_ports = {{port, port}}};
  } else if (index % 3 == 1) {
    rule.match = {.protocols = {{kProtocolUdp, kProtocolUdp}}, .source_ports = {{port, port}}};
  } else {
    for (int count = 0; count < 4; ++count) rule.match.payload.push_back({static_cast<uint8_t>(draw_below(256)), 0xff});
  }
  return rule;
}

/// A fifth of the servers and of the prefixes are IPv6.
Spec make_spec(size_t rule_count) {
  Spec spec;
  spec.protected_prefixes = {{{Address::from_ipv4(kSiteIpv4), 15}}, {{{kSiteIpv6, 0}, 48}}};
  for (uint32_t index = 0; index < kServerCount; ++index) {
    const auto port = static_cast<uint16_t>(27015 + index % 100);
    spec.servers.push_back(
        {get_server_address(index, index % 5 == 0), fmt::format("server-{}", index),
         Policy{.services = {{Transport::kTcp, {25565, 25565}}, {Transport::kUdp, {port, port}, "source"}}}});
  }
  for (size_t index = 0; index < kListPrefixCount; ++index) {
    spec.lists[fmt::format("list-{}", draw_below(kListCount))].push_back(draw_prefix(index % 5 == 0));
  }
  for (size_t index = 0; index < rule_count; ++index) spec.rules.push_back(make_rule(index));
  normalize_spec(spec);
  return spec;
}

std::vector<Packet> make_packets(bool is_ipv6) {
  static std::array<uint8_t, 4096> payloads;
  for (uint8_t& byte : payloads) byte = draw_below(256);
  std::vector<Packet> packets(kSampleCount);
  for (Packet& packet : packets) {
    packet = {.source = draw_source(is_ipv6),
              .destination = get_server_address(draw_below(kServerCount), is_ipv6),
              .payload = &payloads[draw_below(payloads.size() - 64)],
              .ip_length = 100,
              .captured_payload_length = 64,
              .source_port = static_cast<uint16_t>(draw_below(65536)),
              .destination_port = 27015,
              .protocol = draw_below(2) == 0 ? kProtocolUdp : kProtocolTcp,
              .ttl = 60};
  }
  return packets;
}

/// Reports the time per packet. Argument 0 is whether the packets are IPv6. As in a worker, a batch is in the
/// cache when its queries start.
template <typename Query, typename Prepare = void (*)(std::span<const Packet>)>
void run_batches(benchmark::State& state, Query query, Prepare prepare = [](std::span<const Packet>) {}) {
  const std::vector<Packet> packets = make_packets(state.range(0) != 0);
  for (size_t start = 0; state.KeepRunningBatch(kBatchSize); start = (start + kBatchSize) % kSampleCount) {
    const auto batch = std::span(packets).subspan(start, kBatchSize);
    prepare(batch);
    for (const Packet& packet : batch) {
      // The non-temporal hint keeps the samples from evicting the tables under test.
      __builtin_prefetch(&packets[(&packet - packets.data() + kBatchSize) % kSampleCount], 0, 0);
      benchmark::DoNotOptimize(query(packet));
    }
  }
}

void time_empty_query(benchmark::State& state) {
  run_batches(state, [](const Packet& packet) { return packet.source.low; });
}

std::vector<Prefix> make_prefixes(const benchmark::State& state) {
  std::vector<Prefix> prefixes(kListPrefixCount);
  for (Prefix& prefix : prefixes) prefix = draw_prefix(state.range(0) != 0);
  sort_unique(prefixes);
  return prefixes;
}

void time_prefix_map(benchmark::State& state) {
  std::vector<PrefixMap::Item> items;
  for (const Prefix& prefix : make_prefixes(state)) items.push_back({prefix, 1});
  const PrefixMap map(items, [](uint32_t /*outer_value*/, uint32_t label) { return label; });
  run_batches(state, [&](const Packet& packet) { return map.find(packet.source); });
}

void time_binary_search(benchmark::State& state) {
  std::vector<Address> boundaries;
  for (const Prefix& prefix : make_prefixes(state))
    boundaries.insert(boundaries.end(), {prefix.address, prefix.get_last_address()});
  sort_unique(boundaries);
  run_batches(state, [&](const Packet& packet) { return std::ranges::upper_bound(boundaries, packet.source); });
}

void time_hash_per_length(benchmark::State& state) {
  std::map<uint8_t, absl::flat_hash_set<Address>> sets;
  for (const Prefix& prefix : make_prefixes(state)) sets[prefix.length].insert(prefix.address);
  run_batches(state, [&](const Packet& packet) {
    return std::ranges::any_of(sets, [&](const auto& entry) {
      return entry.second.contains(truncate_address(packet.source, entry.first).address);
    });
  });
}

void time_direction(benchmark::State& state) {
  const RuleSet rules(make_spec(0));
  run_batches(state, [&](const Packet& packet) {
    return rules.is_protected(packet.destination) && !rules.is_protected(packet.source);
  });
}

void time_service(benchmark::State& state) {
  const RuleSet rules(make_spec(0));
  run_batches(state, [&](const Packet& packet) {
    return rules.find_server(packet.destination)
        .policy->find_service(Transport{packet.protocol}, packet.destination_port)
        .is_open;
  });
}

/// Argument 1 is the number of rules. Argument 2 is 1 to screen each batch first, and 0 to match each packet alone.
void time_matcher(benchmark::State& state) {
  const RuleSet rules(make_spec(state.range(1)));
  const bool is_screened = state.range(2) != 0;
  std::array<Screening, kBatchSize> screenings{};
  size_t next_index = 0;
  const auto match_packet = [&](const Packet& packet) {
    const auto stop_at_first = [](uint32_t /*index*/) { return true; };
    return is_screened ? rules.visit_rules(packet, screenings[next_index++], stop_at_first)
                       : rules.visit_rules(packet, stop_at_first);
  };
  run_batches(state, match_packet, [&](std::span<const Packet> batch) {
    next_index = 0;
    std::array<const Packet*, kBatchSize> packets{};
    for (size_t index = 0; index < kBatchSize; ++index) packets[index] = &batch[index];
    if (is_screened) rules.screen_for_rules(packets, screenings.data());
  });
}

void time_impact(benchmark::State& state) {
  const RuleSet rules(make_spec(20));
  const ImpactAnalyzer analyzer(rules, rules);
  Impact impact;
  std::vector<StoredSession> sessions;
  for (const Packet& packet : make_packets(state.range(0) != 0)) {
    sessions.push_back({{{packet.source, packet.destination, packet.source_port, 25565, Transport::kTcp}}});
  }
  while (state.KeepRunningBatch(kSampleCount)) analyzer.add_sessions(sessions, impact);
}

/// Times `step(input)`, where the input is `prepare` of a full-size spec with argument 0 as its number of rules.
template <typename Prepare, typename Step>
void time_step(benchmark::State& state, Prepare prepare, Step step) {
  const Spec spec = make_spec(state.range(0));
  const auto& input = prepare(spec);
  while (state.KeepRunning()) benchmark::DoNotOptimize(step(input));
  state.counters["encoded_bytes"] = static_cast<double>(encode(spec).size());
}

void configure_step(benchmark::internal::Benchmark* step) {
  step->ArgName("rules")->Arg(20)->Arg(4000)->Unit(benchmark::kMillisecond);
}
void configure_query(benchmark::internal::Benchmark* query) { query->ArgName("ipv6")->DenseRange(0, 1); }

Spec add_one_server(const Spec& spec) {
  return apply_server_edit(spec, {.added_servers = {{get_server_address(kServerCount, false)}}});
}

void time_recompilation(benchmark::State& state) {
  const RuleSet previous(make_spec(state.range(0)));
  const Bytes encoded = encode(add_one_server(previous.get_spec()));
  while (state.KeepRunning()) benchmark::DoNotOptimize(RuleSet(decode(encoded), &previous).get_version());
}

BENCHMARK(time_recompilation)->Apply(configure_step);
BENCHMARK(time_empty_query)->Apply(configure_query);
BENCHMARK(time_prefix_map)->Apply(configure_query);
BENCHMARK(time_binary_search)->Apply(configure_query);
BENCHMARK(time_hash_per_length)->Apply(configure_query);
BENCHMARK(time_direction)->Apply(configure_query);
BENCHMARK(time_service)->Apply(configure_query);
BENCHMARK(time_impact)->Apply(configure_query);
BENCHMARK(time_matcher)->ArgNames({"ipv6", "rules", "screened"})->ArgsProduct({{0, 1}, {20, 4000}, {0, 1}});
BENCHMARK_CAPTURE(time_step, parse, format_rules, [](const std::string& text) {
  return parse_rules(text, "");
})->Apply(configure_step);
BENCHMARK_CAPTURE(time_step, encode, std::identity(), encode)->Apply(configure_step);
BENCHMARK_CAPTURE(time_step, decode, encode, decode)->Apply(configure_step);
BENCHMARK_CAPTURE(time_step, decode_and_compile, encode, [](const Bytes& bytes) {
  return RuleSet(decode(bytes)).get_version();
})->Apply(configure_step);
BENCHMARK_CAPTURE(time_step, add_one_server, std::identity(), add_one_server)->Apply(configure_step);
BENCHMARK_CAPTURE(time_step, diff, std::identity(), [](const Spec& spec) {
  return diff_specs(spec, spec);
})->Apply(configure_step);

}  // namespace
}  // namespace seawall::rules

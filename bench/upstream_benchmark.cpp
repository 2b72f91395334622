// The checks of announcements against a full session table; see docs/upstream.md.
#include <benchmark/benchmark.h>

#include <random>

#include "bench/session_count.h"
#include "node/upstream/planner.h"
#include "rules/formats/parser.h"
#include "session/table.h"

namespace seawall::upstream {
namespace {

constexpr uint32_t kFirstServer = 0x0a01'0000;
constexpr uint32_t kServerCount = 45'000;
constexpr uint16_t kServicePort = 27015;
constexpr WallTime kNow = 1'800'000'000'000;
constexpr const char* kRules = R"(version = 1
    protected = [{prefix = "10.1.0.0/16", services = ["udp/27015"], diversion = "on_demand"}]
    rule = [{action = "block", source = "32.0.0.7"}])";

/// A table whose sessions are all within the flooded prefix, which is the worst case.
struct Site {
  Site() {
    std::vector<SessionEntry> entries;
    for (uint32_t index = 0; index < bench::kSessionCount; ++index) {
      const SessionKey key{Address::from_ipv4(0x2000'0000 + index), draw_server(),
                           static_cast<uint16_t>(32768 + random() % 32768), kServicePort};
      entries.push_back({key, {Tick{100}, ProofLevel::kStrong}});
      if (entries.size() == 500 || index + 1 == bench::kSessionCount) table.merge(std::exchange(entries, {}), true);
    }
  }

  Address draw_server() { return Address::from_ipv4(kFirstServer + random() % kServerCount); }

  Planner make_planner() const {
    const auto scan = [this](auto /*prefixes*/, const auto& visit) {
      std::vector<StoredSession> stored;
      for (size_t index = 0; index < table.get_partition_count(); ++index) {
        stored.clear();
        table.read_partition(index, stored);
        for (const StoredSession& session : stored) visit(session.entry.key);
      }
    };
    return {config, rules, {}, {.scan_sessions = scan}, kNow};
  }

  std::mt19937_64 random{std::random_device()()};
  SessionTable table{{.max_sessions = size_t{bench::kSessionCount} * 6 / 5}};
  rules::RuleSet rules{rules::parse_rules(kRules, "rules")};
  UpstreamConfig config{.uplinks = {{"transit", 1e10}}};
};

Site& get_site() {
  static Site site;
  return site;
}

/// The arguments are the flood's source and destination port; 0 is random.
void measure_rule_check(benchmark::State& state) {
  Site& site = get_site();
  const auto draw_port = [&](int64_t fixed) { return static_cast<uint16_t>(fixed != 0 ? fixed : site.random()); };
  SiteTraffic traffic{1e10};
  for (size_t index = 0; index < 2000; ++index) {
    traffic.samples.push_back({Address::from_ipv4(site.random()), site.draw_server(), draw_port(state.range(0)),
                               draw_port(state.range(1)), 1400, kProtocolUdp, false, 5e6});
  }
  const std::array targets{attacks::AttackedTarget{parse_prefix("10.1.0.0/16"), "attack"}};
  while (state.KeepRunning()) {
    if (site.make_planner().propose_flow_rules(traffic, targets).empty()) state.SkipWithError("no rule is proposed");
  }
}
BENCHMARK(measure_rule_check)
    ->ArgNames({"source_port", "port"})
    ->Args({123, 0})
    ->Args({0, 0})
    ->Args({123, kServicePort})
    ->Unit(benchmark::kMillisecond);

void measure_block_check(benchmark::State& state) {
  const Site& site = get_site();
  while (state.KeepRunning()) {
    Planner planner = site.make_planner();
    planner.divert_blocked_sessions();
    if (planner.get_set().count_active(Kind::kDiversion, kNow) != 1) state.SkipWithError("no address is diverted");
  }
}
BENCHMARK(measure_block_check)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace seawall::upstream

#include "node/admin/impact_scan.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "io/http/http_server.h"
#include "rules/changes/hazards.h"
#include "rules/formats/parser.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

TEST(ImpactScannerTest, RefusesAnOverlappingScanAndAcceptsALaterOne) {
  const SessionTable table({.max_sessions = 1'000'000});
  const rules::RuleSet rule_set(rules::Spec{.version = 1});
  const rules::ImpactAnalyzer analyzer(rule_set, rule_set);
  ImpactScanner scanner(0s);
  const auto run_scan = [&] { scanner.scan_table(table, analyzer, {}, [](double /*fraction*/) {}); };

  std::atomic<unsigned> refusal_status = 0;
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  const auto scan_until_refusal = [&] {
    try {
      while (refusal_status == 0 && std::chrono::steady_clock::now() < deadline) run_scan();
    } catch (const HttpError& error) {
      refusal_status = error.get_status();
    }
  };
  {
    const std::jthread other_client(scan_until_refusal);
    scan_until_refusal();
  }
  EXPECT_EQ(refusal_status, 503);
  EXPECT_NO_THROW(run_scan());
}

TEST(ImpactScannerTest, StopsEarlyOnlyIfThatCannotChangeTheDecision) {
  constexpr uint32_t kSessionCount = 1'500'000;
  SessionTable table({.max_sessions = kSessionCount, .slots_per_partition = 1024});
  for (uint32_t index = 0; index < kSessionCount; ++index) {
    const uint16_t server_port = index < 100 ? 1 + index : 1000 + index % 4;
    const SessionKey key{Address::from_ipv4(0x0a00'0000 + index), Address::from_ipv4(0xc000'0201), 5000, server_port,
                         Transport::kUdp};
    table.merge(std::array{SessionEntry{key, {Tick{1100}, ProofLevel::kStrong}}}, true);
  }
  const std::string text = "version = 1\nprotected = [{prefix = '192.0.2.0/24'}]\n";
  const rules::RuleSet active(rules::parse_rules(text, "active"));
  double fraction_read = 0;
  const auto count_blocked_sessions = [&](const std::string& ports) {
    const rules::RuleSet proposed(
        rules::parse_rules(text + "rule = [{action = 'block', destination_port = '" + ports + "'}]", "proposed"));
    const auto may_stop = [&](const rules::Impact& sample, double fraction) {
      fraction_read = fraction;
      return rules::is_conclusive_sample(active.get_spec(), proposed.get_spec(), sample, fraction);
    };
    return ImpactScanner(0s)
        .scan_table(table, {active, proposed}, may_stop, [](double /*fraction*/) {})
        .effects.counts[static_cast<size_t>(rules::Effect::kBlocked)];
  };

  EXPECT_EQ(count_blocked_sessions("1-99"), 99);
  EXPECT_GE(count_blocked_sessions("1-100"), 100);
  EXPECT_EQ(count_blocked_sessions("500"), 0);
  EXPECT_NEAR(fraction_read, 0.21, 0.01);
  EXPECT_NEAR(count_blocked_sessions("1000"), kSessionCount / 4.0, kSessionCount / 100.0);
  EXPECT_LT(fraction_read, 0.15);
}

}  // namespace
}  // namespace seawall

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/error.h"
#include "base/file.h"
#include "lab/report/report.h"
#include "lab/scenario/chaos.h"
#include "lab/scenario/node_selector.h"
#include "temporary_directory.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kMinimalScenario = "duration = \"10s\"\n[[population.class]]\nname = \"a\"\nsessions = 1000\n";

Scenario parse(const std::string& suffix, const ScenarioOptions& options = {}) {
  Scenario scenario = parse_scenario(kMinimalScenario + suffix, "site.toml", options);
  validate_expectations(scenario);
  return scenario;
}

std::string get_error(const std::string& suffix, const ScenarioOptions& options = {}) {
  try {
    parse(suffix, options);
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

TEST(ScenarioTest, ScaleMultipliesCountsRatesAndLimitsButNotPerSessionValues) {
  const Scenario scenario = parse(R"(inbound = { interval = "4s" }
[[attack]]
kind = "syn"
packets_per_second = 2e6
[rules.limits]
flows_per_second = 1000
admitted_percent = 40
max_sessions = 1
[expect]
attack_pps = { at_least = 2e6, scaled = true }
propagation_ms.max = { at_most = 250 })",
                                  {.scale = 0.1, .seed = 9});
  EXPECT_EQ(scenario.traffic.seed, 9);
  EXPECT_EQ(scenario.traffic.population.classes[0].session_count, 100);
  EXPECT_DOUBLE_EQ(scenario.traffic.population.classes[0].inbound.packets_per_second, 0.25);
  EXPECT_DOUBLE_EQ(scenario.traffic.attacks[0].packets_per_second, 2e5);
  EXPECT_EQ(scenario.rules.default_limits.flows_per_second, 100);
  EXPECT_EQ(scenario.rules.default_limits.admitted_percent, 40);
  EXPECT_EQ(scenario.rules.default_limits.max_sessions, 1);
  EXPECT_EQ(scenario.expectations[0].minimum, 2e5);
  EXPECT_EQ(scenario.expectations[1].field, "propagation_ms.max");
  EXPECT_EQ(scenario.expectations[1].maximum, 250);
}

TEST(ScenarioTest, EachServerIsCheckedAgainstItsOwnTierAndOnlyStatedLimitsAreWritten) {
  const Scenario scenario = parse("[[rules.tier]]\nservers = \"0-9\"\nflows_per_second = 5000\n");
  EXPECT_EQ(scenario.traffic.checker.server_limits[9].get_flow_rate(), 5000);
  EXPECT_EQ(scenario.traffic.checker.server_limits[10].get_flow_rate(), 1000);
  EXPECT_EQ(scenario.rules.tiers.at(0).limit_lines, "flows_per_second = 5000\n");
}

constexpr const char* kTwoSites = "[[site]]\nname = \"a\"\n[[site]]\nname = \"b\"\nround_trip = { a = \"30ms\" }\n";

TEST(ScenarioTest, SitesHaveRoundTripsAndSelectTheirNodes) {
  const Scenario scenario = parse(std::string(kTwoSites) + "[[fault]]\nkind = \"partition\"\nnodes = \"b\"\n");
  ClusterConfig cluster = make_loopback_cluster(3, 2, 20'000);
  scenario.cluster.sites.assign_sites(cluster);
  validate_cluster_config(cluster);
  EXPECT_EQ(scenario.cluster.sites.get_round_trip(cluster.nodes[1], cluster.nodes[0]), 30ms);
  EXPECT_EQ(scenario.cluster.sites.get_round_trip(cluster.nodes[2], cluster.nodes[0]), 0ms);
  EXPECT_FALSE(scenario.impairs_local_links());
  std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): nothing is drawn.
  EXPECT_THAT(select_nodes(scenario.faults[0].nodes, cluster.nodes, 0, random), ElementsAre(1, 4));
  EXPECT_THAT(select_nodes(std::vector<std::string>{"primary-site"}, cluster.nodes, 2, random), ElementsAre(0, 2, 3));
}

TEST(ScenarioTest, RefusesIncompleteOrAmbiguousSites) {
  EXPECT_THAT(get_error(std::string(kTwoSites) + "[[site]]\nname = \"c\"\nround_trip = { a = \"1ms\" }\n"),
              HasSubstr("site.toml:12"));
  EXPECT_THAT(get_error(std::string(kTwoSites) + "[[site]]\nname = \"A\"\n"), HasSubstr("another site has this name"));
  EXPECT_THAT(get_error("[[site]]\nname = \"all\"\n"), HasSubstr("selects other nodes"));
  EXPECT_THAT(get_error("[[router.move]]\nat = \"1s\"\n"), HasSubstr("only between sites"));
}

TEST(ScenarioTest, TheInitTemplateTakesNoLimits) {
  EXPECT_EQ(parse("[rules]\ntemplate = \"init\"\n").rules.default_limits, rules::ServerLimits{});
  EXPECT_THROW(parse("[rules]\ntemplate = \"init\"\n[rules.limits]\nflows_per_second = 5\n"), Error);
}

TEST(ScenarioTest, ReadsAFaultThatWaitsForALaterOne) {
  const Scenario scenario = parse(R"([[fault]]
kind = "Slow-Link"
on = "fault_ended:crash"
nodes = "primary"
direction = "inbound"
latency = "80ms"
[[fault]]
kind = "kill"
name = "crash"
nodes = ["filter-1", "any-backup"]
disk = "old")");
  EXPECT_EQ(scenario.faults[0].trigger.event, EventKind::kFaultEnded);
  EXPECT_EQ(scenario.faults[0].trigger.event_subject, "crash");
  EXPECT_EQ(scenario.faults[0].latency, 80ms);
  EXPECT_EQ(scenario.faults[0].duration, std::nullopt);
  EXPECT_TRUE(scenario.uses_old_disks());
}

TEST(ScenarioTest, ErrorsNameTheLineAndTheValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"ipv6_fracton = 0.5", "site.toml:5: ipv6_fracton = 0.5: unknown key; did you mean \"ipv6_fraction\""},
      {"servers = \"0-100\"", "site.toml:5: servers = \"0-100\""},
      {"[[fault]]\nkind = \"kill\"\nnodes = \"filter-5\"", "site.toml:7: nodes = \"filter-5\""},
      {"[[fault]]\nkind = \"pause\"\nnodes = \"all\"\ndisk = \"old\"", "site.toml:8: disk = \"old\": unknown key"},
      {"[[push]]\non = \"fault_finished:absent\"", "site.toml:6: on = \"fault_finished:absent\""},
      {"[[population.event]]\nkind = \"silence\"\nclass = \"b\"", "site.toml:7: class = \"b\""},
      {"[chaos]\nconcurrency = 3", "site.toml:6: concurrency = 3"},
      {"[expect]\nrejoin_second_max = 1", "site.toml:6: the report has no field \"rejoin_second_max\"; did you mean"},
      {"[expect]\npropagation_ms = { at_most = 1 }",
       "site.toml:6: the report's field \"propagation_ms\" is not a number"},
  };
  for (const auto& [suffix, expected] : cases) EXPECT_THAT(get_error(suffix), HasSubstr(expected));
}

TEST(ScenarioTest, InheritsTheSiteButNotTheActionsOfItsBaseFile) {
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / "site.toml", std::string(kMinimalScenario) + R"([cluster]
trackers = 5
filters = 6
[[attack]]
kind = "syn"
packets_per_second = 1
[[fault]]
kind = "kill"
nodes = "filter-6"
[expect]
rejoin_count = 1)");
  const Scenario scenario =
      parse_scenario("base = 'site.toml'\ncluster.filters = 2\nattack = [{ kind = 'ack', packets_per_second = 2 }]",
                     directory.get_path() / "variant.toml", {});
  EXPECT_EQ(scenario.name, "variant");
  EXPECT_EQ(scenario.cluster.trackers.node_count, 5);
  EXPECT_EQ(scenario.cluster.filters.node_count, 2);
  EXPECT_EQ(scenario.traffic.population.classes.at(0).session_count, 1000);
  EXPECT_THAT(scenario.traffic.attacks, ElementsAre(testing::Field(&AttackPhase::kind, AttackKind::kAck)));
  EXPECT_TRUE(scenario.faults.empty() && scenario.expectations.empty());
}

TEST(ScenarioTest, ErrorsInABaseFileNameThatFile) {
  const TemporaryDirectory directory;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {std::string(kMinimalScenario) + "sesions = 1", "site.toml:5: sesions = 1: unknown key"},
      {"base = 'site.toml'", "site.toml:1: base = \"site.toml\": more than 8 base files"},
      {"base = 'absent.toml'", "site.toml:1: base = \"absent.toml\""}};
  for (const auto& [text, expected] : cases) {
    replace_file(directory.get_path() / "site.toml", text);
    EXPECT_THAT([&] { parse_scenario("base = 'site.toml'", directory.get_path() / "variant.toml", {}); },
                testing::ThrowsMessage<Error>(HasSubstr(expected)));
  }
}

TEST(ScenarioTest, AnExternalClusterAllowsOnlyDeclaredFaults) {
  const ScenarioOptions options{.external_nodes = make_loopback_cluster(3, 8, 10'000).nodes};
  EXPECT_EQ(parse("[[fault]]\nkind = \"external\"\nnodes = \"filter-8\"", options).faults.size(), 1);
  EXPECT_THAT(get_error("[[fault]]\nkind = \"kill\"\nnodes = \"all\"", options), HasSubstr("cannot inject"));
}

TEST(NodeSelectorTest, SelectsInOrderWithoutRepetition) {
  const auto nodes = make_loopback_cluster(4, 2, 10'000).nodes;
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  const auto select = [&](const std::vector<std::string>& selectors) {
    return select_nodes(selectors, nodes, 1, random);
  };
  EXPECT_THAT(select({"filters", "primary", "all"}), ElementsAre(4, 5, 1, 0, 2, 3));
  EXPECT_THAT(select({"backups"}), ElementsAre(0, 2));
  EXPECT_THAT(select({"filter-1", "any-filter"}), ElementsAre(4, 5));
}

TEST(ChaosTest, DrawsEveryInjectableKindAndRepeatsWithItsSeed) {
  const Scenario scenario = parse("[chaos]");
  std::mt19937_64 first(scenario.traffic.seed);
  std::mt19937_64 second(scenario.traffic.seed);
  std::set<FaultType> types;
  for (int index = 0; index < 500; ++index) {
    const FaultAction fault = draw_fault(scenario.chaos, first);
    EXPECT_EQ(fault.duration, draw_fault(scenario.chaos, second).duration);
    types.insert(fault.type);
  }
  EXPECT_EQ(types.size(), 10);
  EXPECT_FALSE(types.contains(FaultType::kExternal));
}

}  // namespace
}  // namespace seawall::lab

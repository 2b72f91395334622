#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "attacks/detector.h"
#include "attacks/join_counter.h"
#include "attacks/report_builder.h"
#include "attacks/rule_window.h"
#include "packet/builder.h"
#include "rules/formats/parser.h"

namespace seawall::attacks {
namespace {

using filter::Reason;
using testing::ElementsAre;
using testing::Key;
using testing::UnorderedElementsAre;

constexpr const char* kRules = R"(version = 1
[[protected]]
prefix = "10.1.0.0/16"
services = ["udp/27015"]
[[protected]]
prefix = "10.1.0.0/24"
[[server]]
address = "10.1.0.5"
name = "first"
services = ["udp/27015"]
[[server]]
address = "10.1.0.5"
name = "second"
services = ["udp/27016-27020"]
)";
constexpr uint32_t kServer = 0x0a01'0005;

struct Stream {
  double rate = 0;
  Reason reason = Reason::kFlowBudget;
  uint16_t port = 27015;
  uint32_t destination_count = 1;
  uint32_t source_count = 1 << 24;
  uint32_t first_source = 0x0b00'0000;
};

/// Filters with one worker each and a collector, on a simulated clock.
class AccountingTest : public testing::Test {
 protected:
  void run_traffic(int seconds, const std::vector<Stream>& streams) {
    std::vector<double> rates;
    std::ranges::transform(streams, std::back_inserter(rates), &Stream::rate);
    std::discrete_distribution<size_t> choose_stream(rates.begin(), rates.end());
    const auto total_rate = static_cast<int64_t>(std::reduce(rates.begin(), rates.end()));
    for (int second = 0; second < seconds; ++second) {
      for (int64_t index = 0; index < total_rate; ++index) {
        send_packet(streams[choose_stream(random_)], now_ + Duration(1'000'000'000 * (index + 1) / total_rate));
      }
      now_ += std::chrono::seconds(1);
      Measurement measurement{.time = now_.time_since_epoch().count() / 1'000'000, .session_counts = session_counts_};
      measurement.gap_seconds_max = std::exchange(gap_seconds_max_, 0);
      for (const TrafficSampler& sampler : samplers_) {
        const nlohmann::json report = build_traffic_report(std::array{sampler.read_window(now_)}, rules_);
        EXPECT_LT(report.dump().size(), 100'000);
        measurement.report.add_report(report);
      }
      measurement.spec = &spec_;
      detector_.add_measurement(measurement);
    }
  }

  void advance_clock(int seconds, double gap_seconds_max) {
    now_ += std::chrono::seconds(seconds);
    gap_seconds_max_ = gap_seconds_max;
  }

  std::map<std::string, Event> get_active_events() const {
    std::map<std::string, Event> events;
    for (const Event& event : log_.list_events(&Event::is_active)) events[event.target] = event;
    return events;
  }

  rules::RuleSet rules_{rules::parse_rules(kRules, "rules.toml")};
  rules::Spec spec_ = rules_.get_spec();
  std::optional<Breakdown> session_counts_ = Breakdown();
  EventLog log_;

 private:
  void send_packet(const Stream& stream, Instant time) {
    std::array<uint8_t, 64> buffer{};
    const PacketSpec spec{.source = Address::from_ipv4(stream.first_source + random_() % stream.source_count),
                          .destination = Address::from_ipv4(kServer + random_() % stream.destination_count),
                          .source_port = 40'000,
                          .destination_port = stream.port};
    const ByteView datagram(buffer.data(), write_datagram(spec, {}, buffer));
    samplers_[random_() % samplers_.size()].sample_batch({&datagram, 1}, std::array{filter::Verdict{stream.reason}},
                                                         &rules_, time);
  }

  std::mt19937 random_;
  double gap_seconds_max_ = 0;
  Instant now_{std::chrono::hours(1)};
  std::array<TrafficSampler, 4> samplers_;
  AttackDetector detector_{log_};
};

TEST_F(AccountingTest, SeriesOfALongAttackIsBoundedAndKeepsItsTotalsAndPauses) {
  run_traffic(150, {{1000}, {100, Reason::kAdmitted}});
  run_traffic(10, {});
  run_traffic(150, {{2000}});
  const Event event = nlohmann::json(get_active_events().at("10.1.0.5 udp/27015"));
  EXPECT_EQ(event.series.step_seconds, 4);
  ASSERT_EQ(event.series.points.size(), 78);
  const nlohmann::json description = describe_series(event.series.step_seconds, event.series.points);
  EXPECT_EQ(description["totals"]["dropped_packets"], event.totals.stopped_packets);
  EXPECT_EQ(description["totals"]["dropped_bytes"], 28 * event.totals.stopped_packets);
  EXPECT_EQ(description["totals"]["forwarded_packets"], event.totals.packets - event.totals.stopped_packets);
  EXPECT_EQ(event.series.points[38], (SeriesPoint{event.start_time + 152'000, 4000}));
  EXPECT_EQ(event.series.points[50].volume, (Volume{.dropped_packets = 8000, .dropped_bytes = 28 * 8000}));
}

TEST_F(AccountingTest, AttackOnABypassedServerEndsOnlyAfterItIsMeasuredAgain) {
  run_traffic(3, {{1000}});
  spec_.modes = {{Address::from_ipv4(kServer), rules::Mode::kBypass}};
  run_traffic(40, {{1000, Reason::kBypassMode}});
  ASSERT_EQ(get_active_events().size(), 1);
  EXPECT_EQ(describe_event(nlohmann::json(get_active_events().begin()->second))["is_bypassed"], true);
  spec_.modes.clear();
  run_traffic(14, {});
  ASSERT_EQ(get_active_events().size(), 1);
  EXPECT_FALSE(get_active_events().begin()->second.is_bypassed);
  run_traffic(1, {});
  EXPECT_THAT(get_active_events(), ElementsAre());
}

TEST_F(AccountingTest, RecordsNoAttackWhileAFilterHasNoRuleSet) {
  run_traffic(2, {{1e6, Reason::kNoRuleSet}});
  EXPECT_THAT(get_active_events(), ElementsAre());
}

TEST_F(AccountingTest, MeasuresASmallAttackBesideALargeOneOnTheSameAddress) {
  run_traffic(2, {{1e6, Reason::kEstablished}, {1e6}, {.rate = 30'000, .port = 27017, .source_count = 1}});
  auto events = get_active_events();
  ASSERT_THAT(events, ElementsAre(Key("10.1.0.5 udp/27015"), Key("10.1.0.5 udp/27016-27020")));
  const Event& large = events.begin()->second;
  const Event& small = events.rbegin()->second;
  EXPECT_NEAR(large.peak_packets_per_second, 1e6, 2e4);
  EXPECT_NEAR(large.peak_bits_per_second, 1e6 * 28 * 8, 2e4 * 28 * 8);
  EXPECT_NEAR(large.totals.stop_reasons.at("flow_budget"), 2e6, 4e4);
  EXPECT_NEAR(small.peak_packets_per_second, 30'000, 3000);
  EXPECT_THAT(large.totals.sources, ElementsAre());
  EXPECT_THAT(small.totals.sources, ElementsAre(Key("11.0.0.0")));
  EXPECT_EQ(std::tie(large.server_name, small.server_name, small.prefix), std::tuple("first", "second", "10.1.0.0/24"));
}

TEST_F(AccountingTest, AppliesTheThresholdToAllFiltersTogether) {
  run_traffic(3, {{400}});
  EXPECT_THAT(get_active_events(), ElementsAre());
  run_traffic(1, {{600}});
  EXPECT_EQ(get_active_events().size(), 1);
}

TEST_F(AccountingTest, ListsASourceThatStartsLate) {
  run_traffic(10, {{.rate = 5000, .source_count = 10}});
  run_traffic(6, {{.rate = 1000, .source_count = 1, .first_source = 0x0c00'0000}});
  EXPECT_EQ(describe_event(get_active_events().begin()->second).at("top_sources").at(0).at("name"), "12.0.0.0");
}

TEST_F(AccountingTest, JoinsPulsesAndEndsAtTheLastOne) {
  for (int pulse = 0; pulse < 3; ++pulse) {
    run_traffic(1, {{5000}});
    run_traffic(14, {{10}});
  }
  EXPECT_EQ(get_active_events().size(), 1);
  run_traffic(1, {{10}});
  const std::vector<Event> events = log_.list_changes(0).events;
  ASSERT_EQ(events.size(), 1);
  EXPECT_FALSE(events[0].is_active());
  EXPECT_EQ(describe_event(events[0]).at("duration_seconds"), 31);
}

TEST_F(AccountingTest, EndsAnEventAfterALongGapButNotAfterARestartOrAClockStep) {
  run_traffic(1, {{5000}});
  for (const auto& [seconds, gap_seconds_max, event_count] : {std::tuple{5, 1e9, 1}, {3600, 0, 1}, {25, 25, 2}}) {
    advance_clock(seconds, gap_seconds_max);
    run_traffic(2, {{5000}});
    EXPECT_EQ(log_.list_changes(0).events.size(), event_count) << seconds;
    EXPECT_EQ(get_active_events().size(), 1);
  }
}

TEST_F(AccountingTest, RecordsCarpetBombingOncePerPrefixAndKeepsAProminentService) {
  run_traffic(3, {{.rate = 200'000, .destination_count = 45'000}, {.rate = 50'000, .port = 27016}});
  EXPECT_THAT(get_active_events(), UnorderedElementsAre(Key("10.1.0.0/16"), Key("10.1.0.5 udp/27016-27020")));
  run_traffic(2, {{.rate = 600'000, .destination_count = 600}});
  EXPECT_EQ(log_.list_changes(0).events.size(), 3);
  EXPECT_NEAR(get_active_events().at("10.1.0.0/24").peak_packets_per_second, 251'000, 12'000);
}

TEST_F(AccountingTest, AttackOnABypassedPrefixWithAnEnforcedServerEnds) {
  run_traffic(3, {{.rate = 200'000, .destination_count = 45'000}});
  for (rules::ProtectedPrefix& entry : spec_.protected_prefixes) entry.mode = rules::Mode::kBypass;
  run_traffic(20, {});
  ASSERT_FALSE(get_active_events().empty());
  spec_.modes = {{Address::from_ipv4(kServer), rules::Mode::kEnforce}};
  run_traffic(20, {});
  EXPECT_THAT(get_active_events(), ElementsAre());
}

TEST_F(AccountingTest, CountsAdmittedTrafficAsAnAttackOnlyWhereItMakesNoSessions) {
  const std::vector<Stream> streams{{5000, Reason::kAdmitted}, {10'000, Reason::kProvisional, 27016}};
  const std::string prefix = "10.1.0.0/24";
  const std::string first = "10.1.0.5 udp/27015";
  const std::string second = "10.1.0.5 udp/27016-27020";
  for (const auto& [counts, event_count] : {std::pair<std::optional<Breakdown>, size_t>{std::nullopt, 0},
                                            {Breakdown{{first, 2000}, {second, 200}, {prefix, 2200}}, 0},
                                            {Breakdown{{first, 2000}, {prefix, 2000}}, 1},
                                            {Breakdown{{first, 10}, {prefix, 10}}, 2}}) {
    session_counts_ = counts;
    run_traffic(2, streams);
    EXPECT_EQ(get_active_events().size(), event_count);
  }
}

TEST_F(AccountingTest, ContinuesTheOlderOfTwoEventsThatAPartitionMade) {
  run_traffic(1, {{5000}});
  const Event original = get_active_events().begin()->second;
  Event duplicate = original;
  duplicate.id = make_event_id(original.start_time + 1000, original.target);
  log_.merge_event(duplicate);
  run_traffic(1, {{5000}});
  EXPECT_THAT(log_.list_events(&Event::is_active), ElementsAre(testing::Field(&Event::id, original.id)));
}

TEST_F(AccountingTest, ExtrapolatesJoinsThatOverflowTheRing) {
  JoinCounter joins;
  for (int index = 0; index < 100'000; ++index) {
    const uint16_t port = index % 4 == 0 ? 27015 : 27016;
    joins.record_session({{}, Address::from_ipv4(kServer), 1, port, Transport::kUdp});
  }
  const Breakdown counts = joins.take_counts(rules_);
  EXPECT_NEAR(counts.at("10.1.0.5 udp/27015"), 25'000, 10);
  EXPECT_NEAR(counts.at("10.1.0.0/24"), 100'000, 1);
  EXPECT_THAT(joins.take_counts(rules_), ElementsAre());
}

TEST(TrafficReportTest, OmitsAServiceUntilItsWindowHasNoPacketOfThePreviousOwner) {
  rules::Spec spec = rules::parse_rules(kRules, "rules.toml");
  const auto first_rules = std::make_shared<const rules::RuleSet>(spec);
  spec.customers = {{.server_name = "first", .tenant = "acme"}};
  const auto next_rules = std::make_shared<const rules::RuleSet>(spec);
  SampleWindow window{.duration = TrafficSampler::kWindow};
  for (const uint16_t port : {27015, 27016}) {
    window.samples.push_back({.destination = Address::from_ipv4(kServer),
                              .packet_count = 1,
                              .destination_port = port,
                              .protocol = kProtocolUdp});
  }
  RuleWindow rule_window;
  const auto count_services = [&](const RuleWindow::SharedRules& rules, int time_ms) {
    const auto earlier_rules = rule_window.update_rules(rules, Instant(std::chrono::milliseconds(time_ms)));
    return build_traffic_report({&window, 1}, *rules, earlier_rules.get()).services.size();
  };
  EXPECT_EQ(count_services(first_rules, 1000), 2);
  EXPECT_EQ(count_services(next_rules, 2000), 1);
  EXPECT_EQ(count_services(next_rules, 2900), 1);
  EXPECT_EQ(count_services(next_rules, 3000), 2);
}

TEST(TrafficReportTest, OmitsAServiceOfATenantThatHadNoOwnerWhenItsWindowBegan) {
  rules::Spec spec = rules::parse_rules(kRules, "rules.toml");
  rules::Spec earlier_spec = spec;
  earlier_spec.servers.clear();
  const rules::RuleSet earlier_rules(earlier_spec);
  SampleWindow window{.duration = TrafficSampler::kWindow};
  window.samples.push_back({.destination = Address::from_ipv4(kServer),
                            .packet_count = 1,
                            .destination_port = 27015,
                            .protocol = kProtocolUdp});
  EXPECT_EQ(build_traffic_report({&window, 1}, rules::RuleSet(spec), &earlier_rules).services.size(), 1);
  spec.customers = {{.server_name = "first", .tenant = "acme"}};
  EXPECT_EQ(build_traffic_report({&window, 1}, rules::RuleSet(spec), &earlier_rules).services.size(), 0);
}

TEST(TrafficReportTest, OmitsAServiceThatItsTenantRegainedDuringTheWindow) {
  rules::Spec spec = rules::parse_rules(kRules, "rules.toml");
  spec.customers = {{.server_name = "first", .tenant = "acme", .assignment_time = 1000}};
  const rules::RuleSet earlier_rules(spec);
  SampleWindow window{.duration = TrafficSampler::kWindow};
  window.samples.push_back({.destination = Address::from_ipv4(kServer),
                            .packet_count = 1,
                            .destination_port = 27015,
                            .protocol = kProtocolUdp});
  EXPECT_EQ(build_traffic_report({&window, 1}, rules::RuleSet(spec), &earlier_rules).services.size(), 1);
  spec.customers[0].assignment_time = 2000;
  EXPECT_EQ(build_traffic_report({&window, 1}, rules::RuleSet(spec), &earlier_rules).services.size(), 0);
}

TEST(EventLogTest, ConvergesInAnyOrder) {
  std::array copies{Event{.id = "a", .revision = 1, .notified_stage = Stage::kStarted}, Event{.id = "a", .revision = 2},
                    Event{.id = "a", .revision = 3, .stage = Stage::kEnded}};
  do {
    EventLog log;
    for (const Event& copy : copies) log.merge_event(copy);
    const EventLog::Changes changes = log.list_changes(0);
    EXPECT_EQ(std::pair(changes.events.at(0).stage, changes.events[0].notified_stage),
              std::pair(Stage::kEnded, Stage::kStarted));
    for (const Event& copy : copies) log.merge_event(copy);
    EXPECT_THAT(log.list_changes(changes.last_change).events, ElementsAre());
  } while (std::ranges::next_permutation(copies, {}, &Event::revision).found);
}

TEST(EventLogTest, ForgetsEndedEventsFirst) {
  EventLog log;
  for (WallTime time = 0; time <= WallTime{EventLog::kEventCountMax}; ++time) {
    log.merge_event(
        {.id = std::to_string(time), .stage = time == 0 ? Stage::kStarted : Stage::kEnded, .last_seen_time = time});
  }
  EXPECT_TRUE(log.contains("0") && !log.contains("1") && log.contains("2"));
}

TEST(OverwriteRingTest, NeverReturnsATornValue) {
  using Value = std::array<uint64_t, 8>;
  OverwriteRing<Value, 8> ring;
  const std::jthread writer([&ring](const std::stop_token& stop_token) {
    for (Value value{}; !stop_token.stop_requested(); value.fill(value[0] + 1)) ring.append_value(value);
  });
  std::vector<Value> values;
  while (values.size() < 50'000) ring.read_values(0, values);
  EXPECT_TRUE(std::ranges::all_of(values, [](const Value& value) { return std::ranges::count(value, value[0]) == 8; }));
}

}  // namespace
}  // namespace seawall::attacks

#include "soft_state/source_limiter.h"

#include <random>

#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

constexpr NodeId kFilterId = 9;
constexpr uint16_t kMinecraftPort = 25565;

SessionKey make_flow(const char* client, uint16_t client_port, uint16_t server_port = kMinecraftPort) {
  const Address remote = parse_address(client);
  return {remote, parse_address(remote.is_ipv4() ? "198.51.100.10" : "2001:db8:5ea::10"), client_port, server_port,
          Transport::kTcp};
}

/// Three trackers on a simulated clock, and the latest notices that a filter has received from them.
class SourceLimiterTest : public testing::Test {
 protected:
  SourceLimiterTest() {
    push_limits("");
    for (NodeId id = 0; id < 3; ++id) {
      limiters_.emplace_back(id, table_);
      contexts_[id].usable_trackers = 0b111;
      contexts_[id].other_filters.set(kFilterId);
    }
  }

  void push_limits(const std::string& limits, std::string_view mode = "enforce") {
    std::string text = fmt::format("version = {}\n[limits.default]\n{}\n", ++rule_version_, limits);
    for (const char* prefix : {"198.51.100.0/24", "2001:db8:5ea::/64"}) {
      text += fmt::format("[[protected]]\nprefix = '{}'\nmode = '{}'\nservices = ['tcp/25565:minecraft', 'tcp/7000']\n",
                          prefix, mode);
    }
    rules_ = std::make_unique<rules::RuleSet>(rules::parse_rules(text, "rules.toml"));
    for (TestContext& context : contexts_) context.rules = rules_.get();
  }

  /// Each notice comes from another tracker.
  void add_notice(const SessionKey& flow, SourceEvent event = SourceEvent::kFlowProved) {
    const size_t id = notice_count_++ % 3;
    limiters_[id].route_notices(std::array{SourceNotice{flow, event}}, contexts_[id]);
    for (int round = 0; round < 2; ++round) exchange_reports();
  }

  void report_refused_flow(const SessionKey& flow) {
    for (NodeId id = 0; id < 3; ++id) deliver_message(kFilterId, id, SourceReport{{{flow, SourceEvent::kFlowRefused}}});
    exchange_reports();
  }

  void advance_time(Duration duration) {
    for (; duration > 0s; duration -= 50ms) {
      for (TestContext& context : contexts_) context.now += std::min<Duration>(duration, 50ms);
      exchange_reports();
    }
  }

  SourceEvent get_state(const char* source) {
    return states_.try_emplace(parse_address(source), SourceEvent::kReleased).first->second;
  }

  /// Tries `count` flows at `interval`, and returns how many a filter would have admitted.
  int count_admitted(const char* source, int count, Duration interval, uint16_t server_port = kMinecraftPort) {
    int admitted_count = 0;
    for (int index = 0; index < count; ++index, advance_time(interval)) {
      if (get_state(source) == SourceEvent::kPaused)
        report_refused_flow(make_flow(source, ++client_port_, server_port));
      if (get_state(source) != SourceEvent::kReleased) continue;
      add_notice(make_flow(source, ++client_port_, server_port));
      ++admitted_count;
    }
    return admitted_count;
  }

  SessionTable table_{{.max_sessions = 1000}};
  std::deque<SourceLimiter> limiters_;
  std::array<TestContext, 3> contexts_;
  int filter_notice_count_ = 0;

 private:
  void exchange_reports() {
    for (NodeId id = 0; id < 3; ++id) {
      limiters_[id].send_reports(contexts_[id]);
      for (const auto& [target, messages] : std::exchange(contexts_[id].sent_messages, {})) {
        for (const Message& message : messages) deliver_message(id, target, message);
      }
    }
  }

  void deliver_message(NodeId sender, NodeId target, const Message& message) {
    if (target != kFilterId) return limiters_[target].handle_message(sender, message, contexts_[target]);
    const auto& report = std::get<SourceReport>(message);
    for (const auto& [source, event] : report.notices) states_[source.remote] = event;
    filter_notice_count_ += static_cast<int>(report.notices.size());
  }

  std::unique_ptr<rules::RuleSet> rules_;
  std::map<Address, SourceEvent> states_;
  int rule_version_ = 0;
  size_t notice_count_ = 0;
  uint16_t client_port_ = 1024;
};

TEST_F(SourceLimiterTest, BlocksABotForLongerEachTime) {
  EXPECT_EQ(count_admitted("192.0.2.1", 20 * 60, 50ms), 6);
  EXPECT_EQ(count_admitted("192.0.2.2", 3, 50ms), 3) << "another source";
  EXPECT_EQ(count_admitted("192.0.2.1", 20 * 120, 50ms), 6);
  EXPECT_EQ(count_admitted("192.0.2.1", 20 * 240, 50ms), 6);
  advance_time(11min);
  EXPECT_EQ(count_admitted("192.0.2.1", 20 * 62, 50ms), 12) << "the first block after the probation takes 60 s";
}

TEST_F(SourceLimiterTest, BlocksASlowerBotWithinTenFlows) {
  EXPECT_EQ(count_admitted("192.0.2.1", 100, 125ms), 8);
  EXPECT_LE(count_admitted("192.0.2.2", 100, 140ms), 10);
}

TEST_F(SourceLimiterTest, AdmitsPlayersWhoArriveAtRandom) {
  std::mt19937 random(1);
  std::exponential_distribution<double> draw_gap(1);
  for (int host = 1; host <= 20; ++host) {
    const std::string source = fmt::format("192.0.2.{}", host);
    for (int count = 0; count < 200; ++count) {
      ASSERT_EQ(count_admitted(source.c_str(), 1, std::chrono::milliseconds(std::lround(1000 * draw_gap(random)))), 1);
    }
  }
}

TEST_F(SourceLimiterTest, AdmitsPlayersBehindOneAddressAndTheirReturnAtOnce) {
  EXPECT_EQ(count_admitted("192.0.2.1", 200, 250ms), 200);
  advance_time(10min);
  EXPECT_EQ(count_admitted("192.0.2.1", 200, 10ms), 200) << "after a restart of the server";
  EXPECT_EQ(count_admitted("192.0.2.2", 200, 0ms, 7000), 200) << "the default of other services";
}

TEST_F(SourceLimiterTest, BlocksAConnectionFloodAtAnyService) {
  const int admitted_count = count_admitted("192.0.2.1", 800 * 15, 1250us, 7000);
  EXPECT_GE(admitted_count, 250);
  EXPECT_LE(admitted_count, 250 / (1 - 250.0 / 800) + 800 * 0.1);
}

TEST_F(SourceLimiterTest, KeepsTheRateWithoutABlock) {
  push_limits("source_flows_per_minute = 60\nsource_block_seconds = 0");
  const int admitted_count = count_admitted("192.0.2.1", 20 * 60, 50ms);
  EXPECT_LE(admitted_count, 60 + 5 + 1);
  EXPECT_GE(admitted_count, 55);
}

TEST_F(SourceLimiterTest, CountsEachFlowOnceAndIpv6ByPrefix) {
  for (int count = 0; count < 20; ++count) add_notice(make_flow("2001:db8:c::1", 1));
  for (int count = 0; count < 20; ++count) add_notice(make_flow("2001:db8:c::1", count, 22));
  EXPECT_EQ(get_state("2001:db8:c::"), SourceEvent::kReleased);
  for (int host = 2; host <= 6; ++host) add_notice(make_flow(fmt::format("2001:db8:c::{}", host).c_str(), 1));
  EXPECT_EQ(get_state("2001:db8:c::"), SourceEvent::kPaused);
}

TEST_F(SourceLimiterTest, RenewsARefusalAndFollowsAPush) {
  count_admitted("192.0.2.1", 20, 50ms);
  filter_notice_count_ = 0;
  advance_time(10s);
  EXPECT_EQ(filter_notice_count_, 5);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kBlocked);
  push_limits("source_block_seconds = 5");
  advance_time(300ms);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased);
}

TEST_F(SourceLimiterTest, OnlyPausesPlayersWhoArriveAtOnce) {
  EXPECT_EQ(count_admitted("192.0.2.1", 100, 0ms), 6);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kPaused);
  advance_time(5250ms);
  EXPECT_EQ(count_admitted("192.0.2.1", 5, 0ms), 5);
}

TEST_F(SourceLimiterTest, IgnoresRefusedFlowsOfASourceThatIsNotPaused) {
  for (uint16_t port = 1; port <= 100; ++port, advance_time(10ms)) report_refused_flow(make_flow("192.0.2.1", port));
  EXPECT_EQ(count_admitted("192.0.2.1", 5, 0ms), 5);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased);
}

TEST_F(SourceLimiterTest, CountsNoStatusRequestAsALogin) {
  for (uint16_t port = 1; port <= 40; ++port) {
    if (port % 2 == 0) add_notice(make_flow("192.0.2.1", port));
    add_notice(make_flow("192.0.2.1", port), SourceEvent::kStatusRequest);
    ASSERT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased) << port;
  }
  EXPECT_EQ(count_admitted("192.0.2.1", 4, 0ms), 4);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased);
}

TEST_F(SourceLimiterTest, StatusRequestsEarnABotNothing) {
  for (uint16_t port = 1; port <= 100; ++port, advance_time(250ms)) {
    for (int count = 0; count < 3; ++count) add_notice(make_flow("192.0.2.1", port), SourceEvent::kStatusRequest);
  }
  EXPECT_EQ(count_admitted("192.0.2.1", 20 * 50, 50ms), 6);
}

TEST_F(SourceLimiterTest, KeepsNoRefusalFromObserveMode) {
  push_limits("", "observe");
  for (uint16_t port = 1; port <= 4000; ++port, advance_time(50ms)) add_notice(make_flow("192.0.2.1", port));
  ASSERT_EQ(get_state("192.0.2.1"), SourceEvent::kBlocked);
  push_limits("");
  advance_time(300ms);
  EXPECT_EQ(count_admitted("192.0.2.1", 5, 0ms), 5);
}

TEST_F(SourceLimiterTest, AnExemptSourceAccumulatesNoLongerBlock) {
  for (uint16_t port = 1; port <= 10'000; ++port, advance_time(50ms)) add_notice(make_flow("192.0.2.1", port));
  ASSERT_EQ(get_state("192.0.2.1"), SourceEvent::kBlocked);
  advance_time(61s);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased);
}

TEST_F(SourceLimiterTest, ForgetsConnectionsAfterAStallOrAChangeOfTrackers) {
  push_limits("source_max_connections = 1");
  for (const bool is_stall : {true, false}) {
    add_notice(make_flow("192.0.2.1", is_stall ? 1 : 2));
    ASSERT_EQ(get_state("192.0.2.1"), SourceEvent::kAtConnectionLimit);
    for (TestContext& context : contexts_) {
      context.now += is_stall ? 2s : 0s;
      context.usable_trackers = is_stall ? 0b111 : 0b001;
    }
    advance_time(50ms);
    for (TestContext& context : contexts_) context.usable_trackers = 0b111;
    advance_time(300ms);
    EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased) << is_stall;
  }
}

TEST_F(SourceLimiterTest, ForgetsConnectionsWhoseClosingIsNotReported) {
  push_limits("source_max_connections = 2");
  add_notice(make_flow("192.0.2.1", 1));
  push_limits("");
  advance_time(50ms);
  push_limits("source_max_connections = 2");
  add_notice(make_flow("192.0.2.1", 2));
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased);
  push_limits("source_max_connections = 2");
  advance_time(50ms);
  add_notice(make_flow("192.0.2.1", 3));
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kAtConnectionLimit) << "a push that keeps the limit keeps the count";
}

TEST_F(SourceLimiterTest, LimitsOpenConnections) {
  push_limits("source_max_connections = 2");
  add_notice(make_flow("192.0.2.1", 1), SourceEvent::kFlowClosed);
  for (const uint16_t port : {1, 2}) add_notice(make_flow("192.0.2.1", port));
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased) << "the first one closed before its proof was reported";
  add_notice(make_flow("192.0.2.1", 3));
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kAtConnectionLimit);
  for (int count = 0; count < 3; ++count) add_notice(make_flow("192.0.2.1", 2), SourceEvent::kFlowClosed);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kReleased);
  add_notice(make_flow("192.0.2.1", 4));
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kAtConnectionLimit) << "a repeated FIN counts once";
}

TEST_F(SourceLimiterTest, CountsAConnectionUntilItsSessionExpires) {
  push_limits("source_max_connections = 1");
  table_.set_clock({Tick{1000}});
  table_.merge(std::array{SessionEntry{make_flow("192.0.2.1", 1), {Tick{1100}, ProofLevel::kStrong}}}, true);
  for (const char* source : {"192.0.2.1", "192.0.2.2"}) add_notice(make_flow(source, 1));
  advance_time(13s);
  EXPECT_EQ(get_state("192.0.2.1"), SourceEvent::kAtConnectionLimit);
  EXPECT_EQ(get_state("192.0.2.2"), SourceEvent::kReleased);
}

TEST_F(SourceLimiterTest, ContinuesWithAnySingleTracker) {
  for (NodeId id = 0; id < 3; ++id) {
    for (TestContext& context : contexts_) context.usable_trackers = NodeSet().set(id);
    EXPECT_EQ(count_admitted(fmt::format("192.0.2.{}", id + 1).c_str(), 20, 50ms), 6);
    EXPECT_EQ(limiters_[id].get_block_count(), 1);
    EXPECT_EQ(limiters_[id].get_refused_source_count(), 1);
  }
}

}  // namespace
}  // namespace seawall::soft_state

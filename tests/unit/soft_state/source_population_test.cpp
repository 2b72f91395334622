// Many addresses at one Minecraft server with default limits, on a simulated clock.
#include <gtest/gtest-spi.h>

#include <random>

#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "soft_state/source_limiter.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

constexpr NodeId kTrackerCount = 3;
constexpr NodeId kFilterId = kTrackerCount;
constexpr uint32_t kFirstAddress = 0x0a00'0000;
constexpr Duration kStep = 5ms;

/// Three trackers, a filter, and clients that repeat a refused SYN after 1, 2, 4 s and so on.
class SourcePopulationTest : public testing::Test {
 protected:
  struct Attempt {
    Instant start_time;
    uint32_t source_index = 0;
    uint16_t port = 0;
    bool is_status_request = false;
  };

  struct Source {
    SourceEvent state = SourceEvent::kReleased;
    Instant notice_time;
    uint16_t last_port = 0;
    int login_count = 0;
  };

  SourcePopulationTest() {
    for (NodeId id = 0; id < kTrackerCount; ++id) {
      limiters_.emplace_back(id, table_);
      contexts_[id].rules = &rules_;
      contexts_[id].other_filters.set(kFilterId);
    }
  }

  /// Starts the Poisson arrivals of the next step: `rate` per second from each source, each of `flow_count` flows
  /// that are `gap` apart.
  void start_random_flows(double rate, int flow_count, bool are_status_requests, Duration gap = {}) {
    const double mean = rate * static_cast<double>(sources_.size()) * std::chrono::duration<double>(kStep).count();
    for (int count = std::poisson_distribution(mean)(random_); count > 0; --count) {
      const auto source_index = static_cast<uint32_t>(random_() % sources_.size());
      for (int index = 0; index < flow_count; ++index) start_flow(source_index, are_status_requests, index * gap);
    }
  }

  void start_flow(uint32_t source_index, bool is_status_request = false, Duration delay = {}) {
    attempts_.emplace(now_ + delay,
                      Attempt{now_ + delay, source_index, ++sources_[source_index].last_port, is_status_request});
  }

  void run_step() {
    for (TestContext& context : contexts_) {
      context.now = now_;
      context.usable_trackers = usable_trackers_;
    }
    while (!attempts_.empty() && attempts_.begin()->first <= now_)
      send_syn(attempts_.extract(attempts_.begin()).mapped());
    for (NodeId id = 0; id < kTrackerCount; ++id) {
      if (!refused_flows_.empty()) {
        links_[{kFilterId, id}].emplace_back(SourceReportTime{now_});
        links_[{kFilterId, id}].emplace_back(SourceReport{refused_flows_});
      }
      if (stalled_trackers_[id]) continue;
      deliver_messages(id);
      limiters_[id].route_notices(std::exchange(worker_notices_[id], {}), contexts_[id]);
      limiters_[id].send_reports(contexts_[id]);
      for (auto& [target, messages] : std::exchange(contexts_[id].sent_messages, {})) {
        std::ranges::move(messages, std::back_inserter(links_[{id, target}]));
      }
    }
    refused_flows_.clear();
    deliver_messages(kFilterId);
    now_ += kStep;
  }

  /// Every 10 s, one or two trackers stall or lose their links for 4 s. In every second round of these faults, the
  /// others keep using them.
  void inject_faults(Duration elapsed) {
    const int64_t number = elapsed / 10s;
    const Duration phase = elapsed % 10s;
    const NodeSet faulty_trackers(phase >= 1s && phase < 5s ? number % 6 + 1 : 0);
    stalled_trackers_ = number / 6 % 2 == 0 ? faulty_trackers : NodeSet();
    disconnected_trackers_ = faulty_trackers;
    usable_trackers_ = NodeSet(0b111) & ~(number / 12 % 2 == 0 && phase >= 1300ms ? faulty_trackers : NodeSet());
  }

  int count_logins() const {
    int count = 0;
    for (const Source& source : sources_) count += source.login_count;
    return count;
  }

  uint64_t count_blocks() const {
    uint64_t count = 0;
    for (const SourceLimiter& limiter : limiters_) count += limiter.get_block_count();
    return count;
  }

  std::vector<Source> sources_{1000};
  int delayed_login_count_ = 0;
  Duration login_delay_max_{};

 private:
  void send_syn(const Attempt& attempt) {
    Source& source = sources_[attempt.source_index];
    const SessionKey flow{Address::from_ipv4(kFirstAddress + attempt.source_index), server_, attempt.port, 25565,
                          Transport::kTcp};
    const Duration delay = now_ - attempt.start_time;
    if (source.state == SourceEvent::kPaused && now_ - source.notice_time > SourceLimiter::kPauseLifetime) {
      source.state = SourceEvent::kReleased;
    }
    if (source.state == SourceEvent::kPaused) refused_flows_.push_back({flow, SourceEvent::kFlowRefused});
    if (source.state != SourceEvent::kReleased) {
      attempts_.emplace(now_ + delay + 1s, attempt);
      return;
    }
    auto& notices = worker_notices_[random_() % kTrackerCount];
    notices.push_back({flow, SourceEvent::kFlowProved});
    if (attempt.is_status_request) return notices.push_back({flow, SourceEvent::kStatusRequest});
    ++source.login_count;
    delayed_login_count_ += delay > 0s ? 1 : 0;
    login_delay_max_ = std::max(login_delay_max_, delay);
  }

  void deliver_messages(NodeId target) {
    for (NodeId sender = 0; sender <= kFilterId; ++sender) {
      if (disconnected_trackers_[sender] || disconnected_trackers_[target]) continue;
      for (const Message& message : std::exchange(links_[{sender, target}], {})) {
        if (target != kFilterId) {
          limiters_[target].handle_message(sender, message, contexts_[target]);
          continue;
        }
        for (const auto& [key, event] : std::get<SourceReport>(message).notices) {
          Source& source = sources_[key.remote.to_ipv4() - kFirstAddress];
          source.state = event;
          source.notice_time = now_;
        }
      }
    }
  }

  Address server_ = parse_address("198.51.100.10");
  rules::RuleSet rules_{rules::parse_rules(
      "version = 1\n[[protected]]\nprefix = '198.51.100.0/24'\nservices = ['tcp/25565:minecraft']", "rules.toml")};
  SessionTable table_{{.max_sessions = 1000}};
  std::deque<SourceLimiter> limiters_;
  std::array<TestContext, kTrackerCount> contexts_;
  std::array<std::vector<SourceNotice>, kTrackerCount> worker_notices_;
  std::vector<SourceNotice> refused_flows_;
  std::map<std::pair<NodeId, NodeId>, std::vector<Message>> links_;
  std::multimap<Instant, Attempt> attempts_;
  NodeSet usable_trackers_ = 0b111;
  NodeSet stalled_trackers_;
  NodeSet disconnected_trackers_;
  Instant now_{100s};
  std::mt19937_64 random_{1};
};

TEST_F(SourcePopulationTest, NeverBlocksRandomArrivalsAtFourFifthsOfTheRate) {
  for (Duration elapsed{}; elapsed < 10min; elapsed += kStep) {
    inject_faults(elapsed);
    start_random_flows(4, 1, false);
    start_random_flows(1.0 / 30, 8, true);
    run_step();
  }
  EXPECT_EQ(count_blocks(), 0);
  const int login_count = count_logins();
  EXPECT_NEAR(login_count, 2'400'000, 10'000);
  EXPECT_LT(delayed_login_count_, login_count / 200);
  EXPECT_LE(login_delay_max_, 15s) << "a Minecraft client's timeout is 30 s";
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(SourcePopulationTest, NeverBlocksRandomArrivalsBesideSpacedStatusRequests) {
  sources_.resize(10'000);
  for (Duration elapsed{}; elapsed < 10s; elapsed += kStep) {
    start_random_flows(4, 1, false);
    start_random_flows(0.1, 8, true, 50ms);
    run_step();
  }
  EXPECT_LE(count_blocks(), 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_blocks(), 0), "count_blocks");
}

TEST_F(SourcePopulationTest, DoesNotRefuseEvenArrivalsAfterABacklog) {
  sources_.resize(30);
  for (Duration elapsed{}; elapsed < 4min; elapsed += kStep) {
    inject_faults(elapsed);
    if (const auto index = static_cast<uint32_t>(elapsed % 250ms / kStep); index < sources_.size()) start_flow(index);
    run_step();
  }
  EXPECT_EQ(delayed_login_count_, 0);
  for (const Source& source : sources_) EXPECT_EQ(source.login_count, 4 * 240);
}

TEST_F(SourcePopulationTest, BlocksBotsWithRandomGaps) {
  sources_.resize(100);
  for (Duration elapsed{}; elapsed < 30s; elapsed += kStep) {
    start_random_flows(20, 1, false);
    run_step();
  }
  EXPECT_EQ(count_blocks(), sources_.size());
  EXPECT_LE(count_logins(), 8 * std::ssize(sources_));
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(SourcePopulationTest, BlocksEveryBotWithRandomGapsWithinTenLogins) {
  sources_.resize(500);
  for (Duration elapsed{}; elapsed < 30s; elapsed += kStep) {
    start_random_flows(20, 1, false);
    run_step();
  }
  ASSERT_EQ(count_blocks(), sources_.size());
  const int login_count_max = std::ranges::max(sources_, {}, &Source::login_count).login_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(login_count_max, 10), "login_count_max");
}

}  // namespace
}  // namespace seawall::soft_state

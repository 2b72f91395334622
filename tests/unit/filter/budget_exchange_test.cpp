#include "filter/admission/budget_exchange.h"

#include <deque>
#include <functional>
#include <random>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr int kSiteCount = 3;
constexpr int kFiltersPerSite = 3;
constexpr int kFilterCount = kSiteCount * kFiltersPerSite;
constexpr int kFlowRate = 1000;
constexpr const char* kServiceRules = "[limits.default]\nflows_per_second = 1000";
constexpr const char* kServerRules =
    "[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015', 'udp/27016', 'udp/27017']\n"
    "[limits.default]\nflows_per_second = 1000";

using SiteCounts = std::array<int, kSiteCount>;

/// Three sites that are 60 ms apart, on a simulated clock.
class AnycastCluster {
 public:
  explicit AnycastCluster(const std::string& rules) {
    for (NodeId id = 0; id < kFilterCount; ++id) {
      Node& node = nodes_.emplace_back(rules);
      node.context.rules = node.test.context.rules;
      node.context.filters_in_use = node.test.context.filters_in_use = kFilterCount;
      node.context.is_ready_and_used = true;
      for (NodeId other = 0; other < kFilterCount; ++other) {
        node.context.remote_filters.set(other, other / kFiltersPerSite != id / kFiltersPerSite);
      }
      node.context.send_encoded = [this, id](NodeId target, const soft_state::EncodedMessage& message) {
        messages_.push_back({now_ + 30ms, id, target, soft_state::decode_message(*message)});
        ++message_count;
      };
    }
    send_flows({}, 1s);
  }

  /// Sends new flows at random times, to random filters of each site. Returns how many each site has admitted.
  SiteCounts send_flows(const SiteCounts& rates, Duration duration) {
    SiteCounts counts{};
    for (const Instant end = now_ + duration; now_ < end;) {
      advance_clock();
      for (int site = 0; site < kSiteCount; ++site) {
        if (rates.at(site) == 0) continue;
        for (int count = std::poisson_distribution(rates.at(site) / 1000.0)(random_); count > 0; --count) {
          TestFilter& test = nodes_.at(site * kFiltersPerSite + random_() % kFiltersPerSite).test;
          const uint16_t port = select_port(site);
          const bool is_admitted = test.is_forwarded(make_udp(make_spoofed_address(++flow_count), 1024, kServer, port));
          counts.at(site) += is_admitted ? 1 : 0;
          burst_max = std::max(burst_max, burst_ += is_admitted ? 1 : 0);
        }
      }
    }
    return counts;
  }

  void set_lenders_ready(bool is_ready) {
    for (NodeId id = kFiltersPerSite; id < kFilterCount; ++id) nodes_.at(id).context.is_ready_and_used = is_ready;
  }

  std::function<uint16_t(int site)> select_port = [](int /*site*/) { return kGamePort; };
  bool delays_messages = false;
  uint32_t flow_count = 0;
  int message_count = 0;
  int burst_max = 0;  ///< The most by which the admitted flows of any period exceed kFlowRate.

 private:
  struct Node {
    explicit Node(const std::string& rules) : test(rules, 1 << 12) {}

    TestFilter test;
    BudgetExchange exchange{test.state};
    soft_state::Context context;
  };
  struct Delivery {
    Instant time;
    NodeId source;
    NodeId target;
    soft_state::Message message;
  };

  void advance_clock() {
    now_ += 1ms;
    burst_ = std::max(burst_ - kFlowRate / 1000, 0);
    for (NodeId id = 0; id < kFilterCount; ++id) {
      Node& node = nodes_.at(id);
      node.test.context.now = node.context.now = now_;
      if ((now_.time_since_epoch() / 1ms + id * 7L) % 20 == 0) node.exchange.send_request(node.context);
    }
    for (; !delays_messages && !messages_.empty() && messages_.front().time <= now_; messages_.pop_front()) {
      const Delivery& delivery = messages_.front();
      Node& node = nodes_.at(delivery.target);
      if (const auto* request = std::get_if<soft_state::BudgetRequest>(&delivery.message)) {
        node.exchange.handle_request(delivery.source, *request, node.context);
      } else {
        node.exchange.handle_grant(std::get<soft_state::BudgetGrant>(delivery.message), node.context);
      }
    }
  }

  std::deque<Node> nodes_;
  std::deque<Delivery> messages_;
  Instant now_{1h};
  std::mt19937 random_{1};
  int burst_ = 0;
};

TEST(BudgetExchange, PlayersAtOneSiteGetTheWholeBudget) {
  for (const char* rules : {kServiceRules, kServerRules, "[site]\nflows_per_second = 1000"}) {
    AnycastCluster cluster(rules);
    const int admitted_count = cluster.send_flows({800, 0, 0}, 10s)[0];
    EXPECT_GE(admitted_count, cluster.flow_count * 0.99) << rules;
    EXPECT_NEAR(cluster.send_flows({5000, 0, 0}, 10s)[0], 10 * kFlowRate, kFlowRate / 2.0) << rules;
  }
}

TEST(BudgetExchange, FloodAtOneSiteLeavesTheOthersTheirShares) {
  AnycastCluster cluster(kServiceRules);
  cluster.send_flows({20'000, 0, 0}, 2s);
  const SiteCounts counts = cluster.send_flows({20'000, 250, 20'000}, 10s);
  EXPECT_NEAR(counts[1], 2500, 100);
  EXPECT_GE(std::min(counts[0], counts[2]), 10 * kFlowRate / kSiteCount);
  EXPECT_NEAR(counts[0] + counts[1] + counts[2], 10 * kFlowRate, kFlowRate / 2.0);
}

TEST(BudgetExchange, BudgetHoldsWhileFloodsMoveAndMessagesStall) {
  for (const char* rules : {kServiceRules, kServerRules}) {
    AnycastCluster cluster(rules);
    std::mt19937 random(1);
    for (int phase = 0; phase < 100; ++phase) {
      if (rules == kServerRules) {
        cluster.select_port = [&, port_count = 1 + random() % 3](int site) {
          return kGamePort + (site + random() % port_count) % 3;
        };
      }
      cluster.delays_messages = random() % 4 == 0;
      const auto draw_rate = [&] { return std::array{0, 0, 300, 10'000}.at(random() % 4); };
      cluster.send_flows({draw_rate(), draw_rate(), draw_rate()}, 100ms * (1 + random() % 15));
    }
    EXPECT_LE(cluster.burst_max, kFlowRate + 8 * kFilterCount) << rules;
  }
}

// While the server's total is exceeded, each token of a flooded service drains at a third of the rate.
TEST(BudgetExchange, ServiceRegainsItsShareAfterAFloodThatBorrowed) {
  AnycastCluster cluster(kServerRules);
  cluster.select_port = [&](int /*site*/) { return kGamePort + cluster.flow_count % 3; };
  cluster.send_flows({5000, 0, 0}, 20s);
  cluster.send_flows({}, 3s);
  cluster.select_port = [](int /*site*/) { return kGamePort; };
  cluster.set_lenders_ready(false);
  EXPECT_GE(cluster.send_flows({5000, 0, 0}, 10s)[0], 10 * kFlowRate / kSiteCount);
}

TEST(BudgetExchange, FilterThatIsNotInUseLendsNothing) {
  AnycastCluster cluster(kServiceRules);
  cluster.set_lenders_ready(false);
  cluster.send_flows({5000, 0, 0}, 2s);
  EXPECT_NEAR(cluster.send_flows({5000, 0, 0}, 3s)[0], kFlowRate, 10);
}

TEST(BudgetExchange, TrafficFarBelowTheSharesCausesNoMessages) {
  AnycastCluster cluster(kServiceRules);
  cluster.send_flows({20, 20, 20}, 10s);
  EXPECT_EQ(cluster.message_count, 0);
}

}  // namespace
}  // namespace seawall::filter

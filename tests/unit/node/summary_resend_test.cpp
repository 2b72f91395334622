#include <functional>
#include <map>

#include "io/clock.h"
#include "node/workers/tracker_worker.h"
#include "tests/unit/tracker/tracker_fixture.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using Network = std::map<Endpoint, std::vector<Bytes>>;

const Endpoint kRouter{parse_address("192.0.2.1"), 4789};

/// Returns all queued datagrams at once. Each call advances `now` by 1 ms.
class QueuePort final : public DatagramPort {
 public:
  QueuePort(Network& network, const Endpoint& local, Instant& now) : network_(network), local_(local), now_(now) {}

  std::span<const Datagram> receive(std::chrono::nanoseconds /*timeout*/) override {
    payloads_ = std::exchange(network_[local_], {});
    now_ += 1ms;
    datagrams_.clear();
    for (Bytes& payload : payloads_) datagrams_.push_back({payload, &kRouter});
    return datagrams_;
  }
  void send_flows(std::span<const ByteView> payloads, std::span<const uint32_t> /*flow_hashes*/,
                  const Endpoint& destination) override {
    for (const ByteView payload : payloads) network_[destination].emplace_back(payload.begin(), payload.end());
  }
  void interrupt() override {}
  void add_companion(const DatagramPort& /*other*/) override {}
  int get_descriptor() const override { return -1; }
  Endpoint get_local_endpoint() const override { return local_; }
  const DatagramCounters& get_counters() const override { return counters_; }
  uint64_t read_drop_count() const override { return 0; }

 private:
  Network& network_;
  Endpoint local_;
  Instant& now_;
  DatagramCounters counters_;
  std::vector<Bytes> payloads_;
  std::vector<Datagram> datagrams_;
};

/// Tracker 0 receives the mirror, and tracker 1 owns all flows.
class SummaryResendTest : public testing::Test, public WorkerHandle {
 protected:
  SummaryResendTest() { cluster.routers = {{kRouter.address}}; }

  size_t get_index() const override { return 0; }
  bool is_running() const override { return batch_count < 4000; }
  const BatchView& begin_batch(size_t /*packet_count*/) override {
    on_batch(batch_count++);
    return view;
  }
  size_t submit_sessions(std::span<const ConfirmedSession> sessions) override {
    submitted_sessions.insert(submitted_sessions.end(), sessions.begin(), sessions.end());
    return sessions.size();
  }

  static SessionKey make_key(uint16_t remote_port) {
    return {tracker::kRemote, tracker::kServer, remote_port, 7000, Transport::kUdp};
  }
  void mirror_packet(uint16_t remote_port) {
    network[cluster.nodes[0].packet_address].push_back(
        build_datagram(tracker::make_packet(make_key(remote_port), false, Bytes{1})));
  }

  ClusterConfig cluster = make_loopback_cluster(3, 1, 20000);
  rules::RuleSet rules{tracker::make_spec()};
  BatchView view{
      .now = read_clock(), .rules = &rules, .usable_trackers = 0b10, .cluster = &cluster, .health = Health::kReady};
  AddressIndex address_index{1000, {}, true};
  SessionTable table{{.max_sessions = 1000}};
  Secrets secrets;
  TrackerSoftState soft_state{0, table};
  Network network;
  TrackerWorker worker{{table, address_index, secrets, 1000},
                       soft_state.add_worker(),
                       std::make_unique<QueuePort>(network, cluster.nodes[0].packet_address, view.now),
                       std::make_unique<QueuePort>(network, cluster.nodes[0].summary_address, view.now)};
  std::vector<ConfirmedSession> submitted_sessions;
  std::function<void(size_t)> on_batch;
  size_t batch_count = 0;  ///< A batch takes 2 ms.
};

TEST_F(SummaryResendTest, NewSummaryIsNotLateDuringAResend) {
  on_batch = [&](size_t index) {
    view.usable_trackers = index <= 3100 ? 0b01 : 0b10;
    if (index >= 3000 && index < 3200) mirror_packet(static_cast<uint16_t>(40000 + index));
  };
  worker.run_until_stopped(*this);

  const Endpoint& owner = cluster.nodes[1].summary_address;
  tracker::SummaryCipher cipher(secrets.get_rotating_key(AuthenticationPurpose::kFlowSummary), owner);
  size_t total_count = 0;
  size_t timely_count = 0;
  for (const Bytes& datagram : network[owner]) {
    std::vector<tracker::FlowSummary> summaries;
    const auto result = cipher.open_datagram(datagram, table.get_clock().tick, summaries);
    total_count += summaries.size();
    if (result == tracker::SummaryCipher::OpenResult::kTimely) timely_count += summaries.size();
  }
  EXPECT_EQ(worker.get_counter(tracker::Counter::kSummariesResent), total_count - timely_count);
  EXPECT_EQ(total_count, 200);
  EXPECT_EQ(timely_count, 100);
}

TEST_F(SummaryResendTest, LateDatagramAffectsOnlyItsOwnSummaries) {
  const Endpoint& owner = cluster.nodes[0].summary_address;
  const Endpoint& sender = cluster.nodes[1].summary_address;
  view.usable_trackers = 0b01;
  tracker::SummaryRouter router({}, sender);
  router.set_trackers(cluster, view.usable_trackers, Instant{});
  tracker::SummaryCipher cipher(secrets.get_rotating_key(AuthenticationPurpose::kFlowSummary), sender);
  const auto send_summary = [&](uint16_t remote_port, bool is_outbound, bool is_late) {
    const tracker::FlowSummary summary{.key = make_key(remote_port), .is_outbound = is_outbound};
    std::vector<tracker::FlowSummary> owned;
    router.route_summaries({&summary, 1}, view.now, owned);
    const ByteView datagram =
        cipher.seal_blocks(router.get_outboxes()[0].take_blocks(), owner, is_late, table.get_clock().tick)[0];
    network[owner].emplace_back(datagram.begin(), datagram.end());
  };
  on_batch = [&](size_t index) {
    for (const uint16_t remote_port : {40000, 40001}) {
      if (index == 2000 || index == 2001) send_summary(remote_port, index == 2001, false);
      if (index == 2700) send_summary(remote_port, false, remote_port == 40001);
    }
  };
  worker.run_until_stopped(*this);

  ASSERT_EQ(submitted_sessions.size(), 1);
  EXPECT_EQ(submitted_sessions[0].key, make_key(40000));
}

/// Logs 120,000 summaries per second. Returns how often the one of slot 1 is replayed, whose owner fails 1 s after it.
/// Slot 0 then changes its owner at every multiple of `change_period`, unless that is zero.
size_t count_replays(Duration change_period) {
  tracker::SummaryLog log(size_t{24} << 20U);
  tracker::FlowSummary summary;
  summary.key = {tracker::kRemote, tracker::kServer, 1, 2, Transport::kTcp};
  const std::vector flood(120, summary);
  const std::vector<uint16_t> flood_slots(flood.size());
  summary.is_handshake = true;
  const uint16_t slot = 1;
  log.append_summaries({&summary, 1}, &slot, Instant{});
  size_t replay_count = 0;
  for (auto time = 0ms; time < 4s; time += 1ms) {
    const Instant now{time};
    log.append_summaries(flood, flood_slots.data(), now);
    if (time == 1s) log.start_replay(0b10, now);
    if (change_period != 0ms && time > 1s && time % change_period == 0ms) {
      log.start_replay(0b01, now);
    }
    std::vector<tracker::FlowSummary> summaries;
    if (log.is_replaying()) log.continue_replay(now, 30s, summaries);
    replay_count += static_cast<size_t>(std::ranges::count_if(summaries, &tracker::FlowSummary::is_handshake));
  }
  return replay_count;
}

TEST_F(SummaryResendTest, FurtherChangesDoNotStarveTheReplayForAFailedOwner) {
  EXPECT_EQ(count_replays(0ms), 1);
  for (const Duration change_period : {20ms, 100ms, 240ms}) {
    EXPECT_EQ(count_replays(change_period), 1);
  }
}

TEST_F(SummaryResendTest, SecondNewOwnerGetsTheReplayedSummariesAgain) {
  tracker::SummaryLog log(size_t{1} << 20U);
  const uint16_t slot = 0;
  for (uint16_t index = 0; index < 10; ++index) {
    const tracker::FlowSummary summary{.key = make_key(index)};
    log.append_summaries({&summary, 1}, &slot, Instant{index * 200ms});
  }
  std::vector<tracker::FlowSummary> summaries;
  log.start_replay(0b1, Instant{2s});
  log.continue_replay(Instant{2200ms}, 30s, summaries);
  ASSERT_EQ(std::exchange(summaries, {}).size(), 3);
  log.start_replay(0b1, Instant{2200ms});
  while (log.is_replaying()) log.continue_replay(Instant{2200ms}, 30s, summaries);
  for (uint16_t index = 0; index < 10; ++index) {
    EXPECT_GE(std::ranges::count(summaries, make_key(index), &tracker::FlowSummary::key), 1) << index;
  }
}

}  // namespace
}  // namespace seawall

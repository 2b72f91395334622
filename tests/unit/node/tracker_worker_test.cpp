// A worker's loop with simulated ports and time: no confirmation may wait for more traffic, or be lost uncounted.
#include "node/workers/tracker_worker.h"

#include <deque>
#include <functional>
#include <map>

#include "io/clock.h"
#include "tests/unit/tracker/tracker_fixture.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using tracker::Counter;

const Endpoint kRouter{parse_address("192.0.2.1"), 4789};

/// Returns up to 64 queued datagrams per call. A wait for none takes its whole timeout.
class SimulatedPort final : public DatagramPort {
 public:
  using Network = std::map<Endpoint, std::deque<Bytes>>;

  SimulatedPort(Network& network, const Endpoint& local, Instant& now) : network_(network), local_(local), now_(now) {}

  std::span<const Datagram> receive(std::chrono::nanoseconds timeout) override {
    std::deque<Bytes>& queue = network_[local_];
    const auto end = queue.begin() + std::min<ptrdiff_t>(std::ssize(queue), 64);
    payloads_.assign(queue.begin(), end);
    queue.erase(queue.begin(), end);
    now_ += payloads_.empty() ? std::max(timeout, 0ns) : 10us;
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

class TrackerWorkerTest : public testing::Test, public WorkerHandle {
 protected:
  TrackerWorkerTest() {
    cluster.routers = {{kRouter.address}};
    for (const NodeConfig& node : std::span(cluster.nodes).first(2)) {
      hint_queues.push_back(&soft_state.add_worker());
      workers.push_back(std::make_unique<TrackerWorker>(
          TrackerWorkerOptions{table, address_index, secrets, 1000}, *hint_queues.back(),
          std::make_unique<SimulatedPort>(network, node.packet_address, view.now),
          std::make_unique<SimulatedPort>(network, node.summary_address, view.now)));
    }
  }

  size_t get_index() const override { return 0; }
  bool is_running() const override { return should_continue(); }
  const BatchView& begin_batch(size_t /*packet_count*/) override { return view; }
  size_t submit_sessions(std::span<const ConfirmedSession> sessions) override {
    const size_t count = std::min(sessions.size(), queue_capacity - submitted.size());
    submitted.insert(submitted.end(), sessions.data(), sessions.data() + count);
    return count;
  }

  /// Runs a worker until `is_done`, for at most `timeout`. Returns whether it was done before the worker stopped.
  bool run_until(size_t worker_index, Duration timeout, const std::function<bool()>& is_done) {
    const Instant deadline = view.now + timeout;
    bool was_done = false;
    should_continue = [&] {
      was_done = is_done() && view.now <= deadline;
      return !was_done && view.now < deadline;
    };
    workers[worker_index]->run_until_stopped(*this);
    return was_done;
  }

  /// Queues `count` TCP handshakes on the mirror of worker 0.
  void mirror_handshakes(uint32_t count, uint32_t first_index = 0) {
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      for (const bool is_outbound : {true, false}) {
        PacketSpec spec = tracker::make_packet(
            {Address::from_ipv4(0x0a00'0000 + index), tracker::kServer, 1, 2, Transport::kTcp}, is_outbound);
        spec.tcp_flags = is_outbound ? kTcpSyn | kTcpAck : kTcpAck;
        spec.tcp_acknowledgement = 1;
        network[cluster.nodes[0].packet_address].push_back(build_datagram(spec));
      }
    }
  }
  /// Queues one packet for each of 100 UDP flows at an open port on the mirror of a worker.
  void mirror_udp_packets(size_t worker_index, bool is_outbound) {
    for (uint32_t index = 0; index < 100; ++index) {
      const SessionKey key{Address::from_ipv4(0x0a00'0000 + index), tracker::kServer, 1, 2};
      network[cluster.nodes[worker_index].packet_address].push_back(
          build_datagram(tracker::make_packet(key, is_outbound)));
    }
  }
  /// Runs a worker for `duration`, and returns how many hints of expected replies it has queued.
  size_t count_hints_after(size_t worker_index, Duration duration) {
    run_until(worker_index, duration, [] { return false; });
    return hint_queues[worker_index]->expected_replies.read_available();
  }
  Duration get_tcp_timeout() const {
    const auto& service = rules.find_server(tracker::kServer).policy->find_service(Transport::kTcp, 2);
    return rules.get_spec().timeouts.at(static_cast<size_t>(service.timeout_class));
  }
  std::deque<Bytes>& get_summaries_of_worker_1() { return network[cluster.nodes[1].summary_address]; }

  ClusterConfig cluster = make_loopback_cluster(3, 1, 20000);
  rules::RuleSet rules{tracker::make_spec()};
  BatchView view{
      .now = read_clock(), .rules = &rules, .usable_trackers = 0b01, .cluster = &cluster, .health = Health::kReady};
  AddressIndex address_index{1000, {}, true};
  SessionTable table{{.max_sessions = 1000}};
  Secrets secrets;
  TrackerSoftState soft_state{0, table};
  SimulatedPort::Network network;
  std::vector<TrackerHintQueues*> hint_queues;
  std::vector<std::unique_ptr<TrackerWorker>> workers;
  std::function<bool()> should_continue;
  size_t queue_capacity = SIZE_MAX;
  std::vector<ConfirmedSession> submitted;
};

TEST_F(TrackerWorkerTest, SubmitsALoneHandshakeInTheIterationThatReceivesIt) {
  mirror_handshakes(1);
  EXPECT_TRUE(run_until(0, 10us, [&] { return submitted.size() == 1; }));
}

TEST_F(TrackerWorkerTest, ReportsAProbeReplyWithTheAgeOfItsStall) {
  const Bytes datagram = build_datagram(tracker::make_packet({kFirstIpv4ProbeAddress, tracker::kServer, 1, 2}, true));
  // By iteration: the stall before it. A reply arrives in each of these.
  const std::map<int, Duration> stalls{{5, 260ms}, {10, 0ms}, {15, 2s}, {20, 3s}, {25, 0ms}};
  view.now += 1h;  // The worker starts from the real clock, which must not overtake the simulated one.
  int iteration = 0;
  run_until(0, 1min, [&] {
    if (const auto stall = stalls.find(++iteration); stall != stalls.end()) {
      view.now += stall->second;
      network[cluster.nodes[0].packet_address].push_back(datagram);
    }
    return iteration == 30;
  });
  std::vector<int> ages;  // In units of 50 ms, which exceed two waits for input.
  hint_queues[0]->probe_replies.consume_all(
      [&](const ProbeReply& reply) { ages.push_back(reply.age_milliseconds / 50); });
  EXPECT_EQ(ages, (std::vector{5, 0, 40, 0}));
}

TEST_F(TrackerWorkerTest, SendsAPartlyFilledDatagramWithinAMillisecondWhetherIdleOrBusy) {
  view.usable_trackers = 0b10;
  for (const size_t ignored_count : {0, 64'000}) {
    mirror_handshakes(1);
    std::deque<Bytes>& mirror = network[cluster.nodes[0].packet_address];
    mirror.resize(mirror.size() + ignored_count);
    EXPECT_TRUE(run_until(0, 1100us, [&] { return get_summaries_of_worker_1().size() == 1; })) << ignored_count;
    get_summaries_of_worker_1().clear();
  }
}

TEST_F(TrackerWorkerTest, ConfirmsAnotherWorkersSummariesOnceAndCountsTheRest) {
  view.usable_trackers = 0b10;
  mirror_handshakes(1);
  ASSERT_TRUE(run_until(0, 1s, [&] { return !get_summaries_of_worker_1().empty(); }));
  const Bytes datagram = get_summaries_of_worker_1().front();
  const auto deliver_datagram = [&] {
    view.now += 2s;
    get_summaries_of_worker_1() = {datagram};
    run_until(1, 1s, [&] { return get_summaries_of_worker_1().empty(); });
  };
  submitted.clear();
  view.rules = nullptr;
  deliver_datagram();
  view.rules = &rules;
  deliver_datagram();
  deliver_datagram();
  EXPECT_EQ(submitted.size(), 1);
  EXPECT_EQ(workers[1]->get_counter(Counter::kSummaryDatagramsWithoutRules), 1);
  EXPECT_EQ(workers[1]->get_counter(Counter::kSummaryDatagramsReplayed), 1);
}

TEST_F(TrackerWorkerTest, ConfirmsTheHandshakesThatItSentToAFailedOwnerWithoutFurtherTraffic) {
  constexpr uint32_t kHandshakeCount = 20'000;
  view.usable_trackers = 0b11;
  run_until(0, 2 * tracker::SummaryRouter::kHandoverDuration, [] { return false; });
  mirror_handshakes(kHandshakeCount);
  run_until(0, 200ms, [] { return false; });
  ASSERT_LT(submitted.size(), kHandshakeCount * 2 / 3);
  view.usable_trackers = 0b01;
  EXPECT_TRUE(run_until(0, 50ms, [&] { return submitted.size() == kHandshakeCount; }));
}

TEST_F(TrackerWorkerTest, SummaryThatAShortCutLosesIsResent) {
  const auto run_both = [&](Duration duration) {
    for (size_t turn = 0; turn < static_cast<size_t>(duration / 10ms); ++turn) {
      run_until(turn % 2, 10ms, [] { return false; });
    }
  };
  view.usable_trackers = 0b10;
  run_both(2 * tracker::SummaryRouter::kHandoverDuration);
  mirror_handshakes(10);
  run_both(1s);
  ASSERT_EQ(submitted.size(), 10);
  mirror_handshakes(1, 10);
  run_until(0, 170ms, [] { return false; });
  get_summaries_of_worker_1().clear();
  EXPECT_EQ(workers[0]->get_counter(Counter::kSummaryDatagramsRetransmitted), 0);
  run_both(100ms);
  EXPECT_EQ(submitted.size(), 11);
  run_both(3s);
  EXPECT_EQ(workers[0]->get_counter(Counter::kSummaryDatagramsRetransmitted), 1);
}

/// A run of a worker begins at the real time, so every advance of `view.now` counts as its stall.
TEST_F(TrackerWorkerTest, ConfirmsNoFlowFromPacketsThatWaitedForTheirTimeout) {
  mirror_handshakes(1000);
  view.now += get_tcp_timeout() + 5s;
  bool has_new_handshake = false;
  const Instant resume_time = view.now;
  run_until(0, 500ms, [&] {
    if (view.now > resume_time + 10ms && !std::exchange(has_new_handshake, true)) mirror_handshakes(1);
    return false;
  });
  EXPECT_EQ(submitted.size(), 1);
}

TEST_F(TrackerWorkerTest, ConfirmsNoFlowFromSummariesThatWaitedForTheirTimeout) {
  view.usable_trackers = 0b10;
  mirror_handshakes(10'000);
  run_until(0, 100ms, [] { return false; });
  ASSERT_GT(get_summaries_of_worker_1().size(), 64);
  submitted.clear();
  view.now += get_tcp_timeout() + 5s;
  ASSERT_TRUE(run_until(1, 1s, [&] { return get_summaries_of_worker_1().empty(); }));
  EXPECT_EQ(submitted.size(), 0);
}

TEST_F(TrackerWorkerTest, ConfirmsFlowsFromPacketsThatWaitedForTheTimeoutOfAnotherClass) {
  mirror_handshakes(1000);
  view.now += std::ranges::min(rules.get_spec().timeouts) + 5s;
  EXPECT_TRUE(run_until(0, 500ms, [&] { return submitted.size() == 1000; }));
}

TEST_F(TrackerWorkerTest, KeepsUnsentSummariesAndConfirmationsOnlyWithinTheirTimeout) {
  constexpr uint32_t kHandshakeCount = 1000;
  view.usable_trackers = 0b11;
  for (const Duration stall_duration : {Duration(std::ranges::min(rules.get_spec().timeouts)), get_tcp_timeout()}) {
    const bool is_expired = stall_duration == get_tcp_timeout();
    submitted.clear();
    queue_capacity = 0;
    run_until(0, 2 * tracker::SummaryRouter::kHandoverDuration, [] { return false; });
    mirror_handshakes(kHandshakeCount, is_expired ? kHandshakeCount : 0);
    run_until(0, stall_duration + 1s, [&] {
      if (queue_capacity == 0 && network[cluster.nodes[0].packet_address].empty()) {
        view.now += stall_duration;
        queue_capacity = SIZE_MAX;
      }
      return false;
    });
    EXPECT_EQ(get_summaries_of_worker_1().empty(), is_expired);
    run_until(1, 100ms, [] { return false; });
    EXPECT_EQ(submitted.size(), is_expired ? 0 : kHandshakeCount);
  }
}

TEST_F(TrackerWorkerTest, TakesAResentSummaryForNoSecondPacket) {
  for (const bool is_outbound : {false, true}) {
    network[cluster.nodes[0].packet_address].push_back(build_datagram(tracker::make_packet(
        {tracker::kRemote, tracker::kServer, tracker::kRemotePort, tracker::kServerPort}, is_outbound)));
  }
  // Each worker owns the flow twice, over a second apart.
  for (const unsigned usable_trackers : {0b01, 0b10, 0b01, 0b10}) {
    view.usable_trackers = usable_trackers;
    for (size_t turn = 0; turn < 12; ++turn) run_until(turn % 2, 50ms, [] { return false; });
  }
  EXPECT_EQ(workers[0]->get_counter(Counter::kSummariesResent), 6);
  EXPECT_EQ(submitted.size(), 0);
}

TEST_F(TrackerWorkerTest, AnswersMakeNoHintsWhileTheWorkerWithTheirCausesLags) {
  view.usable_trackers = 0b11;
  mirror_udp_packets(1, false);
  mirror_udp_packets(0, true);
  EXPECT_EQ(count_hints_after(0, 60ms), 0);
  run_until(1, 20ms, [] { return false; });
  EXPECT_EQ(count_hints_after(0, 40ms), 0);
}

TEST_F(TrackerWorkerTest, RequestsMakeHintsOnceTheLaggingWorkerHasReadItsMirror) {
  view.usable_trackers = 0b11;
  mirror_udp_packets(0, true);
  EXPECT_EQ(count_hints_after(0, 60ms), 0);
  run_until(1, 20ms, [] { return false; });
  EXPECT_GT(count_hints_after(0, 1ms), 0);
}

TEST_F(TrackerWorkerTest, RequestsMakeHintsBesideATrackerOfThePreviousWireVersion) {
  view.usable_trackers = 0b11;
  view.is_cluster_mixed = true;
  mirror_udp_packets(0, true);
  EXPECT_GT(count_hints_after(0, 60ms), 0);
}

TEST_F(TrackerWorkerTest, RequestsThatAwaitedAFailedWorkerMakeHintsOnlyWhenRetransmitted) {
  view.usable_trackers = 0b11;
  mirror_udp_packets(0, true);
  EXPECT_EQ(count_hints_after(0, 20ms), 0);
  view.usable_trackers = 0b01;
  EXPECT_EQ(count_hints_after(0, 40ms), 0);
  EXPECT_GT(workers[0]->get_counter(Counter::kExpectedRepliesRefused), 0);
  mirror_udp_packets(0, true);
  EXPECT_EQ(count_hints_after(0, 40ms), 100);
}

TEST_F(TrackerWorkerTest, RetriesAFullQueueEveryMillisecondAndCountsWhatOverflows) {
  constexpr uint32_t kHandshakeCount = 70'000;
  queue_capacity = 1000;
  mirror_handshakes(kHandshakeCount);
  ASSERT_TRUE(run_until(0, 1s, [&] { return workers[0]->get_counter(Counter::kTcpProofs) == kHandshakeCount; }));
  const uint64_t dropped_count = workers[0]->get_counter(Counter::kConfirmationsDropped);
  EXPECT_GT(dropped_count, 0);
  int iteration_count = 0;
  EXPECT_TRUE(run_until(0, 5ms, [&] {
    if (++iteration_count == 5) queue_capacity = SIZE_MAX;
    return submitted.size() + dropped_count == kHandshakeCount;
  }));
}

}  // namespace
}  // namespace seawall

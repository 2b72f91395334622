#include "tracker/summary_transport.h"

#include <map>
#include <random>

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

/// Worker 0 sends summaries to worker 1 in steps of 1 ms. A datagram arrives in the next step.
class SummaryTransportTest : public testing::Test {
 protected:
  struct Worker {
    Counters counters;
    std::optional<SummaryTransport> transport;
    std::vector<Bytes> datagrams;
    bool is_paused = false;
  };
  struct Arrival {
    Duration delay;
    bool is_late;
  };

  SummaryTransportTest() {
    for (const size_t index : {0, 1}) start_worker(index);
  }

  void start_worker(size_t index) {
    const auto send = [this, index](std::span<const ByteView> datagrams, const Endpoint& /*destination*/) {
      for (const ByteView datagram : datagrams) {
        sent_bytes.at(index) += datagram.size();
        if (std::bernoulli_distribution(loss_fraction)(random)) continue;
        workers.at(1 - index).datagrams.emplace_back(datagram.begin(), datagram.end());
      }
    };
    Worker& worker = workers.at(index);
    worker.transport.emplace(SecretKey{1}, cluster.nodes[index].summary_address, send, worker.counters);
    worker.transport->set_cluster(cluster);
  }

  /// Sends `block_count` blocks, each with one summary whose token is its index in `send_times`.
  void send_blocks(size_t block_count) {
    SummaryRouter::Outbox outbox{cluster.nodes[1].summary_address, Bytes(block_count * SummaryRouter::kBlockSize)};
    for (; outbox.size < outbox.buffer.size(); outbox.size += SummaryRouter::kBlockSize) {
      encode_summary({.key = {kRemote, kServer}, .token = send_times.size(), .has_token = true},
                     &outbox.buffer[outbox.size]);
      send_times.push_back(now);
    }
    workers[0].transport->send_outbox(outbox, false, {}, now);
  }

  void run_for(Duration duration, size_t blocks_per_step = 0) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      for (Worker& worker : workers) {
        if (!worker.is_paused) run_step(worker);
      }
      send_blocks(blocks_per_step);
    }
  }

  void run_step(Worker& worker) {
    for (const Bytes& datagram : std::exchange(worker.datagrams, {})) {
      std::vector<FlowSummary> summaries;
      const bool is_late =
          worker.transport->open_datagram(datagram, {}, now, summaries) == SummaryCipher::OpenResult::kLate;
      for (const FlowSummary& summary : summaries) {
        first_arrivals.try_emplace(summary.token, Arrival{now - send_times.at(summary.token), is_late});
      }
    }
    worker.transport->run_timers({}, now, now - 3s);
  }

  uint64_t get_retransmission_count() const { return workers[0].counters[Counter::kSummaryDatagramsRetransmitted]; }

  ClusterConfig cluster = make_loopback_cluster(3, 1, 20000);
  std::array<Worker, 2> workers;
  std::array<size_t, 2> sent_bytes{};
  double loss_fraction = 0;
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat
  Instant now{1h};
  std::vector<Instant> send_times;
  std::map<uint64_t, Arrival> first_arrivals;
};

TEST_F(SummaryTransportTest, SummaryThatIsLostWithoutASilenceIsResent) {
  loss_fraction = 1;
  send_blocks(1);
  loss_fraction = 0;
  run_for(1s);
  EXPECT_EQ(get_retransmission_count(), 1);
  EXPECT_LE(first_arrivals.at(0).delay, 30ms);
  EXPECT_TRUE(first_arrivals.at(0).is_late);
  EXPECT_EQ(workers[0].transport->get_deadline(), Instant::max());
  EXPECT_EQ(workers[1].transport->get_deadline(), Instant::max());
}

TEST_F(SummaryTransportTest, DeliversEveryBlockWithin200MillisecondsAtFivePercentLossBothWays) {
  loss_fraction = 0.05;
  run_for(3s, 10);
  for (int count = 0; count < 1000; ++count) {
    send_blocks(1);
    run_for(100ms);
  }
  run_for(1s);
  ASSERT_EQ(first_arrivals.size(), send_times.size());
  for (const auto& [token, arrival] : first_arrivals) ASSERT_LE(arrival.delay, 200ms) << token;
  EXPECT_LT(get_retransmission_count(), send_times.size() / 6);
}

TEST_F(SummaryTransportTest, RetransmitsNothingToASlowOwner) {
  workers[1].is_paused = true;
  run_for(500ms, 2);
  workers[1].is_paused = false;
  run_for(1s);
  EXPECT_EQ(first_arrivals.size(), 1000);
  EXPECT_EQ(get_retransmission_count(), 0);
  EXPECT_GE(workers[0].transport->get_delays().max, 500ms);
}

TEST_F(SummaryTransportTest, RetransmitsLittleToAnOwnerWhoseSocketOverflows) {
  constexpr size_t kSocketCapacity = 400;
  constexpr ptrdiff_t kReadCountPerStep = 4;
  Worker& owner = workers[1];
  owner.is_paused = true;
  std::vector<Bytes> socket;
  for (int step = 0; step < 1000; ++step) {
    run_for(1ms, kReadCountPerStep + 2);
    std::ranges::move(owner.datagrams, std::back_inserter(socket));
    socket.resize(std::min(socket.size(), kSocketCapacity));
    owner.datagrams.assign(socket.begin(), socket.begin() + kReadCountPerStep);
    socket.erase(socket.begin(), socket.begin() + kReadCountPerStep);
    run_step(owner);
  }
  EXPECT_LT(get_retransmission_count(), send_times.size() / 50);

  owner.datagrams = socket;
  owner.is_paused = false;
  run_for(1s);
  EXPECT_EQ(first_arrivals.size(), send_times.size());
}

TEST_F(SummaryTransportTest, OnlyProbesAnOwnerThatNeverAcknowledgesAndGivesUpOldBlocks) {
  loss_fraction = 1;
  send_blocks(10);
  sent_bytes = {};
  run_for(3100ms);
  EXPECT_LT(sent_bytes[0], 8000);
  loss_fraction = 0;
  send_blocks(1);
  run_for(1s);
  EXPECT_EQ(first_arrivals.size(), 1);
  EXPECT_EQ(workers[0].counters[Counter::kSummaryDatagramsUnacknowledged], 10);
}

TEST_F(SummaryTransportTest, PacesAndBoundsWhatALongCutHasLost) {
  loss_fraction = 1;
  run_for(1s, 10);
  loss_fraction = 0;
  run_for(100ms);
  EXPECT_GT(get_retransmission_count(), 0);
  EXPECT_LE(get_retransmission_count(), 100 * SummaryTransport::kRetransmissionCountMax);
  run_for(2s);
  EXPECT_EQ(first_arrivals.size(), SummaryTransport::kBlockCountMax / 2);
  EXPECT_TRUE(first_arrivals.contains(send_times.size() - 1));
}

TEST_F(SummaryTransportTest, IgnoresAcknowledgementsForAnEarlierProcess) {
  send_blocks(1);
  run_for(2ms);
  start_worker(0);
  workers[1].is_paused = true;
  send_blocks(1);
  workers[1].transport->run_timers({}, now + SummaryTransport::kAcknowledgementDelay, now);
  ASSERT_EQ(workers[0].datagrams.size(), 1);
  run_for(10ms);
  EXPECT_EQ(get_retransmission_count(), 0);
  EXPECT_NE(workers[0].transport->get_deadline(), Instant::max());
}

}  // namespace
}  // namespace seawall::tracker

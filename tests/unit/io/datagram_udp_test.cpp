#include "io/datagram/datagram_udp.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <map>
#include <random>
#include <thread>

#include "base/error.h"
#include "io/datagram/datagram_pacer.h"
#include "io/datagram/receive_buffer_sizer.h"
#include "io/datagram/socket_queue.h"
#include "io/datagram/udp_port.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using testing::FieldsAre;
using testing::Optional;

const Endpoint kLoopback{Address::from_ipv4(0x7f000001), 0};

/// Returns payloads of the given sizes; each holds its own index in its first two bytes.
std::vector<Bytes> make_payloads(const std::vector<size_t>& sizes) {
  std::vector<Bytes> payloads;
  for (const size_t size : sizes) {
    Bytes payload(size, static_cast<uint8_t>(payloads.size()));
    if (size > 1) payload[1] = static_cast<uint8_t>(payloads.size() >> 8U);
    payloads.push_back(payload);
  }
  return payloads;
}

std::vector<Bytes> receive_payloads(DatagramPort& port, size_t count) {
  std::vector<Bytes> payloads;
  while (payloads.size() < count) {
    const auto batch = port.receive(5s);
    if (batch.empty()) break;
    for (const Datagram& datagram : batch) payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
  }
  return payloads;
}

TEST(ReceiveBufferSizer, FitsAnOldBacklogToTheFastestInputOfItsDuration) {
  Instant now(100s);
  size_t size = 10'000;
  ReceiveBufferSizer sizer(1000, size, now);
  const auto read_for_seconds = [&](size_t bytes_per_millisecond) {
    for (int step = 0; step < 5000; ++step)
      size = sizer.record_read(bytes_per_millisecond, 400ms, now += 1ms).value_or(size);
    return size;
  };
  EXPECT_EQ(read_for_seconds(5), 1000);
  EXPECT_EQ(read_for_seconds(15), 4000);
  EXPECT_EQ(read_for_seconds(1), 4000);
  EXPECT_EQ(read_for_seconds(500), 10'000);
}

TEST(ReceiveBufferSizer, LimitsTheSizeFromAnOldBacklogUntilTheQueueIsEmpty) {
  const Instant now(100s);
  ReceiveBufferSizer sizer(1000, 10'000, now);
  EXPECT_EQ(sizer.record_read(1, 300ms, now), std::nullopt);
  EXPECT_EQ(sizer.record_read(1, 301ms, now), 1000);
  EXPECT_EQ(sizer.record_read(1, 1ms, now), std::nullopt);
  EXPECT_EQ(sizer.record_read(0, std::nullopt, now), 10'000);
}

TEST(SocketQueue, HasItsLargestReceiveBufferBeforeTheFirstRead) {
  constexpr size_t kSize = 16'384;
  const auto queue = bind_udp_socket({.local = kLoopback, .buffer_bytes = kSize, .buffer_bytes_max = 4 * kSize});
  const auto sender = open_udp_port({kLoopback});
  const Bytes payload(kSize / 2);
  for (int count = 0; count < 6; ++count) sender->send(std::array{ByteView(payload)}, queue->read_local_endpoint());
  EXPECT_EQ(queue->read_drop_count(), 0);
  EXPECT_EQ(queue->read_buffer_size(), 4 * kSize);
}

TEST(SocketQueue, ReducesItsReceiveBufferAtAnOldBacklogButKeepsRoomForInput) {
  constexpr size_t kSizeMax = 65'536;
  const auto queue = bind_udp_socket({.local = kLoopback, .buffer_bytes = 2048, .buffer_bytes_max = kSizeMax});
  const auto sender = open_udp_port({kLoopback});
  const Bytes payload(1);
  for (int count = 0; count < 80; ++count) sender->send(std::array{ByteView(payload)}, queue->read_local_endpoint());
  std::this_thread::sleep_for(ReceiveBufferSizer::kBacklogAgeMax + 10ms);
  ReceiveBatch batch(0);
  queue->read_packets(batch, read_clock());
  EXPECT_LT(queue->read_buffer_size(), kSizeMax);
  sender->send(std::array{ByteView(payload)}, queue->read_local_endpoint());
  EXPECT_EQ(queue->read_drop_count(), 0);
}

class UdpPortTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  std::vector<Bytes> transfer_payloads(const std::vector<Bytes>& payloads, std::span<const uint32_t> flow_hashes = {}) {
    sender->send_flows(std::vector<ByteView>(payloads.begin(), payloads.end()), flow_hashes,
                       receiver->get_local_endpoint());
    return receive_payloads(*receiver, payloads.size());
  }

  std::unique_ptr<DatagramPort> sender = open_udp_port({kLoopback, std::get<0>(GetParam())});
  std::unique_ptr<DatagramPort> receiver = open_udp_port({kLoopback, std::get<1>(GetParam())});
};

INSTANTIATE_TEST_SUITE_P(Offloads, UdpPortTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(UdpPortTest, DeliversEverySizeUnchanged) {
  std::vector<size_t> sizes{0, 0, 1, 1, 9000, 9000, 110 + 2048};
  for (size_t index = 0; index < 70; ++index) sizes.insert(sizes.end(), {110, 2 + index});
  sizes.insert(sizes.end(), 10, 1400);
  const auto payloads = make_payloads(sizes);
  EXPECT_THAT(transfer_payloads(payloads), testing::UnorderedElementsAreArray(payloads));
  EXPECT_EQ(sender->get_counters().sent_count, sizes.size());
  EXPECT_EQ(receiver->get_counters().received_count, sizes.size());
}

TEST_P(UdpPortTest, KeepsTheOrderOfEachFlow) {
  std::mt19937 random(1);
  std::vector<size_t> sizes;
  std::vector<uint32_t> flow_hashes;
  for (size_t index = 0; index < 150; ++index) {
    sizes.push_back(100 + random() % 3);
    flow_hashes.push_back(random() % 20);
  }
  const auto received = transfer_payloads(make_payloads(sizes), flow_hashes);
  ASSERT_EQ(received.size(), sizes.size());
  std::map<uint32_t, size_t> last_index_by_flow;
  for (const Bytes& payload : received) {
    size_t& last_index = last_index_by_flow[flow_hashes[payload[0]]];
    EXPECT_GE(payload[0], last_index);
    last_index = payload[0];
  }
}

TEST_P(UdpPortTest, CountsAnOversizedPayloadAndSendsTheRest) {
  const auto payloads = make_payloads({70'000, 100});
  sender->send(std::vector<ByteView>(payloads.begin(), payloads.end()), receiver->get_local_endpoint());
  EXPECT_THAT(receive_payloads(*receiver, 1), testing::ElementsAre(payloads[1]));
  EXPECT_EQ(sender->get_counters().send_failure_count, 1);
}

TEST(UdpPort, ReportsTheSourceAndBufferOverflows) {
  const auto sender = open_udp_port({.local = kLoopback, .offloads = false});
  const auto receiver = open_udp_port({.local = kLoopback, .buffer_bytes = 4096});
  const auto payloads = make_payloads(std::vector<size_t>(100, 1000));
  sender->send(std::vector<ByteView>(payloads.begin(), payloads.end()), receiver->get_local_endpoint());
  const auto batch = receiver->receive(5s);
  ASSERT_FALSE(batch.empty());
  EXPECT_EQ(*batch[0].source, sender->get_local_endpoint());
  EXPECT_GT(receiver->read_drop_count(), 0);
}

/// Queues `count` datagrams on `port` itself.
void queue_datagrams(DatagramPort& port, size_t count) {
  const Bytes payload(100);
  port.send(std::vector<ByteView>(count, payload), port.get_local_endpoint());
}

TEST(UdpPort, ReportsTheAgeOfItsOldestQueuedPacket) {
  const auto port = open_udp_port({.local = kLoopback, .offloads = false, .timestamps = true});
  std::this_thread::sleep_for(100ms);  // The kernel enables timestamps in a work item.
  const Instant start = read_clock();
  queue_datagrams(*port, 100);
  std::this_thread::sleep_for(10ms);
  ASSERT_EQ(port->receive(5s).size(), 64);
  EXPECT_GE(port->get_backlog_age(), 10ms);
  EXPECT_LE(port->get_backlog_age(), read_clock() - start);
  ASSERT_EQ(port->receive(5s).size(), 36);
  EXPECT_EQ(port->get_backlog_age(), 0s);
}

TEST(UdpPort, ReportsNoOldBacklogForAShortQueueThatNeverEmpties) {
  // The kernel keeps counting the packets read from such a queue, up to a quarter of the buffer.
  const auto port = open_udp_port({.local = kLoopback, .offloads = false, .timestamps = true});
  queue_datagrams(*port, 1);
  for (int round = 0; round < 1000; ++round) {
    const Instant start = read_clock();
    queue_datagrams(*port, 64);
    ASSERT_EQ(port->receive(5s).size(), 64);
    ASSERT_LE(port->get_backlog_age(), read_clock() - start) << round;
  }
}

TEST(UdpPort, ReportsAnOldBacklogBeforeASmallQueueOverflows) {
  const auto port = open_udp_port({.local = kLoopback, .offloads = false, .timestamps = true, .buffer_bytes = 200'000});
  queue_datagrams(*port, 2000);
  ASSERT_FALSE(port->receive(5s).empty());
  EXPECT_GE(port->get_backlog_age(), ReceiveQueue::kHalfFullAge);
}

TEST(WrappingCounter, KeepsCountingPastTheKernelsLimit) {
  WrappingCounter counter;
  for (uint64_t total = 0; total < uint64_t{5} << 32U; total += 1'000'000'007) {
    EXPECT_EQ(counter.update_total(static_cast<uint32_t>(total)), total);
    EXPECT_EQ(counter.update_total(static_cast<uint32_t>(total - 5)), total);
  }
}

TEST(UdpPort, StopsSleepingOnInterruptAndOnCompanionInput) {
  const auto port = open_udp_port({kLoopback});
  const auto companion = open_udp_port({kLoopback});
  port->interrupt();
  EXPECT_TRUE(port->receive(1h).empty());
  port->add_companion(*companion);
  port->send(std::array{to_byte_view("input")}, companion->get_local_endpoint());
  EXPECT_TRUE(port->receive(1h).empty());
  EXPECT_EQ(companion->receive(0s).size(), 1);
}

TEST(UdpPort, PacesOnlyTheReadsThatFollowAnEmptiedQueue) {
  const auto port = open_udp_port({.local = kLoopback, .offloads = false, .receive_interval = 1h});
  const auto payloads = make_payloads(std::vector<size_t>(65, 10));
  const std::vector<ByteView> views(payloads.begin(), payloads.end());
  port->send(views, port->get_local_endpoint());
  EXPECT_EQ(port->receive(1h).size(), 64);
  EXPECT_EQ(port->receive(1h).size(), 1);

  port->send({views.data(), 1}, port->get_local_endpoint());
  EXPECT_EQ(port->receive(0s).size(), 1);
  port->send({views.data(), 1}, port->get_local_endpoint());
  const auto start = std::chrono::steady_clock::now();
  EXPECT_EQ(port->receive(20ms).size(), 1);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 20ms);
}

TEST(ReceivePacer, DoesNotSleepAfterSparseReads) {
  const auto count_sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;  // NOLINT(*-union-access)
  };
  constexpr int kReadCount = 5;
  ReceivePacer pacer(10ms);
  int64_t sleep_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    std::this_thread::sleep_for(20ms);
    pacer.record_read(read_clock(), 1, false);
    sleep_count -= count_sleeps();
    pacer.wait_for_next_read(1h);
    sleep_count += count_sleeps();
  }
  EXPECT_LT(sleep_count, kReadCount);
}

TEST(ReceivePacer, WaitsLongerOnlyUnderLoadAndBoundsTheDelay) {
  const ReceivePacer pacer(200us);
  EXPECT_EQ(pacer.compute_period(20us), 200us);
  EXPECT_EQ(pacer.compute_period(100us), 400us);
  for (Duration work{}; work <= 400us; work += 10us) EXPECT_LE(pacer.compute_period(work) + work, 600us);
}

/// Has an interval of 200 µs. Its reads began 400 µs before kReadTime and at kReadTime, and emptied the queue.
class BusyReceivePacer : public testing::Test {
 protected:
  static constexpr Instant kReadTime{1h};

  BusyReceivePacer() {
    pacer_.record_read(kReadTime - 400us, 1, false);
    pacer_.record_read(kReadTime, 1, false);
  }

  ReceivePacer pacer_{200us};
};

TEST_F(BusyReceivePacer, KeepsItsPeriodAfterALateWakeUp) {
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 100us, 1s),
              Optional(FieldsAre(kReadTime + 400us, false, kReadTime + 800us)));
  pacer_.record_read(kReadTime + 450us, 1, false);
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 550us, 1s),
              Optional(FieldsAre(kReadTime + 800us, true, kReadTime + 1200us)));
}

TEST_F(BusyReceivePacer, ReplacesAnExpiredTimer) {
  pacer_.schedule_sleep(kReadTime + 100us, 1s);
  pacer_.record_read(kReadTime + 400us, 1, true);
  EXPECT_FALSE(pacer_.schedule_sleep(kReadTime + 750us, 1s));
  pacer_.record_read(kReadTime + 750us, 1, false);
  EXPECT_FALSE(pacer_.schedule_sleep(kReadTime + 850us, 1s));
  pacer_.record_read(kReadTime + 850us, 1, false);
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 950us, 1s),
              Optional(FieldsAre(kReadTime + 1250us, false, kReadTime + 1650us)));
}

TEST_F(BusyReceivePacer, CountsAllReadsOfABacklogAsOnePeriodsWork) {
  pacer_.schedule_sleep(kReadTime + 100us, 1s);
  pacer_.record_read(kReadTime + 400us, 1, true);
  pacer_.record_read(kReadTime + 500us, 1, false);
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 510us, 1s),
              Optional(FieldsAre(kReadTime + 800us, true, kReadTime + 1200us)));
}

TEST_F(BusyReceivePacer, ReplacesATimerThatIsLaterThanTheTimeoutOrThePeriod) {
  pacer_.schedule_sleep(kReadTime + 100us, 1s);
  pacer_.record_read(kReadTime + 400us, 1, false);
  EXPECT_FALSE(pacer_.schedule_sleep(kReadTime + 500us, 0s));
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 500us, 70us),
              Optional(FieldsAre(kReadTime + 570us, false, kReadTime + 970us)));
  pacer_.record_read(kReadTime + 570us, 1, false);
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 580us, 1s),
              Optional(FieldsAre(kReadTime + 770us, false, kReadTime + 970us)));
}

TEST_F(BusyReceivePacer, SleepsAWholePeriodAndArmsNoTimerAheadAfterAnEmptyRead) {
  pacer_.schedule_sleep(kReadTime + 100us, 1s);
  pacer_.record_empty_read();
  pacer_.record_read(kReadTime + 550us, 1, false);
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 650us, 1s),
              Optional(FieldsAre(kReadTime + 950us, false, std::nullopt)));
  pacer_.record_read(kReadTime + 950us, 1, false);
  EXPECT_THAT(pacer_.schedule_sleep(kReadTime + 1050us, 1s),
              Optional(FieldsAre(kReadTime + 1350us, false, kReadTime + 1750us)));
}

TEST_F(BusyReceivePacer, BoundsTheDelayWhenTheWorkRisesAfterATimerWasArmed) {
  for (Duration work{}; work <= 400us; work += 10us) {
    ReceivePacer pacer(200us);
    pacer.record_read(kReadTime - 400us, 1, false);
    pacer.record_read(kReadTime, 1, false);
    pacer.schedule_sleep(kReadTime + 100us, 1s);
    const Instant read_time = kReadTime + 400us;
    pacer.record_read(read_time, 1, false);
    if (const auto sleep = pacer.schedule_sleep(read_time + work, 1s)) {
      EXPECT_LE(sleep->deadline - read_time + work, 600us);
    }
  }
}

TEST_F(BusyReceivePacer, DoesNotSleepWhenProcessingTakesThePeriod) {
  pacer_.schedule_sleep(kReadTime + 100us, 1s);
  pacer_.record_read(kReadTime + 400us, 1, false);
  EXPECT_FALSE(pacer_.schedule_sleep(kReadTime + 780us, 1s));
}

TEST(UdpPort, RefusesAnAddressThatAnotherGroupUses) {
  const auto group = open_udp_port_group({kLoopback}, 2);
  EXPECT_EQ(group[0]->get_local_endpoint(), group[1]->get_local_endpoint());
  EXPECT_THROW(open_udp_port_group({group[0]->get_local_endpoint()}, 1), Error);
}

}  // namespace
}  // namespace seawall

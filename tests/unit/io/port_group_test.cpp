// What a PortGroup does alike on UDP sockets and on AF_XDP; see veth_fixture.h.
#include <gmock/gmock.h>

#include <map>
#include <set>
#include <thread>

#include "io/datagram/mirror_sockets.h"
#include "io/datagram/queue_reader.h"
#include "packet/builder.h"
#include "veth_fixture.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

/// The parameter is PortGroupOptions::xdp_interface.
class PortGroupTest : public VethTest, public testing::WithParamInterface<const char*> {
 protected:
  /// Sends the numbers from `first` to `last`, exclusive, as one outer flow.
  void send_numbers(uint32_t first, uint32_t last) {
    std::vector<Bytes> payloads(last - first, Bytes(100));
    for (Bytes& payload : payloads) store_big_endian_32(payload.data(), first++);
    outer_port->send(std::vector<ByteView>(payloads.begin(), payloads.end()), kInnerEndpoint);
  }
};

INSTANTIATE_TEST_SUITE_P(BackEnds, PortGroupTest, testing::Values("", "inner"));

TEST_P(PortGroupTest, AnyPortReceivesInOrderWhatTheOthersLeaveQueued) {
  open_group({.port_count = 3, .xdp_interface = GetParam()});
  for (const auto& port : ports) {
    send_numbers(0, 1000);
    const auto received = receive_datagrams(*port, 1000);
    ASSERT_EQ(received.size(), 1000);
    for (uint32_t number = 0; number < 1000; ++number)
      ASSERT_EQ(load_big_endian_32(received[number].payload.data()), number);
  }
}

TEST_P(PortGroupTest, OnlyOnePortReceivesYoungPackets) {
  open_group({.port_count = 2, .xdp_interface = GetParam()});
  std::set<size_t> prompt_ports;
  for (size_t round = 0; round < 200; ++round) {
    std::this_thread::sleep_for(2 * QueueReader::kStealAge);
    const Instant start = read_clock();
    send_numbers(0, 1);
    ASSERT_EQ(receive_datagrams(*ports[round % 2], 1).size(), 1);
    if (read_clock() - start < QueueReader::kStealAge) prompt_ports.insert(round % 2);
  }
  EXPECT_EQ(prompt_ports.size(), 1);
}

TEST_P(PortGroupTest, SlowPortsShareOneFlowAndReceiveEachPacketOnce) {
  constexpr uint32_t kPacketCount = 100'000;
  constexpr uint32_t kBurstSize = 10'000;
  open_group({.port_count = 3, .xdp_interface = GetParam()});
  std::vector<std::vector<uint32_t>> numbers_by_port(ports.size());
  std::atomic<uint32_t> received_count = 0;
  std::vector<std::jthread> threads(ports.size());
  for (size_t index = 0; index < ports.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const auto batch = ports[index]->receive(1ms);
        // Slower than a sender on a busy core, so there is a backlog. The batch must stay intact meanwhile.
        std::this_thread::sleep_for(batch.size() * 30us);
        for (const Datagram& datagram : batch)
          numbers_by_port[index].push_back(load_big_endian_32(datagram.payload.data()));
        received_count += batch.size();
      }
    });
  }
  const Instant deadline = read_clock() + 30s;
  for (uint32_t count = 0; count < kPacketCount; count += kBurstSize) {
    send_numbers(count, count + kBurstSize);
    while (received_count < count + kBurstSize && read_clock() < deadline) std::this_thread::sleep_for(1ms);
  }
  threads.clear();
  std::set<uint32_t> distinct;
  for (const auto& numbers : numbers_by_port) {
    EXPECT_THAT(numbers, testing::Not(testing::IsEmpty()));
    distinct.insert(numbers.begin(), numbers.end());
  }
  EXPECT_EQ(received_count, kPacketCount);
  EXPECT_EQ(distinct.size(), kPacketCount);
}

TEST_P(PortGroupTest, SendsAllFlowsFromItsOwnPortByDefault) {
  constexpr uint32_t kFlowCount = 100;
  open_group({.xdp_interface = GetParam()});
  const Bytes payload(100);
  std::vector<uint32_t> flow_hashes(kFlowCount);
  for (uint32_t flow = 0; flow < kFlowCount; ++flow) flow_hashes[flow] = flow * 2654435761U;
  // AF_XDP sends through the socket until the next hop's MAC address is known.
  for (size_t round = 0; round < 500; ++round) {
    ports[0]->send_flows(std::vector<ByteView>(kFlowCount, payload), flow_hashes, kOuterEndpoint);
    const auto received = receive_datagrams(*outer_port, kFlowCount);
    ASSERT_EQ(received.size(), kFlowCount);
    for (const ReceivedDatagram& datagram : received) ASSERT_EQ(datagram.source, kInnerEndpoint);
    send_numbers(0, 1);
    ASSERT_EQ(receive_datagrams(*ports[0], 1).size(), 1);
  }
}

TEST_P(PortGroupTest, SendsEachFlowFromOneOfManySourcePorts) {
  constexpr uint32_t kFlowCount = 500;
  open_group({.port_count = 2, .xdp_interface = GetParam(), .has_source_port_per_flow = true});
  std::vector<Bytes> payloads(kFlowCount, Bytes(100));
  std::vector<uint32_t> flow_hashes(kFlowCount);
  for (uint32_t flow = 0; flow < kFlowCount; ++flow) {
    store_big_endian_32(payloads[flow].data(), flow_hashes[flow] = flow * 2654435761U);
  }
  std::map<Bytes, uint16_t> port_by_flow;
  std::set<uint16_t> source_ports;
  for (size_t round = 0; round < 6; ++round) {
    ports[round % 2]->send_flows(std::vector<ByteView>(payloads.begin(), payloads.end()), flow_hashes, kOuterEndpoint);
    const auto received = receive_datagrams(*outer_port, kFlowCount);
    ASSERT_EQ(received.size(), kFlowCount);
    for (const auto& [payload, source] : received) {
      ASSERT_EQ(port_by_flow.try_emplace(payload, source.port).first->second, source.port);
      source_ports.insert(source.port);
    }
  }
  EXPECT_EQ(source_ports.size(), 64);
}

TEST_F(VethTest, ATapSpreadsItsFramesOverItsQueuesByFlow) {
  const TapBinding tap(find_network_interface("inner").value_or(NetworkInterface{}), 3, size_t{1} << 20U);
  for (uint16_t port = 1; port <= 150; ++port) {
    outer_port->send(std::array{to_byte_view("move")}, {kInnerEndpoint.address, port});
  }
  for (ReceiveQueue* queue : tap.list_queues()) {
    ReceiveBatch batch(0);
    queue->read_packets(batch, read_clock());
    ASSERT_GE(batch.get_datagrams().size(), 20);
    EXPECT_EQ(batch.get_datagrams()[0].source, &kTapSource);
  }
}

}  // namespace
}  // namespace seawall

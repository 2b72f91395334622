// AF_XDP ports on a veth pair; see veth_fixture.h.
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>

#include <algorithm>
#include <fstream>

#include "io/datagram/neighbour_monitor.h"
#include "veth_fixture.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

class XdpPortTest : public VethTest {
 protected:
  void SetUp() override {
    VethTest::SetUp();
    if (!IsSkipped()) open_group({.xdp_interface = "inner", .has_source_port_per_flow = true});
  }

  static void expect_delivery(DatagramPort& sender, DatagramPort& receiver, std::vector<Bytes> payloads) {
    sender.send_flows(std::vector<ByteView>(payloads.begin(), payloads.end()), std::vector<uint32_t>(payloads.size()),
                      receiver.get_local_endpoint());
    std::vector<Bytes> received;
    for (const ReceivedDatagram& datagram : receive_datagrams(receiver, payloads.size())) {
      EXPECT_EQ(datagram.source.address, sender.get_local_endpoint().address);
      received.push_back(datagram.payload);
    }
    std::ranges::sort(received);
    std::ranges::sort(payloads);
    ASSERT_EQ(received, payloads);
  }

  void expect_round_trips(const std::vector<Bytes>& payloads, int round_count) {
    for (int round = 0; round < round_count; ++round) {
      ASSERT_NO_FATAL_FAILURE(expect_delivery(*outer_port, *ports[0], payloads));
      ASSERT_NO_FATAL_FAILURE(expect_delivery(*ports[0], *outer_port, payloads));
    }
  }

  static void change_unrelated_neighbour(int change_count) {
    run_shell(fmt::format(
        "seq {} | sed 's/.*\\(.\\)/neighbour replace 192.0.2.9 lladdr 02:00:00:00:09:0\\1 dev inner/' | ip -batch -",
        change_count));
  }

  bool wait_for_path(PacketPath path) {
    return wait_for_status([path](const PortGroupStatus& status) { return status.path == path; });
  }

  /// Returns the UDP datagrams that the kernel's own stack has received and sent in the AF_XDP port's namespace.
  static uint64_t count_kernel_datagrams() {
    std::ifstream file("/proc/thread-self/net/snmp");
    std::string word;
    for (int label_count = 0; label_count < 2 && file >> word;) label_count += word == "Udp:" ? 1 : 0;
    std::array<uint64_t, 4> values{};
    for (uint64_t& value : values) file >> value;
    return values[0] + values[3];
  }

  const Bytes payload = Bytes(100, 7);
};

TEST_F(XdpPortTest, ReusesItsFramesAndBypassesTheKernelInBothDirections) {
  constexpr size_t kRoundCount = 500;
  std::vector<Bytes> payloads(100);
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (size_t index = 0; index < payloads.size(); ++index) payloads[index].assign(1 + index * 14, round + index);
    ASSERT_NO_FATAL_FAILURE(expect_round_trips(payloads, 1));
  }
  EXPECT_LT(count_kernel_datagrams(), kRoundCount * payloads.size() / 2);
  EXPECT_EQ(ports[0]->get_counters().sent_count, kRoundCount * payloads.size());
  EXPECT_EQ(group->read_status().path, PacketPath::kXdpCopy);
}

TEST_F(XdpPortTest, SendsABatchThatExceedsItsTransmitRing) {
  expect_round_trips(std::vector<Bytes>(200, payload), 2);
  expect_delivery(*ports[0], *outer_port, std::vector<Bytes>(5000, payload));
}

TEST_F(XdpPortTest, CarriesOversizedAndFragmentedDatagramsThroughTheKernel) {
  expect_round_trips({Bytes(100, 1), Bytes(1750, 2), Bytes(1751, 3), Bytes(2900, 4), Bytes(9000, 5)}, 3);
}

TEST_F(XdpPortTest, LeavesFramesToTheDriverWhenAFloodFillsItsRing) {
  constexpr size_t kPacketCount = 60'000;
  outer_port->send(std::vector<ByteView>(kPacketCount, payload), kInnerEndpoint);
  const PortGroupStatus status = group->read_status();
  EXPECT_GT(status.drop_count, 0);
  EXPECT_EQ(status.xdp_frame_shortage_count, 0);
  const size_t count = ports[0]->receive(5s).size();
  EXPECT_GE(ports[0]->get_backlog_age(), 50ms);
  const size_t queued_count = kPacketCount - status.drop_count - count;
  EXPECT_EQ(receive_datagrams(*ports[0], queued_count).size(), queued_count);
  EXPECT_EQ(ports[0]->get_backlog_age(), 0s);
}

TEST_F(XdpPortTest, UsesSocketsAtOnceAndThenBindsAgainWhenItsInterfaceIsRecreated) {
  ASSERT_NO_FATAL_FAILURE(expect_round_trips({payload}, 3));
  run_shell("ip link delete inner");
  create_link();
  ASSERT_NO_FATAL_FAILURE(expect_round_trips({payload, payload}, 10));
  ASSERT_TRUE(wait_for_status([&](const PortGroupStatus& /*status*/) {
    const uint64_t count = count_kernel_datagrams();
    expect_round_trips({payload}, 1);
    return count_kernel_datagrams() == count;
  }));
  EXPECT_EQ(ports[0]->get_counters().send_failure_count, 0);
}

TEST_F(XdpPortTest, ReportsSocketsWhileItsInterfaceIsMissing) {
  run_shell("ip link delete inner");
  EXPECT_TRUE(wait_for_path(PacketPath::kSockets));
}

TEST_F(XdpPortTest, ReadsEveryQueueWhenTheyOutnumberThePorts) {
  set_queue_count(4);
  ASSERT_TRUE(wait_for_path(PacketPath::kSockets));
  ASSERT_TRUE(wait_for_path(PacketPath::kXdpCopy));
  for (int flow_count = 0; flow_count < 30; ++flow_count) {
    run_in_outer_namespace([&] { outer_port = open_udp_port({.local = {kOuterEndpoint.address}}); });
    expect_delivery(*outer_port, *ports[0], {payload});
  }
  EXPECT_EQ(count_kernel_datagrams(), 0);
}

TEST_F(XdpPortTest, KeepsAProgramAttachedWhileItBindsAgain) {
  run_shell("ip link set inner mtu 2500");
  for (const PacketPath path : {PacketPath::kSockets, PacketPath::kXdpCopy}) {
    ASSERT_TRUE(wait_for_path(path));
    uint32_t program_id = 0;
    ASSERT_EQ(bpf_xdp_query_id(static_cast<int>(if_nametoindex("inner")), 0, &program_id), 0);
    EXPECT_NE(program_id, 0);
    expect_delivery(*outer_port, *ports[0], {payload});
  }
}

TEST_F(XdpPortTest, ReceivesThroughTheKernelWhatItsProgramSeesOnAnotherDevice) {
  // A bond attaches its program to its lower devices in this way.
  create_pair("lower", "other");
  uint32_t program_id = 0;
  ASSERT_EQ(bpf_xdp_query_id(static_cast<int>(if_nametoindex("inner")), 0, &program_id), 0);
  const FileDescriptor program(bpf_prog_get_fd_by_id(program_id));
  ASSERT_EQ(bpf_xdp_attach(static_cast<int>(if_nametoindex("lower")), program.get(), 0, nullptr), 0);
  run_shell("sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lower.rp_filter=0");
  run_in_outer_namespace([] { run_shell("ip route add 192.0.2.2 dev other"); });
  expect_delivery(*outer_port, *ports[0], {payload});
  EXPECT_EQ(count_kernel_datagrams(), 1);
}

TEST_F(XdpPortTest, IgnoresAFrameForAnotherMacAddress) {
  for (const char* mac_address : {"02:00:00:00:00:03", "02:00:00:01:00:02"}) {
    run_in_outer_namespace(
        [&] { run_shell(fmt::format("ip neighbour replace 192.0.2.2 lladdr {} dev outer", mac_address)); });
    outer_port->send(std::array{to_byte_view("flooded")}, kInnerEndpoint);
  }
  run_in_outer_namespace([] { run_shell("ip neighbour replace 192.0.2.2 lladdr 02:00:00:00:00:02 dev outer"); });
  expect_delivery(*outer_port, *ports[0], {payload});
}

TEST_F(XdpPortTest, FollowsAChangeOfTheNeighboursMacAddressWithTheNextBatch) {
  // The largest count of unrelated changes overflows the queue of notifications.
  for (const int unrelated_count : {0, 10, 100, 1000}) {
    ASSERT_NO_FATAL_FAILURE(expect_delivery(*ports[0], *outer_port, {payload}));
    const std::string mac_address = fmt::format("02:00:00:00:77:{:02x}", unrelated_count % 256);
    run_in_outer_namespace([&] { run_shell(fmt::format("ip link set outer address {}", mac_address)); });
    change_unrelated_neighbour(unrelated_count);
    run_shell(fmt::format("ip neighbour replace 192.0.2.1 lladdr {} dev inner", mac_address));
    ASSERT_NO_FATAL_FAILURE(expect_delivery(*ports[0], *outer_port, {payload})) << unrelated_count;
  }
  EXPECT_TRUE(wait_for_status([&](const PortGroupStatus& /*status*/) {
    const uint64_t count = count_kernel_datagrams();
    expect_delivery(*ports[0], *outer_port, {payload});
    return count_kernel_datagrams() == count;
  }));
}

TEST_F(XdpPortTest, ReportsANeighbourChangeAtEveryStepAfterAnOverflow) {
  for (int check_count = 0; check_count < 8; ++check_count) {
    NeighbourMonitor monitor;
    const Address next_hop = outer_port->get_local_endpoint().address;
    change_unrelated_neighbour(1000);
    for (int index = 0; index < check_count; ++index) monitor.check_for_change(next_hop);
    run_shell(fmt::format("ip neighbour replace 192.0.2.1 lladdr 02:00:00:00:77:0{} dev inner", check_count));
    EXPECT_TRUE(monitor.check_for_change(next_hop)) << check_count;
  }
}

TEST_F(VethTest, XdpOnAStackedInterfaceLosesNoDatagramOfAMergedPacket) {
  run_shell(
      "ip address flush dev inner && ip link set inner address 02:00:00:00:00:03 && "
      "ip link add upper link inner address 02:00:00:00:00:02 up type macvlan && ip address add 192.0.2.2/24 dev "
      "upper");
  open_group({.xdp_interface = "upper"});
  run_in_outer_namespace([&] { outer_port = open_udp_port({.local = {kOuterEndpoint.address}, .offloads = true}); });
  outer_port->send(std::vector(5, to_byte_view("move")), kInnerEndpoint);
  EXPECT_EQ(receive_datagrams(*ports[0], 5).size(), 5);
}

}  // namespace
}  // namespace seawall

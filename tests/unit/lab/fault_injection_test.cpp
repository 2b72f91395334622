// A fault that silently does not happen would pass every scenario, so each mechanism is checked on ordinary programs.

#include <poll.h>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/file.h"
#include "base/file_descriptor.h"
#include "base/time.h"
#include "io/socket_address.h"
#include "lab/cluster/child_process.h"
#include "lab/cluster/cpu_limiter.h"
#include "lab/cluster/fault_control.h"
#include "lab/cluster/link_proxy.h"
#include "lab/cluster/network_namespace.h"
#include "lab/cluster/packet_loss.h"
#include "temporary_directory.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Address kLoopback = Address::from_ipv4(INADDR_LOOPBACK);

struct BoundSocket {
  explicit BoundSocket(int type) : descriptor(socket(AF_INET, type, 0)) {
    SocketAddress address = SocketAddress::from_endpoint({kLoopback, 0});
    socklen_t size = address.get_size();
    EXPECT_EQ(bind(descriptor.get(), &address.generic, size), 0);
    if (type == SOCK_STREAM) listen(descriptor.get(), 1);
    getsockname(descriptor.get(), &address.generic, &size);
    endpoint = address.to_endpoint();
  }
  FileDescriptor descriptor;
  Endpoint endpoint;
};

bool is_readable(const FileDescriptor& descriptor, std::chrono::milliseconds timeout) {
  pollfd request{descriptor.get(), POLLIN, 0};
  return poll(&request, 1, static_cast<int>(timeout.count())) == 1;
}

class FaultInjectionTest : public testing::Test {
 protected:
  /// Returns the output of a Python program that runs under the faults.
  std::string run_python(const std::string& program) {
    const fs::path log_path = directory_.get_path() / "log";
    remove(log_path);
    ChildProcess process(
        {{"/usr/bin/python3", "-Bc", "import os, socket, time\n" + program}, control_.get_environment(), log_path});
    EXPECT_TRUE(process.wait_for_exit(60s));
    return read_file(log_path);
  }

  TemporaryDirectory directory_;
  FaultControl control_{directory_.get_path() / "faults"};
};

TEST_F(FaultInjectionTest, ClockRateScalesElapsedTime) {
  control_.set_clock_rate(100);
  const std::string output = run_python(R"(import select
select.select([], [], [], 0.1)
start = time.clock_gettime(time.CLOCK_BOOTTIME)
select.select([], [], [], 0.1)
print(time.clock_gettime(time.CLOCK_BOOTTIME) - start))");
  EXPECT_GT(std::stod(output), 9.9);
}

TEST_F(FaultInjectionTest, WallClockStepLeavesMonotonicClocksAlone) {
  const std::string program = "print(time.time() - time.clock_gettime(time.CLOCK_BOOTTIME))";
  const double before = std::stod(run_python(program));
  control_.step_wall_clock(-24h);
  EXPECT_NEAR(std::stod(run_python(program)) - before, -86'400, 60);
}

TEST(ClockSkewTest, IsContinuousAtItsKnee) {
  const ClockSkew skew{.knee_ns = 1000, .error_at_knee_ns = 50, .slope_before_knee = 0.5, .slope_after_knee = -0.25};
  EXPECT_EQ(skew.get_error_ns(900), 0);
  EXPECT_EQ(skew.get_error_ns(1000), 50);
  EXPECT_EQ(skew.get_error_ns(1400), -50);
}

TEST_F(FaultInjectionTest, FullDiskRefusesWritesUntilItEnds) {
  const std::string program = "print(open('" + (directory_.get_path() / "data").string() + "', 'wb', 0).write(b'abc'))";
  control_.set_disk_full(true);
  EXPECT_THAT(run_python(program), testing::HasSubstr("No space left on device"));
  control_.set_disk_full(false);
  EXPECT_EQ(run_python(program), "3\n");
}

TEST_F(FaultInjectionTest, SlowDiskDelaysSync) {
  control_.set_disk_delay(200ms);
  EXPECT_GE(std::stod(run_python("start = time.monotonic(); os.fdatasync(1); print(time.monotonic() - start)")), 0.2);
}

TEST_F(FaultInjectionTest, CpuLimitLeavesABusyProcessItsFraction) {
  ChildProcess process(
      {.arguments = {"/bin/sh", "-c", "while :; do :; done"}, .log_path = directory_.get_path() / "log"});
  const CpuLimiter limiter(0.1, 10ms, [&](int signal_number) { process.send_signal(signal_number); });
  const auto begin = std::chrono::steady_clock::now();
  while (process.get_usage().cpu_seconds < 0.05) ASSERT_FALSE(process.wait_for_exit(10ms));
  EXPECT_GT(std::chrono::steady_clock::now() - begin, 200ms);
}

TEST_F(FaultInjectionTest, PacketLossDropsItsFractionOnlyInItsScope) {
  if (geteuid() != 0) GTEST_SKIP() << "a network namespace needs root";
  std::jthread([&] {
    enter_network_namespace(directory_.get_path() / "network.log");
    const ClusterConfig config = make_loopback_cluster(3, 1, 20'000);
    const auto count_received = [&](const Endpoint& endpoint) {
      return std::stoi(run_python(fmt::format(R"(
import select
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", {}))
count = 0
for _ in range(1000):
    receiver.sendto(b"x", receiver.getsockname())
    if select.select([receiver], [], [], 0)[0]:
        count += len(receiver.recv(1))
print(count))",
                                              endpoint.port)));
    };
    const PacketLoss loss(config, LossScope::kNodeLinks, 0.25, directory_.get_path());
    EXPECT_EQ(count_received(config.nodes[0].summary_address), 1000);
    loss.start_dropping(60s);
    EXPECT_EQ(count_received(config.nodes[0].packet_address), 1000);
    EXPECT_FALSE(loss.has_dropped_packets());
    EXPECT_NEAR(count_received(config.nodes[0].summary_address), 750, 80);
    EXPECT_TRUE(loss.has_dropped_packets());
  }).join();
}

TEST_F(FaultInjectionTest, CutLinkHoldsConnectionsAndDropsSummaries) {
  const BoundSocket peer(SOCK_STREAM);
  const BoundSocket summary(SOCK_DGRAM);
  LinkCondition outbound;
  LinkCondition inbound;
  LinkProxy proxy;
  PeerRoute& route =
      control_.add_route({.role = Role::kTracker, .peer_address = peer.endpoint, .summary_address = summary.endpoint},
                         proxy.add_listener(peer.endpoint.port, outbound, inbound));
  const std::string send_datagram = fmt::format(
      "socket.socket(type=socket.SOCK_DGRAM).sendmsg([b'x'], [], 0, ('127.0.0.1', {}))\n", summary.endpoint.port);
  outbound.cut_count = 1;
  route.is_cut = true;
  EXPECT_EQ(run_python(send_datagram +
                       fmt::format("socket.create_connection(('127.0.0.1', {})).send(b'held')", peer.endpoint.port)),
            "");
  EXPECT_FALSE(is_readable(peer.descriptor, 100ms));
  EXPECT_FALSE(is_readable(summary.descriptor, 0ms));

  outbound.delay_ns = Duration(100ms).count();
  const auto heal_time = std::chrono::steady_clock::now();
  outbound.cut_count = 0;
  route.is_cut = false;
  ASSERT_TRUE(is_readable(peer.descriptor, 60s));
  const FileDescriptor connection(accept(peer.descriptor.get(), nullptr, nullptr));
  std::string received(5, '\0');
  EXPECT_EQ(recv(connection.get(), received.data(), received.size(), MSG_WAITALL), 4);
  EXPECT_STREQ(received.c_str(), "held");
  EXPECT_GE(std::chrono::steady_clock::now() - heal_time, 100ms);
  run_python(send_datagram);
  EXPECT_TRUE(is_readable(summary.descriptor, 60s));
}

TEST_F(FaultInjectionTest, LinkBetweenSitesDelaysConnectionsAndSummaries) {
  constexpr uint32_t kRelayAddress = 0x7f00'0401;
  const BoundSocket peer(SOCK_STREAM);
  const BoundSocket summary(SOCK_DGRAM);
  LinkCondition outbound{.base_delay = 200ms};
  LinkCondition inbound{.base_delay = 200ms};
  LinkProxy proxy;
  control_
      .add_route({.role = Role::kTracker, .peer_address = peer.endpoint, .summary_address = summary.endpoint},
                 proxy.add_listener(peer.endpoint.port, outbound, inbound))
      .summary_relay_address = kRelayAddress;
  proxy.add_datagram_relay(kRelayAddress, summary.endpoint.port, outbound.base_delay);
  const std::chrono::duration<double> send_time(
      std::stod(run_python(fmt::format("import time\nprint(time.monotonic())\n"
                                       "socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('127.0.0.1', {}))\n"
                                       "socket.create_connection(('127.0.0.1', {})).send(b'x')",
                                       summary.endpoint.port, peer.endpoint.port))));
  ASSERT_TRUE(is_readable(summary.descriptor, 60s));
  EXPECT_GE(std::chrono::steady_clock::now().time_since_epoch() - send_time, 200ms);
  ASSERT_TRUE(is_readable(peer.descriptor, 60s));
  ASSERT_TRUE(is_readable(FileDescriptor(accept(peer.descriptor.get(), nullptr, nullptr)), 60s));
  EXPECT_GE(std::chrono::steady_clock::now().time_since_epoch() - send_time, 600ms);
  EXPECT_EQ(outbound.delayed_count, 0);
}

}  // namespace
}  // namespace seawall::lab

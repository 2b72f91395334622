#pragma once

// Two network namespaces of the test's own. The test's thread runs in the inner one.
//
//   UDP port 192.0.2.1 -- veth "outer" ======== veth "inner" -- PortGroup 192.0.2.2

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <functional>

#include "base/file_descriptor.h"
#include "io/clock.h"
#include "io/datagram/port_group.h"

namespace seawall {

inline const Endpoint kOuterEndpoint = parse_endpoint("192.0.2.1:4789");
inline const Endpoint kInnerEndpoint = parse_endpoint("192.0.2.2:4789");

struct ReceivedDatagram {
  Bytes payload;
  Endpoint source;
};

/// Returns fewer than `count` datagrams only after 10 s.
inline std::vector<ReceivedDatagram> receive_datagrams(DatagramPort& port, size_t count) {
  std::vector<ReceivedDatagram> received;
  const Instant deadline = read_clock() + std::chrono::seconds(10);
  while (received.size() < count && read_clock() < deadline) {
    for (const Datagram& datagram : port.receive(std::chrono::milliseconds(5))) {
      received.push_back({{datagram.payload.begin(), datagram.payload.end()}, *datagram.source});
    }
  }
  return received;
}

class VethTest : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need CAP_SYS_ADMIN";
    outer_namespace_ = open_current_namespace();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    inner_namespace_ = open_current_namespace();
    create_link();
    run_in_outer_namespace([&] { outer_port = open_udp_port({.local = kOuterEndpoint, .offloads = false}); });
  }
  void TearDown() override { setns(original_namespace_.get(), CLONE_NEWNET); }

  static void run_shell(const std::string& command) { ASSERT_EQ(std::system(command.c_str()), 0) << command; }

  void run_in_outer_namespace(const std::function<void()>& function) {
    ASSERT_EQ(setns(outer_namespace_.get(), CLONE_NEWNET), 0);
    function();
    ASSERT_EQ(setns(inner_namespace_.get(), CLONE_NEWNET), 0);
  }

  /// Adds a veth pair with one of four queues in use.
  void create_pair(const std::string& inner_name, const std::string& outer_name) {
    run_shell(fmt::format("ip link add {0} {2} up type veth peer {1} {2} netns /proc/self/fd/{3}", inner_name,
                          outer_name, "mtu 3000 numrxqueues 4 numtxqueues 4", outer_namespace_.get()));
    set_queue_count(1, inner_name, outer_name);
    run_in_outer_namespace([&] { run_shell(fmt::format("ip link set {} up", outer_name)); });
  }

  void set_queue_count(unsigned count, const std::string& inner_name = "inner",
                       const std::string& outer_name = "outer") {
    run_shell(fmt::format("ethtool -L {} rx {}", inner_name, count));
    run_in_outer_namespace([&] { run_shell(fmt::format("ethtool -L {} tx {}", outer_name, count)); });
  }

  void create_link() {
    create_pair("inner", "outer");
    const auto configure = [](const char* name, int own_number, int peer_number) {
      run_shell(
          fmt::format("ip link set {0} address 02:00:00:00:00:0{1} && ip address add 192.0.2.{1}/24 dev {0} && "
                      "ip address add 2001:db8::{1}/64 dev {0} nodad && ip neighbour add 192.0.2.{2} lladdr "
                      "02:00:00:00:00:0{2} dev {0}",
                      name, own_number, peer_number));
    };
    configure("inner", 2, 1);
    run_in_outer_namespace([&] { configure("outer", 1, 2); });
    // With XDP, veth receives through a ring of 256 entries, which overflows if its NAPI poll is delayed. veth then
    // drops the packet unless the sender has a qdisc to hold it.
    run_in_outer_namespace([] { run_shell("tc qdisc replace dev outer root pfifo limit 65536"); });
  }

  /// Sets `group` and `ports`.
  void open_group(PortGroupOptions options) {
    if (options.udp.local == Endpoint{}) options.udp.local = kInnerEndpoint;
    // Without XDP, veth uses a backlog per CPU, so a qdisc that another CPU drains can reorder packets.
    if (options.xdp_interface.empty()) {
      run_in_outer_namespace([] { run_shell("tc qdisc replace dev outer root noqueue"); });
    }
    group = std::make_unique<PortGroup>(options);
    for (size_t index = 0; index < options.port_count; ++index) ports.push_back(group->open_port(index));
  }

  /// Keeps receiving meanwhile, as workers do. Returns false after 20 s.
  bool wait_for_status(const std::function<bool(const PortGroupStatus&)>& predicate) {
    for (const Instant deadline = read_clock() + std::chrono::seconds(20); read_clock() < deadline;) {
      const bool is_satisfied = predicate(group->read_status());
      for (const auto& port : ports) port->receive(std::chrono::milliseconds(1));
      if (is_satisfied) return true;
    }
    return false;
  }

  std::unique_ptr<DatagramPort> outer_port;
  std::unique_ptr<PortGroup> group;
  std::vector<std::unique_ptr<DatagramPort>> ports;

 private:
  static FileDescriptor open_current_namespace() { return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY)); }

  FileDescriptor original_namespace_ = open_current_namespace();
  FileDescriptor outer_namespace_;
  FileDescriptor inner_namespace_;
};

}  // namespace seawall

#include "lab/traffic/network/node_sender.h"

#include <gtest/gtest.h>

#include "io/datagram/datagram_udp.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr Address kLoopback = Address::from_ipv4(0x7f00'0001);
constexpr size_t kDatagramSize = 100;

size_t count_received_datagrams(DatagramPort& port) {
  size_t count = 0;
  for (auto datagrams = port.receive(1s); !datagrams.empty(); datagrams = port.receive(100ms)) {
    for (const Datagram& datagram : datagrams) count += datagram.payload.size() == kDatagramSize ? 1 : 0;
  }
  return count;
}

TEST(NodeSenderTest, LosesNothingToTheIcmpErrorOfANodeThatHasRestarted) {
  const Endpoint destination = open_udp_port({.local = {kLoopback, 0}})->get_local_endpoint();
  NodeSender sender(kLoopback, destination, 1);
  const Bytes datagrams(10 * kDatagramSize);
  EXPECT_EQ(sender.send_datagrams(datagrams, kDatagramSize, 4, {}), 0);
  const auto port = open_udp_port({.local = destination});
  EXPECT_EQ(sender.send_datagrams(datagrams, kDatagramSize, 4, {}), 0);
  EXPECT_EQ(count_received_datagrams(*port), 10);
}

TEST(NodeSenderTest, SplitsAKernelPacketWithMoreSegmentsThanTheKernelAllows) {
  const auto port = open_udp_port({.local = {kLoopback, 0}});
  NodeSender sender(kLoopback, port->get_local_endpoint(), 2);
  EXPECT_EQ(sender.send_datagrams(Bytes(300 * kDatagramSize), kDatagramSize, 300, {}), 0);
  EXPECT_EQ(count_received_datagrams(*port), 300);
}

}  // namespace
}  // namespace seawall::lab

#include "node/workers/forwarding_probe.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <cstring>

#include "io/datagram/udp_port.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

using enum ForwardingState;

const Address kLoopback = parse_address("127.0.0.1");

class ForwardingProbeTest : public testing::Test {
 protected:
  /// Runs `count` checks against a router that returns the probes from `source_prefix`, and returns the best state of
  /// the second half.
  ForwardingState run_checks(int count, std::string_view source_prefix, bool is_verifying) {
    constexpr size_t kSourceOffset = kDatagramIpOffset + 12;
    ForwardingState best_state = kFailed;
    for (int index = 0; index < count; ++index) {
      const ForwardingState state = probe_.check_router(router_, prefixes_);
      if (index >= count / 2) best_state = std::max(best_state, state);
      worst_state_ = std::min(worst_state_, state);
      std::array<uint8_t, kDatagramIpOffset + 36> datagram{};
      SocketAddress sender;
      socklen_t size = sizeof(sender);
      pollfd request{.fd = tunnel_socket_->get_descriptor(), .events = POLLIN};
      EXPECT_EQ(poll(&request, 1, 10'000), 1);
      while (recvfrom(request.fd, datagram.data(), datagram.size(), MSG_DONTWAIT, &sender.generic, &size) > 0) {
        uint32_t source = 0;
        std::memcpy(&source, &datagram[kSourceOffset], sizeof(source));
        if (!parse_prefix(source_prefix).contains(Address::from_ipv4(ntohl(source)))) continue;
        const int descriptor = (is_verifying ? tunnel_socket_ : other_socket_)->get_descriptor();
        EXPECT_EQ(sendto(descriptor, &datagram[datagram.size() - 8], 8, 0, &sender.generic, size), 8);
      }
    }
    return best_state;
  }

  std::shared_ptr<SocketQueue> tunnel_socket_ = bind_udp_socket({.local = {kLoopback}});
  std::shared_ptr<SocketQueue> other_socket_ = bind_udp_socket({.local = {kLoopback}});
  Endpoint router_ = tunnel_socket_->read_local_endpoint();
  ForwardingProbe probe_{{.next_hop = router_, .routers = {{kLoopback}, {parse_address("192.0.2.2")}}}, kLoopback};
  std::vector<rules::ProtectedPrefix> prefixes_{
      {parse_prefix("2001:db8::/48")}, {parse_prefix("198.51.100.0/24")}, {parse_prefix("203.0.113.0/24")}};
  ForwardingState worst_state_ = kVerified;
};

TEST_F(ForwardingProbeTest, AVerifiedRouterFailsOnlyIfNoPrefixReturns) {
  EXPECT_EQ(run_checks(10, "0.0.0.0/0", true), kVerified);
  EXPECT_EQ(run_checks(100, "203.0.113.0/24", true), kUnknown);
  EXPECT_EQ(worst_state_, kUnknown);
  EXPECT_EQ(run_checks(100, "192.0.2.0/24", true), kFailed);
  EXPECT_EQ(run_checks(10, "0.0.0.0/0", true), kVerified);
}

TEST_F(ForwardingProbeTest, AnUnverifiedRouterNeverFails) {
  EXPECT_EQ(run_checks(10, "0.0.0.0/0", false), kReturned);
  EXPECT_EQ(run_checks(100, "192.0.2.0/24", false), kAlive);
  EXPECT_EQ(run_checks(100, "10.0.0.0/8", false), kUnknown);
  EXPECT_EQ(worst_state_, kUnknown);
}

TEST_F(ForwardingProbeTest, ARouterIsAliveWithoutAPrefixOfTheLocalFamily) {
  EXPECT_EQ(run_checks(10, "0.0.0.0/0", true), kVerified);
  prefixes_.resize(1);
  EXPECT_EQ(run_checks(100, "0.0.0.0/0", true), kAlive);
}

}  // namespace
}  // namespace seawall

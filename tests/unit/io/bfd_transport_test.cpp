#include "io/bfd/bfd_transport.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <atomic>
#include <future>
#include <optional>
#include <thread>

#include "base/error.h"
#include "io/bfd/bfd_socket.h"
#include "io/clock.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

/// The detection time is far above any scheduling delay, so every change in these tests is a signalled one.
constexpr bfd::Timing kTiming{.interval = 10s, .detect_multiplier = 10};

/// Returns a loopback address that no concurrent run of this test uses.
Endpoint make_address(uint32_t host, uint16_t port = 13784) {
  return {Address::from_ipv4(0x7f800000 | (getpid() & 0x7fff) << 8 | host), port};
}

bool can_bind(const Address& address) {
  const auto local = SocketAddress::from_endpoint({address, 0});
  const FileDescriptor probe(socket(local.generic.sa_family, SOCK_DGRAM, 0));
  return bind(probe.get(), &local.generic, local.get_size()) == 0;
}

bool wait_until(const std::function<bool()>& condition) {
  for (int attempt = 0; attempt < 5000 && !condition(); ++attempt) std::this_thread::sleep_for(1ms);
  return condition();
}

std::optional<BfdReceiver::Datagram> wait_for_datagram(const BfdReceiver& receiver) {
  pollfd descriptor{.fd = receiver.get_descriptor(), .events = POLLIN};
  poll(&descriptor, 1, 5000);
  return receiver.receive_datagram();
}

TEST(BfdTransport, RouterFollowsTheHealthOfEachAddress) {
  std::array<std::atomic<bool>, 2> is_healthy{false, true};
  std::array<std::atomic<bool>, 2> is_up{};
  const BfdTransport router({{.local_address = make_address(1),
                              .peer_addresses = {make_address(2), make_address(2, 13785)},
                              .on_session_change = [&](size_t index, bool value) { is_up.at(index) = value; }}},
                            kTiming);
  std::optional<BfdTransport> node;
  node.emplace(
      std::vector<BfdEndpoint>{{make_address(2), {make_address(1)}, [&] { return is_healthy[0].load(); }},
                               {make_address(2, 13785), {make_address(1)}, [&] { return is_healthy[1].load(); }}},
      kTiming);
  ASSERT_TRUE(wait_until([&] { return is_up[1].load(); }));
  EXPECT_FALSE(is_up[0]);
  EXPECT_FALSE(node->is_withdrawal_seen());

  is_healthy[0] = true;
  ASSERT_TRUE(wait_until([&] {
    return std::popcount(node->get_state(0).up_peers) == 1 && std::popcount(router.get_state(0).up_peers) == 2;
  }));

  is_healthy[0] = is_healthy[1] = false;
  node->notify_health_change();
  ASSERT_TRUE(wait_until([&] { return node->is_withdrawal_seen(); }));
  EXPECT_EQ(std::popcount(router.get_state(0).up_peers), 0);

  is_healthy[0] = true;
  ASSERT_TRUE(wait_until([&] { return is_up[0].load(); }));
  node.reset();
  EXPECT_TRUE(wait_until([&] { return !is_up[0]; }));
}

TEST(BfdTransport, SelectsTheSessionByYourDiscriminator) {
  const BfdReceiver first_router(make_address(2));
  const BfdReceiver second_router(make_address(3));
  std::array<std::atomic<bool>, 2> is_up{};
  const BfdTransport node({{.local_address = make_address(1),
                            .peer_addresses = {make_address(2), make_address(3)},
                            .on_session_change = [&](size_t index, bool value) { is_up.at(index) = value; }}},
                          kTiming);
  const auto first_packet = wait_for_datagram(first_router).value_or(BfdReceiver::Datagram{}).packet;
  bfd::ControlPacket packet{.state = bfd::State::kInit,
                            .detect_multiplier = 10,
                            .my_discriminator = 7,
                            .your_discriminator = first_packet.value_or(bfd::ControlPacket{}).my_discriminator};

  // From an address that the node does not know.
  BfdSender(BfdReceiver(make_address(4)), make_address(1)).send_packet(packet);
  ASSERT_TRUE(wait_until([&] { return is_up[0].load(); }));

  // From the address of the other peer.
  packet.state = bfd::State::kDown;
  BfdSender(second_router, make_address(1)).send_packet(packet);
  EXPECT_TRUE(wait_until([&] { return !is_up[0]; }));
  EXPECT_FALSE(is_up[1]);
}

TEST(BfdTransport, CountsSessionsWithoutWaitingForItsThread) {
  std::promise<void> release;
  std::atomic<bool> is_blocked = false;
  const auto block_thread = [&, released = release.get_future().share()] {
    is_blocked = true;
    released.wait();
    return true;
  };
  const BfdTransport node({{make_address(1), {make_address(2)}, block_thread}}, kTiming);
  EXPECT_TRUE(wait_until([&] { return is_blocked.load(); }));
  const auto count = std::async(std::launch::async, [&] { return std::popcount(node.get_state(0).up_peers); });
  EXPECT_EQ(count.wait_for(5s), std::future_status::ready);
  release.set_value();
}

TEST(BfdTransport, FailedSessionStaysDownUntilItMayRecover) {
  std::atomic<bool> is_router_healthy = true;
  std::atomic<bool> may_recover = true;
  std::atomic<int> query_count = 0;
  const BfdTransport router({{make_address(1), {make_address(2)}, [&] { return is_router_healthy.load(); }}}, kTiming);
  const BfdTransport node({{.local_address = make_address(2),
                            .peer_addresses = {make_address(1)},
                            .may_recover =
                                [&](Instant /*failure_time*/) {
                                  ++query_count;
                                  return may_recover.load();
                                }}},
                          kTiming);
  ASSERT_TRUE(wait_until([&] { return std::popcount(node.get_state(0).up_peers) == 1; }));

  is_router_healthy = false;
  ASSERT_TRUE(wait_until([&] { return std::popcount(node.get_state(0).up_peers) == 0; }));
  // A permission that ends before the router returns must not count.
  query_count = 0;
  ASSERT_TRUE(wait_until([&] { return query_count > 0; }));
  may_recover = false;
  query_count = 0;
  is_router_healthy = true;
  ASSERT_TRUE(wait_until([&] { return query_count > 50; }));
  EXPECT_EQ(std::popcount(router.get_state(0).up_peers), 0);

  may_recover = true;
  EXPECT_TRUE(wait_until([&] { return std::popcount(router.get_state(0).up_peers) == 1; }));
}

TEST(BfdTransport, FailureOfOneSessionHoldsTheOthersThatAreDown) {
  std::array<std::atomic<bool>, 2> is_router_healthy{true, false};
  std::atomic<int> refusal_count = 0;
  const BfdTransport routers({{make_address(1), {make_address(2)}, [&] { return is_router_healthy[0].load(); }},
                              {make_address(3), {make_address(2)}, [&] { return is_router_healthy[1].load(); }}},
                             kTiming);
  const auto may_recover = [&](Instant failure_time) {
    refusal_count += failure_time != Instant::min() ? 1 : 0;
    return failure_time == Instant::min();
  };
  const BfdTransport node({{.local_address = make_address(2),
                            .peer_addresses = {make_address(1), make_address(3)},
                            .may_recover = may_recover}},
                          kTiming);
  ASSERT_TRUE(wait_until([&] { return node.get_state(0).up_peers == 1; }));

  is_router_healthy[0] = false;
  ASSERT_TRUE(wait_until([&] { return node.get_state(0).up_peers == 0; }));
  is_router_healthy[1] = true;
  refusal_count = 0;
  ASSERT_TRUE(wait_until([&] { return refusal_count > 100; }));
  EXPECT_EQ(routers.get_state(1).up_peers, 0);
}

TEST(BfdTransport, SleepsUntilTheHealthDeadlineAndThenWithdraws) {
  std::atomic<Instant> deadline = Instant::max();
  std::atomic<int> healthy_query_count = 0;
  const BfdTransport router({{make_address(1), {make_address(2)}}}, kTiming);
  BfdTransport node({{.local_address = make_address(2),
                      .peer_addresses = {make_address(1)},
                      .is_healthy =
                          [&] {
                            if (read_clock() >= deadline.load()) return false;
                            ++healthy_query_count;
                            return true;
                          },
                      .get_health_deadline = [&] { return deadline.load(); }}},
                    kTiming);
  ASSERT_TRUE(wait_until([&] { return std::popcount(router.get_state(0).up_peers) == 1; }));
  deadline = read_clock() + 300ms;
  node.notify_health_change();
  EXPECT_TRUE(wait_until([&] { return std::popcount(router.get_state(0).up_peers) == 0; }));
  EXPECT_LT(healthy_query_count, 20);
}

TEST(BfdTransport, StallOfItsThreadDoesNotCountTowardTheDetectionTime) {
  constexpr bfd::Timing kShortTiming{.interval = 400ms, .detect_multiplier = 3};
  std::atomic<bool> is_up = false;
  std::promise<bool> is_up_after_stall;
  const auto stall_once = [&, query_count = 0]() mutable {
    if (is_up || query_count != 0) ++query_count;
    if (query_count == 1) std::this_thread::sleep_for(kShortTiming.detect_multiplier * kShortTiming.interval);
    if (query_count == 3) is_up_after_stall.set_value(is_up);
    return true;
  };
  const BfdReceiver router(make_address(2));
  const BfdTransport node({{.local_address = make_address(1),
                            .peer_addresses = {make_address(2)},
                            .is_healthy = stall_once,
                            .on_session_change = [&](size_t /*index*/, bool value) { is_up = value; }}},
                          kShortTiming);
  const auto first_packet = wait_for_datagram(router).value_or(BfdReceiver::Datagram{}).packet;
  BfdSender(router, make_address(1))
      .send_packet({.state = bfd::State::kInit,
                    .detect_multiplier = kShortTiming.detect_multiplier,
                    .my_discriminator = 7,
                    .your_discriminator = first_packet.value_or(bfd::ControlPacket{}).my_discriminator,
                    .desired_min_tx_interval = kShortTiming.interval});
  auto result = is_up_after_stall.get_future();
  ASSERT_EQ(result.wait_for(10s), std::future_status::ready);
  EXPECT_TRUE(result.get());
  EXPECT_TRUE(wait_until([&] { return !is_up; })) << "the peer stays silent";
}

TEST(BfdSocket, UsesTheSourcePortsAndTtlOfRfc5881) {
  const bfd::ControlPacket packet{.detect_multiplier = 3, .my_discriminator = 1};
  const BfdReceiver receiver(make_address(1));
  BfdSender(BfdReceiver(make_address(2, 3784)), make_address(1)).send_packet(packet);
  const auto accepted = wait_for_datagram(receiver).value_or(BfdReceiver::Datagram{});
  EXPECT_EQ(accepted.source.address, make_address(2).address);
  EXPECT_GE(accepted.source.port, 49152);
  EXPECT_EQ(accepted.packet, packet);
}

TEST(BfdSocket, DatagramsThatCrossedARouterNeitherArriveNorFillTheBuffer) {
  for (const Address& address : {make_address(1).address, parse_address("::1")}) {
    if (!can_bind(address)) GTEST_SKIP() << "this machine has no address " << to_string(address);
    const auto port = static_cast<uint16_t>(10000 + getpid() % 3000 * 2);
    const BfdReceiver receiver({address, port});
    const auto target = SocketAddress::from_endpoint(receiver.get_local_address());
    const FileDescriptor default_ttl_socket(socket(target.generic.sa_family, SOCK_DGRAM, 0));
    const auto bytes = bfd::encode_packet({.detect_multiplier = 3, .my_discriminator = 2});
    for (int count = 0; count < 20'000; ++count) {
      ASSERT_GT(sendto(default_ttl_socket.get(), bytes.data(), bytes.size(), 0, &target.generic, target.get_size()), 0);
    }
    const bfd::ControlPacket packet{.detect_multiplier = 3, .my_discriminator = 1};
    BfdSender(BfdReceiver({address, static_cast<uint16_t>(port + 1)}), receiver.get_local_address())
        .send_packet(packet);
    EXPECT_EQ(wait_for_datagram(receiver).value_or(BfdReceiver::Datagram{}).packet, packet) << to_string(address);
    EXPECT_FALSE(receiver.receive_datagram());
  }
}

TEST(BfdTransport, RefusesDuplicatePeers) {
  EXPECT_THROW(BfdTransport({{make_address(1), {make_address(2), make_address(2)}}}, kTiming), Error);
}

}  // namespace
}  // namespace seawall

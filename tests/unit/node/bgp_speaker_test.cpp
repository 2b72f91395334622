#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "base/error.h"
#include "io/clock.h"
#include "io/socket_address.h"
#include "node/bgp/bird_process.h"
#include "node/bgp/speaker.h"

namespace seawall::bgp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

uint16_t find_free_port() {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  auto address = SocketAddress::from_endpoint({parse_address("127.0.0.1"), 0});
  socklen_t size = address.get_size();
  if (bind(probe.get(), &address.generic, size) != 0 || getsockname(probe.get(), &address.generic, &size) != 0) {
    throw_system_error("cannot bind a loopback port");
  }
  return address.to_endpoint().port;
}

/// A tracker's speaker, and a second BIRD as its router. The parameter is the nodes' AS.
class BgpSpeakerTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kRouterAsn = 64496;

  BgpSpeakerTest() {
    node.peer_address.port = find_free_port();
    node.packet_address = parse_endpoint("192.0.2.201:4789");
    cluster.nodes[3].packet_address = parse_endpoint("192.0.2.200:4789");
    router.bgp = {kRouterAsn, GetParam(), {parse_address("127.0.0.1"), find_free_port()}, /*carries_health=*/true};
    std::string config = "router id 192.0.2.1; flow4 table flows4; flow6 table flows6;\n";
    for (const Endpoint& address : {node.bfd_ready_address, node.bfd_usable_address}) {
      config += fmt::format(
          "protocol bgp {{ local 127.0.0.1 port {} as {}; neighbor {} as {}; multihop; passive; strict bind;"
          "ipv4 {{ import all; export none; }}; ipv6 {{ import all; export none; }};"
          "flow4 {{ import all; export none; }}; flow6 {{ import all; export none; }}; }}\n",
          router.bgp.address.port, kRouterAsn, to_string(address.address), GetParam());
    }
    router_process.emplace(config);
    speaker.emplace(cluster, node);
    speaker->start([] {});
  }

  template <typename Matcher>
  void expect_routes(const Matcher& matcher) {
    const auto list_routes = [this] { return router_process->run_command("show route all table all\n"); };
    const Instant deadline = read_clock() + std::chrono::seconds{30};
    while (!testing::Value(list_routes(), matcher) && read_clock() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
    EXPECT_THAT(list_routes(), matcher);
  }

  void raise_bfd(const Endpoint& address) {
    const Instant deadline = read_clock() + std::chrono::seconds{30};
    while (!speaker->may_raise_bfd(address, router.bfd_address)) {
      ASSERT_LT(read_clock(), deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
    speaker->set_bfd_state(address, router.bfd_address, true);
  }

  ClusterConfig cluster = make_loopback_cluster(3, 1, 7400);
  NodeConfig& node = cluster.nodes[0];
  RouterConfig& router = cluster.routers[0];
  std::optional<BirdProcess> router_process;
  std::optional<Speaker> speaker;
};

TEST_P(BgpSpeakerTest, AnnouncesExactlyTheLastSet) {
  const FlowRule reflection{.destination = parse_prefix("198.51.100.7"),
                            .source = parse_prefix("198.18.0.0/15"),
                            .protocol = 17,
                            .destination_ports = {{1000, 2000}, {3000, 3000}},
                            .source_ports = {{123, 123}},
                            .packet_lengths = {{400, 65535}},
                            .bytes_per_second = 9600};
  const FlowRule syn{.destination = parse_prefix("2001:db8::7"), .protocol = 6, .tcp_flags_mask = 0x12, .tcp_flags = 2};
  const FlowRule fragments{.destination = parse_prefix("198.51.100.8"), .is_fragment = true};
  speaker->set_routes({{{parse_prefix("198.51.100.9"), {}, 150, {kBlackhole}},
                        {parse_prefix("198.51.100.9"), {}, 100, {kDiversion}},
                        {parse_prefix("2001:db8::/64"), parse_address("2001:db8:1::1"), 100, {kDiversion}}},
                       {reflection, syn, fragments}});
  expect_routes(AllOf(HasSubstr("198.51.100.9/32"), HasSubstr("(64800,2) (65535,666)"),
                      HasSubstr("BGP.next_hop: 192.0.2.200"), HasSubstr("BGP.med: 850"),
                      HasSubstr("BGP.next_hop: 2001:db8:1::1"), HasSubstr("(64800,2)"),
                      HasSubstr("dst 198.51.100.7/32; src 198.18.0.0/15; proto 17; dport 1000..2000,3000; sport 123; "
                                "length >= 400;"),
                      HasSubstr("(generic, 0x80060000, 0x46160000)"),
                      HasSubstr("dst 2001:db8::7/128; next header 6; tcp flags 0x2/0x2 && 0x0/0x10;"),
                      HasSubstr("dst 198.51.100.8/32; fragment is_fragment;")));

  EXPECT_THROW(speaker->set_routes({{}, {{.destination = syn.destination, .source = reflection.source}}}), Error);
  speaker->set_routes({{}, {fragments}});
  expect_routes(AllOf(HasSubstr("198.51.100.8"), Not(HasSubstr("198.51.100.7")), Not(HasSubstr("198.51.100.9")),
                      Not(HasSubstr("2001:db8"))));
  speaker->stop();
  expect_routes(Not(HasSubstr("198.51.100.8")));
}

TEST_P(BgpSpeakerTest, HealthRoutesFollowBfd) {
  const auto has_ready_route = AllOf(HasSubstr("BGP.next_hop: 127.0.1.1"), HasSubstr("BGP.med: 800"));
  const auto has_usable_route = AllOf(HasSubstr("BGP.next_hop: 127.0.2.1"), HasSubstr("BGP.med: 900"));
  raise_bfd(node.bfd_usable_address);
  expect_routes(AllOf(HasSubstr("192.0.2.201/32"), has_usable_route, Not(has_ready_route)));
  raise_bfd(node.bfd_ready_address);
  expect_routes(AllOf(has_usable_route, has_ready_route));
  speaker->set_bfd_state(node.bfd_ready_address, router.bfd_address, false);
  expect_routes(AllOf(has_usable_route, Not(has_ready_route)));
  raise_bfd(node.bfd_ready_address);
  expect_routes(has_ready_route);
}

INSTANTIATE_TEST_SUITE_P(InternalAndExternal, BgpSpeakerTest, testing::Values(64496, 4'200'000'000));

}  // namespace
}  // namespace seawall::bgp

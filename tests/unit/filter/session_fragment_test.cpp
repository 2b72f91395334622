// Where the handling of a session's fragments falls short of the promises.
#include <gtest/gtest-spi.h>

#include "tests/unit/filter/fragment_site.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

const PacketSpec kFlow = make_udp(kPlayer, 5000);

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SplitFragments, StrayOnesFromTheAddressOfASessionFillNoReassemblyMemoryBesideASilentFilter) {
  const auto count_incomplete_datagrams = [](bool is_connected) {
    FragmentSite site(2);
    site.nodes[0].is_connected = is_connected;
    site.add_session(kFlow);
    site.advance_time(1s);
    for (uint16_t number = 0; number < 300; ++number, site.advance_time(10ms)) {
      site.send_fragment(build_fragments(kFlow, number, 2)[1], 1);
    }
    return site.count_incomplete_datagrams();
  };
  EXPECT_EQ(count_incomplete_datagrams(/*is_connected=*/true), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_incomplete_datagrams(/*is_connected=*/false), 0), "count_incomplete");
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the checks that are expected to fail.
TEST(FragmentsOfASession, PassWithALowTtlAndInOver128Parts) {
  const auto is_delivered = [](uint8_t ttl, size_t fragment_count) {
    FragmentSite site;
    site.add_session(kFlow);
    PacketSpec flow = kFlow;
    flow.ttl = ttl;
    site.send_fragments(build_fragments(flow, 1, fragment_count, 64));
    return site.count_complete_datagrams(kPlayer) == 1;
  };
  EXPECT_TRUE(is_delivered(4, 128));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered(3, 2)), "is_delivered");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered(64, 129)), "is_delivered");
}

}  // namespace
}  // namespace seawall::filter

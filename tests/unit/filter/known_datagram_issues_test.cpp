#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

// These are known issues of the README.
namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

/// Sends a datagram of three fragments in reverse order, and returns whether all were forwarded.
bool send_reversed_fragments(TestFilter& test, PacketSpec spec, uint16_t identification) {
  spec.identification = identification;
  spec.has_more_fragments = true;
  bool is_complete = true;
  for (const uint16_t offset : {2960, 1480, 0}) {
    spec.fragment_offset = offset;
    is_complete = test.is_forwarded(spec) && is_complete;
  }
  return is_complete;
}

TEST(KnownDatagramIssues, FastFlowAtAReflectorPortLosesNothingWithoutAFlood) {
  const auto count_drops = [](uint16_t source_port) {
    TestFilter test;
    test.context.filters_in_use = 16;
    auto counts = test.send_traffic(100, 5s, [=](uint32_t) { return make_udp(kPlayer, source_port); });
    return 500 - counts[Reason::kAdmitted] - counts[Reason::kProvisional];
  };
  ASSERT_EQ(count_drops(11'212), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_drops(11'211), 0), "count_drops");
}

TEST(KnownDatagramIssues, ReorderedDatagramsPassBesideDroppedOnesOfTheirAddress) {
  const auto count_losses = [](int closed_port_datagram_count) {
    TestFilter test;
    test.context.filters_in_use = 3;
    int loss_count = 0;
    uint16_t identification = 0;
    for (int number = 0; number < 400; ++number, test.context.now += 50ms) {
      loss_count += send_reversed_fragments(test, make_udp(kPlayer, 5000), ++identification) ? 0 : 1;
      for (int index = 0; index < closed_port_datagram_count; ++index) {
        send_reversed_fragments(test, make_udp(kPlayer, 5000, kServer, 1053), ++identification);
      }
    }
    return loss_count;
  };
  ASSERT_EQ(count_losses(0), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_losses(2), 0), "count_losses");
}

}  // namespace
}  // namespace seawall::filter

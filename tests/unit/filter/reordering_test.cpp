#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

using FragmentOffsets = std::array<uint16_t, 3>;
constexpr FragmentOffsets kAscendingOffsets{0, 1480, 2960};
constexpr FragmentOffsets kDescendingOffsets{2960, 1480, 0};

PacketSpec make_fragment(const Address& source, uint16_t identification, uint16_t offset) {
  PacketSpec spec = make_udp(source, 5000);
  spec.identification = identification;
  spec.fragment_offset = offset;
  spec.has_more_fragments = true;
  return spec;
}

void send_fragment_flood(TestFilter& test) {
  test.send_traffic(600, 1s, [](uint32_t number) { return make_fragment(make_spoofed_address(number), 1, 1480); });
}

/// Returns whether all fragments were forwarded.
bool send_datagram(TestFilter& test, const Address& source, uint16_t identification, const FragmentOffsets& offsets) {
  bool is_complete = true;
  for (const uint16_t offset : offsets) {
    is_complete = test.is_forwarded(make_fragment(source, identification, offset)) && is_complete;
  }
  return is_complete;
}

TEST(Reordering, FirstDatagramsPassOnceAFloodHasEnded) {
  const auto count_late_losses = [](bool has_flood) {
    TestFilter test;
    if (has_flood) send_fragment_flood(test);
    int loss_count = 0;
    for (uint32_t number = 0; number < 1500; ++number, test.context.now += 40ms) {
      const bool is_complete = send_datagram(test, make_spoofed_address(100'000 + number), 1, kDescendingOffsets);
      loss_count += !is_complete && number >= 125 ? 1 : 0;  // From 5 s after the flood.
    }
    return loss_count;
  };
  ASSERT_EQ(count_late_losses(false), 0);
  EXPECT_EQ(count_late_losses(true), 0);
}

TEST(Reordering, LargeInterleavedFirstDatagramsPassOnceAFloodHasEnded) {
  for (const auto& [filter_count, fragment_count] : {std::pair{1, 30}, {3, 12}, {16, 3}}) {
    TestFilter test;
    test.context.filters_in_use = filter_count;
    send_fragment_flood(test);
    for (uint32_t number = 0; number < 100; ++number, test.context.now += 200ms) {
      for (int index = fragment_count - 1; index >= 0; --index, test.context.now += 2ms) {
        for (const uint32_t base : {100'000, 200'000}) {
          const bool is_forwarded =
              test.is_forwarded(make_fragment(make_spoofed_address(base + number), 1, index * 1480));
          ASSERT_TRUE(is_forwarded || number < 40) << filter_count << " " << number;
        }
      }
    }
  }
}

TEST(Reordering, FloodOfRepeatedFragmentsGetsABoundedExcessBurstOnlyBesideJoins) {
  for (const bool has_joins : {false, true}) {
    TestFilter test;
    int forwarded_count = 0;
    for (uint32_t number = 0; number < 60'000; ++number, test.context.now += 1ms) {
      forwarded_count += test.is_forwarded(make_fragment(make_spoofed_address(number % 100), 1, 1480)) ? 1 : 0;
      if (has_joins && number % 20 == 0) {
        send_datagram(test, make_spoofed_address(100'000 + number), 1, kDescendingOffsets);
      }
      ASSERT_LE(forwarded_count, (has_joins ? 602 : 302) + number / 100) << has_joins << " " << number;
    }
  }
}

TEST(Reordering, StreamWithAConstantIdentificationResumesAfterADroppedFragment) {
  const auto count_late_losses = [](int identification_step) {
    TestFilter test;
    send_fragment_flood(test);
    send_datagram(test, kPlayer, 0, kDescendingOffsets);
    int loss_count = 0;
    for (int number = 1; number < 250; ++number) {
      test.context.now += 40ms;
      const bool is_complete = send_datagram(test, kPlayer, number * identification_step, kAscendingOffsets);
      loss_count += !is_complete && number >= 25 ? 1 : 0;  // From 1 s after the dropped fragment.
    }
    return loss_count;
  };
  ASSERT_EQ(count_late_losses(1), 0);
  EXPECT_EQ(count_late_losses(0), 0);
}

}  // namespace
}  // namespace seawall::filter

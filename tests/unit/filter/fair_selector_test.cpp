#include "filter/overload/fair_selector.h"

#include <gtest/gtest.h>

#include "filter/overload/miss_counters.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

TEST(FairSelector, SelectsEveryPacketOfALightTargetBesideASaturatedCount) {
  constexpr uint32_t kRate = 16'000;
  constexpr int kBatchCount = 10'000;  // One second of 20 Mpps, of which one packet in 16 is offered.
  FairSelector selector(1, MissCounters::kCountMax);
  Instant now{1h};
  int flood_count = 0;
  int light_count = 0;
  for (int batch = -kBatchCount / 10; batch < kBatchCount; ++batch, now += 100us) {
    if (batch == 0) flood_count = light_count = 0;
    selector.adapt_to_rate(kRate, now);
    for (int index = 0; index < 125; ++index) flood_count += int{selector.select_packet(MissCounters::kCountMax, 16)};
    if (batch % 20 == 0) light_count += int{selector.select_packet(500)};
  }
  EXPECT_EQ(light_count, 500);
  EXPECT_NEAR(flood_count + light_count, kRate, kRate / 10.0);
}

}  // namespace
}  // namespace seawall::filter

#include "io/http/memory_budget.h"

#include <gmock/gmock.h>

#include "io/http/http_message.h"

namespace seawall {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kCapacity = size_t{64} << 20;

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudget budget_{kCapacity, std::chrono::milliseconds(1)};
  MemoryReservation first_{budget_};
  MemoryReservation second_{budget_};
};

TEST_F(MemoryBudgetTest, RefusesAStepThatDoesNotFitInTime) {
  first_.reserve_bytes(kCapacity / 2);
  second_.reserve_bytes(kCapacity / 2);
  EXPECT_THAT([&] { second_.reserve_bytes(kCapacity); }, ThrowsMessage<HttpError>(HasSubstr("64 MiB")));
  EXPECT_NO_THROW(first_.reserve_bytes(kCapacity));
}

TEST_F(MemoryBudgetTest, RunsAnOversizedStepAloneBesideSmallOnes) {
  first_.reserve_bytes(10 * kCapacity);
  EXPECT_NO_THROW(second_.reserve_bytes(MemoryBudget::kExemptBytesMax));
  EXPECT_THROW(second_.reserve_bytes(MemoryBudget::kExemptBytesMax + 1), HttpError);
}

TEST_F(MemoryBudgetTest, StepThatReportsItsWaitWaitsUntilAReleaseOrAStop) {
  first_.reserve_bytes(kCapacity);
  second_.reserve_bytes(kCapacity, [&] { first_.release(); });
  EXPECT_THAT([&] { first_.reserve_bytes(kCapacity, [&] { budget_.stop(); }); },
              ThrowsMessage<HttpError>(HasSubstr("stopping")));
}

}  // namespace
}  // namespace seawall

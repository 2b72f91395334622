#include "node/workers/input_age_monitor.h"

#include <gmock/gmock.h>

#include "tests/unit/tracker/tracker_fixture.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// The size of a datagram's payload is its age in seconds.
class InputAgeMonitorTest : public testing::Test, public DatagramPort {
 protected:
  std::chrono::system_clock::time_point get_arrival_time(const Datagram& datagram) const override {
    return std::chrono::system_clock::now() - std::chrono::seconds(datagram.payload.size());
  }
  std::span<const Datagram> receive(std::chrono::nanoseconds /*timeout*/) override { return {}; }
  void send_flows(std::span<const ByteView> /*payloads*/, std::span<const uint32_t> /*flow_hashes*/,
                  const Endpoint& /*destination*/) override {}
  void interrupt() override {}
  void add_companion(const DatagramPort& /*other*/) override {}
  int get_descriptor() const override { return -1; }
  Endpoint get_local_endpoint() const override { return {}; }
  const DatagramCounters& get_counters() const override { return counters; }
  uint64_t read_drop_count() const override { return 0; }

  /// Begins a batch after `interval`, and returns ObserverMode::outdated_classes for each of its datagrams.
  std::vector<int> process_batch(Duration interval, const std::vector<size_t>& ages_in_seconds) {
    auto spec = tracker::make_spec();
    spec.timeouts.fill(1000s);
    spec.timeouts[0] = 10s;
    spec.timeouts[1] = 100s;
    const rules::RuleSet rules(spec);
    Bytes payload(10'000);
    std::vector<Datagram> datagrams;
    datagrams.reserve(ages_in_seconds.size());
    for (const size_t age : ages_in_seconds) datagrams.push_back({std::span(payload).first(age), &kTapSource});
    monitor.begin_batch(now += interval, datagrams.size());
    std::vector<int> classes;
    ObserverMode mode;
    for (std::span<const Datagram> remaining = datagrams; !remaining.empty();) {
      const size_t count = monitor.take_run(remaining, *this, &rules, mode).size();
      classes.insert(classes.end(), count, mode.outdated_classes);
    }
    return classes;
  }

  DatagramCounters counters;
  InputAgeMonitor monitor;
  Instant now{1h};
};

TEST_F(InputAgeMonitorTest, DatesEachDatagramAfterAStall) {
  process_batch(0s, {});
  EXPECT_THAT(process_batch(200s, {150, 0, 100, 12, 10}), ElementsAre(0b11, 0, 0b01, 0b01, 0));
}

TEST_F(InputAgeMonitorTest, LimitsTheAgeToTheStallUntilThePortIsEmpty) {
  EXPECT_THAT(process_batch(0s, {5000}), ElementsAre(0));
  process_batch(20s, {});  // The stall has interrupted this read.
  EXPECT_THAT(process_batch(1ms, {5000}), ElementsAre(0b01));
  process_batch(1ms, {});
  EXPECT_THAT(process_batch(1ms, {5000}), ElementsAre(0));
}

TEST_F(InputAgeMonitorTest, ForgetsAStallAtAPortThatIsNeverEmpty) {
  process_batch(0s, {});
  process_batch(20s, {5000});
  for (int batch_index = 0; batch_index < 10; ++batch_index) process_batch(100ms, {5000});
  EXPECT_THAT(process_batch(100ms, {5000}), ElementsAre(0));
}

}  // namespace
}  // namespace seawall

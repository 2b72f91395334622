#include "node/workers/input_age_monitor.h"

#include <algorithm>
#include <utility>

#include "replication/model/timing.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

constexpr Duration kStallDurationMin = std::chrono::milliseconds(200);
/// A flooded port never becomes empty. A worker reads a full queue within this time.
constexpr Duration kQueueDrainTimeout = std::chrono::seconds(1);

}  // namespace

void InputAgeMonitor::begin_batch(Instant now, size_t datagram_count) {
  const Instant previous_time = std::exchange(batch_time_, now).value_or(now);
  if (now - previous_time > kStallDurationMin) {
    stall_start_ = stall_start_.value_or(previous_time);
    stall_end_ = now;
  } else if (datagram_count == 0 || now - stall_end_ > kQueueDrainTimeout) {
    stall_start_.reset();
  }
}

std::span<const Datagram> InputAgeMonitor::take_run(std::span<const Datagram>& datagrams, const DatagramPort& port,
                                                    const rules::RuleSet* rules, ObserverMode& mode) const {
  mode.outdated_classes = 0;
  if (!stall_start_ || rules == nullptr) return std::exchange(datagrams, {});
  const Duration stall_duration = stall_end_ - *stall_start_;
  const auto wall_time = std::chrono::system_clock::now();
  const auto find_outdated_classes = [&](const Datagram& datagram) {
    // Timestamps are on the wall clock, which can step. AF_XDP has none, so its frames have the age of the stall.
    const Duration age = std::min<Duration>(wall_time - port.get_arrival_time(datagram), stall_duration);
    unsigned classes = 0;
    for (size_t index = 0; index < kTimeoutClassCount; ++index) {
      if (replication::convert_from_fast_clock(age) >= rules->get_spec().timeouts.at(index)) classes |= 1U << index;
    }
    return static_cast<uint8_t>(classes);
  };
  mode.outdated_classes = find_outdated_classes(datagrams.front());
  size_t count = 1;
  while (count < datagrams.size() && find_outdated_classes(datagrams[count]) == mode.outdated_classes) ++count;
  return std::exchange(datagrams, datagrams.subspan(count)).first(count);
}

}  // namespace seawall

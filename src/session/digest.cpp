#include "session/digest.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "session/value_codec.h"

namespace seawall {

void LiveDigest::TickRing::grow(size_t size_min) {
  TickRing larger{horizon, std::vector<Sum>(std::bit_ceil(size_min))};
  for (int32_t distance = 1; std::cmp_less_equal(distance, sums.size()); ++distance) {
    larger.at(horizon + distance) = at(horizon + distance);
  }
  *this = std::move(larger);
}

void LiveDigest::merge(const LiveDigest& other) {
  const auto add_sum = [](Sum& sum, const Sum& term) {
    sum.digest += term.digest;
    std::ranges::transform(sum.counts, term.counts, sum.counts.begin(), std::plus{});
  };
  add_sum(total_, other.total_);
  for (size_t timeout_class = 0; timeout_class < kTimeoutClassCount; ++timeout_class) {
    TickRing& ring = rings_[timeout_class];
    const std::vector<Sum>& terms = other.rings_[timeout_class].sums;
    if (terms.size() > ring.sums.size()) ring.grow(terms.size());
    for (int32_t distance = 1; std::cmp_less_equal(distance, terms.size()); ++distance) {
      const Tick tick = ring.horizon + distance;
      add_sum(ring.at(tick), terms[tick.value & (terms.size() - 1)]);
    }
  }
}

void LiveDigest::encode(ByteWriter& writer) const {
  writer.write(total_);
  for (const TickRing& ring : rings_) {
    writer.write(ring.horizon);
    write_values(writer, ring.sums);
  }
}

LiveDigest LiveDigest::decode(ByteReader& reader) {
  LiveDigest digest;
  digest.total_ = reader.read<Sum>();
  for (TickRing& ring : digest.rings_) ring = {reader.read<Tick>(), read_values<Sum>(reader)};
  return digest;
}

void LiveDigest::set_horizons(const ExpiryClock& clock) {
  for (size_t timeout_class = 0; timeout_class < kTimeoutClassCount; ++timeout_class) {
    TickRing& ring = rings_[timeout_class];
    const int32_t step_count =
        std::min(clock.horizons[timeout_class] - ring.horizon, static_cast<int32_t>(ring.sums.size()));
    for (int32_t distance = 1; distance <= step_count; ++distance) {
      const Sum expired = std::exchange(ring.at(ring.horizon + distance), {});
      total_.digest -= expired.digest;
      for (size_t proof = 0; proof < expired.counts.size(); ++proof) total_.counts[proof] -= expired.counts[proof];
    }
    ring.horizon = clock.horizons[timeout_class];
  }
}

}  // namespace seawall

#include "session/table.h"

#include <bit>

#include "session/address_index.h"
#include "session/table_implementation.h"

namespace seawall {
namespace {

/// At max_sessions 60% of the slots are in use. The rest keeps probes short and holds dirty and restored entries.
size_t compute_bucket_count(size_t max_sessions) { return max_sessions * 5 / 3 / SlotArray::kSlotsPerBucket + 64; }

/// The background scan visits 20 partitions per second or more. A small table gets smaller partitions, so that the scan
/// does not read all of it several times per second.
size_t compute_buckets_per_partition(const TableOptions& options) {
  constexpr size_t kPartitionCountMin = 16;
  constexpr size_t kBucketCountMin = 1024 / SlotArray::kSlotsPerBucket;
  const size_t bucket_count =
      std::max(compute_bucket_count(options.max_sessions) / kPartitionCountMin, kBucketCountMin);
  return std::min(std::bit_floor(bucket_count),
                  std::bit_ceil(options.slots_per_partition / SlotArray::kSlotsPerBucket));
}

}  // namespace

SessionTable::Implementation::Implementation(const TableOptions& table_options)
    : options(table_options),
      hash(options.hash_key),
      buckets_per_partition(compute_buckets_per_partition(options)),
      partition_shift(std::countr_zero(buckets_per_partition)),
      slots(compute_bucket_count(options.max_sessions), options.allocator, options.committer),
      dirty_buckets(slots.get_bucket_count()),
      hit_dates(slots.get_bucket_count() * SlotArray::kSlotsPerBucket),
      checksums((slots.get_bucket_count() + buckets_per_partition - 1) / buckets_per_partition),
      local_counts(checksums.size()) {}

ExpiryClock SessionTable::Implementation::load_clock() const {
  ExpiryClock loaded{{published_clock[0].load(std::memory_order_acquire)}};
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    loaded.horizons[index] = {published_clock[1 + index].load(std::memory_order_acquire)};
  }
  return loaded;
}

void SessionTable::Implementation::publish_clock(const ExpiryClock& new_clock) {
  clock = new_clock;
  digest.set_horizons(clock);
  published_clock[0].store(clock.tick.value, std::memory_order_release);
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    published_clock[1 + index].store(clock.horizons[index].value, std::memory_order_release);
  }
  if (options.address_index != nullptr) options.address_index->set_clock(clock);
}

SessionTable::SessionTable(const TableOptions& options) : implementation_(std::make_unique<Implementation>(options)) {}

SessionTable::~SessionTable() = default;

ExpiryClock SessionTable::get_clock() const { return implementation_->load_clock(); }

uint64_t SessionTable::get_generation() const { return implementation_->generation; }

void SessionTable::set_clock(const ExpiryClock& clock) {
  Implementation& table = *implementation_;
  for (size_t index = 0; index < kTimeoutClassCount && table.has_replicated_entries; ++index) {
    const int32_t step_count = clock.horizons[index] - table.clock.horizons[index];
    SEAWALL_ASSERT(step_count >= 0 && step_count <= 2 * kTickSpanMax);
  }
  table.publish_clock(clock);
}

size_t SessionTable::get_partition_count() const { return implementation_->checksums.size(); }

void SessionTable::prefault_memory() const {
  implementation_->slots.prefault_memory();
  implementation_->key_filter.prefault_memory();
}

void SessionTable::reserve_ipv6_records() { implementation_->slots.reserve_ipv6_records(); }

uint64_t SessionTable::get_digest() const { return implementation_->digest.get_total().digest; }

SessionCounts SessionTable::get_counts() const {
  const auto& [none, weak, mature, strong] = implementation_->digest.get_total().counts;
  return {uint64_t{weak} + mature + strong, weak, mature};
}

void SessionTable::set_count_observer(CountObserver observer) { implementation_->count_observer = std::move(observer); }

std::span<const PortCounts> SessionTable::get_server_counts(const Address& server) const {
  return implementation_->server_counter.get_counts(server);
}

}  // namespace seawall

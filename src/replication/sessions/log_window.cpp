#include "replication/sessions/log_window.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

/// Longer than a poll interval and a round trip, after which the primary learns what a filter has applied.
constexpr Duration kSampleDuration = std::chrono::milliseconds(50);
/// Refreshes come in one burst per tick, so the window remembers several ticks.
constexpr Duration kPeakDuration = std::chrono::seconds(1);
/// The log is congested for kCongestionDuration after most filters have taken this long for a batch.
constexpr Duration kCongestionDelay = kCurrentLease / 2;
constexpr Duration kCongestionDuration = std::chrono::seconds(2);
/// A congested log's window is halved for kQueueingDuration after they have taken this long. That leaves most of the
/// lease to TCP's recovery from a loss.
constexpr Duration kQueueingDelay = std::chrono::milliseconds(45);
constexpr Duration kQueueingDuration = std::chrono::milliseconds(100);
/// The most that halving removes. At a high rate, batching alone delays the filters' reports by over half of
/// kSampleDuration, so a halved window would shrink with every round trip. See journal/primary-cost.md.
constexpr size_t kReductionBytesMax = size_t{128} << 10;
/// The window's minimum, as a fraction of a chunk.
constexpr size_t kUncongestedChunkDivisor = 2;
constexpr size_t kCongestedChunkDivisor = 16;
constexpr size_t kReserveDivisor = 8;
/// However small a chunk is, each reserve holds an entry.
constexpr size_t kWindowEntryCountMin = kReserveDivisor;

}  // namespace

LogWindow::LogWindow(Core& core)
    : clock_(core.clock), peers_(core.peers), view_(core.view), chunk_bytes_(core.options.chunk_bytes) {
  ready_times_.fill(kNever);
}

void LogWindow::record_entries(uint64_t index, SubmitKind kind, size_t size) {
  if (size == 0) return;
  unapplied_.push_back({index, kind, size, clock_.get_now()});
  unapplied_bytes_.at(static_cast<size_t>(kind)) += size;
}

/// A filter whose lease has just ended still counts, or each withdrawal would permit the next. One that returns
/// from a network partition does not, although its delayed polls claim readiness.
LogWindow::AppliedIndexes LogWindow::find_applied_indexes() {
  std::vector<uint64_t> indexes;
  uint64_t by_all_ready = UINT64_MAX;
  size_t filter_count = 0;
  link_delay_ = peers_.compute_quorum_delay();
  for (const NodeId filter : peers_.get_filters()) {
    const Peer& peer = peers_.get_peer(filter);
    const bool is_ready = peer.summary.health == Health::kReady;
    Instant& ready_time = ready_times_.at(filter);
    if (is_ready && (clock_.is_recent(ready_time, kMemberLease) || peers_.has_timely_polls(filter))) {
      ready_time = std::max(ready_time, peer.summary_time);
    }
    if (clock_.has_elapsed(ready_time, kMemberLease)) continue;
    ++filter_count;
    if (!peers_.is_reachable(filter) || !peer.summary.is_verified || peer.summary.is_draining) continue;
    indexes.push_back(peer.summary.applied.view == view_.get_fence() ? peer.summary.applied.index : 0);
    link_delay_ = std::max(link_delay_, peers_.get_sites().get_link_delay(filter));
    if (is_ready) by_all_ready = std::min(by_all_ready, indexes.back());
  }
  if (indexes.empty()) return {UINT64_MAX, UINT64_MAX};
  std::ranges::sort(indexes, std::greater());
  const uint64_t by_most = indexes[std::min(indexes.size(), filter_count - count_spare_nodes(filter_count)) - 1];
  return {by_most, std::min(by_most, by_all_ready)};
}

void LogWindow::release_entries(uint64_t index) {
  for (; !unapplied_.empty() && unapplied_.front().index <= index; unapplied_.pop_front()) {
    EntryRun& run = applied_.emplace_back(unapplied_.front());
    run.time = clock_.get_now();
    unapplied_bytes_.at(static_cast<size_t>(run.kind)) -= run.size;
    applied_bytes_ += run.size;
  }
  for (; !applied_.empty() && clock_.has_elapsed(applied_.front().time, kSampleDuration + link_delay_);
       applied_.pop_front()) {
    applied_bytes_ -= applied_.front().size;
  }
}

void LogWindow::update_window() {
  const Instant now = clock_.get_now();
  if (clock_.is_recent(update_time_, kBatchIntervalMin)) return;
  update_time_ = now;
  const AppliedIndexes indexes = find_applied_indexes();
  const auto oldest = std::ranges::upper_bound(unapplied_, indexes.by_most, {}, &EntryRun::index);
  // The distance to the filters is no queue, but it uses up part of the lease, so it is not subtracted in full.
  const Duration delay = oldest == unapplied_.end() ? Duration{} : now - oldest->time - link_delay_ * 3 / 4;
  if (delay >= kQueueingDelay) queueing_time_ = now;
  if (delay >= kCongestionDelay) congestion_time_ = now;
  const bool is_congested = clock_.is_recent(congestion_time_, kCongestionDuration);
  release_entries(is_congested ? indexes.by_all_ready : indexes.by_most);

  if (applied_bytes_ >= peak_bytes_ || clock_.has_elapsed(peak_time_, kPeakDuration)) {
    peak_bytes_ = applied_bytes_;
    peak_time_ = now;
  }
  const bool is_queueing = clock_.is_recent(queueing_time_, kQueueingDuration);
  const size_t congested_bytes = applied_bytes_ - (is_queueing ? std::min(applied_bytes_ / 2, kReductionBytesMax) : 0);
  window_bytes_ = is_congested ? chunk_bytes_ / kCongestedChunkDivisor + congested_bytes
                               : std::max(chunk_bytes_ / kUncongestedChunkDivisor, peak_bytes_ * 3 / 2);
  window_bytes_ = std::max(window_bytes_, kWindowEntryCountMin * kIpv4EntrySize);
}

size_t LogWindow::get_free_bytes(SubmitKind kind) const {
  const auto subtract = [](size_t limit, size_t used) { return limit - std::min(limit, used); };
  return std::max(subtract(window_bytes_, std::reduce(unapplied_bytes_.begin(), unapplied_bytes_.end())),
                  subtract(window_bytes_ / kReserveDivisor, unapplied_bytes_.at(static_cast<size_t>(kind))));
}

}  // namespace seawall::replication

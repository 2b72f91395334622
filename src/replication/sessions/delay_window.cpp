#include "replication/sessions/delay_window.h"

#include <algorithm>

#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

/// A delay this far above the base delay is a queue. Batching and the waits of busy threads stay below it.
constexpr Duration kQueueingDelay = std::chrono::milliseconds(35);
/// A delay within this time of the base delay shows that the path has no queue, and has not become longer.
constexpr Duration kDelayTolerance = kPollInterval;
/// Without such a sample for this long, the path is drained to get one.
constexpr Duration kBaseDelayLifetime = std::chrono::milliseconds(500);
/// The window covers the base delay and this time, which exceeds the wait for a report and the usual jitter.
constexpr Duration kHeadroom = std::chrono::milliseconds(50);
constexpr Duration kCongestedHeadroom = 2 * kPollInterval;
/// After a round trip without a rise of the delay, the window is this many times what the rate needs.
constexpr double kGrowthFactor = 1.5;
/// Each report of a queue lowers the rate by at most this factor, because a short stall looks the same at first.
constexpr double kDecreaseFactor = 0.8;
constexpr Duration kCongestionDuration = std::chrono::seconds(2);
/// The peak rate outlasts the pause of the ticks after a member's failure, at whose end many refreshes are due.
/// Repeated queues replace it sooner.
constexpr Duration kPeakPeriod = std::chrono::seconds(5);
constexpr Duration kQueueingPeakPeriod = std::chrono::seconds(1);
/// No node stays current on a longer path, so a longer delay is a stall.
constexpr Duration kBaseDelayMax = 2 * kCurrentLease;
/// The window's minimum, as a fraction of a chunk.
constexpr size_t kUncongestedChunkDivisor = 2;
constexpr size_t kCongestedChunkDivisor = 16;
constexpr size_t kWindowBytesMin = 8 * kIpv4EntrySize;
/// A saturated path is narrow if its peak rate needs this long for the congested minimum: below 820 kB/s by default.
constexpr Duration kNarrowTransferDuration = kPollInterval / 2;
constexpr int kSaturatedReportCountMin = 2;
/// A narrow path's minimum, as a time at its peak rate, and its growth factor. Its capacity is known, and an overshoot
/// also delays the replies that renew a filter's lease.
constexpr Duration kNarrowMinimumDuration = kPollInterval / 4;
constexpr double kNarrowGrowthFactor = 1.1;
/// Bounds the memory for a receiver that acknowledges nothing.
constexpr size_t kSegmentCountMax = 4096;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
int64_t compute_bytes(double rate, Duration duration) { return static_cast<int64_t>(rate * to_seconds(duration)); }

}  // namespace

DelayWindow::DelayWindow(const Clock& clock, size_t chunk_bytes)
    : clock_(clock),
      congested_size_min_(static_cast<int64_t>(std::max(chunk_bytes / kCongestedChunkDivisor, kWindowBytesMin))),
      uncongested_size_min_(static_cast<int64_t>(std::max(chunk_bytes / kUncongestedChunkDivisor, kWindowBytesMin))) {}

void DelayWindow::record_sent(uint64_t position, size_t size) {
  if (phase_ != Phase::kOpen && !drained_position_ && get_free_bytes() > 0) drained_position_ = position;
  sent_offset_ += static_cast<int64_t>(size);
  if (!in_flight_.empty() && in_flight_.back().position == position) in_flight_.pop_back();
  if (in_flight_.size() == kSegmentCountMax) in_flight_.pop_front();
  in_flight_.push_back({position, sent_offset_, clock_.get_now()});
}

void DelayWindow::record_acknowledgement(uint64_t position, Instant time) {
  if (time <= reports_.back().time) return;
  select_probe();
  std::optional<Segment> delivered;
  for (; !in_flight_.empty() && in_flight_.front().position <= position; in_flight_.pop_front()) {
    delivered = in_flight_.front();
  }
  reports_.push_back({time, delivered ? delivered->end_offset : reports_.back().delivered_offset, sent_offset_});
  if (delivered) update_base_delay(*delivered, time);
  update_rates();
  update_phase(time);
  saturated_report_count_ = delivered && queueing_time_ == time ? saturated_report_count_ + 1 : 0;
  if (saturated_report_count_ >= kSaturatedReportCountMin) saturation_time_ = time;
}

/// The newest segment is a probe if little was in flight at any time since the last report.
void DelayWindow::select_probe() {
  const Report& report = reports_.back();
  if (!probe_ && !in_flight_.empty() && in_flight_.back().send_time >= report.time &&
      sent_offset_ - report.delivered_offset <= 2 * compute_congested_size_min()) {
    probe_ = in_flight_.back();
  }
}

/// The age of a delivered segment is an upper bound of its delay, because it includes the wait for the report.
void DelayWindow::update_base_delay(const Segment& delivered, Instant time) {
  const Duration delay = std::clamp(time - delivered.send_time, Duration{}, kBaseDelayMax);
  const bool is_drained = phase_ != Phase::kOpen && drained_position_ && delivered.position >= *drained_position_;
  const bool is_probe = (probe_ && probe_->position <= delivered.position) || (is_drained && phase_ == Phase::kProbing);
  if (!base_delay_ || ((is_probe || is_drained) && delay > *base_delay_ + kDelayTolerance)) {
    base_delay_ = delay;
    // The rate fell only because the window was too small for this path.
    congested_rate_ = std::ranges::max(peak_rates_);
  } else if (is_probe) {
    confirmed_delay_ = base_delay_;
  }
  if (is_probe) probe_.reset();
  base_delay_ = std::min(*base_delay_, delay);
  const bool is_at_base_delay = delay <= *base_delay_ + kDelayTolerance / 4;
  if (is_probe || is_drained || is_at_base_delay) base_delay_time_ = time;
  if (is_probe || is_drained || (is_at_base_delay && is_base_delay_confirmed())) phase_ = Phase::kOpen;
}

bool DelayWindow::is_base_delay_confirmed() const {
  return get_base_delay() <= confirmed_delay_.value_or(Duration{}) + kDelayTolerance;
}

void DelayWindow::update_rates() {
  const Report last = reports_.back();
  const Duration sample_duration = get_base_delay() + kHeadroom;
  while (reports_[1].time <= last.time - sample_duration) reports_.pop_front();
  // A longer silence was a stall, which says nothing about the rate.
  const Instant start = std::max(reports_.front().time, last.time - sample_duration - kPollInterval);
  rate_ =
      static_cast<double>(last.delivered_offset - reports_.front().delivered_offset) / to_seconds(last.time - start);
  if (clock_.has_elapsed(peak_period_start_, kPeakPeriod) ||
      queueing_time_ > peak_period_start_ + kQueueingPeakPeriod) {
    peak_period_start_ = clock_.get_now();
    peak_rates_ = {0, peak_rates_[0]};
  }
  peak_rates_[0] = std::max(peak_rates_[0], rate_);
  congested_rate_ = std::max(congested_rate_, rate_);
}

/// The age of the oldest segment in flight is a lower bound of its delay, without the wait for the report.
void DelayWindow::update_phase(Instant time) {
  const bool is_measurable = base_delay_ && !in_flight_.empty();
  const Duration queue_delay = is_measurable ? time - in_flight_.front().send_time - *base_delay_ : Duration{};
  const bool is_queueing = queue_delay >= kQueueingDelay;
  if (queue_delay >= kDelayTolerance) delay_rise_time_ = time;
  if (is_queueing) queueing_time_ = time;
  if (is_queueing && phase_ != Phase::kProbing) congested_rate_ = std::max(rate_, congested_rate_ * kDecreaseFactor);
  const bool is_base_delay_stale = queue_delay > Duration{} && base_delay_time_ < time - kBaseDelayLifetime;
  if (phase_ == Phase::kOpen && (is_queueing || is_base_delay_stale)) {
    phase_ = is_base_delay_confirmed() ? Phase::kDraining : Phase::kProbing;
    drained_position_.reset();
  }
}

bool DelayWindow::is_congested() const { return clock_.is_recent(queueing_time_, kCongestionDuration); }

bool DelayWindow::is_narrow() const {
  return clock_.is_recent(saturation_time_, kCongestionDuration) &&
         compute_bytes(std::ranges::max(peak_rates_), kNarrowTransferDuration) < congested_size_min_;
}

/// With the fixed minimum, no drain would empty a narrow path's queue, which would then pass for distance.
int64_t DelayWindow::compute_congested_size_min() const {
  if (!is_narrow()) return congested_size_min_;
  return std::max<int64_t>(compute_bytes(std::ranges::max(peak_rates_), kNarrowMinimumDuration), kWindowBytesMin);
}

int64_t DelayWindow::compute_size(Duration base_delay) const {
  const int64_t size_min = compute_congested_size_min();
  if (phase_ == Phase::kProbing) return size_min;
  const double rate = is_congested() ? congested_rate_ : std::ranges::max(peak_rates_);
  if (phase_ == Phase::kDraining) return size_min + compute_bytes(rate, base_delay * 3 / 4);
  const bool may_grow = clock_.has_elapsed(delay_rise_time_, get_base_delay() + 2 * kPollInterval);
  const double growth_factor = is_narrow() ? kNarrowGrowthFactor : kGrowthFactor;
  const int64_t size = compute_bytes(may_grow ? growth_factor * rate : rate,
                                     base_delay + (is_congested() ? kCongestedHeadroom : kHeadroom));
  return is_congested() ? size_min + size : std::max(uncongested_size_min_, size);
}

/// A window that is sent at once would be a queue. So each report releases only the window of a short path, and a
/// congested path's window is spread over its round trip.
int64_t DelayWindow::get_free_bytes() const {
  const Report& report = reports_.back();
  int64_t released_bytes = compute_size({});
  if (is_congested() || phase_ != Phase::kOpen) {
    const double fraction = to_seconds(clock_.get_now() - report.time) / to_seconds(get_base_delay() + kPollInterval);
    released_bytes =
        compute_congested_size_min() / 2 + static_cast<int64_t>(fraction * static_cast<double>(get_size()));
  }
  return std::min(report.delivered_offset + get_size(), report.sent_offset + released_bytes) - sent_offset_;
}

}  // namespace seawall::replication

#include "filter/fragments/fragment_exchange.h"

namespace seawall::filter {
namespace {

/// After a longer outage, each filter forwards its fragments without a release.
constexpr Duration kReleaseRetention = 2 * FragmentExchange::kSilenceTimeout;
constexpr size_t kRetainedReleaseCountMax = size_t{1} << 16;

}  // namespace

void FragmentExchange::handle_report(NodeId source, const soft_state::FragmentReport& report, Instant now) {
  report_times_.at(source) = now;
  std::vector<AddressedNotice> notices;
  notices.reserve(report.notices.size());
  for (const soft_state::FragmentNotice& notice : report.notices) notices.push_back({notice, source});
  buffer_.receive_notices(notices);
  if (disconnected_nodes_[source] && now >= repetition_times_.at(source) + kHeartbeatInterval / 2) {
    repeat_lost_notices(source, now);
  }
}

void FragmentExchange::repeat_lost_notices(NodeId filter, Instant now) {
  disconnected_nodes_.reset(filter);
  repetition_times_.at(filter) = now;
  buffer_.repeat_notices(filter);
  for (const SentRelease& release : sent_releases_) {
    if (release.notice.filter == filter) repeated_releases_[filter].notices.push_back(release.notice);
  }
}

void FragmentExchange::handle_echo(NodeId source, const soft_state::FragmentEcho& echo, Instant now) {
  received_send_times_.at(source) = echo.send_time;
  echo_times_.at(source) = now;
  if (start_time_ && std::max(*start_time_, echo.echoed_time) < now - kSilenceTimeout)
    late_echo_times_.at(source) = now;
}

void FragmentExchange::send_reports(const soft_state::Context& context) {
  // The report to all filters comes first, so a release follows the notices that were queued before it.
  auto reports = std::exchange(repeated_releases_, {});
  for (const AddressedNotice& notice : buffer_.take_queued_notices()) {
    reports[notice.filter].notices.push_back(notice);
    if (!notice.is_release) continue;
    sent_releases_.push_back({notice, context.now});
    // A filter without echoes acknowledges nothing, and waiting for it would only fill its buffer.
    if (notice.filter && context.now >= echo_times_.at(*notice.filter) + 2 * kHeartbeatInterval) {
      buffer_.receive_notices({&notice, 1});
    }
  }
  while (!sent_releases_.empty() && (sent_releases_.size() > kRetainedReleaseCountMax ||
                                     sent_releases_.front().time + kReleaseRetention < context.now)) {
    sent_releases_.pop_front();
  }
  is_streaming_ = !reports.empty();
  if (context.now >= next_heartbeat_time_) {
    next_heartbeat_time_ = context.now + kHeartbeatInterval;
    reports.try_emplace(std::nullopt);
    // A filter that has just started cannot have received anything yet.
    const bool is_starting = context.now < start_time_.value_or(context.now) + kSilenceTimeout;
    for (size_t filter = 0; filter < context.other_filters.size(); ++filter) {
      if (!context.other_filters[filter]) continue;
      const Instant echoed_time = is_starting ? Instant::max() : received_send_times_.at(filter);
      context.send_message(soft_state::NodeSet().set(filter), soft_state::FragmentEcho{context.now, echoed_time});
    }
  }
  for (auto& [filter, report] : reports) {
    context.send_message(filter ? soft_state::NodeSet().set(*filter) : context.other_filters, std::move(report));
  }
  detect_silent_filter(context);
}

void FragmentExchange::detect_silent_filter(const soft_state::Context& context) {
  if (!start_time_) start_time_ = context.now;
  const soft_state::NodeSet filters = context.other_filters & context.used_filters;
  for (size_t filter = 0; filter < filters.size(); ++filter) {
    if (!filters[filter]) continue;
    // A filter that leaves service gets packets until the routers have reacted.
    if (context.now - std::max(*start_time_, report_times_.at(filter)) > kSilenceTimeout) {
      silent_until_ = context.now + kSilenceTimeout;
    }
    silent_until_ = std::max(silent_until_, late_echo_times_.at(filter) + kSilenceTimeout);
  }
  buffer_.set_silent_filter(context.now < silent_until_);
}

}  // namespace seawall::filter

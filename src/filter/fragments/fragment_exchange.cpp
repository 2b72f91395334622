#include "filter/fragments/fragment_exchange.h"

#include <map>

namespace seawall::filter {

void FragmentExchange::handle_report(NodeId source, const soft_state::FragmentReport& report, Instant now) {
  report_times_.at(source) = now;
  std::vector<AddressedNotice> notices;
  notices.reserve(report.notices.size());
  for (const soft_state::FragmentNotice& notice : report.notices) notices.push_back({notice, source});
  buffer_.receive_notices(notices);
}

void FragmentExchange::send_reports(const soft_state::Context& context) {
  // The report to all filters comes first, so a release follows the notices that were queued before it.
  std::map<std::optional<NodeId>, soft_state::FragmentReport> reports;
  for (const AddressedNotice& notice : buffer_.take_queued_notices()) reports[notice.filter].notices.push_back(notice);
  is_streaming_ = !reports.empty();
  if (context.now >= next_heartbeat_time_) {
    next_heartbeat_time_ = context.now + kHeartbeatInterval;
    reports.try_emplace(std::nullopt);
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
    // A filter that leaves service gets packets until the routers have reacted.
    if (filters[filter] && context.now - std::max(*start_time_, report_times_.at(filter)) > kSilenceTimeout) {
      silent_until_ = context.now + kSilenceTimeout;
    }
  }
  buffer_.set_silent_filter(context.now < silent_until_);
}

}  // namespace seawall::filter

#include "soft_state/active_flow_table.h"

#include "rules/lookup/rule_set.h"
#include "session/source.h"

namespace seawall::soft_state {
namespace {

using namespace std::chrono_literals;

/// A report takes two inbound packets, and idle voice clients send one every 5 s.
constexpr Duration kReportTimeout = 12s;
/// A fast flow is reported every second while its server answers, and at least every 3.25 s with a thinned mirror.
constexpr Duration kFastReportTimeout = 3500ms;
/// With a thinned mirror, about one report in ten understates the rate.
constexpr Duration kFastHoldDuration = 6s;

}  // namespace

ActiveFlowTable::Decision ActiveFlowTable::add_report(const ActiveFlowReport& report, const Context& context) {
  const auto [service_id, compiled_service] = context.rules->find_service(report.key);
  if (compiled_service == nullptr) return Decision::kRefused;
  const bool is_fast = report.packets_per_second >= kFastPacketRateMin;
  // The trackers at the server's site own all flows of a service.
  const size_t owner_count = std::max(context.usable_tracker_count - context.remote_tracker_count, 1U);
  const size_t limit = (compiled_service->limits->max_active_flows + owner_count - 1) / owner_count;

  const auto position = flows_.find(report.key);
  Flow* flow = position == flows_.end() ? nullptr : &position->second;
  // A tracker that returns lowers the limit by half at most, and takes its flows along. New rules can lower it further.
  if (flow != nullptr && (flow->service_id != service_id || services_.count_flows(service_id) > 2 * limit)) {
    remove_flow(*std::exchange(flow, nullptr));
  }
  if (flow == nullptr) {
    if (limit == 0) return Decision::kRefused;
    const bool is_service_full = services_.count_flows(service_id) >= limit;
    if (is_service_full || flows_.size() >= kSiteFlowCountMax / context.usable_tracker_count) {
      const Flow* victim = is_service_full ? find_service_victim(services_.get_group(service_id), report, context.now)
                                           : find_site_victim(service_id);
      if (victim == nullptr) return Decision::kRefused;
      remove_flow(*victim);
    }
    flow = &insert_flow(report.key, service_id);
  }

  flow->report_time = context.now;
  if (is_fast) flow->fast_until = context.now + kFastHoldDuration;
  flow->is_fast = context.now < flow->fast_until;
  flow->expiry_hook.unlink();
  expiry_order_.push_back(*flow);
  flow->service_hook.unlink();
  Service& service = services_.get_group(service_id);
  service.flows.insert(flow->is_fast ? service.flows.end() : service.flows.begin(), *flow);
  if (context.now < flow->renewal_time) return Decision::kAlreadyHinted;
  flow->renewal_time = context.now + kActiveFlowRenewalInterval;
  return Decision::kSendHint;
}

const ActiveFlowTable::Flow* ActiveFlowTable::find_service_victim(Service& service, const ActiveFlowReport& report,
                                                                  Instant now) {
  const Source& heaviest = service.sources.get_heaviest_group();
  const size_t own_count = service.sources.count_flows(get_source(report.key));
  if (heaviest.flow_count > std::max(own_count + 1, kProtectedFlowsPerSource)) return &heaviest.flows.back();
  const Flow& slowest = service.flows.front();
  const bool is_replaceable = !slowest.is_fast || now - slowest.report_time > kFastReportTimeout;
  const bool may_replace = report.packets_per_second >= kFastPacketRateMin && own_count < kProtectedFlowsPerSource;
  return is_replaceable && may_replace ? &slowest : nullptr;
}

const ActiveFlowTable::Flow* ActiveFlowTable::find_site_victim(uint64_t service_id) {
  const Service& heaviest = services_.get_heaviest_group();
  return heaviest.flow_count > services_.count_flows(service_id) + 1 ? &heaviest.flows.front() : nullptr;
}

ActiveFlowTable::Flow& ActiveFlowTable::insert_flow(const SessionKey& key, uint64_t service_id) {
  auto& [stored_key, flow] = *flows_.try_emplace(key).first;
  flow.key = &stored_key;
  flow.service_id = service_id;
  services_.add_flow(service_id).sources.add_flow(get_source(key)).flows.push_back(flow);
  return flow;
}

void ActiveFlowTable::remove_flow(const Flow& flow) {
  const uint64_t service_id = flow.service_id;
  const SessionKey key = *flow.key;
  flows_.erase(key);
  services_.get_group(service_id).sources.remove_flow(get_source(key));
  services_.remove_flow(service_id);
}

void ActiveFlowTable::remove_expired_flows(Instant now) {
  while (!expiry_order_.empty() && now - expiry_order_.front().report_time > kReportTimeout) {
    remove_flow(expiry_order_.front());
  }
}

std::vector<Hint> ActiveFlowTable::list_hints() const {
  std::vector<Hint> hints;
  hints.reserve(flows_.size());
  for (const auto& [key, flow] : flows_) hints.push_back({key, HintKind::kActiveFlow});
  return hints;
}

}  // namespace seawall::soft_state

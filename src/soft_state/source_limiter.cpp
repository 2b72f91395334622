#include "soft_state/source_limiter.h"

#include "base/prefetch.h"
#include "rules/lookup/rule_set.h"
#include "rules/lookup/source_limits.h"

namespace seawall::soft_state {
namespace {

using namespace std::chrono_literals;

/// A pause lasts this long per flow of excess, so that a bot gains nothing by waiting briefly.
constexpr std::chrono::duration<double> kPausePerFlow = 1s;
constexpr std::chrono::duration<double> kPauseDurationMax = 5s;
/// Refused flows within this time, such as the pings of a server list, are charged as one.
constexpr Duration kRefusedFlowGapMin = 5ms;
/// An excess is persistent after this many flows of a pause without one gap of the permitted length. Flows within
/// kPersistentFlowGapMin count as one of them. It takes twice as many from a source that has kept the permitted pace
/// before, because refused status requests look like logins.
constexpr uint32_t kPersistentFlowCount = 15;
constexpr Duration kPersistentFlowGapMin = 40ms;
/// No flow that was admitted before a block is proved this long after its start.
constexpr Duration kProofDelayMax = 10s;
/// Each block within this time of the end of the previous one lasts twice as long.
constexpr Duration kProbationDuration = 10min;
constexpr uint32_t kDoublingCountMax = 6;
/// Every tracker sends to every other, so notices without a tight limit wait for others.
constexpr Duration kOwnerSendInterval = 100ms;
constexpr Duration kUpdateInterval = 250ms;

constexpr Duration kConnectionCheckInterval = 2s;
/// A connection counts for this long without a session.
constexpr Duration kSessionDelayMax = 10s;
constexpr size_t kChecksPerCallMax = 1024;
constexpr size_t kNoticesPerReportMax = 1024;
constexpr size_t kGroupSize = 32;

// The flags of an entry of recent_flows_.
constexpr uint64_t kRefundedFlag = 1;
constexpr uint64_t kCreditFlag = 2;
constexpr uint64_t kFlowFlags = kRefundedFlag | kCreditFlag;

/// Returns null if the port is closed.
const rules::CompiledService* find_open_service(const SessionKey& flow, const Context& context) {
  const auto* policy = context.rules == nullptr ? nullptr : context.rules->find_server(flow.server).policy;
  if (policy == nullptr) return nullptr;
  const rules::CompiledService& service = policy->find_service(flow.transport, flow.server_port);
  return service.is_open ? &service : nullptr;
}

SourceRate::Limit get_rate_limit(const rules::CompiledService& service) {
  return {Duration(1min) / rules::get_source_flows_per_minute(service), rules::get_source_burst(service),
          service.limits->source_block_seconds != 0};
}

/// Returns the cost in flows of a status request, which is no login: that of a connection at a service without a
/// profile.
double get_status_request_cost(const rules::CompiledService& service) {
  return std::min(1.0, rules::get_source_flows_per_minute(service) / double{rules::kDefaultSourceFlowsPerMinute});
}

/// Returns how long a source is paused after the flow that led to `excess`.
std::chrono::duration<double> get_pause_duration(double excess, const rules::CompiledService& service) {
  const std::chrono::duration<double> interval = get_rate_limit(service).interval;
  if (service.limits->source_block_seconds == 0) return interval * (excess + 1);
  return std::max(interval, std::min(kPausePerFlow * excess, kPauseDurationMax));
}

/// Sends the events that commit f719d86 cannot read last, and in messages of their own.
void send_notices(const NodeSet& targets, std::span<SourceNotice> notices, const Context& context) {
  const auto later_notices = std::ranges::stable_partition(
      notices, [](const SourceNotice& notice) { return notice.event < SourceEvent::kPaused; });
  for (auto group : {notices.first(notices.size() - later_notices.size()), notices.last(later_notices.size())}) {
    while (!group.empty()) {
      const auto part = group.first(std::min(group.size(), kNoticesPerReportMax));
      context.send_message(targets, SourceReport{{part.begin(), part.end()}});
      group = group.subspan(part.size());
    }
  }
}

}  // namespace

// Rendezvous hashing, so that a change of the trackers moves only the sources of those that come or go.
NodeId SourceLimiter::find_owner(const SessionKey& source, const Context& context) const {
  const KeyedHash& hash = table_.get_key_hash();
  const uint64_t source_hash = hash_session_key(hash, source);
  std::pair<uint64_t, NodeId> best{0, local_id_};
  const NodeSet& trackers = context.usable_trackers;
  for (size_t id = trackers._Find_first(); id < trackers.size(); id = trackers._Find_next(id)) {
    best = std::max(best, {hash(source_hash, id), static_cast<NodeId>(id)});
  }
  return best.second;
}

void SourceLimiter::route_notices(std::span<const SourceNotice> notices, const Context& context) {
  process_notices(notices, /*are_owned=*/false, is_stalled(context.now), context);
}

void SourceLimiter::handle_message(NodeId sender, const Message& message, const Context& context) {
  if (const auto* time = std::get_if<SourceReportTime>(&message)) {
    delay_detectors_[sender].record_message(time->send_time, context.now);
  } else if (const auto* report = std::get_if<SourceReport>(&message)) {
    const bool is_late = is_stalled(context.now) || delay_detectors_[sender].is_delayed();
    process_notices(report->notices, /*are_owned=*/true, is_late, context);
  }
}

// A notice has about four cache misses. Each pass over a group lets those of one kind overlap.
void SourceLimiter::process_notices(std::span<const SourceNotice> notices, bool are_owned, bool are_late,
                                    const Context& context) {
  const KeyedHash& hash = table_.get_key_hash();
  std::array<const rules::CompiledService*, kGroupSize> services{};
  while (!notices.empty()) {
    const auto group = notices.first(std::min(notices.size(), kGroupSize));
    notices = notices.subspan(group.size());
    if (context.rules != nullptr) {
      for (const SourceNotice& notice : group) context.rules->prefetch_server(notice.key.server);
    }
    for (size_t index = 0; index < group.size(); ++index) {
      const auto& [flow, event] = group[index];
      const bool is_skipped = are_late && (event == SourceEvent::kFlowProved || event == SourceEvent::kStatusRequest);
      services[index] = is_skipped ? nullptr : find_open_service(flow, context);
    }
    for (size_t index = 0; index < group.size(); ++index) {
      if (services[index] == nullptr) continue;
      const SessionKey source = rules::make_source_key(group[index].key, *services[index]);
      if (const NodeId owner = are_owned ? local_id_ : find_owner(source, context); owner != local_id_) {
        owner_notices_[owner].push_back(group[index]);
        if (rules::has_tight_source_limit(*services[index])) owner_send_time_ = context.now;
        services[index] = nullptr;
        continue;
      }
      prefetch_memory(&recent_flows_[hash_session_key(hash, group[index].key) % recent_flows_.size()]);
      const RateLine& line = rates_[reduce_to_range(hash_session_key(hash, source), rates_.size())];
      prefetch_memory(&line.front());
      prefetch_memory(&line.back());
    }
    for (size_t index = 0; index < group.size(); ++index) {
      if (services[index] == nullptr) continue;
      if (group[index].event == SourceEvent::kFlowRefused) {
        add_refused_flow(group[index], *services[index], are_late, context);
      } else {
        add_notice(group[index], *services[index], context);
      }
    }
  }
}

void SourceLimiter::add_notice(const SourceNotice& notice, const rules::CompiledService& service,
                               const Context& context) {
  const SessionKey source = rules::make_source_key(notice.key, service);
  if (rules::limits_source_connections(*service.limits)) count_connection(notice, service, context);
  if (notice.event != SourceEvent::kFlowClosed) {
    Refusal* refusal = find_refusal(source);
    if (refusal == nullptr || refusal->announced_event != SourceEvent::kBlocked) {
      charge_rate(notice, source, service, context.now);
    } else if (context.now - refusal->block_start > kProofDelayMax) {
      refusal->block_count = 1;  // Its flows still pass, so a rule exempts it, and its blocks must not grow.
    }
  }
  if (Refusal* refusal = find_refusal(source)) update_refusal(source, *refusal, context);
}

// Every tracker gets this notice, and only the owner has paused the source. The others remember the flow, so that its
// retry does not count as a new one after a change of the owner.
void SourceLimiter::add_refused_flow(const SourceNotice& notice, const rules::CompiledService& service, bool is_late,
                                     const Context& context) {
  if (!get_rate_limit(service).has_blocks) return;
  const SessionKey source = rules::make_source_key(notice.key, service);
  Refusal* refusal = find_refusal(source);
  if (is_late || refusal == nullptr || refusal->announced_event != SourceEvent::kPaused) {
    const uint64_t flow_hash = hash_session_key(table_.get_key_hash(), notice.key);
    recent_flows_[flow_hash % recent_flows_.size()] = flow_hash | kRefundedFlag;
    return;
  }
  // A SYN does not show whether a status request will follow. The skipped flows are charged at their proof.
  if (rules::has_small_source_burst(service) && context.now - refusal->excess_time < kRefusedFlowGapMin) return;
  charge_rate(notice, source, service, context.now);
  update_refusal(source, refusals_.at(source), context);
}

SourceLimiter::Rate& SourceLimiter::find_rate(const SessionKey& source, Instant now) {
  const uint64_t source_hash = hash_session_key(table_.get_key_hash(), source);
  auto& line = rates_[reduce_to_range(source_hash, rates_.size())];
  if (const auto found = std::ranges::find(line, source_hash, &Rate::source_hash); found != line.end()) return *found;
  // A projection would evaluate both operands of each comparison again.
  std::array<std::pair<bool, double>, std::tuple_size_v<RateLine>> values;
  std::ranges::transform(line, values.begin(),
                         [now](const Rate& rate) { return std::pair(rate.has_debt(now), rate.get_credit(now)); });
  return line[std::ranges::min_element(values) - values.begin()] = {{}, source_hash};
}

// Every connection is charged at its proof, so that a bot cannot collect connections and then log in on all of them.
void SourceLimiter::charge_rate(const SourceNotice& notice, const SessionKey& source,
                                const rules::CompiledService& service, Instant now) {
  const uint64_t flow_hash = hash_session_key(table_.get_key_hash(), notice.key);
  uint64_t& entry = recent_flows_[flow_hash % recent_flows_.size()];
  const bool is_new = (entry & ~kFlowFlags) != (flow_hash & ~kFlowFlags);
  const bool needs_refund = notice.event == SourceEvent::kStatusRequest && (is_new || (entry & kRefundedFlag) == 0);
  if (!is_new && !needs_refund) return;
  Rate& rate = find_rate(source, now);
  if (is_new) entry = (flow_hash & ~kFlowFlags) | (rate.charge_flow(get_rate_limit(service), now) ? kCreditFlag : 0);
  if (needs_refund) {
    rate.refund_flow(get_status_request_cost(service), (entry & kCreditFlag) != 0);
    entry |= kRefundedFlag;
  }
  apply_excess(source, notice.key, rate, service, now);
}

void SourceLimiter::apply_excess(const SessionKey& source, const SessionKey& flow, Rate& rate,
                                 const rules::CompiledService& service, Instant now) {
  const SourceRate::Limit limit = get_rate_limit(service);
  const double excess = rate.get_excess(limit);
  if (excess <= 0 && !refusals_.contains(source)) return;
  Refusal* refusal = find_or_insert_refusal(source, flow);
  if (refusal == nullptr) return;
  if (refusal->announced_event != SourceEvent::kPaused ||
      now - refusal->excess_time >= std::max(limit.interval, 2 * kOwnerSendInterval)) {
    refusal->spaced_flow_count = 0;
  }
  if (now - refusal->spaced_flow_time >= kPersistentFlowGapMin) {
    refusal->spaced_flow_time = now;
    ++refusal->spaced_flow_count;
  }
  refusal->excess = excess;
  refusal->excess_time = now;
  const uint32_t flow_count_min = (rate.has_kept_pace(now) ? 2 : 1) * kPersistentFlowCount;
  if (!limit.has_blocks || excess <= limit.get_blocking_excess() || refusal->spaced_flow_count < flow_count_min) {
    return;
  }
  rate.reset_to_empty(limit);
  refusal->excess = 0;
  refusal->block_start = now;
  ++refusal->block_count;
  ++block_count_;
}

void SourceLimiter::count_connection(const SourceNotice& notice, const rules::CompiledService& service,
                                     const Context& context) {
  if (const auto found = connections_.find(notice.key); found != connections_.end()) {
    if (notice.event == SourceEvent::kFlowClosed) close_connection(found->second);
    return;
  }
  if (connections_.size() >= kConnectionCountMax) return;
  const Connection connection{rules::make_source_key(notice.key, service), notice.event != SourceEvent::kFlowClosed};
  connections_.emplace(notice.key, connection);
  connection_checks_.push_back(
      {notice.key, context.now, context.now + kConnectionCheckInterval, context.rules->get_version()});
  if (connection.is_open && ++connection_counts_[connection.source] >= service.limits->source_max_connections) {
    find_or_insert_refusal(connection.source, notice.key);
  }
}

void SourceLimiter::close_connection(Connection& connection) {
  if (std::exchange(connection.is_open, false) && --connection_counts_[connection.source] == 0) {
    connection_counts_.erase(connection.source);
  }
}

void SourceLimiter::check_connections(const Context& context) {
  const NodeSet previous_trackers = std::exchange(usable_trackers_, context.usable_trackers);
  if (is_stalled(context.now) || (previous_trackers.any() && previous_trackers != usable_trackers_)) {
    connections_.clear();
    connection_counts_.clear();
    connection_checks_.clear();
  }
  const uint64_t rule_version = context.rules == nullptr ? 0 : context.rules->get_version();
  for (size_t count = 0; count < kChecksPerCallMax && !connection_checks_.empty(); ++count) {
    ConnectionCheck check = connection_checks_.front();
    if (std::exchange(check.rule_version, rule_version) == rule_version && check.due_time > context.now) return;
    connection_checks_.pop_front();
    Connection& connection = connections_.at(check.flow);
    const rules::CompiledService* service = find_open_service(check.flow, context);
    const bool is_closing_reported = service != nullptr && rules::limits_source_connections(*service->limits);
    if (connection.is_open && is_closing_reported && find_owner(connection.source, context) == local_id_ &&
        (context.now < check.start_time + kSessionDelayMax || table_.find(check.flow))) {
      check.due_time = context.now + kConnectionCheckInterval;
      connection_checks_.push_back(check);
    } else {
      close_connection(connection);
      connections_.erase(check.flow);
    }
  }
}

SourceLimiter::Refusal* SourceLimiter::find_refusal(const SessionKey& source) {
  const auto found = refusals_.empty() ? refusals_.end() : refusals_.find(source);
  return found != refusals_.end() ? &found->second : nullptr;
}

SourceLimiter::Refusal* SourceLimiter::find_or_insert_refusal(const SessionKey& source, const SessionKey& flow) {
  if (refusals_.size() >= kRefusedSourceCountMax && !refusals_.contains(source)) return nullptr;
  return &refusals_.try_emplace(source, Refusal{.flow = flow}).first->second;
}

// It reads the current rules, so a push applies to existing refusals too.
bool SourceLimiter::update_refusal(const SessionKey& source, Refusal& refusal, const Context& context,
                                   bool is_renewal) {
  std::optional<SourceEvent> event;
  bool is_on_probation = false;
  if (const rules::CompiledService* service = find_open_service(refusal.flow, context)) {
    const rules::ServerLimits& limits = *service->limits;
    const bool is_observed = context.rules->find_prefix(source.server)->mode != rules::Mode::kEnforce;
    if (std::exchange(refusal.is_observed, is_observed) && !is_observed) {
      find_rate(source, context.now).forgive_debt();
      refusal.excess = 0;
      refusal.block_count = 0;
    }
    const auto count = connection_counts_.find(source);
    if (count != connection_counts_.end() && count->second >= limits.source_max_connections) {
      event = SourceEvent::kAtConnectionLimit;
    }
    if (refusal.excess > 0 && context.now - refusal.excess_time < get_pause_duration(refusal.excess, *service)) {
      event = SourceEvent::kPaused;
    }
    if (refusal.block_count != 0) {
      const Duration duration = std::chrono::seconds(limits.source_block_seconds) *
                                (1 << std::min(refusal.block_count - 1, kDoublingCountMax));
      const Instant end = refusal.block_start + std::max(duration, get_rate_limit(*service).interval);
      if (context.now < end) event = SourceEvent::kBlocked;
      is_on_probation = context.now < end + kProbationDuration;
    }
  }
  if (!is_on_probation) refusal.block_count = 0;
  if (event != refusal.announced_event || (event && is_renewal)) {
    filter_events_[source] = event.value_or(SourceEvent::kReleased);
  }
  refused_count_ += size_t{event.has_value()} - size_t{refusal.announced_event.has_value()};
  refusal.announced_event = event;
  return event || is_on_probation;
}

void SourceLimiter::send_reports(const Context& context) {
  check_connections(context);
  send_time_ = context.now;
  if (context.now >= update_time_) {
    update_time_ = context.now + kUpdateInterval;
    const bool is_renewal = context.now >= renewal_time_;
    if (is_renewal) renewal_time_ = context.now + kRenewalInterval;
    for (auto position = refusals_.begin(); position != refusals_.end();) {
      const auto current = position++;
      const bool is_paused = current->second.announced_event == SourceEvent::kPaused;
      if (!update_refusal(current->first, current->second, context, is_renewal || is_paused)) refusals_.erase(current);
    }
  }
  std::vector<SourceNotice> filter_notices;
  for (const auto& [source, event] : std::exchange(filter_events_, {})) filter_notices.push_back({source, event});
  send_notices(context.other_filters, filter_notices, context);
  if (context.now < owner_send_time_) return;
  owner_send_time_ = context.now + kOwnerSendInterval;
  for (auto& [owner, notices] : std::exchange(owner_notices_, {})) {
    context.send_message(NodeSet().set(owner), SourceReportTime{context.now});
    send_notices(NodeSet().set(owner), notices, context);
  }
}

}  // namespace seawall::soft_state

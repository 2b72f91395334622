#include "soft_state/source_limiter.h"

#include <cmath>

#include "base/prefetch.h"
#include "rules/lookup/rule_set.h"
#include "rules/lookup/source_limits.h"

namespace seawall::soft_state {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCreditHalfLife = 2h;
/// All who joined within a half-life can return at once.
constexpr double kBurstPerCredit = 2;
/// Each block within this time of the end of the previous one lasts twice as long.
constexpr Duration kProbationDuration = 10min;
constexpr uint32_t kDoublingCountMax = 6;
constexpr Duration kBlockDurationMin = 1s;
/// Every tracker sends to every other, so notices without a tight limit wait for others.
constexpr Duration kOwnerSendInterval = 100ms;
constexpr Duration kUpdateInterval = 250ms;

constexpr Duration kConnectionCheckInterval = 2s;
/// A connection counts for this long without a session.
constexpr Duration kSessionDelayMax = 10s;
constexpr size_t kChecksPerCallMax = 1024;
constexpr size_t kNoticesPerReportMax = 1024;
constexpr size_t kGroupSize = 32;

/// Returns null if the port is closed.
const rules::CompiledService* find_open_service(const SessionKey& flow, const Context& context) {
  const auto* policy = context.rules == nullptr ? nullptr : context.rules->find_server(flow.server).policy;
  if (policy == nullptr) return nullptr;
  const rules::CompiledService& service = policy->find_service(flow.transport, flow.server_port);
  return service.is_open ? &service : nullptr;
}

void send_notices(const NodeSet& targets, std::span<const SourceNotice> notices, const Context& context) {
  while (!notices.empty()) {
    const auto part = notices.first(std::min(notices.size(), kNoticesPerReportMax));
    context.send_message(targets, SourceReport{{part.begin(), part.end()}});
    notices = notices.subspan(part.size());
  }
}

}  // namespace

double SourceLimiter::Rate::get_credit(Instant now) const {
  if (credit == 0 || now <= spent_until) return credit;
  return credit * std::exp2(std::chrono::duration<double>(spent_until - now) / kCreditHalfLife);
}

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
  process_notices(notices, /*are_owned=*/false, context);
}

void SourceLimiter::handle_report(const SourceReport& report, const Context& context) {
  process_notices(report.notices, /*are_owned=*/true, context);
}

// A notice has about four cache misses. Each pass over a group lets those of one kind overlap.
void SourceLimiter::process_notices(std::span<const SourceNotice> notices, bool are_owned, const Context& context) {
  const KeyedHash& hash = table_.get_key_hash();
  std::array<const rules::CompiledService*, kGroupSize> services{};
  while (!notices.empty()) {
    const auto group = notices.first(std::min(notices.size(), kGroupSize));
    notices = notices.subspan(group.size());
    for (size_t index = 0; index < group.size(); ++index) {
      services[index] = find_open_service(group[index].key, context);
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
      if (services[index] != nullptr) add_notice(group[index], *services[index], context);
    }
  }
}

void SourceLimiter::add_notice(const SourceNotice& notice, const rules::CompiledService& service,
                               const Context& context) {
  if (notice.event == SourceEvent::kFlowProved) {
    const uint64_t flow_hash = hash_session_key(table_.get_key_hash(), notice.key);
    if (std::exchange(recent_flows_[flow_hash % recent_flows_.size()], flow_hash) == flow_hash) return;
    charge_rate(notice.key, service, context.now);
  }
  if (rules::limits_source_connections(*service.limits)) count_connection(notice, service, context.now);
  if (refusals_.empty()) return;
  const auto refusal = refusals_.find(rules::make_source_key(notice.key, service));
  if (refusal != refusals_.end()) update_refusal(refusal->first, refusal->second, context);
}

SourceLimiter::Rate& SourceLimiter::find_rate(const SessionKey& source, Instant now) {
  const uint64_t source_hash = hash_session_key(table_.get_key_hash(), source);
  auto& line = rates_[reduce_to_range(source_hash, rates_.size())];
  if (const auto found = std::ranges::find(line, source_hash, &Rate::source_hash); found != line.end()) return *found;
  const auto get_value = [now](const Rate& rate) { return std::pair(rate.spent_until > now, rate.get_credit(now)); };
  return *std::ranges::min_element(line, {}, get_value) = {source_hash, Instant{}, now, 0};
}

void SourceLimiter::charge_rate(const SessionKey& flow, const rules::CompiledService& service, Instant now) {
  const SessionKey source = rules::make_source_key(flow, service);
  Rate& rate = find_rate(source, now);
  const Duration cost = Duration(1min) / rules::get_source_flows_per_minute(service);
  rate.credit = rate.get_credit(now) + (rate.spent_until <= now ? 1 : 0);
  // A gap below the permitted one repays less than its length, so a source at twice the rate gets little more than its
  // burst, while jitter around the rate costs nearly nothing.
  const Duration gap = std::min(now - std::exchange(rate.last_flow_time, now), cost);
  const auto unrepaid = std::chrono::duration_cast<Duration>(gap * (1 - std::chrono::duration<double>(gap) / cost));
  rate.spent_until = std::max(rate.spent_until + unrepaid, now) + cost;
  const Duration burst =
      cost * std::max<int64_t>(rules::get_source_burst(service), std::llround(kBurstPerCredit * rate.credit));
  if (rate.spent_until - now <= burst) return;
  rate.credit = 0;
  Refusal* refusal = find_or_insert_refusal(source, flow);
  if (refusal == nullptr) return;
  refusal->repaid_time = rate.spent_until - burst + cost;
  if (refusal->announced_event == SourceEvent::kBlocked) return;  // The flow was admitted before the block.
  refusal->block_start = now;
  ++refusal->block_count;
  ++block_count_;
}

void SourceLimiter::count_connection(const SourceNotice& notice, const rules::CompiledService& service, Instant now) {
  if (const auto found = connections_.find(notice.key); found != connections_.end()) {
    if (notice.event == SourceEvent::kFlowClosed) close_connection(found->second);
    return;
  }
  if (connections_.size() >= kConnectionCountMax) return;
  const Connection connection{rules::make_source_key(notice.key, service), notice.event == SourceEvent::kFlowProved};
  connections_.emplace(notice.key, connection);
  connection_checks_.push_back({notice.key, now, now + kConnectionCheckInterval});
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
  for (size_t count = 0; count < kChecksPerCallMax && !connection_checks_.empty(); ++count) {
    ConnectionCheck check = connection_checks_.front();
    if (check.due_time > context.now) return;
    connection_checks_.pop_front();
    Connection& connection = connections_.at(check.flow);
    if (connection.is_open && find_owner(connection.source, context) == local_id_ &&
        (context.now < check.start_time + kSessionDelayMax || table_.find(check.flow))) {
      check.due_time = context.now + kConnectionCheckInterval;
      connection_checks_.push_back(check);
    } else {
      close_connection(connection);
      connections_.erase(check.flow);
    }
  }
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
    const auto count = connection_counts_.find(source);
    if (count != connection_counts_.end() && count->second >= limits.source_max_connections) {
      event = SourceEvent::kAtConnectionLimit;
    }
    if (refusal.block_count != 0) {
      const Duration duration = std::chrono::seconds(limits.source_block_seconds) *
                                (1 << std::min(refusal.block_count - 1, kDoublingCountMax));
      const Instant end = std::max(refusal.block_start + std::max(duration, kBlockDurationMin), refusal.repaid_time);
      if (context.now < end) event = SourceEvent::kBlocked;
      is_on_probation = context.now < end + kProbationDuration;
    }
  }
  if (!is_on_probation) refusal.block_count = 0;
  if (event != refusal.announced_event || (event && is_renewal)) {
    filter_notices_.push_back({source, event.value_or(SourceEvent::kReleased)});
  }
  refused_count_ += size_t{event.has_value()} - size_t{refusal.announced_event.has_value()};
  refusal.announced_event = event;
  return event || is_on_probation;
}

void SourceLimiter::send_reports(const Context& context) {
  check_connections(context);
  if (context.now >= update_time_) {
    update_time_ = context.now + kUpdateInterval;
    const bool is_renewal = context.now >= renewal_time_;
    if (is_renewal) renewal_time_ = context.now + kRenewalInterval;
    for (auto position = refusals_.begin(); position != refusals_.end();) {
      const auto current = position++;
      if (!update_refusal(current->first, current->second, context, is_renewal)) refusals_.erase(current);
    }
  }
  send_notices(context.other_filters, std::exchange(filter_notices_, {}), context);
  if (context.now < owner_send_time_) return;
  owner_send_time_ = context.now + kOwnerSendInterval;
  for (const auto& [owner, notices] : std::exchange(owner_notices_, {})) {
    send_notices(NodeSet().set(owner), notices, context);
  }
}

}  // namespace seawall::soft_state

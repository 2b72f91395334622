#include "lab/traffic/players/prober.h"

#include "lab/traffic/model/address_plan.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

/// A prime above any slot count, so that an audit visits no slot twice.
constexpr uint64_t kAuditStride = 2'654'435'761;
constexpr Duration kAuditDuration = 500ms;
constexpr size_t kRecentPushCount = 4;

}  // namespace

Prober::Prober(ShardContext& context, Population& population, Uplink& uplink)
    : context_(context), population_(population), uplink_(uplink) {
  for (const NodeConfig& node : context.site.cluster.nodes) {
    if (node.role == Role::kFilter) filters_.push_back(node.id);
  }
}

void Prober::send_probes() {
  if (context_.settings.population.is_adopted && !context_.is_timeline) return;  // Observe mode forwards any probe.
  const CheckerSettings& settings = context_.settings.checker;
  send_session_probes();
  if (context_.is_timeline) start_audits();
  send_audit_probes();
  for (auto count = control_probes_.add(context_.get_share(settings.control_probes_per_second)); count > 0; --count) {
    send_control_probe();
  }
  for (auto count = rule_probes_.add(context_.get_share(settings.rule_probes_per_second)); count > 0; --count) {
    send_rule_probe();
  }
  for (auto count = block_probes_.add(context_.get_share(settings.block_probes_per_second)); count > 0; --count) {
    send_block_probe();
  }
  half_open_limiter_.add_credit(context_.get_share(settings.half_open_samples_per_second));
  half_open_flows_.run_due(context_.now, [&](const Flow& flow) {
    send_flow_probe(flow, Message::kProbe,
                    {.reference = flow.server,
                     .detail = flow.is_tcp ? 0 : flow.remote,
                     .filter = context_.draw_used_filter(),
                     .purpose = Purpose::kHalfOpenProbe});
  });
}

void Prober::offer_half_open_flow(const Flow& flow) {
  if (half_open_limiter_.try_take_sample()) half_open_flows_.schedule(context_.now + 2 * kPropagationBound, flow);
}

uint64_t Prober::count_slots() const {
  uint64_t count = 0;
  for (size_t index = 0; index < population_.get_class_count(); ++index) count += population_.get_slot_count(index);
  return count;
}

std::optional<SessionId> Prober::find_propagated_session(uint64_t position) const {
  for (size_t class_index = 0; class_index < population_.get_class_count(); ++class_index) {
    if (position >= population_.get_slot_count(class_index)) {
      position -= population_.get_slot_count(class_index);
      continue;
    }
    const SessionId id = population_.get_id(class_index, static_cast<uint32_t>(position));
    const Session& session = population_.get_session(id);
    const bool must_pass =
        population_.has_propagated(session) && context_.timestamp < population_.get_expiry_time(id, session.last_seen);
    return must_pass ? std::optional(id) : std::nullopt;
  }
  return std::nullopt;
}

void Prober::send_session_probes() {
  const double share = context_.get_share(context_.settings.checker.session_probes_per_second);
  for (uint64_t count = session_probes_.add(share); count > 0; --count) {
    const std::optional<SessionId> id = find_propagated_session(context_.random.draw_below(count_slots()));
    if (!id) continue;
    // A probe refreshes its session, so half of the idle ones are left alone for P5.
    const bool is_idle = population_.get_idle_time(population_.get_session(*id)) * 100 >
                         population_.get_class(id->class_index).idle_timeout;
    if (is_idle && id->index % 2 == 1) continue;
    population_.send_probe(population_.make_record(*id, Purpose::kSessionProbe, context_.draw_used_filter()));
  }
}

void Prober::start_audits() {
  const uint64_t probe_count = context_.settings.checker.rejoin_probe_count;
  for (const NodeId filter : context_.routes->filters) {
    const Interval* use = context_.history->nodes[filter].used.find_latest(context_.now);
    if (use == nullptr || use->begin < audited_until_[filter]) continue;
    audited_until_[filter] = context_.now + 1ns;
    // When the timeline begins, the filters share one audit.
    start_audit(filter, has_initial_audits_ ? probe_count : probe_count / filters_.size());
  }
  has_initial_audits_ = true;
}

void Prober::start_audit(NodeId filter, uint64_t probe_count) {
  const uint64_t count = std::min(context_.divide_count(probe_count), count_slots());
  audits_.push_back({filter, count, static_cast<double>(count) / to_seconds(kAuditDuration),
                     context_.random.draw_below(1U << 31), count_slots()});
}

void Prober::send_audit_probes() {
  std::erase_if(audits_,
                [&](const Audit& audit) { return audit.remaining_count == 0 || !context_.routes->used[audit.filter]; });
  for (Audit& audit : audits_) {
    uint64_t count = std::min(audit.probes.add(audit.per_second * to_seconds(context_.step)), audit.remaining_count);
    for (audit.remaining_count -= count; count > 0; --count) {
      audit.position = (audit.position + kAuditStride) % audit.slot_count;
      if (const std::optional<SessionId> id = find_propagated_session(audit.position)) {
        population_.send_probe(population_.make_record(*id, Purpose::kRejoinProbe, audit.filter));
      }
    }
  }
}

Flow Prober::draw_control_flow() {
  Flow flow = context_.site.flows.get_control_flow(context_.random.draw() >> 24);
  const auto handshake = static_cast<Handshake>(context_.random.draw_below(3));
  flow.server = context_.random.draw_below(context_.settings.population.server_count);
  flow.server_port = get_server_port(handshake);
  flow.is_tcp = handshake == Handshake::kTcp;
  flow.is_ipv6 = context_.random.draw_chance(0.25);
  return flow;
}

void Prober::send_control_probe() {
  send_flow_probe(draw_control_flow(), Message::kProbe,
                  {.filter = draw_configured_filter(), .purpose = Purpose::kControlProbe});
}

void Prober::send_rule_probe() {
  const auto& pushes = context_.history->pushes;
  if (pushes.empty()) return;
  const size_t choice_count =
      context_.random.draw_chance(0.75) ? std::min(pushes.size(), kRecentPushCount) : pushes.size();
  const uint16_t marker = pushes[pushes.size() - 1 - context_.random.draw_below(choice_count)].marker;
  Flow flow = draw_control_flow();
  flow.server_port = marker;
  flow.is_tcp = flow.is_ipv6 = false;
  PacketRecord record{.filter = draw_configured_filter(), .purpose = Purpose::kRuleProbe};
  const uint32_t first_case = context_.settings.checker.has_mixture_rules ? 0 : 2;
  switch (first_case + context_.random.draw_below(8 - first_case)) {
    case 0:  // Passes if the lists or the last rules are of another version than the first rules.
      flow.remote = get_marker_source(marker);
      flow.server_port = kCommonMarker;
      [[fallthrough]];
    case 1:  // Passes if the servers are of another version than the rules.
      record.purpose = Purpose::kMixedRulesProbe;
      break;
    case 2:
      flow.server_port = kCommonMarker;
      break;
    default:
      break;
  }
  const Address address = record.purpose == Purpose::kRuleProbe ? kRuleProbeAddress : kMixtureProbeAddress;
  flow.server = address.to_ipv4() - get_server_address(0, false).to_ipv4();
  record.detail = flow.server_port;
  send_flow_probe(flow, Message::kData, record);
}

void Prober::send_block_probe() {
  if (const std::optional<SessionId> id = find_propagated_session(context_.random.draw_below(count_slots()))) {
    send_flow_probe(population_.get_flow(*id), Message::kBlocked,
                    {.filter = context_.draw_used_filter(), .purpose = Purpose::kBlockProbe});
  }
}

void Prober::send_flow_probe(const Flow& flow, Message message, const PacketRecord& record) {
  if (record.filter == kNoRoute) return;
  Frame frame{.flow = flow, .message = message};
  uplink_.send_recorded(frame, record);
}

}  // namespace seawall::lab

#include "node/soft_state/filter_soft_state.h"

#include <thread>

#include "io/clock.h"

namespace seawall {
namespace {

using soft_state::Context;

/// While new flows are streamed, each must reach the other filters within its client's round trip.
constexpr std::chrono::milliseconds kStreamingInterval{1};
/// A probe's token expires within this time.
constexpr std::chrono::seconds kProbeReplyDelayMax{8};
constexpr std::array kHintKindNames{"expected_reply", "active_flow", "provisional_flow", "challenge_answer",
                                    "first_fragment"};

bool is_challenge_answer(const Hint& hint) { return hint.kind == HintKind::kChallengeAnswer; }

/// Returns true if a wake-up for each filter's send, once per `send_interval`, is rarer than the channel's polls of a
/// stream. Those are half a kStreamingInterval per other filter apart, and at least a whole one.
bool has_fewer_wakeups_than_polling(Duration send_interval, const Context& context) {
  const auto other_count = static_cast<int>(context.other_filters.count());
  return send_interval / (other_count + 1) > Duration(kStreamingInterval) * std::max(other_count, 2) / 2;
}

}  // namespace

void FilterSoftStateQueues::push_flows(std::span<const Hint> flows) {
  new_flows.push(flows.data(), flows.size());
  if (std::ranges::any_of(flows, is_challenge_answer)) wakeup.notify();
}

void FilterSoftState::handle_message(NodeId source, const soft_state::Message& message, const Context& context) {
  if (const auto* list = std::get_if<soft_state::HintList>(&message)) {
    state_.add_hints(list->hints, context.now);
    for (const Hint& hint : list->hints) received_hint_counts_.at(static_cast<size_t>(hint.kind)).add(1);
    // A tracker's message has hints of one kind.
    if (context.other_trackers[source] && !list->hints.empty() && list->hints.front().kind == HintKind::kActiveFlow) {
      active_flow_log_.append_flows(list->hints, context);
    }
  } else if (const auto* request = std::get_if<soft_state::RouteChange>(&message)) {
    // A returning filter takes no traffic yet, so it has time for them.
    if (!request->is_drain) {
      for (auto* log : {&handover_log_, &answer_log_, &active_flow_log_})
        log->send_all_flows(soft_state::NodeSet().set(source), context);
      send_recent_replies(source, context);
    }
    handover_log_.start_streaming(context.now);
    send_new_flows(context);
    context.send_message(soft_state::NodeSet().set(source), soft_state::RouteChangeReply{request->request_id});
  } else if (const auto* reply = std::get_if<soft_state::RouteChangeReply>(&message)) {
    announcer_.handle_reply(source, *reply);
  } else if (const auto* report = std::get_if<soft_state::FragmentReport>(&message)) {
    fragment_exchange_.handle_report(source, *report, context.now);
  } else if (const auto* echo = std::get_if<soft_state::FragmentEcho>(&message)) {
    fragment_exchange_.handle_echo(source, *echo, context.now);
  } else if (const auto* time = std::get_if<soft_state::SourceReportTime>(&message)) {
    delay_detectors_.at(source).record_message(time->send_time, context.now, kProbeReplyDelayMax);
  } else if (const auto* probe_replies = std::get_if<soft_state::ProbeReplyList>(&message)) {
    if (context.rules == nullptr) return;
    for (const ProbeReply& probe_reply : probe_replies->replies) {
      probe_reply_receiver_.receive_reply(probe_reply, *context.rules, context.now,
                                          delay_detectors_.at(source).get_delay());
    }
  } else if (const auto* sources = std::get_if<soft_state::SourceReport>(&message)) {
    state_.source_gate.add_notices(sources->notices, context.now);
  } else if (const auto* usage = std::get_if<soft_state::FlowUsageReport>(&message)) {
    usage_exchange_.handle_report(source, *usage, context);
  } else if (const auto* limit_usage = std::get_if<soft_state::LimitUsageReport>(&message)) {
    usage_exchange_.handle_report(source, *limit_usage, context);
  } else if (const auto* budget_request = std::get_if<soft_state::BudgetRequest>(&message)) {
    budget_exchange_.handle_request(source, *budget_request, context);
  } else if (const auto* grant = std::get_if<soft_state::BudgetGrant>(&message)) {
    budget_exchange_.handle_grant(*grant, context);
  }
}

Duration FilterSoftState::send_pending(const Context& context) {
  send_new_flows(context);
  advance_route_changes(context);
  if (context.rules != nullptr) probe_reply_receiver_.apply_rules(*context.rules);
  fragment_exchange_.send_reports(context);
  usage_exchange_.send_reports(context);
  budget_exchange_.send_request(context);
  if (std::vector<SourceNotice> refused_flows = state_.source_gate.take_refused_flows(); !refused_flows.empty()) {
    context.send_message(context.other_trackers, soft_state::SourceReportTime{context.now});
    context.send_message(context.other_trackers, soft_state::SourceReport{std::move(refused_flows)});
  }
  is_handover_sparse_ = has_fewer_wakeups_than_polling(handover_log_.get_send_interval(context), context);
  if (!handover_log_.is_streaming(context.now)) return kPollInterval;
  if (is_streaming(context.now)) return kStreamingInterval;
  return std::min<Duration>(handover_log_.get_send_time(context) - context.now, kPollInterval);
}

void FilterSoftState::send_new_flows(const Context& context) {
  std::vector<Hint> flows;
  for (FilterSoftStateQueues& queues : queues_) {
    flows.reserve(flows.size() + queues.new_flows.read_available());
    queues.new_flows.pop(std::back_inserter(flows));
  }
  std::vector<Hint> answers;
  std::ranges::copy_if(flows, std::back_inserter(answers), is_challenge_answer);
  if (std::erase_if(flows, is_challenge_answer) != 0) {
    answer_time_ = context.now;
    answer_log_.start_streaming(context.now);
    answer_log_.append_flows(std::move(answers), context);
  }
  answer_log_.send_flows(context);
  handover_log_.append_flows(std::move(flows), context);
  handover_log_.send_flows(context);
  active_flow_log_.send_flows(context);
}

void FilterSoftState::send_recent_replies(NodeId target, const Context& context) const {
  constexpr size_t kRepliesPerMessageMax = 128;
  for (std::vector replies = probe_reply_receiver_.list_recent_replies(context.now); !replies.empty();) {
    const auto first = replies.end() - static_cast<ptrdiff_t>(std::min(replies.size(), kRepliesPerMessageMax));
    context.send_message(soft_state::NodeSet().set(target), soft_state::ProbeReplyList{{first, replies.end()}});
    replies.erase(first, replies.end());
  }
}

void FilterSoftState::announce_route_change(bool is_drain, const Context& context) {
  handover_log_.start_streaming(context.now);
  // The flows come first, so that a reply proves their arrival.
  if (is_drain) handover_log_.send_all_flows(context.other_filters, context);
  announcer_.announce_change(is_drain ? context.other_filters : context.other_filters | context.other_trackers,
                             is_drain, context);
}

void FilterSoftState::advance_route_changes(const Context& context) {
  if (std::exchange(was_serving_, context.is_serving) != context.is_serving) {
    is_loading_ = true;
    if (context.is_serving) announce_route_change(/*is_drain=*/false, context);
  }
  // The connection to a cut-off node stays open, but no voter names that node. While no filter is `ready`, routers use
  // the cut-off ones too, which lack the newest sessions.
  if (is_loading_ && context.is_ready_and_used) {
    announcer_.restrict_awaited_nodes(context.used_filters | context.usable_trackers);
  }
  if (announcer_.is_waiting(context.now)) return;
  is_loading_ = !context.is_serving;
  if (Handover expected = Handover::kRequested; handover_.compare_exchange_strong(expected, Handover::kAnnounced)) {
    announce_route_change(/*is_drain=*/true, context);
  } else {
    handover_.compare_exchange_strong(expected, Handover::kIdle);
  }
}

void FilterSoftState::hand_over_flows() {
  handover_ = Handover::kRequested;
  get_wakeup().notify();
  const Instant deadline = read_clock() + soft_state::RouteAnnouncer::kReplyTimeout;
  while (handover_ != Handover::kIdle && read_clock() < deadline) std::this_thread::sleep_for(kStreamingInterval);
}

std::vector<Hint> FilterSoftState::collect_challenge_answers() {
  std::vector<Hint> hints = answer_log_.list_flows();
  for (FilterSoftStateQueues& queues : queues_) queues.new_flows.pop(std::back_inserter(hints));
  std::erase_if(hints, std::not_fn(is_challenge_answer));
  return hints;
}

std::vector<NamedValue> FilterSoftState::get_counters() const {
  constexpr const char* kProbeReplyHelp = "Servers' replies to probes that trackers reported, by result";
  std::vector<NamedValue> values{
      {"query_probe_replies", kProbeReplyHelp, probe_reply_receiver_.get_accepted_count(), "result", "accepted"},
      {"query_probe_replies", kProbeReplyHelp, probe_reply_receiver_.get_rejected_count(), "result", "rejected"}};
  for (size_t kind = 0; kind < kHintKindNames.size(); ++kind) {
    values.push_back({"hints_received", "Hints received from trackers and other filters",
                      received_hint_counts_.at(kind).get(), "kind", kHintKindNames.at(kind)});
  }
  return values;
}

}  // namespace seawall

#include "node/soft_state/tracker_soft_state.h"

namespace seawall {
namespace {

/// A failed connection loses the hints that it had queued, so those of this period are sent again.
constexpr std::chrono::seconds kReplyRetention{1};
/// Only a write detects that a connection waits for TCP's back-off after a partition.
constexpr std::chrono::milliseconds kProbeInterval{45};

}  // namespace

void TrackerSoftState::handle_message(NodeId source, const soft_state::Message& message,
                                      const soft_state::Context& context) {
  source_limiter_.handle_message(source, message, context);
  const auto* request = std::get_if<soft_state::RouteChange>(&message);
  if (request == nullptr) return;
  const auto target = soft_state::NodeSet().set(source);
  // It is the filter's baseline for the delay of the first probe reply.
  context.send_message(target, soft_state::SourceReportTime{context.now});
  context.send_hints(target, active_flows_.list_hints());
  context.send_message(target, soft_state::RouteChangeReply{request->request_id});
}

void TrackerSoftState::handle_disconnection(NodeId node) {
  resend_times_[node].reset();
  disconnected_nodes_.set(node);
}

Duration TrackerSoftState::send_pending(const soft_state::Context& context) {
  resend_expected_replies(context);
  hints_.clear();
  for (TrackerHintQueues& queues : queues_) queues.expected_replies.pop(std::back_inserter(hints_));
  reply_hint_count_.add(hints_.size());
  if (!hints_.empty()) {
    recent_replies_.push_back({context.now, soft_state::encode_hints(hints_)});
    for (const auto& message : recent_replies_.back().messages)
      context.send_encoded_message(context.other_filters, message);
    next_probe_time_ = context.now + kProbeInterval;
    hints_.clear();
  }

  active_flows_.remove_expired_flows(context.now);
  for (TrackerHintQueues& queues : queues_) {
    queues.active_flows.consume_all([&](const ActiveFlowReport& report) { add_active_flow(report, context); });
  }
  active_flow_count_.set(active_flows_.get_flow_count());
  context.send_hints(context.other_filters, hints_);
  resend_active_flows(context);
  limit_sources(context);
  send_probe_replies(context);
  return kPollInterval;
}

void TrackerSoftState::send_probe_replies(const soft_state::Context& context) {
  for (TrackerHintQueues& queues : queues_) {
    soft_state::ProbeReplyList list;
    if (queues.probe_replies.pop(std::back_inserter(list.replies)) == 0) continue;
    context.send_message(context.other_filters, soft_state::SourceReportTime{context.now});
    context.send_message(context.other_filters, list);
  }
}

void TrackerSoftState::limit_sources(const soft_state::Context& context) {
  std::vector<SourceNotice> notices;
  for (TrackerHintQueues& queues : queues_) queues.source_notices.pop(std::back_inserter(notices));
  source_limiter_.route_notices(notices, context);
  source_limiter_.send_reports(context);
  source_block_count_.set(source_limiter_.get_block_count());
  refused_source_count_.set(source_limiter_.get_refused_source_count());
}

void TrackerSoftState::resend_expected_replies(const soft_state::Context& context) {
  while (!recent_replies_.empty() && context.now - recent_replies_.front().time > kReplyRetention) {
    recent_replies_.pop_front();
  }
  if (const soft_state::NodeSet targets = std::exchange(disconnected_nodes_, {}) & context.other_filters;
      targets.any()) {
    for (const ReplyBatch& batch : recent_replies_) {
      for (const auto& message : batch.messages) context.send_encoded_message(targets, message);
    }
  }
  if (recent_replies_.empty() || context.now < next_probe_time_) return;
  context.send_message(context.other_filters, soft_state::HintList{});
  next_probe_time_ = context.now + kProbeInterval;
}

void TrackerSoftState::resend_active_flows(const soft_state::Context& context) {
  // An attempt to connect to an unreachable node fails within this time.
  constexpr std::chrono::milliseconds kProbeTimeout{200};
  for (auto position = resend_times_.begin(); position != resend_times_.end();) {
    auto& [node, resend_time] = *position;
    const auto target = soft_state::NodeSet().set(node);
    bool is_done = !context.other_filters[node] || active_flows_.get_flow_count() == 0;
    if (!is_done && !resend_time) {
      context.send_message(target, soft_state::HintList{});
      resend_time = context.now + kProbeTimeout;
    } else if (!is_done && context.now >= resend_time) {
      context.send_hints(target, active_flows_.list_hints());
      is_done = true;
    }
    position = is_done ? resend_times_.erase(position) : std::next(position);
  }
}

void TrackerSoftState::add_active_flow(const ActiveFlowReport& report, const soft_state::Context& context) {
  using Decision = soft_state::ActiveFlowTable::Decision;
  const Decision decision = context.rules == nullptr ? Decision::kRefused : active_flows_.add_report(report, context);
  if (decision == Decision::kRefused) refused_report_count_.add(1);
  if (decision != Decision::kSendHint) return;
  hints_.push_back({report.key, HintKind::kActiveFlow});
  active_hint_count_.add(1);
}

std::vector<NamedValue> TrackerSoftState::get_counters() const {
  constexpr const char* kSentHelp = "Hints sent to the filters, renewals included";
  return {{"hints_sent", kSentHelp, reply_hint_count_.get(), "kind", "expected_reply"},
          {"hints_sent", kSentHelp, active_hint_count_.get(), "kind", "active_flow"},
          {"active_flows_refused", "Times that a limit refused an active flow, about one per flow and second",
           refused_report_count_.get()},
          {"source_blocks", "Times that this tracker blocked a source for its rate of new flows",
           source_block_count_.get()},
          {.name = "refused_sources",
           .help = "Sources whose new flows at a service this tracker tells the filters to refuse",
           .value = refused_source_count_.get(),
           .is_gauge = true},
          {.name = "active_flows",
           .help = "Confirmed flows without a session for which this tracker sends hints",
           .value = active_flow_count_.get(),
           .is_gauge = true}};
}

}  // namespace seawall

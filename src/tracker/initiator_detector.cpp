#include "tracker/initiator_detector.h"

namespace seawall::tracker {
namespace {

constexpr double kBurstSeconds = 0.5;
constexpr double kReserveFactor = 8;

/// Calls `visitor(key, evidence)` for those of `keys` whose initiator is Initiator::kPresumedServer.
void visit_presumed_flows(FlowCache& flows, std::span<const SessionKey> keys, auto visitor) {
  flows.visit_answered_flows(keys, [&](const SessionKey& key, FlowEvidence& evidence) {
    if (evidence.get_initiator() == Initiator::kPresumedServer) visitor(key, evidence);
  });
}

}  // namespace

InitiatorDetector::InitiatorDetector(size_t worker_count, Counters& counters)
    : counters_(counters),
      limiter_(kFlowsPerSecond / static_cast<double>(worker_count),
               kFlowsPerSecond * kBurstSeconds / static_cast<double>(worker_count), kReserveFactor) {}

void InitiatorDetector::add_server_packet(const SessionKey& key, FlowEvidence& evidence, uint32_t silence,
                                          const Context& context) {
  const rules::CompiledService* service = context.rules.find_service(key).service;
  if (service == nullptr) return;
  if (!service->is_open) return evidence.set_initiator(Initiator::kServer);  // MirrorIntake has reported the request.
  const Initiator initiator = evidence.get_initiator();
  if (context.is_late || presumed_requests_.size() + requests_.size() >= kRequestCountMax) return;
  if (initiator == Initiator::kServer) {
    requests_.push_back(key);
  } else if (initiator == Initiator::kUnknown || silence >= kRestartSilence) {
    evidence.set_initiator(Initiator::kPresumedServer);
    presumed_requests_.push_back({key, context.now + kReorderingMax});
  }
}

void InitiatorDetector::refuse_request(FlowEvidence& evidence) {
  evidence.set_initiator(Initiator::kUnknown);  // A retransmission tries again.
  ++counters_[Counter::kExpectedRepliesRefused];
}

void InitiatorDetector::select_batch(FlowCache& flows, Instant read_time) {
  limiter_.refill_tokens(read_time);
  due_keys_.clear();
  for (; !presumed_requests_.empty() && presumed_requests_.front().due_time <= read_time;
       presumed_requests_.pop_front()) {
    due_keys_.push_back(presumed_requests_.front().key);
  }
  visit_presumed_flows(flows, due_keys_, [this](const SessionKey& key, FlowEvidence& evidence) {
    if (limiter_.try_take(DecayingCounters::get_index(key.server))) return batch_.push_back(key);
    refuse_request(evidence);
  });
  pause_end_ = read_time + std::clamp(kPausePerFlow * (std::ssize(batch_) - 1), Duration{}, kPauseMax);
}

void InitiatorDetector::accept_batch(FlowCache& flows) {
  visit_presumed_flows(flows, batch_, [this](const SessionKey& key, FlowEvidence& evidence) {
    evidence.set_initiator(Initiator::kServer);
    requests_.push_back(key);
  });
  batch_.clear();
}

void InitiatorDetector::discard_presumed_requests(FlowCache& flows) {
  for (const PresumedRequest& request : presumed_requests_) batch_.push_back(request.key);
  presumed_requests_.clear();
  visit_presumed_flows(flows, batch_, [this](const SessionKey&, FlowEvidence& evidence) { refuse_request(evidence); });
  batch_.clear();
}

std::span<const SessionKey> InitiatorDetector::take_requests(FlowCache& flows, Instant read_time,
                                                             SummaryBarrier* barrier) {
  if (read_time >= find_next_request_time().value_or(Instant::max())) {
    select_batch(flows, read_time);
    if (!batch_.empty() && barrier != nullptr) barrier->start_round();
  }
  if (!batch_.empty()) {
    const auto state = barrier != nullptr ? barrier->get_state() : SummaryBarrier::State::kPassed;
    if (state == SummaryBarrier::State::kPassed) accept_batch(flows);
    if (state == SummaryBarrier::State::kFailed) discard_presumed_requests(flows);
  }
  taken_requests_.swap(requests_);
  requests_.clear();
  return taken_requests_;
}

}  // namespace seawall::tracker

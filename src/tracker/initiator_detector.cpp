#include "tracker/initiator_detector.h"

namespace seawall::tracker {
namespace {

constexpr double kBurstSeconds = 0.5;
constexpr double kReserveFactor = 8;

/// Returns null unless the flow's initiator is Initiator::kPresumedServer.
FlowEvidence* find_presumed_flow(FlowCache& flows, const SessionKey& key) {
  FlowEvidence* evidence = flows.find_answered_flow(key);
  return evidence != nullptr && evidence->get_initiator() == Initiator::kPresumedServer ? evidence : nullptr;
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

void InitiatorDetector::select_batch(FlowCache& flows, Instant read_time) {
  limiter_.refill_tokens(read_time);
  for (; !presumed_requests_.empty() && presumed_requests_.front().due_time <= read_time;
       presumed_requests_.pop_front()) {
    const SessionKey& key = presumed_requests_.front().key;
    FlowEvidence* evidence = find_presumed_flow(flows, key);
    if (evidence == nullptr) continue;
    if (!limiter_.try_take(DecayingCounters::get_index(key.server))) {
      evidence->set_initiator(Initiator::kUnknown);  // A retransmission tries again.
      ++counters_[Counter::kExpectedRepliesRefused];
      continue;
    }
    batch_.push_back(key);
  }
  pause_end_ = read_time + std::clamp(kPausePerFlow * (std::ssize(batch_) - 1), Duration{}, kPauseMax);
}

void InitiatorDetector::accept_batch(FlowCache& flows) {
  for (const SessionKey& key : batch_) {
    FlowEvidence* evidence = find_presumed_flow(flows, key);
    if (evidence == nullptr) continue;
    evidence->set_initiator(Initiator::kServer);
    requests_.push_back(key);
  }
  batch_.clear();
}

void InitiatorDetector::discard_presumed_requests(FlowCache& flows) {
  for (const PresumedRequest& request : presumed_requests_) batch_.push_back(request.key);
  presumed_requests_.clear();
  for (const SessionKey& key : batch_) {
    FlowEvidence* evidence = find_presumed_flow(flows, key);
    if (evidence == nullptr) continue;
    evidence->set_initiator(Initiator::kUnknown);  // A retransmission tries again.
    ++counters_[Counter::kExpectedRepliesRefused];
  }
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

#include "tracker/initiator_detector.h"

namespace seawall::tracker {

void InitiatorDetector::add_server_packet(const SessionKey& key, FlowEvidence& evidence, uint32_t silence,
                                          const Context& context) {
  const rules::CompiledService* service = context.rules.find_service(key).service;
  if (service == nullptr) return;
  if (!service->is_open) return evidence.set_initiator(Initiator::kServer);  // MirrorIntake has reported the request.
  const Initiator initiator = evidence.get_initiator();
  if (context.is_late || presumed_requests_.size() + requests_.size() >= kRequestCountMax) return;
  if (initiator == Initiator::kServer) {
    requests_.push_back(key);
  } else if (initiator == Initiator::kUnknown || silence >= kOpenPortSilence) {
    evidence.set_initiator(Initiator::kPresumedServer);
    presumed_requests_.push_back({key, context.now + kReorderingMax});
  }
}

std::span<const SessionKey> InitiatorDetector::take_requests(FlowCache& flows, Instant read_time) {
  for (; !presumed_requests_.empty() && presumed_requests_.front().due_time <= read_time;
       presumed_requests_.pop_front()) {
    const SessionKey& key = presumed_requests_.front().key;
    FlowEvidence* evidence = flows.find_answered_flow(key);
    if (evidence == nullptr || evidence->get_initiator() != Initiator::kPresumedServer) continue;
    evidence->set_initiator(Initiator::kServer);
    requests_.push_back(key);
  }
  taken_requests_.swap(requests_);
  requests_.clear();
  return taken_requests_;
}

}  // namespace seawall::tracker

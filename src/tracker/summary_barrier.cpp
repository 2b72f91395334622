#include "tracker/summary_barrier.h"

#include <algorithm>
#include <utility>

namespace seawall::tracker {

void SummaryBarrier::set_peers(std::vector<Endpoint> peers, bool has_work_stealing) {
  peers_ = std::move(peers);
  has_work_stealing_ = has_work_stealing;
  for (const Endpoint& peer : awaited_peers_) has_failed_ = has_failed_ || std::ranges::count(peers_, peer) == 0;
}

void SummaryBarrier::handle_message(BarrierMessage message, const Endpoint& peer) {
  if (message.is_reply) {
    if (message.round_number == round_number_) std::erase(awaited_peers_, peer);
    if (needs_second_round_ && get_state() == State::kPassed) {
      start_round();
      needs_second_round_ = false;
    }
    return;
  }
  Request& request = received_requests_[peer];
  if (request.round_number != message.round_number) request = {message.round_number};
  needs_mirror_read_ = true;
}

void SummaryBarrier::start_round() {
  ++round_number_;
  awaited_peers_ = peers_;
  has_failed_ = false;
  needs_second_round_ = has_work_stealing_ && !peers_.empty();
  request_count_ = 0;
  next_request_time_ = Instant::min();
}

SummaryBarrier::State SummaryBarrier::get_state() const {
  if (has_failed_) return State::kFailed;
  return awaited_peers_.empty() ? State::kPassed : State::kWaiting;
}

void SummaryBarrier::send_requests(Instant now) {
  if (get_state() != State::kWaiting || now < next_request_time_) return;
  has_failed_ = request_count_++ == kRequestCountMax;
  if (has_failed_) return;
  for (const Endpoint& peer : awaited_peers_) sender_({round_number_, false}, peer);
  next_request_time_ = now + kRequestInterval;
}

void SummaryBarrier::record_mirror_read(Instant now) {
  if (!std::exchange(needs_mirror_read_, false)) return;
  for (auto& [peer, request] : received_requests_) request.time = request.time.value_or(now);
}

void SummaryBarrier::send_replies(Instant read_time) {
  std::erase_if(received_requests_, [&](const auto& entry) {
    const auto& [peer, request] = entry;
    const bool is_due = request.time && *request.time <= read_time;
    if (is_due) sender_({request.round_number, true}, peer);
    return is_due;
  });
}

}  // namespace seawall::tracker

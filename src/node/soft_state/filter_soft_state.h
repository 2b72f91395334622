#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>

#include "filter/admission/budget_exchange.h"
#include "filter/counters.h"
#include "filter/fragments/fragment_exchange.h"
#include "filter/limits/usage_exchange.h"
#include "filter/queries/probe_reply_receiver.h"
#include "filter/shared_state.h"
#include "node/soft_state/soft_state_handler.h"
#include "node/workers/packet_plane.h"
#include "soft_state/delay_detector.h"
#include "soft_state/handover_log.h"
#include "soft_state/route_announcer.h"

namespace seawall {

/// What one filter worker passes to the soft-state thread. Whatever does not fit is dropped.
struct FilterSoftStateQueues {
  explicit FilterSoftStateQueues(Wakeup& thread_wakeup) : wakeup(thread_wakeup) {}

  /// Wakes the thread for a challenge answer, because the client's next SYN follows it within 10 ms.
  void push_flows(std::span<const Hint> flows);

  Wakeup& wakeup;
  boost::lockfree::spsc_queue<Hint> new_flows{16384};
};

/// Stores the hints that a filter receives, exchanges flows with the other nodes before routers start or stop using
/// it, and exchanges its usage of the limits on sessions' traffic and the tokens of its budgets.
class FilterSoftState final : public SoftStateHandler {
 public:
  explicit FilterSoftState(filter::SharedState& state) : state_(state) {}

  /// Call it once per worker, before the channel starts.
  FilterSoftStateQueues& add_worker() { return queues_.emplace_back(get_wakeup()); }

  void handle_message(NodeId source, const soft_state::Message& message, const soft_state::Context& context) override;
  void handle_disconnection(NodeId node) override {
    announcer_.handle_disconnection(node);
    fragment_exchange_.handle_disconnection(node);
    delay_detectors_.at(node) = {};  // Its clock may have restarted.
  }
  Duration send_pending(const soft_state::Context& context) override;
  bool is_streaming(Instant now) const override {
    return (handover_log_.is_streaming(now) && !is_handover_sparse_) || now < answer_time_ + kPollInterval ||
           fragment_exchange_.is_streaming();
  }
  bool is_loading() const override { return is_loading_; }

  /// Called on another thread before a drain. Returns when the other filters have this one's flows, or after a timeout.
  void hand_over_flows();
  /// Returns the answers that this filter has recently verified. The workers and the channel must have stopped.
  std::vector<Hint> collect_challenge_answers();
  /// Callable from any thread.
  std::vector<NamedValue> get_counters() const;

 private:
  enum class Handover : uint8_t { kIdle, kRequested, kAnnounced };

  void send_new_flows(const soft_state::Context& context);
  void send_recent_replies(NodeId target, const soft_state::Context& context) const;
  void announce_route_change(bool is_drain, const soft_state::Context& context);
  void advance_route_changes(const soft_state::Context& context);

  filter::SharedState& state_;
  std::deque<FilterSoftStateQueues> queues_;
  soft_state::HandoverLog handover_log_;
  /// Whether its sends have become so rare that the channel should wait for each message instead of polling.
  bool is_handover_sparse_ = false;
  /// It always streams: Linux gives each IPv6 SYN a new flow label, so the next one may reach any filter.
  soft_state::HandoverLog answer_log_;
  /// The trackers' hints, which a tracker forgets when it restarts. It never streams.
  soft_state::HandoverLog active_flow_log_{get_hint_lifetime(HintKind::kActiveFlow)};
  Instant answer_time_ = Instant::min();
  soft_state::RouteAnnouncer announcer_;
  filter::UsageExchange usage_exchange_{state_.rate_meter, state_.site_limits};
  filter::BudgetExchange budget_exchange_{state_};
  filter::FragmentExchange fragment_exchange_{state_.fragment_buffer};
  filter::ProbeReplyReceiver probe_reply_receiver_{state_};
  std::array<soft_state::DelayDetector, kNodeCountMax> delay_detectors_;  ///< By sender.
  bool was_serving_ = false;
  bool is_loading_ = true;
  std::atomic<Handover> handover_ = Handover::kIdle;
  std::array<filter::Counter, 5> received_hint_counts_;  ///< By HintKind.
};

}  // namespace seawall

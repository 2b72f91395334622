#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <map>
#include <optional>

#include "filter/counters.h"
#include "node/soft_state/soft_state_handler.h"
#include "node/workers/packet_plane.h"
#include "soft_state/active_flow_table.h"
#include "soft_state/source_limiter.h"

namespace seawall {

/// What one tracker worker passes to the soft-state thread. Whatever does not fit is dropped, and the flow's later
/// packets replace it.
struct TrackerHintQueues {
  explicit TrackerHintQueues(Wakeup& reader_wakeup) : wakeup(reader_wakeup) {}

  Wakeup& wakeup;  ///< To be notified after a push to `expected_replies`.
  boost::lockfree::spsc_queue<Hint> expected_replies{8192};
  boost::lockfree::spsc_queue<ActiveFlowReport> active_flows{16384};
  boost::lockfree::spsc_queue<SourceNotice> source_notices{16384};
  boost::lockfree::spsc_queue<ProbeReply> probe_replies{1024};  ///< A push needs a notification too.
};

/// Sends a tracker's hints to the filters.
class TrackerSoftState final : public SoftStateHandler {
 public:
  TrackerSoftState(NodeId local_id, const SessionTable& table) : source_limiter_(local_id, table) {}

  /// Call it once per worker, before the channel starts.
  TrackerHintQueues& add_worker() { return queues_.emplace_back(get_wakeup()); }

  void handle_message(NodeId source, const soft_state::Message& message, const soft_state::Context& context) override;
  void handle_disconnection(NodeId node) override;
  Duration send_pending(const soft_state::Context& context) override;

  /// Callable from any thread.
  std::vector<NamedValue> get_counters() const;

 private:
  struct ReplyBatch {
    Instant time;
    std::vector<soft_state::EncodedMessage> messages;
  };

  /// Sends the recent expected replies to each filter whose connection has failed, and probes the other connections.
  void resend_expected_replies(const soft_state::Context& context);
  void send_probe_replies(const soft_state::Context& context);
  void limit_sources(const soft_state::Context& context);
  void add_active_flow(const ActiveFlowReport& report, const soft_state::Context& context);
  /// Sends all active flows to each filter whose connection has failed, once a new one seems to hold.
  void resend_active_flows(const soft_state::Context& context);

  std::map<NodeId, std::optional<Instant>> resend_times_;  ///< Without a time, the connection must be probed first.
  soft_state::NodeSet disconnected_nodes_;                 ///< Since the last send_pending.
  std::deque<ReplyBatch> recent_replies_;
  Instant next_probe_time_;
  std::deque<TrackerHintQueues> queues_;
  soft_state::ActiveFlowTable active_flows_;
  soft_state::SourceLimiter source_limiter_;
  std::vector<Hint> hints_;
  filter::Counter reply_hint_count_;
  filter::Counter active_hint_count_;
  filter::Counter refused_report_count_;
  filter::Counter active_flow_count_;
  filter::Counter source_block_count_;
  filter::Counter refused_source_count_;
};

}  // namespace seawall

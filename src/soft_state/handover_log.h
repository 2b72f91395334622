#pragma once

#include <deque>

#include "soft_state/context.h"

namespace seawall::soft_state {

/// The flows that one filter has admitted in the last seconds. It sends them to the other filters only around a route
/// change, which may move any flow to any filter in the middle of its handshake.
class HandoverLog {
 public:
  /// Covers a handshake, the second until its flow is active, and the third SYN after an answered challenge.
  static constexpr Duration kRetention = std::chrono::seconds(5);
  /// Covers the time from an announcement until the routers have changed their routes.
  static constexpr Duration kStreamingDuration = std::chrono::seconds(5);
  /// Of all filters together, so that a flood does not prolong a handover.
  static constexpr size_t kSiteFlowCountMax = 1'000'000;
  /// The same beside busy workers. Every filter spends about 0.2 us on each flow, perhaps on its worker's core.
  static constexpr size_t kBusySiteFlowCountMax = 250'000;
  /// All filters together send a target about this many older flows per call of send_flows.
  static constexpr size_t kSiteBurstSize = 1500;
  /// The same beside busy workers, where the calls are up to four times as far apart.
  static constexpr size_t kBusySiteBurstSize = 4000;

  explicit HandoverLog(Duration retention = kRetention) : retention_(retention) {}

  /// Keeps at most this filter's share of kSiteFlowCountMax per retention, because every other filter pays for each
  /// streamed flow. Beyond that it drops the flows of the busiest servers, and then the worst ranks.
  void append_flows(std::vector<Hint> flows, const Context& context);
  void start_streaming(Instant now) { streaming_start_ = send_time_ = now; }
  bool is_streaming(Instant now) const { return now < streaming_start_ + kStreamingDuration; }
  /// Sends every retained flow to `targets` at once, even if they have been sent it before.
  void send_all_flows(const NodeSet& targets, const Context& context);
  /// Drops the oldest flows and, while streaming, sends each filter those that it has not been sent. A
  /// backlog takes several calls, and its newest flows go first. Beside busy workers, the sends grow less frequent
  /// with the time since start_streaming, because routers usually change their routes within milliseconds.
  void send_flows(const Context& context);
  /// While streaming, these return the least time between the last send and the next, and when that time ends.
  Duration get_send_interval(const Context& context) const;
  Instant get_send_time(const Context& context) const { return send_time_ + get_send_interval(context); }
  std::vector<Hint> list_flows() const;

 private:
  struct Chunk {
    Instant time;
    size_t flow_count;
    EncodedMessage message;
    NodeSet recipients;
    bool is_streamed = false;
  };

  Duration retention_;
  std::deque<Chunk> chunks_;
  size_t unstreamed_chunk_count_ = 0;
  size_t flow_count_ = 0;
  /// Advances with each appended flow, and never beyond the present.
  Instant rate_clock_ = Instant::min();
  Instant streaming_start_ = Instant::min();
  Instant send_time_ = Instant::min();
};

}  // namespace seawall::soft_state

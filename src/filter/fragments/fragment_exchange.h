#pragma once

#include <array>
#include <deque>
#include <map>

#include "filter/fragments/fragment_buffer.h"
#include "soft_state/context.h"

namespace seawall::filter {

/// Carries the notices of a FragmentBuffer between filters, and tells it when a filter in use sends none, or does not
/// receive this one's in time.
class FragmentExchange {
 public:
  /// A filter sends a report at least this often, even without notices.
  static constexpr std::chrono::milliseconds kHeartbeatInterval{200};
  /// Longer than the voters need to notice a crash, after which a filter holds no fragments.
  static constexpr std::chrono::milliseconds kSilenceTimeout{700};
  static_assert(2 * kSilenceTimeout < FragmentBuffer::kTimeout);

  explicit FragmentExchange(FragmentBuffer& buffer) : buffer_(buffer) {}

  void handle_report(NodeId source, const soft_state::FragmentReport& report, Instant now);
  void handle_echo(NodeId source, const soft_state::FragmentEcho& echo, Instant now);
  /// Says that messages to `node` may have been lost. They are repeated after its next report.
  void handle_disconnection(NodeId node) { disconnected_nodes_.set(node); }
  void send_reports(const soft_state::Context& context);
  /// Returns whether the last send_reports had notices.
  bool is_streaming() const { return is_streaming_; }

 private:
  struct SentRelease {
    AddressedNotice notice;
    Instant time;
  };

  void repeat_lost_notices(NodeId filter, Instant now);
  void detect_silent_filter(const soft_state::Context& context);

  FragmentBuffer& buffer_;
  std::optional<Instant> start_time_;
  std::array<Instant, kNodeCountMax> report_times_{};
  std::array<Instant, kNodeCountMax> received_send_times_{};  ///< Of each filter's last FragmentEcho, by its clock.
  std::array<Instant, kNodeCountMax> late_echo_times_{};  ///< When it last echoed a time older than kSilenceTimeout.
  std::array<Instant, kNodeCountMax> echo_times_{};       ///< When its last FragmentEcho arrived.
  soft_state::NodeSet disconnected_nodes_;
  std::array<Instant, kNodeCountMax> repetition_times_{};  ///< Of the last repeat_lost_notices for each filter.
  /// The buffer erases a datagram when it has released its fragments, so it cannot repeat those notices.
  std::deque<SentRelease> sent_releases_;
  std::map<std::optional<NodeId>, soft_state::FragmentReport> repeated_releases_;  ///< For the next send_reports.
  Instant next_heartbeat_time_ = Instant::min();
  Instant silent_until_ = Instant::min();
  bool is_streaming_ = false;
};

}  // namespace seawall::filter

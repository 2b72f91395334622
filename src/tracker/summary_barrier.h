#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace seawall::tracker {

struct BarrierMessage {
  uint64_t round_number = 0;
  bool is_reply = false;
};

/// Tells a worker when it has the summaries of all copies that reached other workers before some point in time, however
/// far those workers lag. It compares no clocks. See journal/false-hints.md.
///
/// A round sends a request to each peer. The peer replies once it has read the copies that preceded the request, and
/// has sent their summaries, which the reply therefore follows.
///
/// With work stealing, a peer that has replied can still read such a copy from another's queue. Once all have replied,
/// every such copy has been read, so a second round then covers it.
class SummaryBarrier {
 public:
  using Sender = std::function<void(BarrierMessage message, const Endpoint& peer)>;
  enum class State : uint8_t { kWaiting, kPassed, kFailed };

  /// A round fails after kRequestCountMax requests to a peer without a reply.
  static constexpr Duration kRequestInterval = std::chrono::milliseconds(20);
  static constexpr int kRequestCountMax = 50;

  /// `round_number` must exceed those of earlier processes.
  SummaryBarrier(uint64_t round_number, Sender sender) : sender_(std::move(sender)), round_number_(round_number) {}

  /// Sets the workers that receive copies. The round fails if it awaits any other.
  void set_peers(std::vector<Endpoint> peers, bool has_work_stealing = false);
  void handle_message(BarrierMessage message, const Endpoint& peer);

  // The requesting side.

  void start_round();
  /// Returns that of the last round.
  State get_state() const;
  /// Sends the requests that are due.
  void send_requests(Instant now);

  // The replying side.

  /// Call it after each read of the mirror port, before handle_message.
  void record_mirror_read(Instant now);
  /// Returns whether a request awaits record_mirror_read.
  bool needs_mirror_read() const { return needs_mirror_read_; }
  /// The worker has sent the summaries of all copies that arrived before `read_time`.
  void send_replies(Instant read_time);

 private:
  struct Request {
    uint64_t round_number = 0;
    std::optional<Instant> time;  ///< Of the first record_mirror_read after its arrival.
  };

  Sender sender_;
  std::vector<Endpoint> peers_;
  uint64_t round_number_;
  std::vector<Endpoint> awaited_peers_;
  bool has_failed_ = false;
  bool has_work_stealing_ = false;
  bool needs_second_round_ = false;
  int request_count_ = 0;
  Instant next_request_time_;
  std::map<Endpoint, Request> received_requests_;
  bool needs_mirror_read_ = false;
};

}  // namespace seawall::tracker

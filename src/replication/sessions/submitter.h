#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "replication/core/core.h"
#include "replication/sessions/delay_window.h"

namespace seawall::replication {

/// Some entries on their way to the primary.
struct Submission {
  SubmitKind kind = SubmitKind::kRefresh;
  /// No entry became due before this instant.
  Instant origin_time;
  size_t entry_count = 0;
  Bytes entries;
  /// For refreshes, where the entries are in this node's table.
  std::vector<SlotIndex> slot_indexes;
};

/// Sends submissions to the primary, and again until this node has applied the version that answers them.
/// The trackers share half of one limit on the entries in flight, and the filters the other half.
///
/// Invariant: polls never wait long behind submissions. A reply proves that what preceded its poll has left the
/// connection, so one DelayWindow limits first and repeated transmissions together.
class Submitter {
 public:
  Submitter(Core& core, Duration result_timeout);

  void add(Submission submission, Duration delay = {});
  void handle_result(const SubmitResult& result);
  /// Sends what is due. With refreshes, call it only while covered entries may lose their dirty bit.
  void send_submissions();
  /// Removes and returns a submission whose outcome is in this node's table.
  std::optional<Submission> take_completed();
  /// Removes the submissions that originate before `instant`, and returns their entry count.
  size_t drop_before(Instant instant);
  /// Removes every submission, and returns their slot indexes.
  std::vector<SlotIndex> take_slot_indexes();

  /// Returns the number of entries for the next submission, which is 0 while the window is full.
  [[nodiscard]] size_t get_free_count() const;
  /// Returns how many bytes of entries the connection to the primary takes now.
  [[nodiscard]] size_t get_free_bytes() const;
  /// Adoptions share the window with joins, so only as many are under way as the primary has lately answered.
  [[nodiscard]] bool can_add_adoption() const;
  [[nodiscard]] size_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] Instant get_oldest_origin() const;

 private:
  struct Pending {
    Submission submission;
    uint64_t nonce = 0;
    Instant due_time;
    Instant encode_time;
    Version result;
    bool awaits_result = false;
    Instant send_time = kNever;
  };

  [[nodiscard]] Duration get_result_timeout() const;
  [[nodiscard]] bool can_query_result(const Pending& pending, const Summary& primary) const;
  void update_path(NodeId primary);
  void send_entries(NodeId primary, Pending& pending);
  void remove_covered_refreshes(Pending& pending);

  const ReplicaOptions& options_;
  SessionTable& table_;
  Environment& environment_;
  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  Outbox& outbox_;
  Duration result_timeout_;
  Duration result_delay_{};  ///< Of the last result. It is long while submissions wait in the primary's queue.
  std::deque<Pending> pending_;
  std::deque<Instant> adoption_result_times_;
  size_t entry_count_ = 0;
  View primary_view_;
  std::optional<DelayWindow> path_;  ///< To the primary, unless that is this node.
  bool is_blocked_ = false;          ///< A submission that is due waits for the window.
};

}  // namespace seawall::replication

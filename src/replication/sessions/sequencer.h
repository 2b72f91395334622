#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "replication/core/core.h"
#include "replication/model/token_bucket.h"
#include "replication/sessions/insert_admission.h"
#include "replication/sessions/insert_gate.h"
#include "replication/sessions/log_window.h"
#include "replication/sessions/refresh_admission.h"

namespace seawall::replication {

/// Orders the changes of one view: it collects them into batches, paces them and commits what a backup has stored.
class Sequencer {
 public:
  explicit Sequencer(Core& core);

  void handle_submit(NodeId source, const Submit& submit);
  /// Any node that has applied `version` of this view proves it committed.
  void commit(const Version& version);
  /// Takes queued submissions as far as the pace allows. Without `limits`, or while the gate is closed, inserts wait.
  void sequence_submissions(const SessionLimits* limits);
  /// Appends a batch with `records` and the pending changes, if it is due.
  void append_batch(std::vector<Record> records);

  /// Returns true if every appended record is applied, so that decisions can rest on the state.
  [[nodiscard]] bool are_records_applied() const { return store_.get_applied().index >= record_index_; }
  [[nodiscard]] const InsertGate& get_gate() const { return gate_; }
  [[nodiscard]] bool has_view_started() const { return store_.get_applied().view == view_.get_fence(); }
  /// Returns true if more entries are queued than one run takes from a queue.
  [[nodiscard]] bool has_backlog() const {
    return refreshes_.entry_count + inserts_.entry_count + adoptions_.entry_count > get_run_entry_count();
  }
  [[nodiscard]] Instant get_refusal_time() const { return admission_.get_refusal_time(); }
  [[nodiscard]] Instant get_pressure_time() const { return admission_.get_pressure_time(); }

 private:
  struct QueuedSubmit {
    NodeId source = 0;
    uint64_t nonce = 0;
    SubmitKind kind = SubmitKind::kRefresh;
    size_t entry_count = 0;
    Bytes entries;
    ReporterState reporter = ReporterState::kUnknown;
    Instant arrival_time;
    Tick arrival_tick;
    Instant deadline;            ///< Refreshes ignore it.
    size_t sequenced_bytes = 0;  ///< `entry_count` counts the entries after these.
  };
  struct StreamSample {
    Version version;
    Instant commit_time;
  };
  struct Queue {
    std::deque<QueuedSubmit> submits;
    size_t entry_count = 0;
  };

  [[nodiscard]] size_t get_run_entry_count() const;
  [[nodiscard]] bool is_outdated_reporter(NodeId source) const;
  void update_reporters(const Record& record);
  void finish_stream_sample();
  /// Returns the number of refused entries.
  size_t refuse_outdated(Queue& queue);
  void record_gate_delay(bool is_open);
  [[nodiscard]] bool fits_window(const Queue& queue) const;
  /// Takes what fits the window from the first submission, and returns the number of those entries.
  size_t sequence_first(Queue& queue, const SessionLimits* limits);
  void sequence_entries(const QueuedSubmit& submit, ByteView entries, const SessionLimits* limits);

  const ReplicaOptions& options_;
  const SessionTable& table_;
  Counters& counters_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  InsertGate gate_;
  LogWindow window_;
  InsertAdmission admission_;
  RefreshAdmission refresh_admission_;
  /// A tick waits for the earlier submissions of the members. Until one has, a node may resend what it encoded before a
  /// network partition.
  std::array<ReporterState, kNodeCountMax> reporters_{};
  Queue refreshes_;
  Queue inserts_;
  Queue adoptions_;  ///< No player waits for these, so an import or `observe` mode must not delay the inserts.
  TokenBucket refresh_pace_;
  /// When each uncommitted batch of this view was appended.
  std::deque<Instant> append_times_;
  std::optional<StreamSample> stream_sample_;  ///< A batch that some ready filter has yet to report.
  /// The first and the last time at which inserts waited for the gate, since it was last open.
  std::optional<std::pair<Instant, Instant>> closed_period_;
  std::vector<SessionEntry> submitted_;
  std::vector<SessionEntry> accepted_;
  Bytes pending_entries_;
  std::vector<std::pair<NodeId, uint64_t>> pending_results_;
  Instant append_time_ = kNever;
  uint64_t record_index_ = 0;
  /// The last batch that changes the tick, the timeouts or a voter's membership. Nothing is sequenced until it is
  /// applied. So a refresh cannot outrank an uncommitted upgrade of its proof, and no excluded voter can commit an
  /// insert.
  uint64_t barrier_index_ = 0;
};

}  // namespace seawall::replication

#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "replication/core/core.h"

namespace seawall::replication {

/// The rule sets that this node holds. The log carries only their ids, so that a large set never delays sessions: the
/// content is pulled on the bulk channel from any node that has it, and compiled by the host.
class RuleLibrary {
 public:
  struct Entry {
    RuleSet rule_set;                             ///< `content` is null until it has arrived.
    std::shared_ptr<const SessionLimits> limits;  ///< Set once it is loaded.
    std::optional<std::string> load_error;  ///< Of the last attempt. The load is repeated while the set is required.
  };

  explicit RuleLibrary(Core& core);

  /// Fetches and loads `id`, and keeps it for as long as each run asks for it. `holder` is a node known to have it.
  const Entry& require(const RuleSetId& id, std::optional<NodeId> holder = std::nullopt);
  /// The same without loading it.
  const Entry& fetch_content(const RuleSetId& id, std::optional<NodeId> holder = std::nullopt);
  /// Keeps `rule_set` available to this node and others, on the same terms, without loading it.
  void offer(const RuleSet& rule_set);
  /// The same, but it also replaces the author and the change log of an unaccepted push that has the same id.
  void replace_offer(const RuleSet& rule_set);
  /// Ends the offer of an edit, so that no later probe confirms it.
  void withdraw_edit(const RuleSetId& edit_id) { slots_.erase(edit_id); }
  /// Returns `edit_id` with a nonce in `view`, which the reply to a probe repeats.
  RuleSetId make_probe_id(RuleSetId edit_id);
  /// Returns whether `source` has offered the edit at some time after make_probe_id. A probe is a request for 0 bytes.
  bool probe_edit(const RuleSetId& probe_id, NodeId source);
  void handle_request(NodeId source, const RuleChunkRequest& request);
  void handle_chunk(const RuleChunk& chunk);
  void handle_loaded(const RuleSetId& id, std::shared_ptr<const SessionLimits> limits, const std::string& error);
  void update_transfers();

 private:
  struct Probe {
    Instant use_time;
    Instant request_time = kNever;
    bool is_confirmed = false;
  };

  struct Slot {
    Entry entry;
    Instant use_time = kNever;
    bool is_load_requested = false;
    bool is_offered = false;
    Instant load_failure_time = kNever;
    Bytes received;
    uint64_t requested_size = 0;
    std::optional<NodeId> source;
    Instant request_time = kNever;
    unsigned attempt_count = 0;
    bool has_received_delta = false;  ///< Another request means that it was invalid.

    [[nodiscard]] bool is_loading() const { return is_load_requested && !entry.limits && !entry.load_error; }
  };

  /// The last result of compute_delta. All nodes usually ask for the same one.
  struct CachedDelta {
    RuleSetId base_id;
    RuleSetId id;
    std::optional<Bytes> delta;
  };

  /// Returns the content that has the version and the hash of `id`, or null.
  [[nodiscard]] const Bytes* find_base(const RuleSetId& id) const;
  /// Returns the newest held set before `id`, if `id` is large enough for a delta.
  [[nodiscard]] std::optional<RuleSetId> choose_base(const RuleSetId& id) const;
  /// Returns null if this node lacks the base, or the delta would save little.
  const Bytes* find_delta(const RuleSetId& base_id, const RuleSet& rule_set);
  /// Returns the set `id`, or else an equal push or initial set that has no view yet. Equal content of another view
  /// does not count, because other requests may have made it, and its change log would name those.
  [[nodiscard]] const RuleSet* find_content(const RuleSetId& id) const;
  [[nodiscard]] std::optional<NodeId> choose_source(const RuleSetId& id, unsigned attempt_count) const;
  [[nodiscard]] bool is_edit_offered(RuleSetId id) const;
  void request_chunks(const RuleSetId& id, Slot& slot);

  const ReplicaOptions& options_;
  Environment& environment_;
  Clock& clock_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  std::map<RuleSetId, Slot> slots_;
  std::map<RuleSetId, Probe> probes_;
  CachedDelta cached_delta_;
  uint32_t probe_count_ = 0;
};

}  // namespace seawall::replication

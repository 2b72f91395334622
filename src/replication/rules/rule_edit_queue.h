#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/core/core.h"
#include "replication/rules/rule_library.h"

namespace seawall::replication {

/// The primary's queue of rule edits. Whatever arrives while one set is being activated is applied by the host as one
/// batch, so the rate of edits does not depend on the time of an activation. Each edit takes its own version number,
/// and only the batch's last version is stored and activated.
///
/// A batch's set is logged only if its base is still the stored set. Otherwise its edits are applied again, as they
/// are after a view change: the host recognizes those that the new base already contains.
///
/// Invariant: no edit follows a change that began after the edit's request had ended. An edit joins a batch only if its
/// source has confirmed the request since the previous batch, the last StoreRules and the edit's entry into the queue.
class RuleEditQueue {
 public:
  static constexpr size_t kBatchSizeMax = 128;

  /// A result may be reported once `version` runs everywhere.
  struct Decision {
    RequestResult result;
    uint64_t version = 0;
    Instant use_time;
  };

  RuleEditQueue(Core& core, RuleLibrary& library);

  /// Returns the decision on an edit, or else offers the edit to the next start_batch.
  const Decision* request_decision(NodeId source, uint64_t token, const request::EditRules& edit);
  void remove_decision(uint64_t token) { decisions_.erase(token); }
  /// Passes the offered edits to the host, unless it is busy. Without edits it only renumbers, if `must_renumber`.
  void start_batch(const RuleSet& base, uint64_t version_min, bool must_renumber);
  void handle_outcome(RuleEditOutcome outcome);
  /// Appends the record for a finished batch. Call it in every step, before the requests are evaluated.
  void finish_batch(std::vector<Record>& records);

 private:
  struct Batch {
    uint64_t id = 0;
    RuleSetId stored_rules;
    uint64_t base_version = 0;
    std::vector<uint64_t> tokens;
    std::optional<RuleEditOutcome> outcome;
  };

  struct Probe {
    RuleSetId id;
    Instant start_time;
    bool is_queued = true;  ///< Its edit was requested since the last finish_batch.
  };

  Environment& environment_;
  const Clock& clock_;
  const Store& store_;
  const ViewState& view_;
  const PeerTable& peers_;
  RuleLibrary& library_;
  std::vector<std::pair<uint64_t, SharedBytes>> offered_edits_;
  std::map<uint64_t, Probe> probes_;  ///< By token.
  RuleSetId probed_rules_;            ///< The stored set when probes_ started.
  bool is_awaiting_probe_ = false;    ///< The remaining edits of this step wait behind an unconfirmed one.
  std::optional<Batch> batch_;
  RuleSetId decided_rules_;  ///< The stored set on which the latest decisions rest.
  std::map<uint64_t, Decision> decisions_;
};

}  // namespace seawall::replication

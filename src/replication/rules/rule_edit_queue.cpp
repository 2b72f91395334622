#include "replication/rules/rule_edit_queue.h"

namespace seawall::replication {

RuleEditQueue::RuleEditQueue(Core& core, RuleLibrary& library)
    : environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      view_(core.view),
      peers_(core.peers),
      library_(library) {}

const RuleEditQueue::Decision* RuleEditQueue::request_decision(NodeId source, uint64_t token,
                                                               const request::EditRules& edit) {
  if (const auto entry = decisions_.find(token); entry != decisions_.end()) {
    entry->second.use_time = clock_.get_now();
    return &entry->second;
  }
  const SharedBytes& content = library_.fetch_content(edit.id, source).rule_set.content;
  const auto [position, is_new] = probes_.try_emplace(token);
  Probe& probe = position->second;
  if (is_new) probe = {library_.make_probe_id(edit.id), clock_.get_now()};
  probe.is_queued = true;
  const bool is_confirmed = library_.probe_edit(probe.id, source);
  if (!content || is_awaiting_probe_) return nullptr;
  // Without this wait, frequent batches would restart the probe of a distant source indefinitely.
  is_awaiting_probe_ = !is_confirmed && clock_.is_recent(probe.start_time, kPeerTimeout);
  if (is_confirmed && offered_edits_.size() < kBatchSizeMax) offered_edits_.emplace_back(token, content);
  return nullptr;
}

void RuleEditQueue::start_batch(const RuleSet& base, uint64_t version_min, bool must_renumber) {
  if (batch_ || (offered_edits_.empty() && !must_renumber)) return;
  Batch& batch = batch_.emplace(Batch{environment_.draw_token(), store_.get_state().stored_rules, base.id.version});
  RuleEditBatch request{batch.id,
                        base,
                        version_min,
                        {},
                        store_.get_state().active_rules.version,
                        peers_.find_cluster_wire_version(),
                        peers_.list_nodes_of_unknown_release()};
  for (const auto& [token, content] : offered_edits_) {
    batch.tokens.push_back(token);
    request.edits.push_back(content);
  }
  probes_.clear();
  environment_.edit_rules(request);
}

void RuleEditQueue::handle_outcome(RuleEditOutcome outcome) {
  if (batch_ && batch_->id == outcome.batch_id) batch_->outcome = std::move(outcome);
}

void RuleEditQueue::finish_batch(std::vector<Record>& records) {
  const ReplicatedState& state = store_.get_state();
  offered_edits_.clear();
  is_awaiting_probe_ = false;
  if (std::exchange(probed_rules_, state.stored_rules) != state.stored_rules) probes_.clear();
  std::erase_if(probes_, [](const auto& entry) { return !entry.second.is_queued; });
  for (auto& [token, probe] : probes_) probe.is_queued = false;
  // A set that another one replaces before its activation takes its edits with it.
  std::erase_if(decisions_, [&](const auto& entry) {
    return (state.stored_rules != decided_rules_ && entry.second.version > state.active_rules.version) ||
           clock_.has_elapsed(entry.second.use_time, kProgressTimeout);
  });
  if (!batch_ || !batch_->outcome || !records.empty()) return;
  RuleEditOutcome& outcome = *batch_->outcome;
  // A stored set that seemed lost may have returned and become active since the batch started from the one before it.
  if (state.stored_rules == batch_->stored_rules && state.active_rules.version <= batch_->base_version) {
    uint64_t version = batch_->base_version;
    decided_rules_ = state.stored_rules;
    if (std::optional<RuleSet>& rule_set = outcome.rule_set) {
      SEAWALL_ASSERT(rule_set->id.version > state.stored_rules.version);
      rule_set->id.view = view_.get_fence();
      decided_rules_ = rule_set->id;
      version = decided_rules_.version;
      library_.replace_offer(*rule_set);
      records.emplace_back(record::StoreRules{decided_rules_});
    }
    for (size_t index = 0; index < outcome.results.size(); ++index) {
      decisions_[batch_->tokens.at(index)] = {std::move(outcome.results[index]), version, clock_.get_now()};
    }
  }
  batch_.reset();
}

}  // namespace seawall::replication

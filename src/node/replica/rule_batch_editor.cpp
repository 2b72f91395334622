#include "node/replica/rule_batch_editor.h"

#include "io/thread/thread_heap.h"
#include "rules/formats/codec.h"
#include "rules/model/validation.h"

namespace seawall {
namespace {

using replication::RequestOutcome;
using replication::RequestResult;
using replication::RuleEditBatch;

RequestResult encode_edit_result(const rules::ChangeResult& result) {
  return {RequestOutcome::kSucceeded, std::string(to_string_view(rules::encode_result(result)))};
}

/// A push is activated alone, so that the history has exactly its version and the one before it.
std::vector<RequestResult> apply_edits(const RuleEditBatch& batch, int64_t now, rules::RuleEditor& editor) {
  std::vector<RequestResult> results;
  for (const replication::SharedBytes& edit : batch.edits) {
    rules::ChangeResult result;
    try {
      rules::ChangeRequest request = rules::decode_request(*edit);
      const bool is_push = std::holds_alternative<rules::Push>(request.operation);
      if (is_push && !results.empty()) break;
      // A push must be able to replace a pending set, against which no node can check its sessions.
      if (auto& check = request.session_check; is_push && check && check->version == batch.active_version) {
        check->version = editor.get_spec().version;
      }
      // The source's set may predate the second server at the address. An empty check is always outdated.
      if (!request.is_confirmed && !request.session_check &&
          rules::removes_shared_address(request.operation, editor.get_spec())) {
        request.session_check.emplace();
      }
      result = editor.apply_request(request, now);
    } catch (const DecodeError& error) {
      result = {rules::ChangeStatus::kInvalid, error.what()};
    }
    results.push_back(encode_edit_result(result));
    if (editor.get_log().policy_version > batch.base.id.version) break;
  }
  return results;
}

}  // namespace

void release_push_memory(size_t encoded_size) {
  constexpr size_t kEncodedSizeMin = size_t{128} << 10;
  if (encoded_size >= kEncodedSizeMin) release_thread_free_memory();
}

rules::RuleEditor open_rule_editor(const replication::RuleSet& rule_set) {
  rules::RuleEditor editor(rules::decode(*rule_set.content), rule_set.get_change_log());
  if (rule_set.is_initial() && !rule_set.change_log) editor.record_initial_file();
  return editor;
}

replication::RuleSet encode_edited_rules(const rules::RuleEditor& editor) {
  const rules::Spec& spec = editor.get_spec();
  const rules::ChangeLog& log = editor.get_log();
  const rules::ChangeRecord last = log.records.empty() ? rules::ChangeRecord{} : log.records.back();
  const auto content = std::make_shared<const Bytes>(rules::encode(spec));
  return {replication::make_rule_set_id(spec.version, *content), last.author, last.time, content,
          std::make_shared<const Bytes>(rules::encode_change_log(log, spec))};
}

replication::RuleEditOutcome RuleBatchEditor::apply_batch(const RuleEditBatch& batch, int64_t now) {
  const replication::RuleSet& base = batch.base;
  try {
    if (!editor_ || base.content != edited_rules_.content || base.change_log != edited_rules_.change_log) {
      editor_ = open_rule_editor(base);
      edited_rules_ = base;
    }
    rules::RuleEditor& editor = editor_.value();
    editor.raise_version(batch.version_min);
    // Each release reads the rule formats up to the number of its wire version.
    static_assert(rules::kRuleFormatVersion == replication::kWireFormatVersion);
    editor.set_format_max(batch.cluster_wire_version, batch.nodes_of_unknown_release);
    replication::RuleEditOutcome outcome{.batch_id = batch.id, .results = apply_edits(batch, now, editor)};
    if (editor.get_spec().version == base.id.version) return outcome;
    try {
      rules::validate_spec(editor.get_spec());  // As each node does when it loads the set.
    } catch (const Error& error) {
      editor_.reset();
      if (outcome.results.size() <= 1)
        return {batch.id,
                {},
                std::vector(outcome.results.size(), encode_edit_result({rules::ChangeStatus::kInvalid, error.what()}))};
      RuleEditBatch first_half = batch;  // The primary offers the edits without a result again.
      first_half.edits.resize(outcome.results.size() / 2);
      return apply_batch(first_half, now);
    }
    edited_rules_ = encode_edited_rules(editor);
    if (editor.get_log().policy_version > base.id.version) release_push_memory(edited_rules_.content->size());
    // A version without a record is the base under a new number.
    if (const auto& records = editor.get_log().records;
        records.empty() || records.back().version != edited_rules_.id.version) {
      edited_rules_.author = "seawall";
      edited_rules_.push_time = now;
    }
    outcome.rule_set = edited_rules_;
    return outcome;
  } catch (const std::exception& error) {
    editor_.reset();  // It may hold a part of the batch.
    // This is no refusal, because the base may contain an earlier copy of an edit.
    const RequestResult failure{RequestOutcome::kUnavailable,
                                fmt::format("the primary cannot edit version {}: {}", base.id.version, error.what())};
    return {batch.id, {}, std::vector(batch.edits.size(), failure)};
  }
}

}  // namespace seawall

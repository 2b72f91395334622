#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "node/replica/replica_task.h"
#include "node/replica/rule_batch_editor.h"
#include "node/replica/rule_history_policy.h"
#include "node/workers/worker_pool.h"
#include "replication/replica.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming): the library's name
}

namespace seawall {

/// Edits, compiles and frees rule sets on other threads, and swaps them into the workers. All calls are made on the
/// replication thread; they implement the methods of replication::Environment with the same names.
class RuleLoader {
 public:
  /// `post_task` is called from the compiler's thread.
  RuleLoader(WorkerPool& workers, size_t max_sessions, std::function<void(ReplicaTask)> post_task);
  ~RuleLoader();

  void load_rules(const replication::RuleSet& rule_set);
  /// Returns the sets to add to the history.
  std::vector<RuleHistoryPolicy::Entry> activate_rules(const replication::RuleSet& rule_set);
  void release_rules(const replication::RuleSetId& id);
  void edit_rules(const replication::RuleEditBatch& batch);

  /// Returns the edit that removes expired rules, at most once a second while the active set has one.
  replication::SharedBytes take_expiry_edit();

  /// Acknowledges the pending activation if no worker uses a generation that precedes it.
  void complete_activation(replication::Replica& replica, uint64_t oldest_generation);
  const std::optional<replication::RuleSet>& get_active_rules() const { return active_; }

 private:
  using CompiledRules = std::shared_ptr<const rules::RuleSet>;

  struct LoadedRules {
    CompiledRules compiled;  ///< Null while the set is being compiled.
    MajorVersions major_versions;
    std::optional<int64_t> next_expiry_time;
  };

  /// Runs on the compiler's thread, and returns the task that delivers its result.
  ReplicaTask compile_rules(const replication::RuleSet& rule_set);
  void free_in_background(CompiledRules compiled);

  WorkerPool& workers_;
  size_t max_sessions_;
  std::function<void(ReplicaTask)> post_task_;
  std::map<replication::RuleSetId, LoadedRules> loaded_;
  std::optional<replication::RuleSet> active_;
  std::optional<uint64_t> activation_generation_;
  CompiledRules replaced_;
  std::optional<int64_t> next_expiry_time_;
  std::optional<int64_t> expiry_request_time_;
  RuleHistoryPolicy history_policy_;
  RuleBatchEditor editor_;                             ///< Only the editor's thread uses it.
  std::weak_ptr<const rules::RuleSet> last_compiled_;  ///< Only the compiler's thread uses it.
  std::unique_ptr<boost::asio::thread_pool> compiler_;
  std::unique_ptr<boost::asio::thread_pool> editor_thread_;
};

}  // namespace seawall

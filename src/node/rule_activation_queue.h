#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "node/workers/worker_context.h"

namespace seawall {

/// Passes the rule sets that a node activates from the replication thread to one other thread.
class RuleActivationQueue {
 public:
  struct Activations {
    /// In order. The last is the set that the workers run, which may be null or repeat an earlier one.
    std::vector<std::shared_ptr<const rules::RuleSet>> rule_sets;
    /// False if the queue was full.
    bool is_complete = true;
  };

  explicit RuleActivationQueue(const WorkerContext& context) : context_(context) {}

  /// Call it after each activation.
  void add_active_rules() {
    const std::scoped_lock lock(mutex_);
    activations_.is_complete = activations_.rule_sets.size() < kRuleSetCountMax;
    if (activations_.is_complete) activations_.rule_sets.push_back(context_.get_rules());
  }

  Activations take_activations() {
    const std::scoped_lock lock(mutex_);
    activations_.rule_sets.push_back(context_.get_rules());
    return std::exchange(activations_, {});
  }

 private:
  static constexpr size_t kRuleSetCountMax = 32;

  const WorkerContext& context_;
  std::mutex mutex_;
  Activations activations_;
};

}  // namespace seawall

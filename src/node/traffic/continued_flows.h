#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <mutex>
#include <vector>

#include "rules/model/customer.h"

namespace seawall::traffic {

/// Results of rules::hash_flow.
using FlowHashes = absl::flat_hash_set<uint64_t>;

/// Names one assignment of a server to a tenant, in the same way on every node.
uint64_t make_assignment_key(const rules::Customer& customer);

/// The Customer::former_flows of which this node has forwarded a packet since the assignment. Any thread may call it.
class ContinuedFlows {
 public:
  /// A flow is kept until this many others have been added after its last packet.
  static constexpr size_t kGenerationSize = 500'000;

  void add_flow(uint64_t assignment_key, uint64_t flow_hash);
  /// The result may repeat a flow.
  std::vector<uint64_t> list_flows(uint64_t assignment_key) const;

 private:
  mutable std::mutex mutex_;
  std::array<absl::flat_hash_map<uint64_t, FlowHashes>, 2> generations_;  ///< The current one comes first.
  size_t current_count_ = 0;
};

}  // namespace seawall::traffic

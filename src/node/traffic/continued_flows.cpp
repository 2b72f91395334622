#include "node/traffic/continued_flows.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <utility>

namespace seawall::traffic {

uint64_t make_assignment_key(const rules::Customer& customer) {
  const std::string text = fmt::format("{} {} {}", customer.assignment_time, customer.tenant, customer.server_name);
  return XXH3_64bits(text.data(), text.size()) >> 1;
}

void ContinuedFlows::add_flow(uint64_t assignment_key, uint64_t flow_hash) {
  const std::scoped_lock lock(mutex_);
  if (!generations_[0][assignment_key].insert(flow_hash).second || ++current_count_ < kGenerationSize) return;
  generations_[1] = std::exchange(generations_[0], {});
  current_count_ = 0;
}

std::vector<uint64_t> ContinuedFlows::list_flows(uint64_t assignment_key) const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> flow_hashes;
  for (const auto& generation : generations_) {
    if (const auto flows = generation.find(assignment_key); flows != generation.end())
      flow_hashes.insert(flow_hashes.end(), flows->second.begin(), flows->second.end());
  }
  return flow_hashes;
}

}  // namespace seawall::traffic

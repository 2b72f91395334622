#pragma once

#include <bitset>
#include <functional>
#include <memory>
#include <span>

#include "config/cluster_config.h"
#include "soft_state/messages.h"

namespace seawall::rules {
class RuleSet;
}

namespace seawall::soft_state {

using NodeSet = std::bitset<kNodeCountMax>;
using EncodedMessage = std::shared_ptr<const Bytes>;

/// Returns messages of a bounded size, and none if there are no `hints`.
std::vector<EncodedMessage> encode_hints(std::span<const Hint> hints);

/// The cluster state under which soft state is handled, and the way to the other nodes.
struct Context {
  Instant now;
  const rules::RuleSet* rules = nullptr;  ///< Null while the node runs no rule set.
  NodeSet other_filters;
  NodeSet remote_filters;  ///< Those of them that are at other sites.
  NodeSet other_trackers;
  NodeSet used_filters = ~NodeSet();  ///< Those that routers may be using.
  NodeSet usable_trackers;
  uint32_t filters_in_use = 1;
  uint32_t usable_tracker_count = 1;
  uint32_t remote_tracker_count = 0;  ///< Those of them that are at other sites.
  bool is_serving = false;            ///< False while the node is starting or draining.
  bool is_ready_and_used = false;     ///< The other filters count this one when they divide a budget.
  /// A worker uses over an eighth of a core. Routers spread the load evenly, so those of the other filters probably do
  /// too. It is also set beside over 16 other filters.
  bool has_busy_worker = false;
  /// Messages to one target arrive in order, or are lost.
  std::function<void(NodeId target, const EncodedMessage& message)> send_encoded;

  void send_message(const NodeSet& targets, const Message& message) const;
  void send_encoded_message(const NodeSet& targets, const EncodedMessage& message) const;
  void send_hints(const NodeSet& targets, std::span<const Hint> hints) const;
};

}  // namespace seawall::soft_state

#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/common/command.h"
#include "io/http/admin_client.h"
#include "rules/model/spec.h"

namespace seawall {

/// The versions that any node remembers, and the version that each node runs.
struct RuleHistory {
  struct Version {
    nlohmann::json description;
    std::optional<size_t> holder_index;  ///< A node that has the content.
  };

  std::map<uint64_t, Version, std::greater<>> versions;
  std::vector<std::optional<uint64_t>> running_versions;  ///< By node index; nothing for an unreachable node.
};

/// Sends the rule commands' requests to a node that can answer them, so that no dead or stale node affects them.
class RulesClient {
 public:
  explicit RulesClient(const CommonOptions& options);

  const std::vector<NodeConfig>& get_nodes() const { return nodes_; }

  /// Returns a node that is ready, preferably a tracker; or else the one with the highest rule version.
  const AdminClient& select_node();
  /// Selects the primary, or any node if none answers as such.
  const AdminClient& select_primary();
  /// Selects a node that has the content of `version`, or throws an Error.
  const AdminClient& select_holder(uint64_t version);
  /// Selects the first ready node from `index` on, and advances `index` past it. Returns false if there is none.
  bool select_next_node(size_t& index);

  rules::Spec fetch_active_spec();
  /// Returns the set that the selected node runs, which needs no quorum and may be outdated.
  rules::Spec fetch_running_spec();
  rules::Spec fetch_spec(uint64_t version);
  /// Returns a version, by default the active one, as `format`. Only "toml" has the origins of its items.
  std::string fetch_rules(std::optional<uint64_t> version, const char* format, bool has_full_urls = false);
  /// A node's history lacks the versions that were replaced while it was down, so this asks all nodes.
  RuleHistory fetch_history() const;

  /// Returns the reply to a request that makes a version. If the node fails, repeats it once at another.
  nlohmann::json post_change(AdminRequest request);

 private:
  std::vector<NodeConfig> nodes_;
  std::vector<AdminClient> clients_;
  const AdminClient* selected_ = nullptr;
};

/// Returns the parameters that carry what the binary form of `spec` lacks.
HttpQuery make_push_query(const rules::Spec& spec);

}  // namespace seawall

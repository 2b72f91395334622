#pragma once

#include <cstdint>
#include <vector>

#include "replication/model/version.h"

namespace seawall::replication {

/// The recent ancestry of a version. Indexes repeat across branches of the log, so only the chain can tell whether a
/// node has applied a named version.
struct ViewChain {
  static constexpr size_t kLinkCountMax = 64;

  struct Link {
    View view;
    uint64_t first_index = 0;
  };

  std::vector<Link> links;
  Version tip;

  /// Returns true if `version` is `tip` or one of its remembered ancestors.
  [[nodiscard]] bool contains(const Version& version) const;
  /// Returns true if `version` is older than every remembered view, so that it may or may not be an ancestor.
  [[nodiscard]] bool has_forgotten(const Version& version) const {
    return links.size() >= kLinkCountMax && version.view < links.front().view;
  }
  void extend(const Version& next);
};

}  // namespace seawall::replication

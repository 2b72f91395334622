#pragma once

#include <functional>

#include "replication/core/peer_table.h"

namespace seawall::replication {

/// What a set of nodes has kept of the cluster's history.
///
/// Invariant: a cluster id has one history. Nodes without data cannot tell a first start from missing volumes, so an
/// empty table starts only with two voters' bootstrap permits, or where the nodes prove that it continues the history.
///
/// Invariant: while a voter has no data, no view starts unforced from a table below any node's last insert.
enum class SiteData : uint8_t {
  kAbsent,   ///< Only a bootstrap starts a view.
  kPartial,  ///< The missing data directories may hold commits, so the operator must force a recovery.
  kSufficient,
};

inline constexpr std::string_view kAbsentDataAdvice =
    "start the voters with their data directories; if those are lost, run `seawall restore`; at the first start of a "
    "new cluster, run `seawall cluster bootstrap`";

/// `find_summary` returns null for a node outside the set.
SiteData assess_site_data(const PeerTable& peers, const std::function<const Summary*(NodeId)>& find_summary);

}  // namespace seawall::replication

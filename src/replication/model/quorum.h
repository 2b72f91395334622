#pragma once

#include <cstddef>

namespace seawall::replication {

inline constexpr size_t kVoterCountMax = 3;

struct NodeCounts {
  size_t voter_count = 0;
  size_t filter_count = 0;
};

/// Returns how many of a role's `node_count` nodes may be out of use for being slow: a quarter, or else one but not the
/// only one.
constexpr size_t count_spare_nodes(size_t node_count) { return node_count < 4 ? node_count / 2 : node_count / 4; }

/// Every quorum of the protocol, for one roster. Each comment names the quorum that it must intersect.
class Quorums {
 public:
  explicit constexpr Quorums(NodeCounts roster) : roster_(roster) {}

  /// Commits a batch, proves a node current and starts a normal view. Any two intersect in a voter.
  [[nodiscard]] static constexpr bool is_voter_quorum(NodeCounts nodes) { return nodes.voter_count >= 2; }

  /// Must be current in the primary's view before it inserts. It shares two nodes with every recovery quorum, so one of
  /// them may be the restarted voter.
  [[nodiscard]] constexpr bool is_insert_quorum(NodeCounts nodes) const {
    if (has_all_voters(nodes)) return nodes.filter_count > 0;
    return is_readmission_quorum(nodes);
  }

  /// Must have a rule set on disk before it is activated. It shares two nodes with every recovery quorum, so one of
  /// them may lose its disk.
  [[nodiscard]] constexpr bool is_activation_quorum(NodeCounts nodes) const {
    return has_all_voters(nodes) || (is_voter_quorum(nodes) && has_filter_majority(nodes));
  }

  /// Includes a voter of every voter quorum, and so of every commit.
  [[nodiscard]] constexpr bool intersects_every_commit(NodeCounts nodes) const {
    return !is_voter_quorum(get_complement(nodes));
  }

  /// Includes a node of every insert quorum.
  [[nodiscard]] constexpr bool intersects_every_insert(NodeCounts nodes) const {
    return !is_insert_quorum(get_complement(nodes));
  }

  /// Includes a node of every activation quorum.
  [[nodiscard]] constexpr bool intersects_every_activation(NodeCounts nodes) const {
    return !is_activation_quorum(get_complement(nodes));
  }

  /// Starts a recovery view from disks, after every tracker has restarted.
  [[nodiscard]] constexpr bool is_full_recovery_quorum(NodeCounts nodes) const {
    return has_all_voters(nodes) && has_filter_majority(nodes);
  }

  /// Lets a voter that holds every commit of its own view start a recovery view without the third voter. Only surviving
  /// filters count. Any two intersect in a filter, which remembers the earlier fence.
  [[nodiscard]] constexpr bool is_partial_recovery_quorum(NodeCounts nodes) const {
    return is_voter_quorum(nodes) && has_filter_majority(nodes);
  }

  /// Lets two intact voters readmit the one that is excluded. It shares a filter with every partial recovery quorum, so
  /// the third voter hears of its fence. Two of these intersect in an intact voter.
  [[nodiscard]] constexpr bool is_readmission_quorum(NodeCounts nodes) const {
    return is_voter_quorum(nodes) && 2 * nodes.filter_count >= roster_.filter_count;
  }

  [[nodiscard]] constexpr bool has_all_voters(NodeCounts nodes) const {
    return nodes.voter_count == roster_.voter_count;
  }

 private:
  [[nodiscard]] constexpr NodeCounts get_complement(NodeCounts nodes) const {
    return {roster_.voter_count - nodes.voter_count, roster_.filter_count - nodes.filter_count};
  }
  [[nodiscard]] constexpr bool has_filter_majority(NodeCounts nodes) const {
    return 2 * nodes.filter_count > roster_.filter_count;
  }

  NodeCounts roster_;
};

}  // namespace seawall::replication

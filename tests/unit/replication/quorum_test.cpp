#include "replication/model/quorum.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "replication/model/roster.h"

namespace seawall::replication {
namespace {

using QuorumTest = std::function<bool(const Quorums&, NodeCounts)>;

/// Returns the smallest quorum for each number of voters.
std::vector<NodeCounts> list_minimal_quorums(NodeCounts roster, const QuorumTest& is_quorum) {
  std::vector<NodeCounts> quorums;
  for (size_t voter_count = 0; voter_count <= roster.voter_count; ++voter_count) {
    size_t filter_count = 0;
    while (filter_count <= roster.filter_count && !is_quorum(Quorums(roster), {voter_count, filter_count}))
      ++filter_count;
    if (filter_count <= roster.filter_count) quorums.push_back({voter_count, filter_count});
  }
  EXPECT_FALSE(quorums.empty());
  return quorums;
}

/// Returns the least value of `measure` for the nodes that two quorums must share, over every cluster size.
size_t find_overlap_min(const QuorumTest& is_first, const QuorumTest& is_second, size_t (*measure)(NodeCounts)) {
  const auto intersect = [](size_t first, size_t second, size_t total) {
    return std::max(first + second, total) - total;
  };
  size_t overlap_min = kNodeCountMax;
  for (size_t voter_count = 2; voter_count <= kVoterCountMax; ++voter_count) {
    for (size_t filter_count = 1; voter_count + filter_count <= kNodeCountMax; ++filter_count) {
      for (const NodeCounts first : list_minimal_quorums({voter_count, filter_count}, is_first)) {
        for (const NodeCounts second : list_minimal_quorums({voter_count, filter_count}, is_second)) {
          overlap_min =
              std::min(overlap_min, measure({intersect(first.voter_count, second.voter_count, voter_count),
                                             intersect(first.filter_count, second.filter_count, filter_count)}));
        }
      }
    }
  }
  return overlap_min;
}

size_t count_voters(NodeCounts nodes) { return nodes.voter_count; }
size_t count_filters(NodeCounts nodes) { return nodes.filter_count; }
size_t count_nodes(NodeCounts nodes) { return nodes.voter_count + nodes.filter_count; }
bool is_voter_quorum(const Quorums& /*quorums*/, NodeCounts nodes) { return Quorums::is_voter_quorum(nodes); }
bool is_recovery_quorum(const Quorums& quorums, NodeCounts nodes) {
  return quorums.has_all_voters(nodes) || quorums.is_partial_recovery_quorum(nodes);
}

TEST(Quorums, VoterQuorumsShareAVoter) {
  EXPECT_EQ(find_overlap_min(is_voter_quorum, is_voter_quorum, count_voters), 1);
}

TEST(Quorums, FullRecoveryHearsBothVotersOfEveryCommit) {
  EXPECT_EQ(find_overlap_min(&Quorums::is_full_recovery_quorum, is_voter_quorum, count_voters), 2);
}

TEST(Quorums, WitnessesIntersectEveryCommitAndEveryActivation) {
  EXPECT_EQ(find_overlap_min(&Quorums::intersects_every_commit, is_voter_quorum, count_voters), 1);
  EXPECT_EQ(find_overlap_min(&Quorums::intersects_every_activation, &Quorums::is_activation_quorum, count_nodes), 1);
}

TEST(Quorums, PartialRecoveriesShareAFilter) {
  EXPECT_EQ(find_overlap_min(&Quorums::is_partial_recovery_quorum, &Quorums::is_partial_recovery_quorum, count_filters),
            1);
}

TEST(Quorums, ReadmissionSharesAFilterWithEveryPartialRecoveryAndTwoNodesWithEveryActivation) {
  EXPECT_EQ(find_overlap_min(&Quorums::is_readmission_quorum, &Quorums::is_partial_recovery_quorum, count_filters), 1);
  EXPECT_EQ(find_overlap_min(&Quorums::is_readmission_quorum, &Quorums::is_activation_quorum, count_nodes), 2);
}

TEST(Quorums, RecoveryHearsTwoNodesOfEveryViewThatInserted) {
  EXPECT_EQ(find_overlap_min(is_recovery_quorum, &Quorums::is_insert_quorum, count_nodes), 2);
}

TEST(Quorums, RecoveryHearsTwoHoldersOfEveryActiveRuleSet) {
  EXPECT_EQ(find_overlap_min(is_recovery_quorum, &Quorums::is_activation_quorum, count_nodes), 2);
}

TEST(Quorums, InsertNeedsAFilter) { EXPECT_FALSE(Quorums({3, 4}).is_insert_quorum({3, 0})); }

}  // namespace
}  // namespace seawall::replication

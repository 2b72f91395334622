#include "replication/unready_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace seawall::replication {
namespace {

constexpr size_t kListedNodeCountMax = 4;

std::string join_clauses(std::vector<std::string> clauses) {
  std::erase(clauses, "");
  return fmt::format("{}", fmt::join(clauses, "; "));
}

/// Returns an empty string if `names` is empty.
std::string format_clause(std::string_view prefix, const std::string& names) {
  return names.empty() ? names : fmt::format("{} {}", prefix, names);
}

std::string describe_missing_nodes(const std::string& names) {
  if (names.empty()) return {};
  return fmt::format(
      "a recovery waits for {}, which may hold newer sessions or rules; start them, or run `seawall cluster recover` "
      "to go on without them",
      names);
}

}  // namespace

UnreadyDiagnosis::UnreadyDiagnosis(Core& core, const HealthMonitor& health, const SnapshotLoader& loader,
                                   const Subscriber& subscriber, const RuleRunner& rule_runner)
    : environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      health_(health),
      loader_(loader),
      subscriber_(subscriber),
      rule_runner_(rule_runner),
      ready_time_(core.clock.get_now()) {}

std::string UnreadyDiagnosis::describe_wait() const {
  if (loader_.is_capacity_too_low() || local_.lacks_capacity()) {
    return "max_sessions is below the cluster's; raise it in cluster.toml and restart this node";
  }
  if (local_.has_unread_image && !store_.was_verified() && !view_.find_leader()) {
    return "cannot read the disk image, which may be the last copy of its sessions; repair the file that the log "
           "names, "
           "or remove it to give them up, and restart this node";
  }
  const UnreadyStep step = health_.get_unready_step();
  if (step == UnreadyStep::kNone) return {};
  if (std::string missing_data = describe_missing_data(); !missing_data.empty()) return missing_data;
  const std::string cause = join_clauses({describe_cause(step), loader_.describe_stall()});
  return cause.empty() ? std::string(to_string(step)) : fmt::format("{}: {}", to_string(step), cause);
}

void UnreadyDiagnosis::report_lasting_wait() {
  if (health_.get_unready_step() == UnreadyStep::kNone || local_.summary.is_draining) {
    ready_time_ = clock_.get_now();
    reported_wait_ = {};
  }
  if (clock_.is_recent(ready_time_, std::max(kProgressTimeout, 2 * reported_wait_))) return;
  reported_wait_ = clock_.get_now() - ready_time_;
  const auto second_count = static_cast<uint64_t>(reported_wait_ / std::chrono::seconds(1));
  environment_.report_event({EventKind::kStillUnready, peers_.get_local_id(), second_count,
                             fmt::format("not ready for {} s: {}", second_count, describe_wait())});
}

std::string UnreadyDiagnosis::describe_missing_data() const {
  const SiteData data = local_.assess_reachable_data();
  const auto is_reachable = [this](NodeId node) { return peers_.is_reachable(node); };
  if (view_.find_leader() || !Quorums::is_voter_quorum(peers_.count_nodes(is_reachable))) return {};
  if (data == SiteData::kSufficient) return describe_unlisted_nodes();
  const auto is_empty_voter = [&](NodeId node) {
    return peers_.is_voter(node) && is_reachable(node) && !peers_.get_peer(node).summary.has_data();
  };
  return join_clauses({format_clause("no stored data on", format_nodes(is_empty_voter)),
                       format_clause("no answer from", format_nodes([&](NodeId node) {
                                       return peers_.is_voter(node) && !is_reachable(node);
                                     })),
                       data == SiteData::kAbsent
                           ? std::string(kAbsentDataAdvice)
                           : "start another voter with its data directory, or run `seawall cluster recover` to go on "
                             "with the remaining data"});
}

std::string UnreadyDiagnosis::describe_unlisted_nodes() const {
  std::vector<size_t> ids;
  for (size_t id = 0; id < kNodeCountMax; ++id) {
    if (local_.unlisted_nodes.test(id)) ids.push_back(id);
  }
  if (ids.empty()) return {};
  return fmt::format(
      "the stored roster lacks node id {}, which may have newer data; start it, or run `seawall cluster recover` to go "
      "on without it",
      fmt::join(ids, ", "));
}

std::string UnreadyDiagnosis::describe_transfer() const {
  const std::optional<NodeId> donor = loader_.get_donor();
  if (!donor || loader_.is_donor_silent()) {
    return join_clauses(
        {"lost the donor " + format_node(donor ? donor : loader_.get_failed_donor()), describe_voters()});
  }
  return fmt::format("{:.0f}% from {}", 100 * loader_.get_fraction().value_or(0), format_node(donor));
}

std::string UnreadyDiagnosis::describe_cause(UnreadyStep step) const {
  switch (step) {
    case UnreadyStep::kRemoved:
      return "the roster has no node with this one's id, name, role, vote and address; compare its cluster.toml with "
             "`seawall cluster list`";
    case UnreadyStep::kFindingDonor:
      return loader_.get_donor() ? "asking " + format_node(loader_.get_donor()) : describe_voters();
    case UnreadyStep::kLoadingSnapshot:
      return describe_transfer();
    case UnreadyStep::kVerifyingTable:
      return join_clauses({"streaming from " + format_node(subscriber_.get_upstream()), describe_voters()});
    case UnreadyStep::kBecomingCurrent: {
      const NodeSet ahead = health_.find_peers_ahead();
      return join_clauses({describe_voters(),
                           format_clause("behind", format_nodes([&](NodeId node) { return ahead[node]; })),
                           local_.summary.running_rule_version == 0 ? describe_rules() : ""});
    }
    case UnreadyStep::kJoining:
      return view_.find_primary() ? "asking " + format_node(view_.find_primary()) : describe_voters();
    case UnreadyStep::kBecomingIntact:
      return describe_voters();
    case UnreadyStep::kCollectingSessions:
      if (const NodeSet missing = view_.find_missing_nodes(); missing.any()) {
        return describe_missing_nodes(format_nodes([&](NodeId node) { return missing[node]; }));
      }
      return "waiting for " + format_nodes([this](NodeId node) { return store_.get_state().awaited_nodes[node]; });
    case UnreadyStep::kActivatingRules:
      return describe_rules();
    default:
      return {};
  }
}

std::string UnreadyDiagnosis::describe_voters() const {
  const auto is_silent = [this](NodeId node) { return peers_.is_voter(node) && !peers_.is_answering(node); };
  const auto is_restarted = [this](NodeId node) {
    return peers_.is_voter(node) && peers_.is_answering(node) && !peers_.get_peer(node).summary.is_intact;
  };
  return join_clauses({format_clause("no answer from", format_nodes(is_silent)),
                       format_clause("not intact:", format_nodes(is_restarted)), describe_missing_quorum()});
}

/// Two running voters that elect no primary lack a recovery quorum.
std::string UnreadyDiagnosis::describe_missing_quorum() const {
  const NodeCounts idle = peers_.count_nodes([this](NodeId node) {
    return peers_.is_answering(node) && peers_.get_peer(node).summary.leadership == Leadership::kNone;
  });
  if (view_.find_leader() || !Quorums::is_voter_quorum(idle) || clock_.is_recent(ready_time_, kProgressTimeout))
    return {};
  return describe_missing_nodes(
      format_nodes([this](NodeId node) { return node != peers_.get_local_id() && !peers_.is_reachable(node); }));
}

std::string UnreadyDiagnosis::describe_rules() const {
  const std::optional<uint64_t> version_min = rule_runner_.get_version_min();
  if (!version_min) return "no surviving tracker and filter have named the newest rule set";
  const uint64_t version = std::max(*version_min, store_.get_state().active_rules.version);
  if (local_.summary.loaded_rule_version >= version) {
    return fmt::format("version {} waits for activation by {}", version, format_node(view_.find_primary()));
  }
  const std::string holders = format_nodes([&](NodeId node) {
    return peers_.is_reachable(node) && peers_.get_peer(node).summary.disk_rules.version >= version;
  });
  if (!holders.empty()) return fmt::format("loading rule set {} from {}", version, holders);
  return fmt::format("no reachable node has stored rule set {}; start one that has, or push a newer set", version);
}

std::string UnreadyDiagnosis::format_node(std::optional<NodeId> node) const {
  return node ? peers_.get_roster().get_name(*node) : "no reachable node";
}

std::string UnreadyDiagnosis::format_nodes(const std::function<bool(NodeId)>& is_selected) const {
  std::vector<std::string_view> names;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (is_selected(node.id)) names.emplace_back(node.name);
  }
  const size_t omitted_count = names.size() - std::min(names.size(), kListedNodeCountMax);
  names.resize(names.size() - omitted_count);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

}  // namespace seawall::replication

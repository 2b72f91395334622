#include "node/replica/replica_options.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

#include "config/bootstrap_permit.h"
#include "io/clock.h"
#include "io/thread/thread_heap.h"
#include "io/thread/thread_priority.h"
#include "node/node_descriptor.h"
#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "rules/lookup/block_matcher.h"

namespace seawall {
namespace {

/// A filter streams to others only after a fault, so it keeps less of the log than a tracker.
constexpr size_t kFilterRingBytesMax = size_t{16} << 20;

/// The file matters only at a cluster's first start. A voter that replaces another must start even if the operator's
/// working copy is missing or half edited.
std::optional<replication::RuleSet> load_initial_rules(const std::filesystem::path& path) {
  try {
    const rules::Spec spec = rules::load_rules(path);
    rules::require_spare_versions(spec.version, 0);
    // Only for its errors: no push replaces an initial set that the primary holds.
    rules::validate_rule_overlap(spec);
    replication::RuleSet rule_set{.id = {.version = spec.version},
                                  .author = replication::kInitialRulesAuthor,
                                  .push_time = std::time(nullptr),
                                  .content = std::make_shared<const Bytes>(rules::encode(spec))};
    if (spec.version > 1 || rules::has_edit_records(spec)) {  // See RuleEditor::record_initial_file.
      rule_set.change_log =
          std::make_shared<const Bytes>(rules::encode_change_log(rules::make_initial_log(spec), spec));
    }
    return rule_set;
  } catch (const Error& error) {
    spdlog::error("{}. If the cluster has no rule set yet, fix the file and run `seawall rules push`", error.what());
    return std::nullopt;
  }
}

}  // namespace

replication::ReplicaOptions load_replica_options(const WorkerContext& context, const DiskStore& disk) {
  const NodeConfig& node = context.get_node();
  replication::ReplicaOptions options{.id = node.id, .max_sessions = context.get_cluster().max_sessions};
  // Beyond about half the size of a snapshot, a longer ring costs memory and saves little.
  constexpr size_t kRingBytesPerSession = 8;
  options.ring_bytes_max =
      std::clamp(options.max_sessions * kRingBytesPerSession, size_t{4} << 20, options.ring_bytes_max);
  if (node.role == Role::kFilter) options.ring_bytes_max = std::min(options.ring_bytes_max, kFilterRingBytesMax);
  if (node.is_voter) options.busy_ring_bytes_max = options.max_sessions * kRingBytesPerSession;
  // For the threads `replication`, `peer-live` and `peer-bulk`.
  constexpr size_t kSpareCoreCount = 3;
  options.has_spare_cores =
      node.role == Role::kTracker && list_allowed_cores().size() >= node.worker_count + kSpareCoreCount;
  if (const auto lifetime = read_bootstrap_permit(context.get_directory(), context.get_cluster().cluster_id)) {
    options.bootstrap_deadline = read_clock() + *lifetime;
  }
  options.stored_rules = disk.load_rules();
  if (node.is_voter && !options.stored_rules) {
    options.initial_rules = load_initial_rules(context.get_directory().get_rules_path());
    release_free_memory();  // Parsing 45,000 servers and 100,000 prefixes leaves 120 MiB of free blocks.
  }
  return options;
}

}  // namespace seawall

#include "cli/cluster/stored_rules.h"

#include "base/file.h"
#include "cli/common/progress.h"
#include "io/disk/disk_file_system.h"
#include "rules/formats/codec.h"
#include "storage/rule_store.h"

namespace seawall {

namespace fs = std::filesystem;

std::optional<rules::Spec> load_stored_rules(const ClusterDirectory& directory, uint64_t cluster_id,
                                             const std::string& node_name) {
  const fs::path stored_path = directory.get_data_directory(node_name) / "rules";
  if (!fs::exists(stored_path)) return std::nullopt;
  // A hung node holds the lock of its data directory, so the store opens a copy of the file.
  DiskFileSystem scratch(directory.get_run_directory() / "rule-check");
  replace_file(scratch.get_path("rules"), read_file(stored_path), kOwnerOnlyPermissions);
  const storage::DataDirectory data(scratch, cluster_id, [](const std::string& message) { print_progress(message); });
  const auto rule_set = storage::RuleStore(data).load_rules();
  scratch.remove_file("rules");
  return rule_set ? std::optional(rules::decode(*rule_set->content)) : std::nullopt;
}

}  // namespace seawall

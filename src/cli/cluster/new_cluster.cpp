#include "cli/cluster/new_cluster.h"

#include <set>

#include "base/error.h"
#include "base/file.h"
#include "config/bootstrap_permit.h"

namespace seawall {

namespace fs = std::filesystem;

void require_unused_directory(const ClusterDirectory& directory) {
  for (const fs::path& path : {directory.get_config_path(), directory.get_rules_path(),
                               directory.get_secrets_directory(), directory.root / "bundles"}) {
    if (fs::exists(path)) throw Error("{} already exists; choose another directory, or remove it first", path.string());
  }
}

void write_cluster_files(const ClusterDirectory& directory, const ClusterConfig& config, std::string_view config_text,
                         std::string_view rule_text) {
  write_bootstrap_permit(directory, config.cluster_id);
  replace_file(directory.get_rules_path(), rule_text);
  replace_file(directory.get_config_path(), config_text);
}

void prepare_first_start(const ClusterDirectory& directory, const ClusterConfig& config, bool needs_bundles) {
  if (!needs_bundles) return fmt::print("Start it with: seawall up --cluster {}\n", directory.root.string());
  std::set<Address> machines;
  for (const NodeConfig& node : config.nodes) machines.insert(node.peer_address.address);
  for (const Address& machine : machines) {
    const ClusterDirectory bundle{directory.root / "bundles" / to_string(machine)};
    fs::create_directories(bundle.root);
    fs::copy_file(directory.get_config_path(), bundle.get_config_path());
    fs::copy_file(directory.get_rules_path(), bundle.get_rules_path());
    fs::copy(directory.get_secrets_directory(), bundle.get_secrets_directory());
  }
  fmt::print("Wrote one bundle per machine to {}/ADDRESS. Copy each to its machine and start its nodes there.\n",
             (directory.root / "bundles").string());
}

}  // namespace seawall

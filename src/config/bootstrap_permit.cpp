#include "config/bootstrap_permit.h"

#include <ctime>

#include "base/file.h"
#include "config/toml_reader.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;

/// The id is in the name, so that a permit which is left from another cluster has no effect.
fs::path get_permit_path(const ClusterDirectory& directory, uint64_t cluster_id) {
  return directory.get_secrets_directory() / fmt::format("bootstrap-{:016x}.toml", cluster_id);
}

}  // namespace

void write_bootstrap_permit(const ClusterDirectory& directory, uint64_t cluster_id) {
  const int64_t expiry_time = std::time(nullptr) + std::chrono::seconds(kBootstrapPermitLifetime).count();
  replace_file(get_permit_path(directory, cluster_id),
               fmt::format("# Permits the first start of this cluster, which removes the file. Keep no copy of it.\n"
                           "format_version = 1\nexpiry_time = {}\n",
                           expiry_time),
               kOwnerOnlyPermissions);
}

std::optional<std::chrono::seconds> read_bootstrap_permit(const ClusterDirectory& directory, uint64_t cluster_id) {
  const fs::path path = get_permit_path(directory, cluster_id);
  try {
    const TomlDocument document = TomlDocument::load(path);
    document.get_root().get_integer("format_version", 1, 1);
    return std::chrono::seconds(document.get_root().get_integer("expiry_time", 0, UINT32_MAX) - std::time(nullptr));
  } catch (const Error&) {
    if (fs::exists(path)) throw;
    return std::nullopt;
  }
}

void remove_bootstrap_permits(const ClusterDirectory& directory, uint64_t cluster_id) {
  const fs::path path = get_permit_path(directory, cluster_id);
  std::error_code error;
  if (!fs::exists(path, error)) return;
  for (const fs::directory_entry& bundle : fs::directory_iterator(directory.root / "bundles", error)) {
    remove_bootstrap_permits({bundle.path()}, cluster_id);
  }
  if (fs::remove(path, error)) sync_parent_directory(path);
  if (error) throw Error("cannot remove the used bootstrap permit {}: {}; delete it", path.string(), error.message());
}

}  // namespace seawall

#pragma once

#include "storage/image_store.h"
#include "storage/last_insert_store.h"
#include "storage/roster_store.h"
#include "storage/rule_store.h"

namespace seawall::storage {

/// Throws ForeignFileError if a file is another cluster's or release's. It changes nothing, so it precedes every write.
inline void require_own_files(FileSystem& file_system, uint64_t cluster_id) {
  const DataDirectory probe(file_system, cluster_id, [](const std::string& /*problem*/) {});
  std::ignore = load_roster(probe);
  std::ignore = load_last_insert(probe);
  std::ignore = RuleStore(probe).load_rules();
  read_image(probe, [](ByteView /*record*/) { return false; });
}

}  // namespace seawall::storage

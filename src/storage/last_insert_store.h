#pragma once

#include "replication/model/version.h"
#include "storage/data_directory.h"

namespace seawall::storage {

/// Returns the version of the last batch that added a session to this filter's table, or an unset version.
replication::Version load_last_insert(const DataDirectory& directory);

/// Throws an Error on failure.
void store_last_insert(const DataDirectory& directory, const replication::Version& version);

}  // namespace seawall::storage

#pragma once

#include <filesystem>

#include "base/time.h"

namespace seawall {

// The file `cold-start` in a voter's data directory dates its last start without a retained table. A checkpoint from
// before then is in a memory file that a later process did not use, so the disk image is newer.

/// Returns that time, or Instant::min() if the file is missing, unreadable or from another boot.
Instant read_cold_start_time(const std::filesystem::path& data_directory);
/// The caller must hold the lock of `data_directory`. A failure to write the file is only logged.
void write_cold_start_time(const std::filesystem::path& data_directory, Instant start_time);

}  // namespace seawall

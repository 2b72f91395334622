#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "base/time.h"

namespace seawall {

/// A voter's file with the last rule set version for which it had no session left to move to another timeout class.
class ClassMoveMarker {
 public:
  explicit ClassMoveMarker(const std::filesystem::path& data_directory) : path_(data_directory / "timeout-classes") {}

  /// Returns nothing if the file is missing, damaged or of another format version.
  [[nodiscard]] std::optional<uint64_t> load_version() const;
  /// Starts to write `version`, unless the file has it or a write is recent, so call it repeatedly. Never blocks.
  void store_version(uint64_t version);

 private:
  std::filesystem::path path_;
  uint64_t stored_version_ = 0;
  Instant next_write_time_;
  bool is_disk_failing_ = false;
  std::future<uint64_t> pending_write_;
};

}  // namespace seawall

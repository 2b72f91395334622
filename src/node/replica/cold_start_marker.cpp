#include "node/replica/cold_start_marker.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/file.h"

namespace seawall {
namespace {

constexpr std::string_view kFileName = "cold-start";

/// Includes the boot id, because the monotonic clock restarts with the machine.
std::string format_prefix() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return fmt::format("seawall-cold-start-v1 {} ", boot_id);
}

}  // namespace

Instant read_cold_start_time(const std::filesystem::path& data_directory) {
  std::string line;
  std::getline(std::ifstream(data_directory / kFileName), line);
  const std::string prefix = format_prefix();
  Duration::rep count = 0;
  const bool is_valid = line.starts_with(prefix) && absl::SimpleAtoi(line.substr(prefix.size()), &count);
  return is_valid ? Instant(Duration(count)) : Instant::min();
}

void write_cold_start_time(const std::filesystem::path& data_directory, Instant start_time) {
  try {
    replace_file(data_directory / kFileName,
                 fmt::format("{}{}\n", format_prefix(), start_time.time_since_epoch().count()));
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace seawall

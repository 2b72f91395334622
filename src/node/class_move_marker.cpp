#include "node/class_move_marker.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/file.h"
#include "io/clock.h"

namespace seawall {
namespace {

constexpr std::string_view kFormatTag = "seawall-timeout-classes-v1 ";
constexpr Duration kWriteIntervalMin = std::chrono::seconds(1);

}  // namespace

std::optional<uint64_t> ClassMoveMarker::load_version() const {
  try {
    if (!std::filesystem::exists(path_)) return std::nullopt;
    const std::string text = read_file(path_);
    uint64_t version = 0;
    if (text.starts_with(kFormatTag) && absl::SimpleAtoi(text.substr(kFormatTag.size()), &version)) return version;
    spdlog::warn("ignoring {}, whose content is not \"{}VERSION\"", path_.string(), kFormatTag);
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
  return std::nullopt;
}

void ClassMoveMarker::store_version(uint64_t version) {
  if (pending_write_.valid()) {
    if (pending_write_.wait_for(Duration::zero()) != std::future_status::ready) return;
    try {
      stored_version_ = pending_write_.get();
      is_disk_failing_ = false;
    } catch (const std::runtime_error& error) {
      if (!std::exchange(is_disk_failing_, true)) spdlog::warn("{}", error.what());
    }
  }
  if (version == stored_version_ || read_clock() < next_write_time_) return;
  next_write_time_ = read_clock() + kWriteIntervalMin;
  pending_write_ = std::async(std::launch::async, [path = path_, version] {
    replace_file(path, fmt::format("{}{}\n", kFormatTag, version));
    return version;
  });
}

}  // namespace seawall

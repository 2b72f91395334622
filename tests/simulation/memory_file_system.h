#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "storage/file_system.h"
#include "tests/simulation/random.h"

namespace seawall::simulation {

/// A directory in memory that can fail, lose power and rot. A copy is a backup of the disk.
class MemoryFileSystem final : public storage::FileSystem {
 public:
  struct File {
    Bytes content;
    size_t synced_size = 0;

    bool operator==(const File&) const = default;
  };

  [[nodiscard]] std::vector<std::string> list_files() const override {
    std::vector<std::string> names;
    names.reserve(files.size());
    for (const auto& [name, file] : files) names.push_back(name);
    return names;
  }
  size_t read_file(const std::string& name, uint64_t offset, std::span<uint8_t> output) const override {
    const ByteView content = ByteView(files.at(name).content).subspan(offset);
    const size_t size = std::min(content.size(), output.size());
    std::ranges::copy(content.first(size), output.begin());
    return size;
  }
  void append_to_file(const std::string& name, uint64_t expected_size, ByteView data) override {
    if ((files.contains(name) ? files.at(name).content.size() : 0) != expected_size) {
      throw Error("cannot write {}: it does not have the expected {} bytes", name, expected_size);
    }
    if (data.empty() && files.contains(name)) return;
    size_t total_size = data.size();
    for (const auto& item : files) total_size += item.second.content.size();
    if (total_size > capacity) throw Error("cannot write {}: no space left on device", name);
    // A failing append is torn: half of it reaches the file.
    ByteWriter(files[name].content).write_raw(remaining_write_count == 0 ? data.first(data.size() / 2) : data);
    count_write(name);
  }
  void sync_file(const std::string& name) override {
    count_write(name);
    files.at(name).synced_size = files.at(name).content.size();
  }
  void rename_file(const std::string& source, const std::string& target) override {
    count_write(source);
    files[target] = std::move(files.at(source));
    files.erase(source);
  }
  void remove_file(const std::string& name) override { files.erase(name); }
  [[nodiscard]] std::string get_path(const std::string& name) const override { return name; }

  /// Keeps a random prefix of each file's unsynced data, and may damage a byte of that prefix.
  void lose_power(Random& random) {
    for (auto& [name, file] : files) {
      const size_t kept_size = random.draw_index(file.content.size() - file.synced_size + 1);
      file.content.resize(file.synced_size + kept_size);
      if (kept_size > 0 && random.draw_percent(50)) file.content[file.synced_size + random.draw_index(kept_size)] ^= 1;
      file.synced_size = file.content.size();
    }
  }

  /// Flips one bit of about half of the files.
  void damage_files(Random& random) {
    for (auto& [name, file] : files) {
      if (!file.content.empty() && random.draw_percent(50)) file.content[random.draw_index(file.content.size())] ^= 4;
    }
  }

  static constexpr size_t kUnlimitedWrites = std::numeric_limits<size_t>::max();

  std::map<std::string, File> files;
  /// Appends, syncs and renames fail once this reaches zero.
  size_t remaining_write_count = kUnlimitedWrites;
  /// An append that would take the files beyond this many bytes fails and changes nothing.
  size_t capacity = std::numeric_limits<size_t>::max();

 private:
  void count_write(const std::string& name) {
    if (remaining_write_count == 0) throw Error("cannot write {}: no space left on device", name);
    --remaining_write_count;
  }
};

}  // namespace seawall::simulation

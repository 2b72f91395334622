#include "io/disk/disk_file_system.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstdio>
#include <utility>

#include "base/error.h"
#include "base/file.h"

namespace seawall {
namespace {

/// Creates `directory` and its missing parents, and syncs each new entry so that it survives a power loss.
void create_durable_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::exists(directory, error) || !directory.has_relative_path()) return;
  create_durable_directory(directory.parent_path());
  std::filesystem::create_directory(directory, error);
  if (error) throw Error("cannot create the data directory {}: {}", directory.string(), error.message());
  sync_parent_directory(directory);
}

}  // namespace

DiskFileSystem::DiskFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {
  create_durable_directory(std::filesystem::absolute(directory_));
  directory_descriptor_ = open_file(".", O_RDONLY | O_DIRECTORY);
  if (flock(directory_descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw_system_error("cannot lock {}; stop the other process of this node first", directory_.string());
  }
}

std::vector<std::string> DiskFileSystem::list_files() const {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) names.push_back(entry.path().filename());
  } catch (const std::filesystem::filesystem_error& error) {
    throw Error("cannot list {}: {}", directory_.string(), error.code().message());
  }
  return names;
}

size_t DiskFileSystem::read_file(const std::string& name, uint64_t offset, std::span<uint8_t> output) const {
  const FileDescriptor file = open_file(name, O_RDONLY);
  const ssize_t size = TEMP_FAILURE_RETRY(pread(file.get(), output.data(), output.size(), static_cast<off_t>(offset)));
  if (size < 0) throw_system_error("cannot read {} at offset {}", get_path(name), offset);
  return size;
}

void DiskFileSystem::append_to_file(const std::string& name, uint64_t expected_size, ByteView data) {
  const FileDescriptor file = open_file(name, O_WRONLY | (expected_size == 0 ? O_CREAT : 0));
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (std::cmp_not_equal(size, expected_size)) {
    throw Error("cannot write {}: it has {} bytes, not the expected {}", get_path(name), size, expected_size);
  }
  try {
    write_all(file, to_string_view(data), get_path(name));
  } catch (const Error&) {
    std::ignore = ftruncate(file.get(), size);  // Lets the caller repeat the append.
    throw;
  }
}

void DiskFileSystem::sync_file(const std::string& name) {
  // Since Linux 4.17, a new descriptor receives any write-back error that no earlier one has reported.
  if (fdatasync(open_file(name, O_WRONLY).get()) != 0) throw_system_error("cannot sync {}", get_path(name));
}

void DiskFileSystem::rename_file(const std::string& source, const std::string& target) {
  if (std::rename(get_path(source).c_str(), get_path(target).c_str()) != 0 || fsync(directory_descriptor_.get()) != 0) {
    throw_system_error("cannot rename {} to {}", get_path(source), target);
  }
}

void DiskFileSystem::remove_file(const std::string& name) {
  if (unlink(get_path(name).c_str()) != 0 && errno != ENOENT) throw_system_error("cannot remove {}", get_path(name));
}

FileDescriptor DiskFileSystem::open_file(const std::string& name, int flags) const {
  FileDescriptor file(open(get_path(name).c_str(), flags | O_CLOEXEC, 0640));
  if (!file) throw_system_error("cannot open {}", get_path(name));
  return file;
}

}  // namespace seawall

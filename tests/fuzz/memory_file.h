#pragma once

#include <sys/mman.h>

#include "base/bytes.h"
#include "base/file.h"

namespace seawall::fuzz {

/// An anonymous file that holds `content`, for the parsers that take a path.
class MemoryFile {
 public:
  explicit MemoryFile(ByteView content) { write_all(file_, to_string_view(content), get_path()); }

  std::filesystem::path get_path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

 private:
  FileDescriptor file_{memfd_create("fuzz-input", MFD_CLOEXEC)};
};

}  // namespace seawall::fuzz

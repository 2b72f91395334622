#pragma once

#include <functional>
#include <initializer_list>
#include <string>
#include <string_view>

#include "storage/file_system.h"
#include "storage/record_file.h"

namespace seawall::storage {

/// Marks a file that is still being written. Such a file is never read.
inline constexpr std::string_view kPartialSuffix = ".partial";

/// A node's record files. It binds them to one cluster and turns a damaged file into a report, because the node can
/// fetch everything in it again. It has no mutable state, so it is as thread-safe as its FileSystem.
class DataDirectory {
 public:
  using ProblemReporter = std::function<void(const std::string& message)>;

  /// `file_system` must outlive this object.
  DataDirectory(FileSystem& file_system, uint64_t cluster_id, ProblemReporter report_problem);

  /// Removes the partial files that a crash left. Call it before the first write.
  void remove_partial_files() const;
  /// Calls `read_records` if the file exists, and reports any Error other than ForeignFileError, which propagates.
  /// Returns false after an I/O error: unlike damage, it may hide intact records.
  bool read_file(const std::string& name, FileKind kind, const std::function<void(RecordReader&)>& read_records) const;
  /// Replaces the file atomically and durably. Throws an Error on failure; it then has its old or its new content.
  void replace_file(const std::string& name, FileKind kind, std::initializer_list<ByteView> records) const;
  /// Removes a file and reports a failure instead of throwing.
  void discard_file(const std::string& name) const;
  void report_problem(const std::string& message) const { report_problem_(message); }

  [[nodiscard]] FileSystem& get_file_system() const { return file_system_; }
  [[nodiscard]] uint64_t get_cluster_id() const { return cluster_id_; }

 private:
  FileSystem& file_system_;
  uint64_t cluster_id_;
  ProblemReporter report_problem_;
};

}  // namespace seawall::storage

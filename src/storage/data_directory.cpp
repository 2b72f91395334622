#include "storage/data_directory.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace seawall::storage {

DataDirectory::DataDirectory(FileSystem& file_system, uint64_t cluster_id, ProblemReporter report_problem)
    : file_system_(file_system), cluster_id_(cluster_id), report_problem_(std::move(report_problem)) {}

void DataDirectory::remove_partial_files() const {
  for (const std::string& name : file_system_.list_files()) {
    if (name.ends_with(kPartialSuffix)) discard_file(name);
  }
}

bool DataDirectory::read_file(const std::string& name, FileKind kind,
                              const std::function<void(RecordReader&)>& read_records) const {
  const auto is_absent = [&] {
    try {
      return std::ranges::count(file_system_.list_files(), name) == 0;
    } catch (const Error&) {
      return false;  // The read reports the fault.
    }
  };
  if (is_absent()) return true;
  try {
    RecordReader reader(file_system_, name, kind, cluster_id_);
    read_records(reader);
  } catch (const ForeignFileError&) {
    throw;
  } catch (const Error& error) {
    if (is_absent()) return true;  // The writing thread has removed it meanwhile.
    report_problem_(fmt::format("{}: {}; the unusable part is ignored", file_system_.get_path(name), error.what()));
    return dynamic_cast<const DecodeError*>(&error) != nullptr;
  }
  return true;
}

void DataDirectory::replace_file(const std::string& name, FileKind kind,
                                 std::initializer_list<ByteView> records) const {
  constexpr size_t kCopiedSizeMax = size_t{256} << 10;
  const std::string partial_name = name + std::string(kPartialSuffix);
  file_system_.remove_file(partial_name);
  try {
    uint64_t file_size = 0;
    const auto append_data = [&](ByteView data) {
      file_system_.append_to_file(partial_name, std::exchange(file_size, file_size + data.size()), data);
    };
    Bytes pending;
    RecordEncoder encoder(kind, cluster_id_, pending);
    for (const ByteView record : records) {
      if (record.size() <= kCopiedSizeMax) {
        encoder.encode_record(record, pending);
        continue;
      }
      encoder.encode_record_header(record, pending);
      append_data(std::exchange(pending, {}));
      append_data(record);
    }
    append_data(pending);
    file_system_.sync_file(partial_name);
    file_system_.rename_file(partial_name, name);
  } catch (const Error&) {
    discard_file(partial_name);
    throw;
  }
}

void DataDirectory::discard_file(const std::string& name) const {
  try {
    file_system_.remove_file(name);
  } catch (const Error& error) {
    report_problem_(error.what());
  }
}

}  // namespace seawall::storage

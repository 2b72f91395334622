#include "storage/last_insert_store.h"

namespace seawall::storage {
namespace {

constexpr const char* kLastInsertName = "last-insert";

}  // namespace

replication::Version load_last_insert(const DataDirectory& directory) {
  replication::Version result;
  directory.read_file(kLastInsertName, FileKind::kLastInsert, [&](RecordReader& records) {
    ByteReader reader(records.read_required_record());
    const auto version = reader.read<replication::Version>();
    reader.require_end();
    result = version;
  });
  return result;
}

void store_last_insert(const DataDirectory& directory, const replication::Version& version) {
  Bytes record;
  ByteWriter(record).write(version);
  directory.replace_file(kLastInsertName, FileKind::kLastInsert, {record});
}

}  // namespace seawall::storage

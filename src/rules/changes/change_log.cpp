#include "rules/changes/change_log.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "rules/changes/server_edit.h"
#include "rules/formats/field_codec.h"

namespace seawall::rules {

// The codec finds these by argument-dependent lookup, which an unnamed namespace would prevent.
static bool is_known(ChangeKind value) { return value <= ChangeKind::kOverride; }

static void visit_fields(auto& codec, Is<ChangeRecord> auto& record) {
  codec(record.version, record.request_id, record.time, record.kind, record.author, record.summary);
}
static void visit_fields(auto& codec, Is<ServerRename> auto& rename) {
  for (auto* identity : {&rename.former_identity, &rename.latest_identity}) {
    // An encoded integer has at most 63 bits.
    auto high_bits = static_cast<uint32_t>(*identity >> 32);
    auto low_bits = static_cast<uint32_t>(*identity);
    codec(high_bits, low_bits);
    if constexpr (requires { *identity = 0; }) *identity = uint64_t{high_bits} << 32 | low_bits;
  }
}
static void visit_fields(auto& codec, Is<ChangeLog> auto& log) {
  codec(log.policy_version, log.file_version, log.bulk_version, log.complete_after_version, log.records,
        log.replaced_file_items, log.replaced_edit_items);
}

namespace {

/// Dropping a sixteenth at once keeps an edit of many servers linear.
constexpr size_t kEvictedHashCount = ChangeLog::kReplacedHashCountMax / 16;

uint64_t hash_fields(const auto&... values) {
  const Bytes encoded = encode_fields(values...);
  return XXH3_64bits(encoded.data(), encoded.size());
}

/// Calls `visit(index, origin)` for each item of `spec`, which may be const.
void visit_origins(auto& spec, auto visit) {
  size_t index = 0;
  for (auto& server : spec.servers) visit(index++, server.origin);
  for (auto& rule : spec.rules) visit(index++, rule.origin);
  for (auto& mode : spec.modes) visit(index++, mode.origin);
}

/// Returns the distinct hashes of `lists`, sorted.
std::vector<uint64_t> read_hashes(std::initializer_list<ByteView> lists) {
  std::vector<uint64_t> hashes;
  for (const ByteView list : lists) {
    for (ByteReader reader(list); reader.get_remaining_size() != 0;) hashes.push_back(reader.read<uint64_t>());
  }
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  return hashes;
}

size_t get_bitmap_size(const Spec& spec) {
  return (spec.servers.size() + spec.rules.size() + spec.modes.size() + 7) / 8;
}

/// Commit f719d86 refuses further fields, so the annotations are encoded among the restored versions, with this bit in
/// their values. That commit looks up only the hashes of items, and restores only lower versions.
constexpr uint64_t kAnnotationBit = uint64_t{1} << 63;

Bytes encode_hashed_numbers(const ChangeLog& log) {
  Bytes encoded;
  const auto write_entry = [&](uint64_t key, uint64_t value) {
    ByteWriter(encoded).write(key);
    ByteWriter(encoded).write(value);
  };
  for (const auto& [hash, version] : log.restored_versions_by_hash) write_entry(hash, version);
  for (const auto& [key, value] : log.annotations) write_entry(static_cast<uint64_t>(key), value | kAnnotationBit);
  return encoded;
}

void decode_hashed_numbers(ByteView encoded, ChangeLog& log) {
  for (ByteReader reader(encoded); reader.get_remaining_size() != 0;) {
    const auto key = reader.read<uint64_t>();
    if (const auto value = reader.read<uint64_t>(); (value & kAnnotationBit) != 0) {
      log.annotations[AnnotationKey{key}] = value & ~kAnnotationBit;
    } else {
      log.restored_versions_by_hash[key] = value;
    }
  }
}

AnnotationKey make_annotation_key(const std::string& kind, const auto&... subject) {
  return AnnotationKey{hash_fields(kind, subject...)};
}

/// Each has one bit or number per item, for the member of Origin with the same name.
struct OriginBitmaps {
  explicit OriginBitmaps(size_t size) : is_edit(size), is_set_by_push(size) {}

  Bytes is_edit;
  Bytes is_set_by_push;
  std::vector<uint64_t> restored_version;  ///< Without trailing zeros.
};

ChangeLog decode_with_bitmaps(ByteView encoded, uint64_t version, OriginBitmaps& bitmaps) {
  ChangeLog log{.policy_version = version,
                .file_version = version,
                .complete_after_version = version,
                .has_unknown_origins = true,
                .unrecorded_version = version};
  if (encoded.empty() || encoded[0] != kChangeLogFormatVersion) return log;
  Decoder decoder(encoded.subspan(1));
  decoder(log, bitmaps.is_edit);
  log.has_unknown_origins = !log.has_policy_record();
  if (!decoder.is_at_end()) decoder(log.has_unknown_origins);
  if (!decoder.is_at_end()) decoder(log.was_copy_pushed, log.renames);
  if (!decoder.is_at_end()) decoder(log.added_hash_count);
  log.unrecorded_version = log.has_unknown_origins ? log.complete_after_version : 1;
  if (!decoder.is_at_end()) decoder(log.unrecorded_version, bitmaps.is_set_by_push);
  Bytes restored_versions;
  if (!decoder.is_at_end()) decoder(bitmaps.restored_version, restored_versions);
  decode_hashed_numbers(restored_versions, log);
  if (int64_t restore_time = 0; !decoder.is_at_end()) decoder(restore_time);  // Only commit 6a3d1eb writes it.
  decoder.require_end();
  return log;
}

void remove_unlisted_versions(ChangeLog& log) {
  const std::vector<uint64_t> recorded = log.list_replaced_items();
  std::erase_if(log.restored_versions_by_hash,
                [&](const auto& entry) { return !std::ranges::binary_search(recorded, entry.first); });
}

/// Returns an index in ChangeLog::kRecordCountsMax.
size_t get_record_group(const ChangeRecord& record) {
  if (record.summary.starts_with(kCustomerSummaryPrefix)) return kChangeKindNames.size();
  if (record.summary.starts_with(kTokenSummaryPrefix)) return kChangeKindNames.size() + 1;
  return static_cast<size_t>(record.kind);
}

}  // namespace

void ChangeLog::add_record(ChangeRecord record) {
  const size_t group = get_record_group(records.emplace_back(std::move(record)));
  if (std::cmp_less_equal(std::ranges::count(records, group, get_record_group), kRecordCountsMax[group])) return;
  const auto oldest = std::ranges::find(records, group, get_record_group);
  complete_after_version = std::max(complete_after_version, oldest->version);
  records.erase(oldest);
}

std::optional<uint64_t> ChangeLog::find_annotation(AnnotationKey key) const {
  const auto entry = annotations.find(key);
  return entry == annotations.end() ? std::nullopt : std::optional(entry->second);
}

bool ChangeLog::has_policy_record() const {
  return std::ranges::count(records, ChangeKind::kPolicy, &ChangeRecord::kind) != 0;
}

const ChangeRecord* ChangeLog::find_record(uint64_t version) const {
  const auto record = std::ranges::find(records, version, &ChangeRecord::version);
  return record == records.end() ? nullptr : &*record;
}

bool ChangeLog::has_abandoned_change(const ChangeLog& earlier) const {
  if (earlier.records.empty()) return false;
  const ChangeRecord& last = earlier.records.back();
  // Records are evicted by group, oldest first.
  const auto is_older = [&](const ChangeRecord& record) {
    return get_record_group(record) == get_record_group(last) && record.version < last.version;
  };
  return (last.version > complete_after_version || std::ranges::any_of(records, is_older)) &&
         std::ranges::find(records, last) == records.end();
}

bool ChangeLog::may_have_change_after(uint64_t version, ChangeKind kind) const {
  const auto is_later = [&](const ChangeRecord& record) { return record.version > version && record.kind == kind; };
  return complete_after_version > version || std::ranges::any_of(records, is_later);
}

bool ChangeLog::has_all_removals_after(uint64_t version, const ChangeLog& earlier) const {
  const bool began_earlier = complete_after_version <= version || (!records.empty() && records[0].version <= version);
  return began_earlier && added_hash_count - earlier.added_hash_count <= kReplacedHashCountMax - kEvictedHashCount;
}

void ChangeLog::start_policy(uint64_t version) {
  if (!has_policy_record()) {
    records.insert(records.begin(), {.version = policy_version, .request_id = INT64_MAX});
  }
  policy_version = version;
}

uint64_t ChangeLog::find_rollback_version_min(bool includes_servers) const {
  uint64_t version_min = policy_version - 1;  // Without a record, any number may have been a change.
  const bool may_have_replaced_edits = bulk_version >= policy_version;
  includes_servers |= may_have_replaced_edits;
  for (const ChangeRecord& record : records) {
    const bool is_restored = may_have_replaced_edits || record.kind == ChangeKind::kPolicy ||
                             (includes_servers && record.kind == ChangeKind::kServers);
    if (is_restored && record.version < policy_version) version_min = record.version;
  }
  return includes_servers ? std::clamp(complete_after_version, version_min, policy_version - 1) : version_min;
}

void ChangeLog::add_replaced_item(uint64_t hash, Origin origin, uint64_t version) {
  const size_t size_max = kReplacedHashCountMax * sizeof(hash);
  Bytes& hashes = origin.is_edit ? replaced_edit_items : replaced_file_items;
  if (hashes.size() >= size_max) {
    hashes.erase(hashes.begin(), hashes.begin() + static_cast<ptrdiff_t>(kEvictedHashCount * sizeof(hash)));
    remove_unlisted_versions(*this);
  }
  ++added_hash_count;
  restored_versions_by_hash.erase(hash);
  if (version != 0) restored_versions_by_hash[hash] = version;
  ByteWriter(hashes).write(hash);
}

void ChangeLog::remove_replaced_items(std::vector<uint64_t> hashes) {
  hashes = expand_identities(std::move(hashes));
  for (Bytes* list : {&replaced_file_items, &replaced_edit_items}) {
    const Bytes previous = std::exchange(*list, {});
    for (ByteReader reader(previous); reader.get_remaining_size() != 0;) {
      const auto hash = reader.read<uint64_t>();
      if (!std::ranges::binary_search(hashes, hash)) ByteWriter(*list).write(hash);
    }
  }
  remove_unlisted_versions(*this);
}

void ChangeLog::record_restored_edits(std::vector<uint64_t> hashes, uint64_t version, const ChangeLog& earlier) {
  hashes = expand_identities(std::move(hashes));
  for (const auto& [hash, restored_version] : restored_versions_by_hash) {
    if (restored_version <= version) hashes.push_back(hash);
  }
  for (const uint64_t hash : hashes) restored_versions_by_hash[hash] = earlier.get_restored_version(hash, version);
}

void ChangeLog::restore_replaced_items(uint64_t version, const ChangeLog& earlier) {
  const std::vector<uint64_t> earlier_hashes = expand_identities(earlier.list_replaced_items());
  std::vector<uint64_t> ended_hashes;
  for (const auto& [hash, restored_version] : restored_versions_by_hash) {
    if (restored_version <= version && !std::ranges::binary_search(earlier_hashes, hash)) ended_hashes.push_back(hash);
  }
  remove_replaced_items(std::move(ended_hashes));

  const std::vector<uint64_t> recorded = list_replaced_items();
  std::vector<uint64_t> added_hashes;
  for (const auto list : {&ChangeLog::replaced_file_items, &ChangeLog::replaced_edit_items}) {
    // Newest first, and only up to the size after an eviction, so that evicted hashes displace no later ones.
    const size_t size_max = (kReplacedHashCountMax - kEvictedHashCount) * sizeof(uint64_t);
    const ByteView earlier_list = earlier.*list;
    for (size_t end = earlier_list.size(); end >= sizeof(uint64_t) && (this->*list).size() < size_max;
         end -= sizeof(uint64_t)) {
      const auto hash = ByteReader(earlier_list.subspan(end - sizeof(uint64_t))).read<uint64_t>();
      if (std::ranges::binary_search(recorded, hash)) continue;
      add_replaced_item(hash, {.is_edit = list == &ChangeLog::replaced_edit_items});
      added_hashes.push_back(hash);
    }
  }
  for (const uint64_t hash : added_hashes)
    restored_versions_by_hash[hash] = earlier.get_restored_version(hash, version);
}

uint64_t ChangeLog::get_restored_version(uint64_t hash, uint64_t default_version) const {
  const auto entry = restored_versions_by_hash.find(hash);
  return entry == restored_versions_by_hash.end() ? default_version : entry->second;
}

bool ChangeLog::is_restored_edit_before(uint64_t hash, uint64_t version) const {
  const auto entry = restored_versions_by_hash.find(hash);
  return entry != restored_versions_by_hash.end() && entry->second <= version;
}

void ChangeLog::ensure_removals_recorded(std::span<const uint64_t> identities) {
  absl::flat_hash_set<uint64_t> added_identities;
  const std::vector<uint64_t> recorded = expand_identities(list_replaced_items());
  for (const uint64_t identity : identities) {
    if (std::ranges::binary_search(recorded, identity)) continue;
    added_identities.insert(identity);
    add_replaced_item(identity, {});
  }
  // Otherwise the other names of that server, which no edit has removed, would count as removed too.
  std::erase_if(renames, [&](const ServerRename& rename) {
    return added_identities.contains(rename.former_identity) || added_identities.contains(rename.latest_identity);
  });
}

void ChangeLog::record_renames(std::span<const Server> previous_servers, std::span<const Server> servers,
                               std::span<const ServerRename> transfers) {
  if (!renames.empty()) {
    absl::flat_hash_set<uint64_t> listed_identities;  // A former name that is listed again is no alias.
    for (const Server& server : servers) listed_identities.insert({hash_identity(server), hash_server_name(server)});
    std::erase_if(renames,
                  [&](const ServerRename& entry) { return listed_identities.contains(entry.former_identity); });
  }
  absl::flat_hash_map<uint64_t, uint64_t> new_identities;
  const auto add_rename = [&](const ServerRename& rename) {
    if (new_identities.try_emplace(rename.former_identity, rename.latest_identity).second) renames.push_back(rename);
  };
  absl::flat_hash_set<uint64_t> transferred_identities;
  for (const ServerRename& transfer : transfers) {
    add_rename(transfer);
    transferred_identities.insert({transfer.former_identity, transfer.latest_identity});
  }
  for (const Server& server : previous_servers) {
    const Server* successor =
        find_successor(server, std::ranges::equal_range(previous_servers, server.address, {}, &Server::address),
                       std::ranges::equal_range(servers, server.address, {}, &Server::address));
    if (successor == nullptr || successor->name == server.name) continue;
    add_rename({hash_identity(server), hash_identity(*successor)});
    // A server that moves away leaves its ports, and not its name, to the next one.
    if (!transferred_identities.contains(hash_identity(server)) &&
        !transferred_identities.contains(hash_identity(*successor)))
      add_rename({hash_server_name(server), hash_server_name(*successor)});
  }
  if (new_identities.empty()) return;
  if (renames.size() > kReplacedItemCountMax) renames.erase(renames.begin(), renames.end() - kReplacedItemCountMax);
  for (ServerRename& rename : renames) {
    const auto entry = new_identities.find(rename.latest_identity);
    if (entry != new_identities.end()) rename.latest_identity = entry->second;
  }
}

std::vector<uint64_t> ChangeLog::expand_identities(std::vector<uint64_t> hashes) const {
  absl::flat_hash_set<uint64_t> expanded(hashes.begin(), hashes.end());
  for (const ServerRename& rename : renames) {
    if (expanded.contains(rename.former_identity)) expanded.insert(rename.latest_identity);
  }
  for (const ServerRename& rename : renames) {
    if (expanded.contains(rename.latest_identity)) expanded.insert(rename.former_identity);
  }
  hashes.assign(expanded.begin(), expanded.end());
  std::ranges::sort(hashes);
  return hashes;
}

std::vector<uint64_t> ChangeLog::list_replaced_items() const {
  return read_hashes({replaced_file_items, replaced_edit_items});
}

ReplacedItems ChangeLog::export_replaced_items() const {
  ReplacedItems items{list_replaced_items(), has_unknown_origins, unrecorded_version};
  if (!items.hashes.empty()) items.renames = renames;  // They only link recorded hashes.
  return items;
}

uint64_t hash_item(const Server& server) { return hash_fields(server.address, server.name, server.policy); }

uint64_t hash_item(const Rule& rule) { return hash_fields(rule, rule.expiry_time); }

uint64_t hash_item(const ServerMode& mode) { return hash_fields(mode); }

uint64_t hash_identity(const Server& server) { return hash_fields(server.address, server.name); }

uint64_t hash_identity(const Rule& rule) { return hash_fields(rule.name); }

uint64_t hash_identity(const ServerMode& mode) { return hash_fields(mode.address); }

uint64_t hash_server_name(const Server& server) {
  return server.name.empty() ? hash_identity(server) : hash_fields(server.name, server.address.is_ipv4());
}

AnnotationKey make_shared_address_key(const Address& address) { return make_annotation_key("shared address", address); }

AnnotationKey make_assignment_version_key(const std::string& server_name) {
  return make_annotation_key("assignment version", server_name);
}

AnnotationKey make_feed_part_key(const std::string& name, const FeedSource& source, size_t index) {
  return make_annotation_key("feed part", name, source, index);
}

AnnotationKey make_feed_retry_key(const std::string& name, const FeedSource& source) {
  return make_annotation_key("feed retry", name, source);
}

bool has_edit_records(const Spec& file) {
  bool has_edited_item = false;
  visit_origins(file, [&](size_t /*index*/, Origin origin) { has_edited_item |= origin.is_edit; });
  const ReplacedItems& items = file.replaced_items;
  return has_edited_item || !items.hashes.empty() || items.is_incomplete || items.unrecorded_version > 1;
}

ChangeLog make_initial_log(const Spec& file) {
  ChangeLog log = decode_change_log({}, file.version);
  log.start_policy(file.version);
  log.has_unknown_origins = file.replaced_items.is_incomplete;
  if (file.replaced_items.unrecorded_version > 1 || !log.has_unknown_origins)
    log.unrecorded_version = std::max<uint64_t>(std::min(file.replaced_items.unrecorded_version, file.version), 1);
  log.renames = file.replaced_items.renames;
  const std::vector<uint64_t>& hashes = file.replaced_items.hashes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    log.add_replaced_item(hashes[index], {.is_edit = index >= ChangeLog::kReplacedHashCountMax});
  }
  return log;
}

Bytes encode_change_log(const ChangeLog& log, const Spec& spec) {
  OriginBitmaps bitmaps(get_bitmap_size(spec));
  visit_origins(spec, [&](size_t index, Origin origin) {
    bitmaps.is_edit[index / 8] |= (origin.is_edit ? 1 : 0) << index % 8;
    bitmaps.is_set_by_push[index / 8] |= (origin.is_set_by_push ? 1 : 0) << index % 8;
    if (origin.restored_version == 0) return;
    bitmaps.restored_version.resize(index);
    bitmaps.restored_version.push_back(origin.restored_version);
  });
  return encode_fields(kChangeLogFormatVersion, log, bitmaps.is_edit, log.has_unknown_origins, log.was_copy_pushed,
                       log.renames, log.added_hash_count, log.unrecorded_version, bitmaps.is_set_by_push,
                       bitmaps.restored_version, encode_hashed_numbers(log));
}

ChangeLog decode_change_log(ByteView encoded, uint64_t version) {
  OriginBitmaps bitmaps(0);
  return decode_with_bitmaps(encoded, version, bitmaps);
}

ChangeLog decode_change_log(ByteView encoded, Spec& spec) {
  const size_t bitmap_size = get_bitmap_size(spec);
  OriginBitmaps bitmaps(bitmap_size);
  ChangeLog log = decode_with_bitmaps(encoded, spec.version, bitmaps);
  if (bitmaps.is_edit.size() != bitmap_size || bitmaps.is_set_by_push.size() != bitmap_size)
    throw DecodeError("the change log belongs to another rule set");
  visit_origins(spec, [&](size_t index, Origin& origin) {
    const auto get_bit = [&](const Bytes& bitmap) { return (bitmap[index / 8] >> index % 8 & 1) != 0; };
    origin = {get_bit(bitmaps.is_edit), get_bit(bitmaps.is_set_by_push)};
    if (index < bitmaps.restored_version.size()) origin.restored_version = bitmaps.restored_version[index];
  });
  spec.replaced_items = log.export_replaced_items();
  return log;
}

}  // namespace seawall::rules

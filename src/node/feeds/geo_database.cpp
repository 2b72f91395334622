#include "node/feeds/geo_database.h"

#include <absl/container/flat_hash_map.h>
#include <maxminddb.h>
#include <sys/mman.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/file.h"
#include "rules/model/spec.h"

namespace seawall {
namespace {

/// Returns the text or number at the first of `paths` that `entry` has.
std::string find_field(MMDB_entry_s entry, std::initializer_list<std::array<const char*, 3>> paths) {
  for (const auto& path : paths) {
    MMDB_entry_data_s data{};
    if (MMDB_aget_value(&entry, &data, path.data()) != MMDB_SUCCESS || !data.has_data) continue;
    if (data.type == MMDB_DATA_TYPE_UTF8_STRING) return {data.utf8_string, data.data_size};
    if (data.type == MMDB_DATA_TYPE_UINT32) return fmt::format("AS{}", data.uint32);
  }
  return "";
}

class GeoDatabase {
 public:
  /// Maps a copy, because a mapping of the file itself would raise SIGBUS when a download overwrites it.
  explicit GeoDatabase(const std::filesystem::path& path) : path_(path) {
    const FileDescriptor copy(memfd_create("seawall-database", MFD_CLOEXEC));
    write_all(copy, read_file(path), path);
    require_success(MMDB_open(fmt::format("/proc/self/fd/{}", copy.get()).c_str(), MMDB_MODE_MMAP, &database_));
  }
  GeoDatabase(const GeoDatabase&) = delete;
  GeoDatabase& operator=(const GeoDatabase&) = delete;
  ~GeoDatabase() { MMDB_close(&database_); }

  /// Calls `is_selected` once per distinct record.
  std::vector<Prefix> list_networks(const std::function<bool(const MMDB_entry_s&)>& is_selected) const {
    const bool has_ipv6 = database_.metadata.ip_version == 6;
    std::vector<Prefix> networks;
    absl::flat_hash_map<uint32_t, bool> selections_by_offset;
    // A writer may share equal subtrees. One without a selected record is traversed only once.
    std::vector<bool> is_unselected(database_.metadata.node_count);
    uint64_t selected_count = 0;
    std::vector<Branch> pending{{.prefix = {has_ipv6 ? Address{} : Address::from_ipv4(0), 0}}};
    while (!pending.empty()) {
      Branch branch = pending.back();
      pending.pop_back();
      if (branch.initial_selected_count) {
        is_unselected.at(branch.node_index) = *branch.initial_selected_count == selected_count;
        continue;
      }
      if (branch.prefix == Prefix{{}, 96}) {
        branch.prefix = {Address::from_ipv4(0), 0};
      } else if (has_ipv6 && is_ipv4_alias(branch)) {
        continue;
      }
      if (branch.type == MMDB_RECORD_TYPE_SEARCH_NODE) {
        if (branch.node_index < is_unselected.size() && is_unselected[branch.node_index]) continue;
        pending.emplace_back(branch).initial_selected_count = selected_count;
        add_children(branch, pending);
      } else if (branch.type == MMDB_RECORD_TYPE_DATA) {
        const auto [selection, is_new] = selections_by_offset.try_emplace(branch.entry.offset);
        if (is_new) selection->second = is_selected(branch.entry);
        if (!selection->second) continue;
        if (++selected_count > uint64_t{database_.metadata.node_count} + rules::kPrefixCountMax) {
          throw Error("{} has over {} selected networks", path_.string(), rules::kPrefixCountMax);
        }
        add_network(branch.prefix, networks);
      } else if (branch.type != MMDB_RECORD_TYPE_EMPTY) {
        require_success(MMDB_CORRUPT_SEARCH_TREE_ERROR);
      }
    }
    return networks;
  }

 private:
  struct Branch {
    Prefix prefix;
    uint8_t type = MMDB_RECORD_TYPE_SEARCH_NODE;
    uint64_t node_index = 0;
    MMDB_entry_s entry{};
    /// Set in the copy that is taken after the branch's subtree.
    std::optional<uint64_t> initial_selected_count{};
  };

  void require_success(int status) const {
    if (status != MMDB_SUCCESS) throw Error("{} is no valid MMDB file: {}", path_.string(), MMDB_strerror(status));
  }

  /// Such as ::ffff:0:0/96, and the prefixes of 6to4 and Teredo.
  bool is_ipv4_alias(const Branch& branch) const {
    const bool is_ipv4_mapped = branch.prefix == Prefix{Address::from_ipv4(0), 96};
    return is_ipv4_mapped ||
           (branch.type == MMDB_RECORD_TYPE_SEARCH_NODE && branch.node_index == database_.ipv4_start_node.node_value);
  }

  /// Adds the lower half last, so that the networks come in ascending order.
  void add_children(const Branch& branch, std::vector<Branch>& pending) const {
    if (branch.prefix == rules::make_host_prefix(branch.prefix.address))
      require_success(MMDB_CORRUPT_SEARCH_TREE_ERROR);
    MMDB_search_node_s node{};
    require_success(MMDB_read_node(&database_, branch.node_index, &node));
    const Prefix lower{branch.prefix.address, static_cast<uint8_t>(branch.prefix.length + 1)};
    Prefix upper = lower;
    const unsigned bit_index = (lower.address.is_ipv4() ? 32 : 128) - lower.length;
    (bit_index < 64 ? upper.address.low : upper.address.high) |= uint64_t{1} << (bit_index % 64);
    pending.push_back({upper, node.right_record_type, node.right_record, node.right_record_entry});
    pending.push_back({lower, node.left_record_type, node.left_record, node.left_record_entry});
  }

  static void add_network(Prefix network, std::vector<Prefix>& networks) {
    for (auto parent = rules::find_parent_prefix(network);
         parent && !networks.empty() && networks.back() == Prefix{parent->address, network.length};
         parent = rules::find_parent_prefix(network)) {
      networks.pop_back();
      network = *parent;
    }
    networks.push_back(network);
  }

  std::filesystem::path path_;
  MMDB_s database_{};
};

}  // namespace

std::vector<Prefix> list_country_networks(const std::filesystem::path& path, std::span<const std::string> countries) {
  std::set<std::string> missing_countries(countries.begin(), countries.end());
  std::vector<Prefix> networks = GeoDatabase(path).list_networks([&](const MMDB_entry_s& entry) {
    const std::string country =
        find_field(entry, {{"country", "iso_code"}, {"registered_country", "iso_code"}, {"country_code"}, {"country"}});
    missing_countries.erase(country);
    return std::ranges::count(countries, country) != 0;
  });
  if (!missing_countries.empty())
    throw Error("{} has no network of the country {}", path.string(), *missing_countries.begin());
  return networks;
}

std::vector<Prefix> list_asn_networks(const std::filesystem::path& path, std::span<const uint32_t> asns) {
  std::set<std::string> names;
  for (const uint32_t asn : asns) names.insert(fmt::format("AS{}", asn));
  return GeoDatabase(path).list_networks([&](const MMDB_entry_s& entry) {
    return names.contains(
        find_field(entry, {{"autonomous_system_number"}, {"traits", "autonomous_system_number"}, {"asn"}}));
  });
}

}  // namespace seawall

#include "rules/formats/inventory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/error.h"
#include "config/csv_reader.h"
#include "rules/formats/syntax.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

constexpr size_t kListedErrorCountMax = 1000;
constexpr std::string_view kListSeparators = " \t\n,;|";

enum class Column : uint8_t { kAddress, kName, kServices, kProtocol, kPorts, kProfile, kTimeout, kLimits, kTenant };
constexpr size_t kColumnCount = 9;

/// Headings in lower case, with only their letters and digits.
constexpr auto kHeadings = std::to_array<EnumName<Column>>({
    {"address", Column::kAddress},  {"ip", Column::kAddress},          {"ipaddress", Column::kAddress},
    {"ipport", Column::kAddress},   {"addressport", Column::kAddress}, {"name", Column::kName},
    {"hostname", Column::kName},    {"servername", Column::kName},     {"services", Column::kServices},
    {"service", Column::kServices}, {"protocol", Column::kProtocol},   {"proto", Column::kProtocol},
    {"ports", Column::kPorts},      {"port", Column::kPorts},          {"profile", Column::kProfile},
    {"timeout", Column::kTimeout},  {"limits", Column::kLimits},       {"limit", Column::kLimits},
    {"tenant", Column::kTenant},
});

std::optional<Column> find_column(std::string_view heading) {
  const auto* entry = std::ranges::find(kHeadings, normalize_heading(heading), &EnumName<Column>::name);
  return entry == kHeadings.end() ? std::nullopt : std::optional(entry->value);
}

/// Returns the rows from the header on, or none.
std::vector<CsvRow> read_rows(std::string_view text, std::string_view source_name) {
  const auto header =
      find_csv_header(text, [](const std::string& cell) { return find_column(cell) == Column::kAddress; });
  if (!header) return {};
  return parse_csv(text.substr(header->offset), header->delimiter, source_name, header->line_number,
                   CsvComments::kWithoutDelimiter);
}

/// Finds the cells of a row by the header.
class Layout {
 public:
  Layout(const CsvRow& header, std::vector<std::string>& ignored_columns) : cell_count_(header.cells.size()) {
    for (size_t index = 0; index < header.cells.size(); ++index) {
      const std::string& heading = header.cells[index];
      const std::optional<Column> column = find_column(heading);
      if (!column) {
        if (!heading.empty()) ignored_columns.push_back(heading);
        continue;
      }
      std::optional<size_t>& known_index = indexes_[static_cast<size_t>(*column)];
      if (known_index) {
        throw Error("the columns {} and {} mean the same; rename one", quote_value(header.cells[*known_index]),
                    quote_value(heading));
      }
      known_index = index;
    }
  }

  bool has_column(Column column) const { return indexes_[static_cast<size_t>(column)].has_value(); }

  std::string_view get_cell(const CsvRow& row, Column column) const {
    const std::optional<size_t> index = indexes_[static_cast<size_t>(column)];
    return index && *index < row.cells.size() ? row.cells[*index] : std::string_view();
  }

  /// An unquoted delimiter shifts the later cells into the wrong columns.
  void refuse_extra_cells(const CsvRow& row) const {
    for (size_t index = cell_count_; index < row.cells.size(); ++index) {
      if (row.cells[index].empty()) continue;
      throw Error("the cell {} is beyond the header's {} columns; put a cell that contains the delimiter in quotes",
                  quote_value(row.cells[index]), cell_count_);
    }
  }

 private:
  size_t cell_count_;
  std::array<std::optional<size_t>, kColumnCount> indexes_;
};

/// Returns whether `thousands` and `units`, two views of one cell, could be one port with a thousands separator.
bool may_be_one_port(std::string_view thousands, std::string_view units) {
  const std::string_view separator(thousands.end(), units.begin());
  if (thousands.size() > 2 || units.size() != 3 || (separator != "," && separator != " ")) return false;
  const std::string joined = fmt::format("{}{}", thousands, units);
  return std::ranges::all_of(joined, absl::ascii_isdigit) && std::stoul(joined) <= UINT16_MAX;
}

/// "27,015" may be one port with a thousands separator or two ports; "80,443" can only be two. "25,465,587" is three:
/// numbers that one separator joins are ambiguous only if all of them form such pairs, or a pair has a leading zero.
void refuse_ambiguous_port(std::string_view cell) {
  const std::vector<std::string_view> numbers = split_words(cell, fmt::format("{}-", kListSeparators));
  const auto get_separator = [&](size_t index) {
    return std::string_view(numbers[index - 1].end(), numbers[index].begin());
  };
  const auto is_pair = [&](size_t index) { return may_be_one_port(numbers[index], numbers[index + 1]); };
  for (size_t first = 0, last = 1; last < numbers.size(); first = last++) {
    while (last + 1 < numbers.size() && get_separator(last + 1) == get_separator(last)) ++last;
    bool are_all_paired = (last - first) % 2 == 1;
    for (size_t index = first; index < last; index += 2) are_all_paired &= is_pair(index);
    for (size_t index = first; index < last; ++index) {
      if (!is_pair(index) || (!are_all_paired && !numbers[index + 1].starts_with('0'))) continue;
      throw Error(R"({0} is ambiguous; write "{1}{2}" for one port or "{1}, {2}" for two)", quote_value(cell),
                  numbers[index], numbers[index + 1]);
    }
  }
}

/// Splits a list of ports and ranges. A range may have spaces around its dash.
std::vector<std::string> split_ports(std::string_view cell) {
  refuse_ambiguous_port(cell);
  std::vector<std::string> ports;
  for (const std::string_view word : split_words(cell, kListSeparators)) {
    if (!ports.empty() && (word.starts_with('-') || ports.back().ends_with('-'))) {
      ports.back() += word;
    } else {
      ports.emplace_back(word);
    }
  }
  return ports;
}

struct AddressCell {
  Address address;
  std::string_view ports;
};

/// Accepts ADDRESS, a host prefix, IPV4:PORTS and [IPV6]:PORTS.
AddressCell parse_address_cell(std::string_view cell) {
  std::string_view host = cell;
  std::string_view ports;
  if (const size_t colon = cell.rfind(':');
      std::ranges::count(cell, ':') == 1 || cell.substr(0, colon).ends_with(']')) {
    host = cell.substr(0, colon);
    ports = cell.substr(colon + 1);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.find('/') == std::string_view::npos) return {parse_address(host), ports};
  const Prefix prefix = parse_prefix(host);
  if (prefix != make_host_prefix(prefix.address))
    throw Error("{} has several addresses; write one row for each server", quote_value(cell));
  return {prefix.address, ports};
}

/// Finds the defined spelling of a name that is written in another letter case.
class NameResolver {
 public:
  void add_name(const std::string& name) {
    const auto [entry, is_new] = names_.try_emplace(absl::AsciiStrToLower(name), name);
    if (entry->second != name) entry->second.clear();
  }
  /// Returns `text` itself if it is unknown, or if several names differ from it only in case.
  std::string resolve_name(std::string_view text) const {
    const auto entry = names_.find(absl::AsciiStrToLower(std::string(text)));
    return entry == names_.end() || entry->second.empty() ? std::string(text) : entry->second;
  }

 private:
  absl::flat_hash_map<std::string, std::string> names_;
};

/// Appends to `bare_ports` the services that the row states only by protocol and ports.
std::vector<Service> read_services(const Layout& layout, const CsvRow& row, std::string_view address_ports,
                                   std::vector<Service>& bare_ports) {
  Service defaults;
  if (const auto cell = layout.get_cell(row, Column::kProfile); !cell.empty()) defaults.profile_name = parse_name(cell);
  if (const auto cell = layout.get_cell(row, Column::kTimeout); !cell.empty())
    defaults.timeout_class = parse_enum(cell, kTimeoutClassNames);
  std::vector<Service> services;
  for (const auto word : split_words(layout.get_cell(row, Column::kServices), kListSeparators)) {
    services.push_back(parse_service_with_defaults(word, defaults));
  }
  auto protocols = split_words(layout.get_cell(row, Column::kProtocol), " ,;|/+");
  std::string_view port_cell = layout.get_cell(row, Column::kPorts);
  if (!layout.has_column(Column::kProtocol) && address_ports.empty()) std::swap(port_cell, address_ports);
  auto ports = split_ports(port_cell);
  // A hosting panel allocates a port for both protocols. A row's services already say which of them it uses.
  if (protocols.empty() && ports.empty() && services.empty() && !address_ports.empty()) protocols = {"tcp", "udp"};
  if (!protocols.empty()) std::ranges::move(split_ports(address_ports), std::back_inserter(ports));
  if (protocols.empty() != ports.empty()) throw Error("a protocol and ports go together; fill in both cells");
  for (const std::string_view protocol : protocols) {
    for (const std::string& range : ports) {
      services.push_back(parse_service_with_defaults(fmt::format("{}/{}", protocol, range), defaults));
      bare_ports.push_back({services.back().transport, services.back().ports});
    }
  }
  if (services.empty()) throw Error("the row names no open port; fill in its services, or its protocol and ports");
  for (const std::string& text : split_ports(address_ports)) {
    const uint16_t port = parse_range(text, UINT16_MAX).first;
    if (std::ranges::none_of(services, [port](const Service& service) { return service.ports.contains(port); }))
      throw Error("the row's services lack the port {} of its address; add it, or fill in the protocol", port);
  }
  return services;
}

/// Reads each row as a server, and merges the rows of one server.
class RowMerger {
 public:
  RowMerger(const Layout& layout, const Spec& spec) : layout_(layout), validator_(spec) {
    for (const auto& [name, limits] : spec.limits) limits_names_.add_name(name);
    for (const auto& [name, profile] : spec.profiles) profile_names_.add_name(name);
    for (const Profile& profile : get_shipped_profiles()) profile_names_.add_name(profile.name);
  }

  /// Throws an Error for a bad row, which then has no effect on later rows.
  void add_row(const CsvRow& row) {
    std::vector<Service> bare_ports;
    Server server = read_server(row, bare_ports);
    const SharedPolicy row_policy = server.policy;
    if (layout_.has_column(Column::kTenant))
      set_tenant(tenant_edit_, server.name, std::string(layout_.get_cell(row, Column::kTenant)));
    const auto [entry, is_new] = group_indexes_.try_emplace(server.address, groups_.size());
    if (is_new) groups_.emplace_back();
    AddressGroup& group = groups_[entry->second];
    const bool has_unnamed_row = group.has_unnamed_row || server.name.empty();
    auto same = std::ranges::find_if(group.servers, [&](const Server& other) {
      return other.name == server.name || other.name.empty() || server.name.empty();
    });
    if (has_unnamed_row && group.servers.size() + (same == group.servers.end() ? 1 : 0) > 1)
      throw Error("several servers share {}, but one of its rows has no name; name each row",
                  to_string(server.address));
    const bool has_limits = !layout_.get_cell(row, Column::kLimits).empty();
    const size_t index = same - group.servers.begin();
    if (same != group.servers.end()) merge_server(*same, group.indexes_with_limits.contains(index), server, has_limits);
    for (auto other = group.servers.begin(); other != group.servers.end(); ++other) {
      if (other != same) validate_shared_address(std::array{*other, server});
    }
    if (same == group.servers.end()) {
      if (group.servers.size() == kServiceCountMax)
        throw Error("more than {} servers share the address", kServiceCountMax);
      same = group.servers.emplace(same);
      group.bare_ports.emplace_back();
      group.stated_services.emplace_back();
    }
    std::ranges::move(bare_ports, std::back_inserter(group.bare_ports[index]));
    std::ranges::copy(row_policy->services, std::back_inserter(group.stated_services[index]));
    *same = std::move(server);
    group.has_unnamed_row = has_unnamed_row;
    if (has_limits) group.indexes_with_limits.insert(index);
  }

  void move_servers_to(Inventory& inventory) {
    inventory.tenants = std::move(tenant_edit_.tenants);
    for (AddressGroup& group : groups_) {
      for (size_t index = 0; index < group.servers.size(); ++index) {
        Server& server = inventory.servers.emplace_back(std::move(group.servers[index]));
        server.policy = normalize_policy({server.policy->limits_name, std::move(group.stated_services[index])});
      }
      for (std::vector<Service>& ports : group.bare_ports) {
        sort_unique(ports);
        const auto select_ports = [&](Column column) {
          return layout_.has_column(column) ? std::vector<Service>() : ports;
        };
        inventory.omitted_settings.push_back({!layout_.has_column(Column::kName), !layout_.has_column(Column::kLimits),
                                              select_ports(Column::kProfile), select_ports(Column::kTimeout)});
      }
    }
  }

 private:
  struct AddressGroup {
    std::vector<Server> servers;
    std::vector<std::vector<Service>> bare_ports;  ///< By index in `servers`. See read_services.
    /// By index in `servers`, before merge_services. The primary joins them once it has completed their settings.
    std::vector<std::vector<Service>> stated_services;
    bool has_unnamed_row = false;
    absl::flat_hash_set<size_t> indexes_with_limits;  ///< Of the servers whose limits a row has named.
  };

  Server read_server(const CsvRow& row, std::vector<Service>& bare_ports) const {
    layout_.refuse_extra_cells(row);
    const auto [address, address_ports] = parse_address_cell(layout_.get_cell(row, Column::kAddress));
    validator_.validate_server_address(address);
    const auto name_words = split_words(layout_.get_cell(row, Column::kName), "\t\n");
    Server server{address, parse_free_text(fmt::to_string(fmt::join(name_words, " ")))};
    const std::string_view limits = layout_.get_cell(row, Column::kLimits);
    Policy policy;
    if (!limits.empty()) policy.limits_name = limits_names_.resolve_name(limits);
    policy.services = read_services(layout_, row, address_ports, bare_ports);
    for (Service& service : policy.services) service.profile_name = profile_names_.resolve_name(service.profile_name);
    server.policy = normalize_policy(policy);
    join_and_validate_policy(std::move(policy));
    return server;
  }

  /// Adds the settings of `earlier` to `server`.
  void merge_server(const Server& earlier, bool earlier_has_limits, Server& server, bool has_limits) const {
    if (server.name.empty()) server.name = earlier.name;
    Policy policy = server.policy;
    std::string& limits_name = policy.limits_name;
    if (!has_limits) limits_name = earlier.policy->limits_name;
    if (earlier_has_limits && earlier.policy->limits_name != limits_name) {
      throw Error("an earlier row gives this server the limits {}, not {}; make them agree",
                  quote_value(earlier.policy->limits_name), quote_value(limits_name));
    }
    std::ranges::copy(earlier.policy->services, std::back_inserter(policy.services));
    server.policy = join_and_validate_policy(std::move(policy));
  }

  /// Joins consecutive ports if there are too many, as the primary will.
  SharedPolicy join_and_validate_policy(Policy policy) const {
    if (policy.services.size() > kServiceCountMax) policy.services = merge_services(std::move(policy.services));
    const SharedPolicy joined = normalize_policy(std::move(policy));
    validator_.validate_policy(joined);
    return joined;
  }

  const Layout& layout_;
  ItemValidator validator_;
  NameResolver limits_names_;
  NameResolver profile_names_;
  absl::flat_hash_map<Address, size_t> group_indexes_;
  std::vector<AddressGroup> groups_;
  ServerEdit tenant_edit_;  ///< Has only tenants.
};

Layout read_layout(const CsvRow& header, std::string_view source_name, std::vector<std::string>& ignored_columns) {
  try {
    return {header, ignored_columns};
  } catch (const Error& error) {
    throw Error("{}:{}: {}", source_name, header.line_number, error.what());
  }
}

}  // namespace

Inventory parse_inventory(std::string_view text, std::string_view source_name, const Spec& spec) {
  const std::string normalized = normalize_text(text, source_name);
  const std::vector<CsvRow> rows = read_rows(normalized, source_name);
  if (rows.empty())
    throw Error(R"({}:1: no header row was found; start with one such as "address,name,services")", source_name);
  Inventory inventory;
  const Layout layout = read_layout(rows.front(), source_name, inventory.ignored_columns);
  RowMerger merger(layout, spec);
  std::string errors;
  size_t error_count = 0;
  for (const CsvRow& row : std::span(rows).subspan(1)) {
    if (row.cells.size() == 1 && row.cells[0].starts_with('#')) continue;
    if (row.cells == rows.front().cells) continue;  // Joined exports repeat the header.
    try {
      merger.add_row(row);
    } catch (const Error& error) {
      if (++error_count <= kListedErrorCountMax)
        errors += fmt::format("\n{}:{}: {}", source_name, row.line_number, error.what());
    }
  }
  if (error_count == 1) throw Error("{}", errors.substr(1));
  if (error_count > kListedErrorCountMax) errors += fmt::format("\n({} more)", error_count - kListedErrorCountMax);
  if (error_count > 1) throw Error("{} rows are invalid, so none is imported:{}", error_count, errors);
  merger.move_servers_to(inventory);
  if (inventory.servers.empty())
    throw Error("{}:{}: no row follows the header; add the servers", source_name, rows.front().line_number);
  return inventory;
}

}  // namespace seawall::rules

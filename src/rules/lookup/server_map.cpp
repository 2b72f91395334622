#include "rules/lookup/server_map.h"

#include <algorithm>
#include <numeric>

#include "rules/lookup/stable_indexes.h"
#include "rules/model/policy_table.h"

namespace seawall::rules {
namespace {

static_assert(ServerMap::kDirectIndexCountMax + ServerMap::kSharedIndexCount + kServerCountMax <= kServerIndexLimit);

/// Returns the service with the fewest ports that contains `port`, and its policy. The first of equals wins. A closed
/// port has no service and the group's first policy.
std::pair<const Service*, const Policy*> find_narrowest_service(const PolicyGroup& group, Transport transport,
                                                                uint32_t port) {
  const auto get_width = [](const Service& service) { return service.ports.last - service.ports.first; };
  std::pair<const Service*, const Policy*> narrowest{nullptr, group.front()};
  for (const Policy* policy : group) {
    for (const Service& service : policy->services) {
      if (service.transport != transport || !service.ports.contains(port)) continue;
      if (narrowest.first == nullptr || get_width(service) < get_width(*narrowest.first))
        narrowest = {&service, policy};
    }
  }
  return narrowest;
}

CompiledService compile_service(const Spec& spec, const PolicyGroup& group, Transport transport, uint16_t first_port) {
  const auto [service, policy] = find_narrowest_service(group, transport, first_port);
  const Profile& profile = spec.profiles.at(service == nullptr ? kDefaultProfileName : service->profile_name);
  const ServerLimits& limits = spec.limits.at(policy->limits_name);
  CompiledService compiled{.profile = &profile,
                           .limits = &limits,
                           .flow_rate = limits.get_flow_rate(profile.flows_per_second),
                           .first_key = CompiledService::get_key(transport, first_port),
                           .timeout_class = transport == Transport::kTcp ? TimeoutClass::kTcp : profile.timeout_class};
  if (service == nullptr) return compiled;
  compiled.ports = service->ports;
  compiled.timeout_class = service->timeout_class.value_or(compiled.timeout_class);
  compiled.entry_index = static_cast<uint16_t>(std::ranges::find(group, policy) - group.begin());
  compiled.entry_service_count = static_cast<uint16_t>(policy->services.size());
  compiled.port_flood_rate = find_port_flood_rate(profile);
  compiled.is_open = true;
  return compiled;
}

/// The closed ports of each transport have the first indexes, and the open services take the others in turn.
void assign_counter_indexes(std::span<CompiledService> services) {
  constexpr uint8_t kClosedUdpIndex = 2;
  constexpr uint8_t kFirstOpenIndex = 3;
  uint8_t next_index = kFirstOpenIndex;
  bool has_wrapped = false;
  for (CompiledService& service : services) {
    const bool is_tcp = service.first_key < CompiledService::get_key(Transport::kUdp, 0);
    if (!service.is_open) {
      service.counter_index = is_tcp ? 0 : kClosedUdpIndex;
      continue;
    }
    const uint8_t index_count = is_tcp ? 2 : 1;
    if (next_index + index_count > CompiledService::kCounterIndexLimit) {
      next_index = kFirstOpenIndex;
      has_wrapped = true;
    }
    service.counter_index = std::exchange(next_index, next_index + index_count);
  }
  for (CompiledService& service : services) {
    service.shares_counter = service.is_open && (has_wrapped || service.ports.first != service.ports.last);
  }
}

/// Appends one entry for each port at which the applicable service may change.
void append_services(const Spec& spec, const PolicyGroup& group, std::vector<CompiledService>& output) {
  for (const Transport transport : {Transport::kTcp, Transport::kUdp}) {
    std::vector<uint16_t> first_ports{0};
    for (const Policy* policy : group) {
      for (const Service& service : policy->services) {
        if (service.transport != transport) continue;
        first_ports.push_back(service.ports.first);
        first_ports.push_back(service.ports.last + 1);  // 65536 wraps to a repeated 0.
      }
    }
    sort_unique(first_ports);
    for (const uint16_t port : first_ports) output.push_back(compile_service(spec, group, transport, port));
  }
}

uint32_t keep_label(uint32_t /*outer_value*/, uint32_t label) { return label; }

uint64_t get_ipv4_address_count(const Prefix& prefix) { return uint64_t{1} << (32 - prefix.length); }

}  // namespace

CompiledPolicy::CompiledPolicy(const ServerLimits& server_limits, std::span<const CompiledService> services)
    : limits(&server_limits), services_(services) {
  for (const Transport transport : {Transport::kTcp, Transport::kUdp}) {
    ShortList& list = short_lists_[transport == Transport::kUdp ? 1 : 0];
    list.last_service = &search_services(transport, UINT16_MAX);
    const std::span later_services(&search_services(transport, 0) + 1, list.last_service + 1);
    has_short_lists_ = has_short_lists_ && later_services.size() <= list.first_ports.size();
    for (size_t index = 0; index < list.first_ports.size(); ++index) {
      list.first_ports[index] = to_signed_port(index < later_services.size() ? later_services[index].first_key : 0);
    }
  }
}

bool CompiledPolicy::has_same_classes(const CompiledPolicy& other) const {
  const auto is_same_at_first_port = [&](const CompiledService& service) {
    const Transport transport = service.first_key >> 16 == 0 ? Transport::kTcp : Transport::kUdp;
    const auto port = static_cast<uint16_t>(service.first_key);
    return find_service(transport, port).timeout_class == other.find_service(transport, port).timeout_class;
  };
  return std::ranges::all_of(services_, is_same_at_first_port) &&
         std::ranges::all_of(other.services_, is_same_at_first_port);
}

const CompiledService& CompiledPolicy::search_services(Transport transport, uint16_t port) const {
  const uint32_t key = CompiledService::get_key(transport, port);
  const CompiledService* service = services_.data();
  for (size_t count = services_.size(); count > 1; count -= count / 2) {
    service += service[count / 2].first_key <= key ? count / 2 : 0;
  }
  return *service;
}

ServerMap::ServerMap(const Spec& spec, const ServerMap* previous) {
  PolicyGroupTable groups;
  std::vector<PrefixMap::Item> items;
  for (const ProtectedPrefix& entry : spec.protected_prefixes) {
    groups.add_member(entry.policy);
    prefixes_.push_back({.mode = entry.mode, .policy_index = groups.finish_group()});
    items.push_back({entry.prefix, static_cast<uint32_t>(prefixes_.size())});
  }
  prefix_numbers_ = PrefixMap(items, keep_label);
  assign_direct_indexes(spec, previous);

  for (size_t position = 0; position < spec.servers.size(); ++position) {
    const Server& server = spec.servers[position];
    groups.add_member(server.policy);
    if (position + 1 < spec.servers.size() && spec.servers[position + 1].address == server.address) continue;
    const CompiledPrefix& prefix = *find_prefix(server.address);
    const uint32_t policy_index = groups.finish_group();
    if (prefix.is_direct) {
      direct_policy_indexes_[server.address.to_ipv4() + prefix.index_offset] = policy_index;
    } else {
      listed_servers_.try_emplace(server.address, ListedServer{0, policy_index});
    }
  }
  assign_listed_indexes(previous);
  compile_policies(spec, groups);
  if (!spec.modes.empty()) add_mode_prefixes(spec, std::move(items));
}

void ServerMap::add_mode_prefixes(const Spec& spec, std::vector<PrefixMap::Item> items) {
  for (const ServerMode& entry : spec.modes) {
    const Prefix host{entry.address, static_cast<uint8_t>(entry.address.is_ipv4() ? 32 : 128)};
    size_t index = find_prefix(entry.address) - prefixes_.data();
    if (spec.protected_prefixes[index].prefix != host) {
      prefixes_.push_back(prefixes_[index]);
      items.push_back({host, static_cast<uint32_t>(prefixes_.size())});
      index = prefixes_.size() - 1;
    }
    prefixes_[index].mode = entry.mode;
  }
  std::ranges::sort(items);
  prefix_numbers_ = PrefixMap(items, keep_label);
}

void ServerMap::assign_direct_indexes(const Spec& spec, const ServerMap* previous) {
  std::vector<uint32_t> order(prefixes_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](uint32_t index) { return spec.protected_prefixes[index].prefix.length; });
  uint64_t address_count = 0;
  std::vector<uint32_t> direct_prefix_indexes;
  std::vector<IndexBlock> blocks;
  for (const uint32_t index : order) {
    const Prefix& prefix = spec.protected_prefixes[index].prefix;
    if (!prefix.address.is_ipv4() || address_count + get_ipv4_address_count(prefix) > kDirectIndexCountMax) continue;
    prefixes_[index].is_direct = true;
    address_count += get_ipv4_address_count(prefix);
    direct_prefix_indexes.push_back(index);
    blocks.push_back({static_cast<uint32_t>(get_ipv4_address_count(prefix))});
    if (previous != nullptr && previous->first_direct_indexes_.contains(prefix)) {
      blocks.back().first_index = previous->first_direct_indexes_.at(prefix);
    }
  }
  assign_stable_blocks(blocks, kDirectIndexCountMax);
  for (size_t position = 0; position < blocks.size(); ++position) {
    const uint32_t index = direct_prefix_indexes[position];
    const Prefix& prefix = spec.protected_prefixes[index].prefix;
    const uint32_t first_index = blocks[position].first_index.value();
    direct_policy_indexes_.resize(std::max<size_t>(direct_policy_indexes_.size(), first_index + blocks[position].size));
    std::fill_n(&direct_policy_indexes_[first_index], get_ipv4_address_count(prefix), prefixes_[index].policy_index);
    first_direct_indexes_[prefix] = first_index;
    prefixes_[index].index_offset = first_index - prefix.address.to_ipv4();
  }
}

void ServerMap::assign_listed_indexes(const ServerMap* previous) {
  std::vector<std::optional<uint32_t>> previous_indexes;
  previous_indexes.reserve(listed_servers_.size());
  for (const auto& [address, server] : listed_servers_) {
    previous_indexes.emplace_back();
    if (previous == nullptr) continue;
    const auto earlier = previous->listed_servers_.find(address);
    if (earlier != previous->listed_servers_.end()) previous_indexes.back() = earlier->second.index;
  }
  const std::vector<uint32_t> indexes =
      assign_stable_indexes(previous_indexes, kDirectIndexCountMax + kSharedIndexCount, kServerIndexLimit);
  size_t position = 0;
  for (auto& [address, server] : listed_servers_) server.index = indexes[position++];
}

void ServerMap::compile_policies(const Spec& spec, const PolicyGroupTable& groups) {
  std::vector<size_t> service_starts{0};
  for (const PolicyGroup& group : groups.get_groups()) {
    append_services(spec, group, services_);
    assign_counter_indexes(std::span(services_).subspan(service_starts.back()));
    service_starts.push_back(services_.size());
  }
  for (const CompiledService& service : services_) {
    Duration& longest_timeout = longest_timeouts_[service.first_key >= CompiledService::get_key(Transport::kUdp, 0)];
    longest_timeout = std::max(longest_timeout, spec.timeouts[static_cast<size_t>(service.timeout_class)]);
  }
  for (size_t index = 0; index < groups.get_groups().size(); ++index) {
    policies_.emplace_back(
        spec.limits.at(groups.get_groups()[index].front()->limits_name),
        std::span(services_.data() + service_starts[index], services_.data() + service_starts[index + 1]));
  }
}

}  // namespace seawall::rules

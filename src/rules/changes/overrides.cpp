#include "rules/changes/overrides.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "packet/wire.h"
#include "rules/changes/item_counter.h"
#include "rules/changes/server_edit.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

constexpr uint8_t kAnyProtocol = 0;

std::string make_block_name(const Prefix& source, const std::optional<OverrideTarget>& target, uint8_t protocol,
                            uint16_t source_port) {
  const bool is_host = source.get_last_address() == source.address;
  std::string name = std::string(kBlockNamePrefix) + (is_host ? to_string(source.address) : to_string(source));
  std::ranges::replace(name, ':', '.');
  std::ranges::replace(name, '/', '_');
  // Two IPv6 addresses do not fit into a name.
  if (target) {
    name += fmt::format("-{:08x}",
                        XXH32(target->description.data(), target->description.size(), source_port << 8U | protocol));
  } else if (source_port != 0) {
    name += fmt::format("-p{}", source_port);
  }
  return name;
}

}  // namespace

OverrideTarget make_server_target(const Server& server, bool is_shared) {
  return {server.address, describe_server(server), is_shared ? std::optional(server.policy->services) : std::nullopt};
}

std::optional<OverrideTarget> find_override_target(const Spec& spec, std::string_view server) {
  if (server.empty()) return std::nullopt;
  if (const std::optional<Address> address = try_parse_address(server)) {
    ItemValidator(spec).validate_server_address(*address);
    return OverrideTarget{*address, to_string(*address)};
  }
  const std::span<const Server> named = find_identified_servers(spec, server);
  if (named.empty())
    throw Error("no listed server has the address or name {}; see `seawall rules show`", quote_value(server));
  return make_server_target(named[0], find_servers(spec, named[0].address).size() > 1);
}

uint16_t get_blocked_port(const Rule& rule) {
  return rule.match.source_ports.empty() ? 0 : rule.match.source_ports[0].first;
}

std::vector<Rule> make_block_rules(const Prefix& source, const std::optional<OverrideTarget>& target,
                                   uint16_t source_port) {
  const auto make_rule = [&](uint8_t protocol) {
    Rule rule{.name = make_block_name(source, target, protocol, source_port),
              .action = Action::kBlock,
              .origin = {.is_edit = true}};
    rule.match.source.prefixes = {source};
    if (source_port != 0) rule.match.source_ports = {{source_port, source_port}};
    if (target) rule.match.destination.prefixes = {make_host_prefix(target->address)};
    return rule;
  };
  if (!target || !target->services) return {make_rule(kAnyProtocol)};
  std::vector<Rule> rules;
  for (const uint8_t protocol : {kProtocolTcp, kProtocolUdp}) {
    Rule rule = make_rule(protocol);
    rule.match.protocols = {{protocol, protocol}};
    for (const Service& service : *target->services) {
      if (service.transport == static_cast<Transport>(protocol)) rule.match.destination_ports.push_back(service.ports);
    }
    normalize_match(rule.match);
    if (!rule.match.destination_ports.empty()) rules.push_back(std::move(rule));
  }
  return rules;
}

bool has_block_name(const Rule& rule, const Prefix& source, const OverrideTarget& target) {
  return std::ranges::any_of(std::array{kAnyProtocol, kProtocolTcp, kProtocolUdp}, [&](uint8_t protocol) {
    return rule.name == make_block_name(source, target, protocol, get_blocked_port(rule));
  });
}

bool is_server_block(const Rule& rule) {
  return is_timed_block(rule) && rule.match.source.prefixes.size() == 1 && rule.match.destination.prefixes.size() == 1;
}

bool is_address_block(const Rule& server_block) {
  const Address& address = server_block.match.destination.prefixes[0].address;
  return has_block_name(server_block, server_block.match.source.prefixes[0], {address, to_string(address)});
}

const Server* find_block_owner(const Rule& server_block, std::span<const Server> servers) {
  for (const Server& server : servers) {
    if (!server.name.empty() && has_block_name(server_block, server_block.match.source.prefixes[0],
                                               make_server_target(server, /*is_shared=*/false)))
      return &server;
  }
  return servers.size() == 1 && is_address_block(server_block) ? servers.data() : nullptr;
}

bool is_timed_block_of(const Rule& rule, const Prefix& source, const std::optional<OverrideTarget>& target) {
  if (!is_timed_block(rule) || rule.match.source != AddressMatch{{source}}) return false;
  if (!target) return true;
  if (!target->services) return rule.match.destination == AddressMatch{{make_host_prefix(target->address)}};
  return has_block_name(rule, source, *target);
}

std::optional<Mode> find_mode(const Spec& spec, const Address& address) {
  const auto entry = std::ranges::lower_bound(spec.modes, address, {}, &ServerMode::address);
  if (entry != spec.modes.end() && entry->address == address) return entry->mode;
  return find_prefix_mode(spec, make_host_prefix(address));
}

std::optional<std::string> find_unenforced_note(const Spec& spec, const std::optional<OverrideTarget>& target) {
  const auto format_note = [](const std::string& destination, Mode mode) {
    return fmt::format("The block drops nothing at {}, whose mode is {}", destination, format_enum(mode, kModeNames));
  };
  if (target) {
    const Mode mode = find_mode(spec, target->address).value_or(Mode::kEnforce);
    return mode == Mode::kEnforce ? std::nullopt : std::optional(format_note(target->description, mode));
  }
  for (const ProtectedPrefix& entry : spec.protected_prefixes) {
    if (entry.mode == Mode::kEnforce) continue;
    const auto enforced_count = std::ranges::count_if(spec.modes, [&](const ServerMode& server) {
      return server.mode == Mode::kEnforce && entry.prefix.contains(server.address);
    });
    if (enforced_count != 0 && entry.prefix == make_host_prefix(entry.prefix.address)) continue;
    return format_note(to_string(entry.prefix), entry.mode) +
           (enforced_count == 0 ? "" : ", except at the servers whose own mode is enforce");
  }
  for (const ServerMode& entry : spec.modes) {
    if (entry.mode != Mode::kEnforce) return format_note(to_string(entry.address), entry.mode);
  }
  return std::nullopt;
}

bool can_drop_packets(const Rule& rule) {
  return rule.action == Action::kDeny || rule.action == Action::kBlock || rule.rate_limit;
}

void append_undiverted_notes(const Spec& spec, std::span<const Rule> rules, std::vector<std::string>& notes) {
  if (std::ranges::none_of(spec.protected_prefixes, &ProtectedPrefix::is_on_demand)) return;
  ItemCounter blocks;
  ItemCounter others;
  for (const Rule& rule : rules) {
    if (can_drop_packets(rule) && rule.match.destination.matches_all())
      (rule.action == Action::kBlock ? blocks : others).add_item(rule);
  }
  blocks.append_note(
      "Blocks for every server, which divert an on-demand address only once they match a session there, and until "
      "then drop nothing at it",
      notes);
  others.append_note("Rules without a destination, which drop nothing at an on-demand address while it is undiverted",
                     notes);
}

}  // namespace seawall::rules

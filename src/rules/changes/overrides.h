/// Timed blocks and modes of single servers, which commands set without a rule file.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

/// The name of a timed block continues with its source address.
inline constexpr std::string_view kBlockNamePrefix = "timed-block-";

struct OverrideTarget {
  Address address;
  std::string description;
  std::optional<std::vector<Service>> services;  ///< Set if the target is one of several servers at the address.
};

/// `server` is a protected address or the name of a listed server; otherwise throws an Error. Empty gives no value.
std::optional<OverrideTarget> find_override_target(const Spec& spec, std::string_view server);

/// Returns the rules of one block, without an expiry time: one per protocol for a server at a shared address, where
/// another server may have the same port in the other protocol, and else a single one.
/// A `source_port` other than 0 narrows the block to that port.
std::vector<Rule> make_block_rules(const Prefix& source, const std::optional<OverrideTarget>& target,
                                   uint16_t source_port = 0);
/// Returns the `source_port` with which make_block_rules made `rule`.
uint16_t get_blocked_port(const Rule& rule);

OverrideTarget make_server_target(const Server& server, bool is_shared);
/// Returns whether make_block_rules gives a rule of `source` at `target` the name of `rule`, for any services.
bool has_block_name(const Rule& rule, const Prefix& source, const OverrideTarget& target);

/// Returns whether `rule` is a timed block of `source` at `target`, whatever its services were. Without a `target`, at
/// any.
bool is_timed_block_of(const Rule& rule, const Prefix& source, const std::optional<OverrideTarget>& target);

/// Returns the mode that applies to `address`, unless it is outside every protected prefix.
std::optional<Mode> find_mode(const Spec& spec, const Address& address);

/// Returns a warning if a block at `target`, or else at every server, has no effect somewhere because of a mode.
std::optional<std::string> find_unenforced_note(const Spec& spec, const std::optional<OverrideTarget>& target);

bool can_drop_packets(const Rule& rule);
/// Appends a warning about those of `rules` that miss packets because `spec` diverts a prefix on demand.
void append_undiverted_notes(const Spec& spec, std::span<const Rule> rules, std::vector<std::string>& notes);

/// Returns whether `rule` is a timed block of one source at one destination, which can belong to a server.
bool is_server_block(const Rule& rule);
/// Returns the one of `servers`, which are those at the destination of `server_block`, that owns it, or null.
const Server* find_block_owner(const Rule& server_block, std::span<const Server> servers);
/// Returns whether `server_block` was set for its whole address.
bool is_address_block(const Rule& server_block);

}  // namespace seawall::rules

/// The permissions of the admin API's tokens.
#pragma once

#include <array>
#include <cstdint>

#include "config/text_input.h"

namespace seawall {

/// Stored rule sets have these values, so a new one goes last.
enum class Scope : uint8_t {
  kPublic,    ///< Of a route that needs no token.
  kAnyToken,  ///< Of a route that every valid token may use.
  kAdmin,     ///< Includes all others.
  kStatusRead,
  kServersRead,
  kServersWrite,
  kRulesRead,
  kRulesWrite,
  kBlocksWrite,
  kFirewallWrite,
  kAttacksRead,
  kSessionsRead,
  kPacketsRead,
};

/// The scopes that a token can have.
inline constexpr std::array<EnumName<Scope>, 11> kScopeNames{{{"admin", Scope::kAdmin},
                                                              {"status:read", Scope::kStatusRead},
                                                              {"servers:read", Scope::kServersRead},
                                                              {"servers:write", Scope::kServersWrite},
                                                              {"rules:read", Scope::kRulesRead},
                                                              {"rules:write", Scope::kRulesWrite},
                                                              {"blocks:write", Scope::kBlocksWrite},
                                                              {"firewall:write", Scope::kFirewallWrite},
                                                              {"attacks:read", Scope::kAttacksRead},
                                                              {"sessions:read", Scope::kSessionsRead},
                                                              {"packets:read", Scope::kPacketsRead}}};

/// Bit i stands for the Scope i.
using ScopeSet = uint32_t;

constexpr ScopeSet get_scope_bit(Scope scope) { return ScopeSet{1} << static_cast<unsigned>(scope); }

/// The scopes that a tenant's token can have.
inline constexpr ScopeSet kTenantScopes = get_scope_bit(Scope::kServersRead) | get_scope_bit(Scope::kFirewallWrite) |
                                          get_scope_bit(Scope::kAttacksRead) | get_scope_bit(Scope::kSessionsRead);

inline std::vector<std::string> list_scope_names(ScopeSet scopes) {
  std::vector<std::string> names;
  for (const auto& [name, scope] : kScopeNames) {
    if ((scopes & get_scope_bit(scope)) != 0) names.emplace_back(name);
  }
  return names;
}

}  // namespace seawall

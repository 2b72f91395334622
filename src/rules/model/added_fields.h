/// The fields that later formats add to format 1. They are encoded by name, so a new one needs only a row in
/// kServerLimitFields, kSiteLimitFields or kAddedProfileFields. A field of format 3 or later is encoded only if it
/// differs from its implied value, so a set that uses none stays readable for earlier releases.
#pragma once

#include <string_view>
#include <tuple>

#include "rules/model/spec.h"

namespace seawall::rules {

/// `Value` is any type that rules/field_codec.h encodes.
template <typename Value>
struct ProfileField {
  std::string_view key;
  Value Profile::* member;
  uint32_t first_format_version = 2;
};

/// The members of Profile that encode_profile omits.
inline constexpr std::tuple kAddedProfileFields{
    ProfileField{"first_packets", &Profile::first_packets},
    ProfileField{"requires", &Profile::prerequisite},
    ProfileField{"flows_per_second", &Profile::flows_per_second},
    ProfileField{"session_packets_per_second", &Profile::session_packets_per_second},
    ProfileField{"session_bytes_per_second", &Profile::session_bytes_per_second},
    ProfileField{"rotating_tokens", &Profile::rotating_tokens},
    ProfileField{"cached_queries", &Profile::cached_queries, 3},
    ProfileField{"tcp_handshakes", &Profile::tcp_handshakes, 3},
    ProfileField{"source_flows_per_minute", &Profile::source_flows_per_minute, 3},
};

/// Returns what format 1 keeps of `profile`: its added fields have their default values.
Profile remove_added_fields(const Profile& profile);

/// If `profile` is a shipped profile without its added fields, restores them. So the shipped profiles fit into
/// format 1. One with other added fields still gets `tcp_handshakes` and `source_flows_per_minute`, if it has none.
void complete_shipped_profile(Profile& profile);

/// Returns `profile` without the fields of format 3 that complete_shipped_profile restores, because commit 6a3d1eb
/// would refuse their keys.
Profile remove_implied_fields(Profile profile);

/// The position of a field in a rule file. Empty parts are omitted from its name.
struct FieldPath {
  std::string_view table;
  std::string_view item_name;
  std::string_view key;
  uint32_t first_format_version = 2;

  std::string format_name() const;
};

/// Calls `visit(path, value, implied_value)` for each added field of `spec`, which may be const. `implied_value` is
/// the value that the field has after a round trip through format 1.
void visit_added_fields(auto& spec, auto visit) {
  for (const auto& field : kSiteLimitFields) {
    if (field.first_format_version == 1) continue;
    visit(FieldPath{"site", "", field.key, field.first_format_version}, spec.site.*field.member,
          SiteLimits{}.*field.member);
  }
  for (auto& [name, limits] : spec.limits) {
    for (const auto& field : kServerLimitFields) {
      if (field.first_format_version == 1) continue;
      visit(FieldPath{"limits", name, field.key, field.first_format_version}, limits.*field.member,
            ServerLimits{}.*field.member);
    }
  }
  for (auto& entry : spec.profiles) {
    Profile format1_profile = remove_added_fields(entry.second);
    complete_shipped_profile(format1_profile);
    const auto visit_rows = [&](const auto&... field) {
      (visit(FieldPath{"profiles", entry.first, field.key, field.first_format_version}, entry.second.*field.member,
             format1_profile.*field.member),
       ...);
    };
    std::apply(visit_rows, kAddedProfileFields);
  }
  for (auto& rule : spec.rules) visit(FieldPath{"rule", rule.name, "until"}, rule.expiry_time, std::nullopt);
  for (auto& entry : spec.protected_prefixes) {
    const std::string name = to_string(entry.prefix);
    visit(FieldPath{"protected", name, "diversion", 4}, entry.is_on_demand, false);
    visit(FieldPath{"protected", name, "blackhole", 4}, entry.allows_blackhole, false);
  }
  visit(FieldPath{"feeds", "", "", 3}, spec.feeds, std::map<std::string, Feed>{});
  visit(FieldPath{"customers", "", "", 4}, spec.customers, std::vector<Customer>{});
  visit(FieldPath{"tokens", "", "", 4}, spec.tokens, std::vector<ApiToken>{});
  visit(FieldPath{"once_shared_addresses", "", "", 4}, spec.once_shared_addresses, std::vector<Address>{});
  visit(FieldPath{"modes"}, spec.modes, std::vector<ServerMode>{});
}

}  // namespace seawall::rules

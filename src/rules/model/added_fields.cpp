#include "rules/model/added_fields.h"

#include <algorithm>

namespace seawall::rules {

Profile remove_added_fields(const Profile& profile) {
  Bytes encoded;
  ByteWriter writer(encoded);
  encode_profile(profile, writer);
  ByteReader reader(encoded);
  return decode_profile(reader);
}

void complete_shipped_profile(Profile& profile) {
  const auto shipped = std::ranges::find(get_shipped_profiles(), profile.name, &Profile::name);
  if (shipped == get_shipped_profiles().end()) return;
  const Profile format1_profile = remove_added_fields(*shipped);
  if (profile == format1_profile) {
    profile = *shipped;
  } else if (remove_added_fields(profile) == format1_profile) {
    if (!profile.tcp_handshakes) profile.tcp_handshakes = shipped->tcp_handshakes;
    if (profile.source_flows_per_minute == 0) profile.source_flows_per_minute = shipped->source_flows_per_minute;
  }
}

Profile remove_implied_fields(Profile profile) {
  Profile implied = remove_added_fields(profile);
  complete_shipped_profile(implied);
  if (profile.tcp_handshakes == implied.tcp_handshakes) profile.tcp_handshakes.reset();
  if (profile.source_flows_per_minute == implied.source_flows_per_minute) profile.source_flows_per_minute = 0;
  return profile;
}

std::string FieldPath::format_name() const {
  std::string name(table);
  for (const std::string_view part : {item_name, key}) {
    if (!part.empty()) name.append(".").append(part);
  }
  return name;
}

}  // namespace seawall::rules

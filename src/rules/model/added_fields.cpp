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
  if (shipped != get_shipped_profiles().end() && profile == remove_added_fields(*shipped)) profile = *shipped;
}

std::string FieldPath::format_name() const {
  std::string name(table);
  for (const std::string_view part : {item_name, key}) {
    if (!part.empty()) name.append(".").append(part);
  }
  return name;
}

}  // namespace seawall::rules

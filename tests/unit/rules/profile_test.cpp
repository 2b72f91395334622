#include "rules/model/profile.h"

#include <gmock/gmock.h>

#include "config/toml_reader.h"
#include "rules/formats/codec.h"

namespace seawall::rules {
namespace {

Profile parse_text(const std::string& name, const std::string& text) {
  const TomlDocument document = TomlDocument::parse(text, "rules.toml");
  Profile profile = parse_profile(name, document.get_root());
  document.refuse_unknown_keys();
  return profile;
}

TEST(Profile, SurvivesBothEncodings) {
  std::vector<Profile> profiles = get_shipped_profiles();
  profiles.push_back(parse_text("marker", R"(server_tokens = { prefix = "01", offset = 1, after = "'k='", length = 9 }
                                             remote_tokens = { prefix = "02", offset = 1 })"));
  profiles.push_back(parse_text("admission", R"(exchange = true
                                                requires = "retry"
                                                first_packets = "01"
                                                flows_per_second = 5
                                                session_bytes_per_second = 7)"));
  for (const Profile& profile : profiles) {
    EXPECT_EQ(parse_text(profile.name, format_profile(profile)), profile) << profile.name;
    Bytes bytes;
    ByteWriter writer(bytes);
    encode_profile(profile, writer);
    Spec spec{.profiles = {{profile.name, profile}}, .protected_prefixes = {{parse_prefix("203.0.113.0/24")}}};
    normalize_spec(spec);
    EXPECT_EQ(decode(encode(spec)).profiles.at(profile.name), profile) << profile.name;
    EXPECT_EQ(decode_header(encode(spec)).format, profile.name == "admission" ? 2 : 1) << profile.name;
    ByteReader truncated(ByteView(bytes).first(bytes.size() - 1));
    EXPECT_THROW(decode_profile(truncated), DecodeError);
  }
}

TEST(Profile, RefusesAWeakOrIncompleteDescriptionWithItsLine) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"timeout = 'udp'", "has no proof"},
           {"server_tokens = { prefix = '01', offset = 1 }", "needs both"},
           {"\nserver_tokens = { prefix = '01', offset = 1, length = 2 }", "rules.toml:2"},
           {"server_tokens = { offset = 1, length = 4 }", "prefix"},
           {"\nverdicts = 'fg'", "rules.toml:2"},
           {"verdicts = ''", "rules.toml:1"},
           {"verdicts = { prefix = '0102', max_length = 1 }", "max_length"},
           {"exchange = true\nquerys = '01'", "queries"}}) {
    EXPECT_THAT([&text = text] { parse_text("game", text); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(expected)))
        << text;
  }
}

}  // namespace
}  // namespace seawall::rules

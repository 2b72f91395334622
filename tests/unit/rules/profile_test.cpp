#include "rules/model/profile.h"

#include <gmock/gmock.h>

#include "config/toml_reader.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/model/added_fields.h"

namespace seawall::rules {
namespace {

Profile parse_text(const std::string& name, const std::string& text) {
  const TomlDocument document = TomlDocument::parse(text, "rules.toml");
  Profile profile = parse_profile(name, document.get_root());
  document.refuse_unknown_keys();
  complete_shipped_profile(profile);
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
  profiles.push_back(parse_text("uncached", "exchange = true\ncached_queries = []"));
  profiles.push_back(parse_text("cached", "exchange = true\nqueries = '00/00'"));
  profiles.back().cached_queries = get_shipped_cached_queries();
  for (const Profile& profile : profiles) {
    EXPECT_EQ(parse_text(profile.name, format_profile(profile)), profile) << profile.name;
    Bytes bytes;
    ByteWriter writer(bytes);
    encode_profile(profile, writer);
    Spec spec{.profiles = {{profile.name, profile}}, .protected_prefixes = {{parse_prefix("203.0.113.0/24")}}};
    normalize_spec(spec);
    EXPECT_EQ(decode(encode(spec)).profiles.at(profile.name), profile) << profile.name;
    EXPECT_EQ(decode_header(encode(spec)).format, profile.cached_queries        ? 3
                                                  : profile.name == "admission" ? 2
                                                                                : 1)
        << profile.name;
    ByteReader truncated(ByteView(bytes).first(bytes.size() - 1));
    EXPECT_THROW(decode_profile(truncated), DecodeError);
  }
}

TEST(Profile, ShippedOnesNeedNoNewKeyOrFormat) {
  for (const Profile& profile : get_shipped_profiles()) {
    const Spec spec = parse_rules(
        "version = 1\n[site]\nflows_per_second = 5\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = 'udp/1:" +
            profile.name + "'",
        "rules.toml");
    EXPECT_EQ(decode_header(encode(spec)).format, 2) << profile.name;
    EXPECT_EQ(decode(encode(spec)), spec) << profile.name;
    const std::string text = format_rules(spec);
    EXPECT_THAT(text, testing::Not(testing::ContainsRegex("tcp_handshakes|cached_queries|query_reply_")));
    EXPECT_EQ(parse_rules(text, "rules.toml"), spec) << profile.name;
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
           {"cached_queries = { query = '01', probe = '02', reply = '03' }", "must match `query`"},
           {"cached_queries = { query = '01', probe = '01', reply = '03' }", "`queries` does not match the probe 01"},
           {"cached_queries = { query = '01', probe = '01 ???? 00', reply = '03' }", "write none, or 4 to 8"},
           {"cached_queries = { query = '01', probe = '01 ???? 00 ???? 00', reply = '03' }", "one run"},
           {"cached_queries = { query = '01', probe = '01', reply = '03', copy = 'word' }", "needs ??"},
           {"cached_queries = { query = '01', probe = '01', reply = '03', challenge = 'gamespy4' }", "fefd"},
           {"exchange = true\nquerys = '01'", "queries"}}) {
    EXPECT_THAT([&text = text] { parse_text("game", text); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(expected)))
        << text;
  }
}

}  // namespace
}  // namespace seawall::rules

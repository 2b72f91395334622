#include "rules/formats/codec.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>
#include <xxhash.h>

#include "rules/changes/diff.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/unit/rules/random_spec.h"

namespace seawall::rules {
namespace {

void recompute_checksum(Bytes& encoded) {
  const uint64_t checksum = XXH3_64bits(&encoded[16], encoded.size() - 16);
  std::memcpy(&encoded[8], &checksum, sizeof(checksum));
}

TEST(Codec, BinaryAndTomlPreserveEverySpec) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    const Spec spec = SpecGenerator(seed).draw_spec(*rc::gen::inRange(0, 50));
    RC_ASSERT(decode(encode(spec)) == spec);
    const Spec parsed = parse_rules(format_rules(spec), "formatted");
    RC_ASSERT(encode(parsed) == encode(spec));
    RC_ASSERT(diff_specs(spec, parsed).empty());
  }));
}

TEST(Codec, UsesFormat2OnlyForItsFeatures) {
  const std::string common = R"(version = 1
[[protected]]
prefix = "203.0.113.0/24"
[[server]]
address = "203.0.113.1"
name = "first"
services = ["udp/1000:source"]
)";
  EXPECT_EQ(decode_header(encode(parse_rules(common, "rules"))).format, 1);
  for (const auto& [addition, feature] : std::to_array<std::pair<const char*, const char*>>({
           {"[[server]]\naddress = '203.0.113.1'\nname = 'a'\nservices = ['udp/1001']",
            "several servers at 203.0.113.1"},
           {"[modes]\n'203.0.113.9' = 'observe'", "modes"},
           {"[[rule]]\nname = 'a'\naction = 'deny'\nuntil = '2027-01-08T15:03:00+01:00'", "rule.a.until"},
       })) {
    const Spec spec = parse_rules(common + addition, "rules");
    EXPECT_EQ(decode_header(encode(spec)).format, 2);
    EXPECT_EQ(decode(encode(spec)), spec);
    EXPECT_EQ(parse_rules(format_rules(spec), "formatted"), spec);
    EXPECT_THAT(find_format2_feature(spec), testing::Optional(testing::HasSubstr(feature)));
  }
}

TEST(Codec, KeepsTheRoutingSettingsOfAPrefixInFormat4) {
  const std::string common = "version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\n";
  for (const char* setting : {"diversion = 'On-Demand'", "blackhole = true"}) {
    const Spec spec = parse_rules(common + setting, "rules");
    EXPECT_EQ(diff_specs(parse_rules(common, "rules"), spec).size(), 1);
    EXPECT_EQ(decode_header(encode(spec)).format, 4);
    EXPECT_EQ(decode(encode(spec)), spec);
    EXPECT_EQ(parse_rules(format_rules(spec), "formatted"), spec);
  }
}

TEST(Codec, KeepsAStoredWeakQuotaThatExceedsTheLimitOnWeakTraffic) {
  Spec spec = SpecGenerator(1).draw_spec(0);
  spec.limits.at(kDefaultLimitsName).max_weak_sessions = 50'000;
  EXPECT_EQ(decode(encode(spec)).limits.at(kDefaultLimitsName).max_weak_sessions, 50'000);
}

TEST(Codec, DigestIgnoresOnlyTheVersion) {
  Spec spec = SpecGenerator(1).draw_spec(5);
  const EncodedHeader header = decode_header(encode(spec));
  EXPECT_EQ(header.version, spec.version);
  spec.version = 2;
  EXPECT_EQ(decode_header(encode(spec)).content_digest, header.content_digest);
  spec.rules.pop_back();
  EXPECT_NE(decode_header(encode(spec)).content_digest, header.content_digest);
}

TEST(Codec, RefusesEveryTruncationAndChangedByte) {
  const Bytes encoded = encode(SpecGenerator(2).draw_spec(5));
  for (size_t index = 0; index < encoded.size(); ++index) {
    EXPECT_THROW(decode(ByteView(encoded).first(index)), Error);
    Bytes changed = encoded;
    changed[index] ^= 1;
    EXPECT_THROW(decode(changed), Error);
  }
}

TEST(Codec, NamesAnUnknownFormatVersion) {
  Bytes encoded = encode(SpecGenerator(3).draw_spec(0));
  encoded[4] = 9;
  EXPECT_THAT([&] { decode(encoded); }, testing::ThrowsMessage<Error>(testing::HasSubstr("format 9")));
}

TEST(Codec, RefusesOrCompilesDamagedContentWithAValidChecksum) {
  SpecGenerator generator(4);
  const Bytes encoded = encode(generator.draw_spec(20));
  size_t accepted_count = 0;
  constexpr size_t kAttemptCount = 2000;
  for (size_t attempt = 0; attempt < kAttemptCount; ++attempt) {
    Bytes changed = encoded;
    changed[24 + generator.draw_below(changed.size() - 24)] = generator.draw_below(256);
    recompute_checksum(changed);
    std::optional<Spec> spec;
    try {
      spec = decode(changed);
    } catch (const Error&) {
      continue;
    }
    ++accepted_count;
    EXPECT_EQ(decode(encode(*spec)), *spec);
    RuleSet(*spec).visit_rules(generator.draw_packet(), [](uint32_t /*index*/) { return false; });
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, kAttemptCount);
}

TEST(Codec, HoldsAsManyServicesAsARuleFile) {
  Spec spec{.protected_prefixes = {{parse_prefix("10.0.0.0/16")}}};
  normalize_spec(spec);
  Policy policy;
  for (uint16_t port = 1; port <= uint16_t{kServiceCountMax}; ++port)
    policy.services.push_back({.ports = {port, port}});
  const SharedPolicy shared_policy(policy);
  for (uint32_t index = 0; index < 16'000; ++index) {
    spec.servers.push_back({Address::from_ipv4(0x0a00'0000 + index), "", shared_policy});
  }
  const Bytes encoded = encode(spec);
  EXPECT_EQ(decode(encoded).servers.size(), spec.servers.size());
  EXPECT_EQ(decode_header(encoded).format, 2);
}

}  // namespace
}  // namespace seawall::rules

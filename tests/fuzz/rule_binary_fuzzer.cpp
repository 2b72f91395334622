// Encoded rule sets. The checksum is recomputed, so that mutations reach the decoder and the compiler.
#include <xxhash.h>

#include "base/file.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {

std::vector<Bytes> make_seed_inputs() {
  const std::string sample = read_file("tests/fuzz/sample_rules.toml");
  const std::string format1_part = sample.substr(0, sample.find("# The rest needs format 2"));
  return {rules::encode(rules::parse_rules(sample, "sample")),
          rules::encode(rules::parse_rules(format1_part, "sample"))};
}

bool test_input(ByteView input) {
  constexpr size_t kChecksumOffset = 8;
  constexpr size_t kCoveredOffset = 16;
  Bytes encoded(input.begin(), input.end());
  if (encoded.size() > kCoveredOffset) {
    const uint64_t checksum = XXH3_64bits(&encoded[kCoveredOffset], encoded.size() - kCoveredOffset);
    std::memcpy(&encoded[kChecksumOffset], &checksum, sizeof(checksum));
  }
  rules::Spec spec;
  try {
    spec = rules::decode(encoded);
  } catch (const Error&) {
    return false;
  }
  SEAWALL_ASSERT(rules::decode_header(encoded).version == spec.version);
  SEAWALL_ASSERT(!rules::format_rules(spec).empty());
  const rules::RuleSet rule_set(std::move(spec));
  SEAWALL_ASSERT(rule_set.find_server(parse_address("198.51.100.7")).index < rules::kServerIndexLimit);
  return true;
}

}  // namespace seawall::fuzz

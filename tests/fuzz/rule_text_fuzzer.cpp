// Rule files. An accepted text must compile, and survive formatting and encoding unchanged.
#include "base/file.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {

std::vector<Bytes> make_seed_inputs() {
  const std::string sample = read_file("tests/fuzz/sample_rules.toml");
  const std::array prefixes{parse_prefix("198.51.100.0/24")};
  std::vector<Bytes> seeds;
  for (const std::string& text : {sample, rules::format_rules(rules::parse_rules(sample, "sample")),
                                  rules::format_initial_rules(prefixes, rules::Mode::kEnforce)}) {
    seeds.emplace_back(text.begin(), text.end());
  }
  return seeds;
}

bool test_input(ByteView input) {
  rules::Spec spec;
  try {
    spec = rules::parse_rules(to_string_view(input), "input");
  } catch (const Error&) {
    return false;
  }
  const Bytes encoded = rules::encode(spec);
  SEAWALL_ASSERT(rules::encode(rules::parse_rules(rules::format_rules(spec), "formatted")) == encoded);
  SEAWALL_ASSERT(rules::RuleSet(rules::decode(encoded)).get_version() == spec.version);
  return true;
}

}  // namespace seawall::fuzz

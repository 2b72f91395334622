// Rule files. An accepted text must compile, and survive formatting and encoding unchanged.
#include "base/file.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {

constexpr const char* kCustomerTables = R"(
[[customer]]
server = "eu-1"
tenant = "acme"
assigned = "2030-01-31T21:04:00Z"
rules_version = 1
rules = '''[{"name": "a", "action": "block", "source": ["192.0.2.0/24", "::/0"], "source_not": "192.0.2.1", "protocol": "udp",
"source_port": [1, "3-4"], "length": 99, "payload": "ff ??", "payload_offset": 1, "until": "2030-01-31T21:04:00Z"}]'''
[[token]]
name = "panel"
sha256 = "00112233445566778899aabbccddeeff00112233445566778899aabbccddeeff"
scopes = ["admin"]
created = "2030-01-31T21:04:00Z"
)";

std::vector<Bytes> make_seed_inputs() {
  const std::string sample = read_file("tests/fuzz/sample_rules.toml");
  const std::array prefixes{parse_prefix("198.51.100.0/24")};
  std::vector<Bytes> seeds;
  for (const std::string& text :
       {sample, sample + kCustomerTables, rules::format_rules(rules::parse_rules(sample, "sample")),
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

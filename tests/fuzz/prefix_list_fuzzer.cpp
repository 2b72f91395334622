// The lists of prefixes that operators import and that feeds publish.
#include "base/error.h"
#include "config/text_input.h"
#include "rules/formats/prefix_list.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {

std::vector<Bytes> make_seed_inputs() {
  return make_text_inputs({"\xef\xbb\xbf# comment\r\n192.0.2.0/24 ; SBL1\r\n2001:db8::/32\r\n198.51.100.7\r\n",
                           "192.0.2.3 - 192.0.2.200\n2001:db8::1-2001:db8::1:0\n", "ip,score\n\"192.0.2.1\",3\n",
                           "192.0.2.0\t192.0.2.255\t24\n",
                           R"({"prefixes": [{"ip_prefix": "192.0.2.0/24"}, {"ipv6_prefix": "2001:db8::/48"}]})",
                           "{\"cidr\": \"192.0.2.0/25\"}\n{\"type\": \"metadata\"}\n"});
}

bool test_input(ByteView input) {
  std::vector<Prefix> prefixes;
  try {
    prefixes = rules::parse_prefix_list(normalize_text(to_string_view(input), "input"), "input");
  } catch (const Error&) {
    return false;
  }
  for (const Prefix& prefix : prefixes) SEAWALL_ASSERT(parse_prefix(to_string(prefix)) == prefix);
  return true;
}

}  // namespace seawall::fuzz

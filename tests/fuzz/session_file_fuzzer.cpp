// The files of `seawall sessions import`. The accepted sessions must survive another export and import unchanged.
#include <sstream>

#include "base/error.h"
#include "rules/formats/session_file.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {
namespace {

std::string format_sessions(std::span<const SessionEntry> entries) {
  std::string text = rules::format_session_header(1'800'000'000);
  for (const SessionEntry& entry : entries) rules::append_session_row(entry, text);
  return fmt::format("{}{}\n", text, rules::kSessionFileEnd);
}

std::vector<SessionEntry> parse_sessions(std::string_view text) {
  std::istringstream stream{std::string(text)};
  std::vector<SessionEntry> entries;
  rules::parse_session_file(stream, "input", [&](const SessionEntry& entry) { entries.push_back(entry); });
  return entries;
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  const SessionKey ipv4_key{parse_address("192.0.2.1"), parse_address("203.0.113.10"), 5000, 27015, Transport::kUdp};
  const SessionKey ipv6_key{parse_address("2001:db8:1::2"), parse_address("2001:db8::1"), 5000, 443, Transport::kTcp};
  return make_text_inputs({format_sessions(
      std::array{SessionEntry{ipv4_key, {{}, ProofLevel::kWeak}}, SessionEntry{ipv6_key, {{}, ProofLevel::kStrong}}})});
}

bool test_input(ByteView input) {
  std::string exported_text;
  try {
    exported_text = format_sessions(parse_sessions(to_string_view(input)));
  } catch (const Error&) {
    return false;
  }
  SEAWALL_ASSERT(format_sessions(parse_sessions(exported_text)) == exported_text);
  return true;
}

}  // namespace seawall::fuzz

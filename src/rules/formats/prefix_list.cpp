#include "rules/formats/prefix_list.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "base/error.h"
#include "config/text_input.h"
#include "rules/model/spec.h"

namespace seawall::rules {

std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view source_name) {
  if (trim_spaces(text).empty()) {
    throw Error("{}:1: the file is empty, as after a failed download; if that is intended, write a comment in it",
                source_name);
  }
  std::vector<Prefix> prefixes;
  size_t line_number = 0;
  for (const auto part : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    const std::string_view line(part.data(), part.size());
    const std::string_view content = trim_spaces(line.substr(0, line.find_first_of("#;")));
    // Published bogon lists have the IPv4-mapped range, whose packets the filters drop as malformed.
    if (content.empty() || absl::EqualsIgnoreCase({content.data(), content.size()}, "::ffff:0:0/96")) continue;
    try {
      prefixes.push_back(parse_prefix(content));
      if (prefixes.size() > kPrefixCountMax) throw Error("the list exceeds the limit of {} prefixes", kPrefixCountMax);
    } catch (const Error& error) {
      throw Error("{}:{}: {}", source_name, line_number, error.what());
    }
  }
  return prefixes;
}

}  // namespace seawall::rules

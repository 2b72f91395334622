#include "cli/cluster/node_table_editor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <regex>
#include <span>

#include "config/cluster_file.h"

namespace seawall {
namespace {

using Lines = std::vector<std::string>;

bool is_table_header(const std::string& line) { return absl::StripLeadingAsciiWhitespace(line).substr(0, 1) == "["; }

bool is_comment_or_empty(const std::string& line) {
  const auto content = absl::StripAsciiWhitespace(line);
  return content.empty() || content.front() == '#';
}

bool is_node_header(const std::string& line) {
  static const std::regex kHeader(R"(\s*\[\[\s*['"]?node['"]?\s*\]\])", std::regex::icase);
  return std::regex_search(line, kHeader, std::regex_constants::match_continuous);
}

/// Each line keeps its line ending.
Lines split_lines(const std::string& text) {
  Lines lines = absl::StrSplit(text, '\n');
  for (std::string& line : std::span(lines).first(lines.size() - 1)) line += '\n';
  return lines;
}

/// A line that `file_lines` has only with kNewKeyPrefix gets that prefix too.
std::string format_table(const NodeConfig& node, const Lines& file_lines, const std::string& line_ending) {
  Lines lines = split_lines(absl::StrReplaceAll(format_node_config(node), {{"\n", line_ending}}));
  for (std::string& line : lines) {
    const auto has_content = [&](const std::string& other) { return remove_new_key_prefixes(other) == line; };
    if (!line.empty() && std::ranges::any_of(file_lines, has_content) && std::ranges::count(file_lines, line) == 0)
      line.insert(0, kNewKeyPrefix);
  }
  return absl::StrJoin(lines, "");
}

}  // namespace

std::string edit_node_table(std::string_view text, std::string_view name, const std::optional<NodeConfig>& node) {
  const std::string original(text);
  const std::string line_ending = absl::StrContains(original, "\r\n") ? "\r\n" : "\n";
  const Lines lines = split_lines(original);
  const Lines contents = split_lines(remove_new_key_prefixes(original));  // Parallel to `lines`.
  const std::string table = node ? format_table(*node, lines, line_ending) : "";
  for (auto first = contents.begin(); first != contents.end(); ++first) {
    if (!is_node_header(*first)) continue;
    auto last = std::find_if(first + 1, contents.end(), is_table_header);
    while (is_comment_or_empty(*(last - 1))) --last;  // Trailing comments describe the next table.
    if (parse_node_config(absl::StrJoin(first, last, "")).name != name) continue;
    return absl::StrJoin(lines.begin(), lines.begin() + (first - contents.begin()), "") + table +
           absl::StrJoin(lines.begin() + (last - contents.begin()), lines.end(), "");
  }
  return node ? original + line_ending + table : original;
}

}  // namespace seawall

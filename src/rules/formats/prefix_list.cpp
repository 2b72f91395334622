#include "rules/formats/prefix_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/text_input.h"
#include "rules/model/spec.h"

namespace seawall::rules {
namespace {

using nlohmann::json;

constexpr int kJsonDepthMax = 32;
constexpr size_t kEntryLengthMax = 100;

/// Tells an entry from another column or value. Unlike parse_address, it is fast for text that is no address.
bool starts_with_address(std::string_view text, std::string_view separators = "/-") {
  const std::string start(text.substr(0, text.find_first_of(separators)));
  in6_addr address{};
  return inet_pton(start.find(':') == std::string::npos ? AF_INET : AF_INET6, start.c_str(), &address) == 1;
}

/// Spaces around the "/" of a prefix or the "-" of a range separate no columns.
std::vector<std::string> split_columns(std::string_view line) {
  const auto is_joiner = [](char character) { return character == '/' || character == '-'; };
  std::vector<std::string> columns;
  for (const std::string_view word : split_words(line, " \t,|\"")) {
    if (columns.empty() || (!is_joiner(columns.back().back()) && !is_joiner(word.front()))) columns.emplace_back();
    columns.back() += word;
  }
  return columns;
}

class PrefixCollector {
 public:
  /// Reads the column that is a prefix, an address or a range.
  void read_line(std::string_view line) {
    const std::vector<std::string> columns = split_columns(line.substr(0, line.find_first_of("#;")));
    if (columns.empty()) return;
    const auto is_entry = [](const std::string& column) { return starts_with_address(column); };
    const auto entry = std::ranges::find_if(columns, is_entry);
    const bool is_heading = std::exchange(may_have_heading_, false) && entry == columns.end() &&
                            columns[0].find_first_of("0123456789:<") == std::string::npos &&
                            line.find_first_of(",;\t|") != std::string_view::npos;
    if (is_heading) return;
    if (entry == columns.end()) return add_entry(columns[0]);  // It throws.
    if (std::none_of(entry + 1, columns.end(), is_entry)) return add_entry(*entry);
    if (!is_first_last_length(columns))
      throw Error("{} has several addresses; write one per line, and a range as FIRST-LAST", quote_value(line));
    add_entry(fmt::format("{}/{}", columns[0], columns[2]));
  }

  /// Reads every string value that is a prefix or an address.
  void read_json(std::string_view text) {
    const auto read_value = [this](int depth, json::parse_event_t event, json& value) {
      if (depth > kJsonDepthMax) throw Error("the JSON is nested over {} levels deep", kJsonDepthMax);
      if (event == json::parse_event_t::value && value.is_string()) {
        const auto& entry = value.get_ref<const std::string&>();
        if (starts_with_address(entry, "/")) add_entry(entry);
      }
      // No value is kept, so the memory does not grow with the document.
      return event == json::parse_event_t::object_start || event == json::parse_event_t::array_start ||
             event == json::parse_event_t::key;
    };
    try {
      std::ignore = json::parse(text, read_value);
    } catch (const json::exception& error) {
      throw Error("the JSON is invalid or incomplete: {}", quote_value(error.what()));
    }
  }

  std::vector<Prefix> take_prefixes() { return std::move(prefixes_); }

 private:
  /// As DShield writes a network.
  static bool is_first_last_length(std::span<const std::string> columns) {
    return columns.size() >= 3 && starts_with_address(columns[1], "") &&
           columns[2].find_first_not_of("0123456789") == std::string_view::npos &&
           parse_prefix(fmt::format("{}/{}", columns[0], columns[2])).get_last_address() == parse_address(columns[1]);
  }

  void add_entry(std::string_view text) {
    // Published bogon lists have the IPv4-mapped range, whose packets the filters drop as malformed.
    if (absl::EqualsIgnoreCase({text.data(), text.size()}, "::ffff:0:0/96")) return;
    // The errors below repeat the text, which may come from a remote server.
    if (text.size() > kEntryLengthMax || !std::ranges::all_of(text, absl::ascii_isprint))
      throw Error("{} is not an IP address", quote_value(text));
    const size_t separator = text.find('-');
    if (separator == std::string_view::npos || !starts_with_address(text)) return add_prefix(parse_prefix(text));
    const Address first = parse_address(text.substr(0, separator));
    const Address last = parse_address(text.substr(separator + 1));
    if (first.is_ipv4() != last.is_ipv4() || last < first)
      throw Error("{} is no range from a lower to a higher address of one IP version", quote_value(text));
    add_range(first, last);
  }

  void add_range(Address first, const Address& last) {
    for (;;) {
      Prefix prefix = make_host_prefix(first);
      for (auto wider = find_parent_prefix(prefix);
           wider && wider->address == first && wider->get_last_address() <= last; wider = find_parent_prefix(prefix)) {
        prefix = *wider;
      }
      add_prefix(prefix);
      first = prefix.get_last_address();
      if (first == last) return;
      if (++first.low == 0) ++first.high;
    }
  }

  void add_prefix(const Prefix& prefix) {
    if (prefixes_.size() == kPrefixCountMax) throw Error("the list exceeds the limit of {} prefixes", kPrefixCountMax);
    prefixes_.push_back(prefix);
  }

  std::vector<Prefix> prefixes_;
  bool may_have_heading_ = true;
};

}  // namespace

std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view source_name) {
  const size_t start = text.find_first_not_of(" \t\n");
  if (start == std::string_view::npos || trim_spaces(text).empty()) {
    throw Error("{}:1: the file is empty, as after a failed download; if that is intended, write a comment in it",
                source_name);
  }
  const bool is_json = text[start] == '{' || text[start] == '[';
  const bool is_one_document = is_json && !json::accept(text.substr(0, text.find('\n', start)));
  PrefixCollector collector;
  size_t line_number = 1;
  try {
    if (is_one_document) {
      collector.read_json(text);
      return collector.take_prefixes();
    }
    for (const auto part : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
      const std::string_view line = trim_spaces({part.data(), part.size()});
      if (!line.empty()) is_json ? collector.read_json(line) : collector.read_line(line);
      ++line_number;
    }
  } catch (const Error& error) {
    throw Error("{}:{}: {}", source_name, line_number, error.what());
  }
  return collector.take_prefixes();
}

}  // namespace seawall::rules

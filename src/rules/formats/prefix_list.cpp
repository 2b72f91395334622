#include "rules/formats/prefix_list.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/csv_reader.h"
#include "config/text_input.h"
#include "rules/model/spec.h"

namespace seawall::rules {
namespace {

using nlohmann::json;

constexpr int kJsonDepthMax = 32;
constexpr size_t kEntryLengthMax = 100;
/// Of a line of text, and of JSON between two quotes. The memory of both readers is a multiple of this.
constexpr size_t kTokenBytesMax = size_t{1} << 20;
constexpr std::string_view kCellDelimiters = ",;\t|";

/// Tells an entry from another column or value. Unlike parse_address, it is fast for text that is no address.
bool starts_with_address(std::string_view text, std::string_view separators = "/-") {
  const std::string start(text.substr(0, text.find_first_of(separators)));
  in6_addr address{};
  return inet_pton(start.find(':') == std::string::npos ? AF_INET : AF_INET6, start.c_str(), &address) == 1;
}

/// Also holds for an address with a port, and for four numbers that are no valid address.
bool resembles_address(std::string_view text) {
  if (text.starts_with('[')) return starts_with_address(text.substr(1), "]");
  const std::string_view start = text.substr(0, text.find_first_of(":/-, "));
  return (std::ranges::count(start, '.') == 3 && start.find_first_not_of("0123456789.") == std::string_view::npos) ||
         starts_with_address(text, "/-%, ");
}

bool is_single_address(std::string_view entry) { return entry.find_first_of("/-") == std::string_view::npos; }

bool is_number(std::string_view text) { return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit); }

/// Holds for IPV4:PORT and [IPV6]:PORT.
bool is_endpoint(std::string_view text) {
  const size_t colon = text.rfind(':');
  return colon != std::string_view::npos && is_number(text.substr(colon + 1)) &&
         (text.starts_with('[') || text.find(':') == colon) && resembles_address(text);
}

/// Holds for a name such as 192.0.2.1-static.example.net, whose last label has only letters.
bool is_host_name(std::string_view text) {
  if (text.ends_with('.')) text.remove_suffix(1);
  const std::string_view last_label = text.substr(text.rfind('.') + 1);
  return text.find_first_of(":/, ") == std::string_view::npos && last_label.size() > 1 &&
         std::ranges::all_of(last_label, absl::ascii_isalpha);
}

/// A semicolon that a number or an address follows is a delimiter, and starts no comment.
std::string_view remove_comment(std::string_view line) {
  line = line.substr(0, line.find('#'));
  const size_t semicolon = line.find(';');
  if (semicolon == 0 || semicolon == std::string_view::npos) return line.substr(0, semicolon);
  const size_t cell_end = line.find(';', semicolon + 1);
  const auto words = split_words(line.substr(0, cell_end).substr(semicolon + 1), " \t\"");
  return line.substr(0,
                     words.size() == 1 && (is_number(words[0]) || resembles_address(words[0])) ? cell_end : semicolon);
}

/// Spaces around the "/" of a prefix or the "-" of a range separate no columns.
std::vector<std::string> split_columns(std::string_view line) {
  const auto is_joiner = [](char character) { return character == '/' || character == '-'; };
  std::vector<std::string> columns;
  for (const std::string_view word : split_words(line, " \t,;|\"")) {
    if (columns.empty() || (!is_joiner(columns.back().back()) && !is_joiner(word.front()))) columns.emplace_back();
    columns.back() += word;
  }
  return columns;
}

/// Returns whether `size` may be the prefix length or the address count of a network that starts at `address`.
bool may_be_network_size(const Address& address, uint32_t size) {
  const uint32_t bit_count = address.is_ipv4() ? 32 : 128;
  const uint32_t zero_count = address.low != 0 ? std::countr_zero(address.low) : 64 + std::countr_zero(address.high);
  if (size <= bit_count) return size >= 8 && bit_count - size <= zero_count;
  return address.is_ipv4() && size % 256 == 0 && zero_count >= 8;
}

void require_short_json_tokens(std::string_view text) {
  size_t token_start = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '"') token_start = index;
    if (text[index] == '\\') ++index;
    if (index - token_start > kTokenBytesMax) throw Error("a JSON value exceeds {} bytes", kTokenBytesMax);
  }
}

class PrefixCollector {
 public:
  /// Reads the column that is a prefix, an address or a range.
  void read_line(std::string_view line) {
    if (line.size() > kTokenBytesMax) throw Error("the line exceeds {} bytes", kTokenBytesMax);
    const std::vector<std::string> columns = split_columns(remove_comment(line));
    has_comment_line_ |= line.starts_with('#') || line.starts_with(';');
    if (columns.empty()) return;
    const auto entry = std::ranges::find_if(columns, resembles_address);
    if (std::exchange(may_have_heading_, false) && entry == columns.end() && is_heading(line, columns)) {
      has_heading_ = true;
      return;
    }
    if (entry == columns.end() && line.starts_with('/'))
      throw Error(R"({} has no IP address; start a comment with "#" or ";")", quote_value(line));
    if (entry == columns.end()) return add_entry(columns[0]);  // It throws.
    if (std::any_of(entry + 1, columns.end(), resembles_address)) {
      if (!is_first_last_length(columns))
        throw Error("{} has several addresses; write one per line, and a range as FIRST-LAST", quote_value(line));
      return add_entry(fmt::format("{}/{}", columns[0], columns[2]));
    }
    add_entry(*entry);
    inspect_row(line, columns, entry - columns.begin());
  }

  /// Reads every string value that is a prefix, an address or a range.
  void read_json(std::string_view text) {
    JsonPosition position;
    const auto read_event = [&](int depth, json::parse_event_t event, json& value) {
      if (depth > kJsonDepthMax) throw Error("the JSON is nested over {} levels deep", kJsonDepthMax);
      if (event == json::parse_event_t::key) {
        position.key = normalize_heading(value.get_ref<const std::string&>());
        if (depth == 1) position.is_in_error = position.key == "error" || position.key == "errors";
      } else if (event == json::parse_event_t::object_start) {
        position.objects.push_back({.member_depth = depth + 1});
      } else if (event == json::parse_event_t::object_end) {
        finish_json_object(position.objects.back());
        position.objects.pop_back();
      } else if (event == json::parse_event_t::array_start) {
        position.array_depth = std::min(position.array_depth, depth);
      }
      if (event != json::parse_event_t::array_start && depth <= position.array_depth) position.array_depth = INT_MAX;
      if (event == json::parse_event_t::value) read_json_value(value, depth, position);
      // No value is kept, so the memory does not grow with the document.
      return event == json::parse_event_t::object_start || event == json::parse_event_t::array_start ||
             event == json::parse_event_t::key;
    };
    try {
      std::ignore = json::parse(text, read_event);
    } catch (const json::exception& error) {
      throw Error("the JSON is invalid or incomplete: {}", quote_value(error.what()));
    }
  }

  /// Throws an Error if the text as a whole may be a message, or a table of another meaning.
  std::vector<Prefix> take_prefixes() {
    if (prefixes_.empty() && !has_comment_line_)
      throw Error("the text has no address, as in an error message; an empty list needs a comment line");
    const bool has_one_prefix = std::ranges::adjacent_find(prefixes_, std::not_equal_to()) == prefixes_.end();
    if (has_one_prefix && possible_message_) {
      throw Error("{} may be an error message that names an address; write a list of one address without other text",
                  quote_value(*possible_message_));
    }
    if (has_json_address_ && !size_key_.empty()) possible_network_ = size_key_;
    if (possible_network_ && !has_unsized_address_) {
      throw Error("{} may state a network by its size or its ends; write ADDRESS/LENGTH or FIRST-LAST",
                  quote_value(*possible_network_));
    }
    return std::move(prefixes_);
  }

 private:
  struct JsonObject {
    int member_depth = 0;
    std::string size_key;            ///< A key that states a network's size or start.
    std::optional<Address> address;  ///< The first single one.
    std::optional<Prefix> network;   ///< Of the last member that is a prefix or a range.
  };

  struct JsonPosition {
    std::vector<JsonObject> objects = std::vector<JsonObject>(1);  ///< The document, and the open objects.
    std::string key;                                               ///< The last one, from normalize_heading.
    int array_depth = INT_MAX;                                     ///< Of the outermost open array.
    bool is_in_error = false;
  };

  static bool is_heading(std::string_view line, std::span<const std::string> columns) {
    const auto is_value = [](const std::string& column) {
      return (absl::ascii_isdigit(column[0]) && column.find('.') != std::string::npos) || column.starts_with('<') ||
             std::ranges::count(column, ':') > 1;
    };
    return line.find_first_of(kCellDelimiters) != std::string_view::npos && !absl::ascii_isdigit(columns[0][0]) &&
           std::ranges::none_of(columns, is_value);
  }

  /// As DShield writes a network.
  static bool is_first_last_length(std::span<const std::string> columns) {
    return columns.size() >= 3 && starts_with_address(columns[0], "") && starts_with_address(columns[1], "") &&
           is_number(columns[2]) &&
           parse_prefix(fmt::format("{}/{}", columns[0], columns[2])).get_last_address() == parse_address(columns[1]);
  }

  /// Collects the evidence for take_prefixes from a row whose entry has just been added.
  void inspect_row(std::string_view line, std::span<const std::string> columns, size_t entry_index) {
    const std::string& entry = columns[entry_index];
    if (!is_single_address(entry)) return;
    uint32_t size = 0;
    const bool has_number = entry_index + 1 < columns.size() && absl::SimpleAtoi(columns[entry_index + 1], &size);
    if (has_number && entry_index == 3 && (columns[2] == "ipv4" || columns[2] == "ipv6"))
      throw Error("{} is a registry's delegation record; write ADDRESS/LENGTH or FIRST-LAST", quote_value(line));
    has_unsized_address_ |= !has_number || !may_be_network_size(prefixes_.back().address, size);
    if (!has_unsized_address_ && !possible_network_ && size != prefixes_.back().length) possible_network_ = line;
    if (prefixes_.size() > 1) return;
    const auto has_letter = [&](const std::string& column) {
      return column != entry && std::ranges::any_of(column, [](char character) {
               return !absl::ascii_isascii(character) || absl::ascii_isalpha(character);
             });
    };
    const auto is_entry = [&](std::string_view cell) {
      return split_words(cell, " \"") == std::vector<std::string_view>{entry};
    };
    const bool is_in_table =
        (has_heading_ || has_comment_line_) && std::ranges::any_of(split_words(line, kCellDelimiters), is_entry);
    if (!is_in_table && std::ranges::any_of(columns, has_letter)) possible_message_ = line;
  }

  void read_json_value(const json& value, int depth, JsonPosition& position) {
    constexpr auto kSizeKeys =
        std::to_array<std::string_view>({"cidr", "mask", "masklen", "netmask", "prefix", "prefixlen", "prefixlength"});
    const std::string_view key = position.key;
    const std::string_view text = value.is_string() ? trim_spaces(value.get_ref<const std::string&>()) : "";
    if (position.is_in_error && !text.empty()) throw Error("the JSON reports the error {}", quote_value(text));
    JsonObject& object = position.objects.back();
    if ((value.is_number() || is_number(text)) && std::ranges::count(kSizeKeys, key) != 0) object.size_key = key;
    if (!resembles_address(text) || is_host_name(text)) return;
    // An address with a port describes an entry, unless its key also has entries.
    const bool has_port = is_endpoint(text);
    const size_t key_hash = std::hash<std::string_view>()(key);
    (has_port ? endpoint_key_hashes_ : entry_key_hashes_).insert(key_hash);
    if ((has_port ? entry_key_hashes_ : endpoint_key_hashes_).contains(key_hash))
      throw Error("{} is in a list of addresses both with and without a port; remove the ports", quote_value(text));
    if (has_port) return;

    const size_t index = prefixes_.size();
    add_entry(text);
    if (prefixes_.size() == index) return;
    if (!is_single_address(text)) {
      if (depth == object.member_depth) object.network = prefixes_[index];
      return;
    }
    has_json_address_ = true;
    if (key.ends_with("mask") || key.starts_with("start") || key.ends_with("start") || key.starts_with("first"))
      object.size_key = key;
    if (key.ends_with("mask")) return prefixes_.pop_back();
    if (!object.address) object.address = prefixes_.back().address;
    if (position.array_depth == INT_MAX && prefixes_.size() == 1) possible_message_ = text;
  }

  /// A size is redundant if its object also has the whole network.
  void finish_json_object(const JsonObject& object) {
    const bool is_complete =
        object.network && (!object.address || (object.network->address <= *object.address &&
                                               *object.address <= object.network->get_last_address()));
    if (!is_complete && !object.size_key.empty()) size_key_ = object.size_key;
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
  bool has_heading_ = false;
  bool has_comment_line_ = false;
  std::optional<std::string> possible_message_;  ///< The first entry, if it is an address within other text.
  std::optional<std::string> possible_network_;  ///< The text that suggests that the addresses start networks.
  bool has_unsized_address_ = false;             ///< Some row refutes that.
  bool has_json_address_ = false;
  std::string size_key_;  ///< Of a JSON object that lacks its network.
  absl::flat_hash_set<size_t> entry_key_hashes_;
  absl::flat_hash_set<size_t> endpoint_key_hashes_;
};

}  // namespace

std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view source_name) {
  const size_t start = text.find_first_not_of(" \t\n");
  if (start == std::string_view::npos || trim_spaces(text).empty()) {
    throw Error("{}:1: the file is empty, as after a failed download; if that is intended, write a comment in it",
                source_name);
  }
  const bool is_json = text[start] == '{' || text[start] == '[';
  PrefixCollector collector;
  size_t line_number = 1;
  try {
    if (is_json) require_short_json_tokens(text);
    if (is_json && !json::accept(text.substr(0, text.find('\n', start)))) {
      collector.read_json(text);
      return collector.take_prefixes();
    }
    for (const auto part : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
      const std::string_view line = trim_spaces({part.data(), part.size()});
      if (!line.empty()) is_json ? collector.read_json(line) : collector.read_line(line);
      ++line_number;
    }
    line_number = 1;
    return collector.take_prefixes();
  } catch (const Error& error) {
    throw Error("{}:{}: {}", source_name, line_number, error.what());
  }
}

}  // namespace seawall::rules

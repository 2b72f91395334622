// Reads and writes the TOML form of a profile.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>

#include "config/toml_reader.h"
#include "rules/model/added_fields.h"
#include "rules/model/profile.h"

namespace seawall::rules {
namespace {

/// The rates of a profile. Zero stands for one that is not stated.
constexpr std::array<std::pair<std::string_view, uint32_t Profile::*>, 4> kRateFields{
    {{"flows_per_second", &Profile::flows_per_second},
     {"source_flows_per_minute", &Profile::source_flows_per_minute},
     {"session_packets_per_second", &Profile::session_packets_per_second},
     {"session_bytes_per_second", &Profile::session_bytes_per_second}}};

uint8_t take_hex_byte(std::string_view& text) {
  const std::string_view digits = text.substr(0, 2);
  uint8_t value = 0;
  if (digits.size() < 2 || std::from_chars(digits.begin(), digits.end(), value, 16).ptr != digits.end()) {
    throw Error("\"{}\" is not a byte; write two hex digits, VALUE/MASK, ?? for any byte, or 'text'", digits);
  }
  text.remove_prefix(2);
  return value;
}

Bytes parse_marker(std::string_view text) {
  Bytes marker;
  for (const MaskedByte byte : parse_masked_bytes(text)) {
    if (byte.mask != 0xff) throw Error("a marker cannot have ?? or a mask; write exact bytes");
    marker.push_back(byte.value);
  }
  return marker;
}

PacketPattern parse_pattern(const TomlValue& value) {
  if (value.is_string()) return {value.parse_with(parse_masked_bytes)};
  const TomlTable table = value.as_table();
  PacketPattern pattern{table.require("prefix").parse_string_with(parse_masked_bytes)};
  pattern.min_length = table.get_integer<uint16_t>("min_length", 0, UINT16_MAX, 0);
  const auto length_min = std::max<int64_t>(pattern.min_length, std::ssize(pattern.prefix));
  pattern.max_length = table.get_integer<uint16_t>("max_length", length_min, UINT16_MAX, UINT16_MAX);
  return pattern;
}

TokenLocation parse_location(const TomlValue& value) {
  const TomlTable table = value.as_table();
  TokenLocation location{parse_pattern(value), table.get_integer<uint16_t>("offset", 0, UINT16_MAX)};
  if (const auto marker = table.find("after")) location.marker = marker->parse_string_with(parse_marker);
  location.skipped_field_count = table.get_integer<uint8_t>("skip_fields", 0, 8, 0);
  if (const auto attribute = table.find("attribute")) location.attribute = attribute->as_integer<uint16_t>(0, 0xffff);
  location.length = table.get_integer<uint8_t>("length", kTokenLengthMin, UINT8_MAX, 0);
  if (location.attribute && location.length != 0) table.fail("an attribute states its own length; remove `length`");
  return location;
}

CachedQuery parse_cached_query(const TomlValue& value) {
  const TomlTable table = value.as_table();
  CachedQuery query{
      .query = parse_pattern(table.require("query")),
      .reply = parse_pattern(table.require("reply")),
      .copy = table.get_enum("copy", kQueryCopyNames, QueryCopy::kBytes),
      .challenge = table.get_enum("challenge", kQueryChallengeNames, QueryChallenge::kNone),
      .flood_rate = table.get_integer<uint32_t>("flood_rate", CachedQuery::kFloodRateMin, UINT32_MAX, UINT32_MAX)};
  table.require("probe").parse_string_with([&query](std::string_view text) {
    for (const MaskedByte byte : parse_masked_bytes(text)) {
      if (byte.mask != 0xff) {
        if (query.nonce_size == 0) query.nonce_offset = query.probe.size();
        if (byte.mask != 0 || query.nonce_offset + query.nonce_size++ != std::ssize(query.probe)) {
          throw Error("a probe has exact bytes, and one run of ?? for those that the reply repeats");
        }
      }
      query.probe.push_back(byte.value);
    }
    validate_cached_query(query);
  });
  return query;
}

template <typename Item>
std::vector<Item> parse_list(const TomlTable& table, std::string_view key, Item (*parse)(const TomlValue&)) {
  std::vector<Item> items;
  for (const TomlValue& value : table.get_list(key)) {
    if (items.size() == kPatternCountMax) value.fail(fmt::format("a list holds at most {} patterns", kPatternCountMax));
    items.push_back(parse(value));
  }
  return items;
}

std::string format_pattern_fields(const PacketPattern& pattern) {
  std::string text = fmt::format("prefix = \"{}\"", format_masked_bytes(pattern.prefix));
  if (pattern.min_length != 0) text += fmt::format(", min_length = {}", pattern.min_length);
  if (pattern.max_length != UINT16_MAX) text += fmt::format(", max_length = {}", pattern.max_length);
  return text;
}

std::string format_location_fields(const TokenLocation& location) {
  std::string text = fmt::format("{}, offset = {}", format_pattern_fields(location.guard), location.offset);
  if (!location.marker.empty()) text += fmt::format(", after = \"{:02x}\"", fmt::join(location.marker, ""));
  if (location.skipped_field_count != 0) text += fmt::format(", skip_fields = {}", location.skipped_field_count);
  if (location.attribute) text += fmt::format(", attribute = {:#06x}", *location.attribute);
  if (location.length != 0) text += fmt::format(", length = {}", location.length);
  return text;
}

std::string format_cached_query_fields(const CachedQuery& query) {
  std::vector<MaskedByte> probe;
  for (const uint8_t byte : query.probe) probe.push_back({byte, 0xff});
  std::fill_n(probe.begin() + query.nonce_offset, query.nonce_size, MaskedByte{});
  return fmt::format(R"(query = {{ {} }}, probe = "{}", reply = {{ {} }}, copy = "{}", challenge = "{}")",
                     format_pattern_fields(query.query), format_masked_bytes(probe), format_pattern_fields(query.reply),
                     format_enum(query.copy, kQueryCopyNames), format_enum(query.challenge, kQueryChallengeNames)) +
         (query.flood_rate == UINT32_MAX ? "" : fmt::format(", flood_rate = {}", query.flood_rate));
}

template <typename Item>
std::string format_list(std::string_view key, const std::vector<Item>& items, std::string (*format)(const Item&)) {
  if (items.empty()) return {};
  std::string text = fmt::format("{} = [\n", key);
  for (const Item& item : items) text += fmt::format("  {{ {} }},\n", format(item));
  return text + "]\n";
}

/// For a key whose absence differs from an empty list.
template <typename Item>
std::string format_stated_list(std::string_view key, const std::vector<Item>& items,
                               std::string (*format)(const Item&)) {
  return items.empty() ? fmt::format("{} = []\n", key) : format_list(key, items, format);
}

std::string format_admission_keys(const Profile& profile) {
  std::string text;
  if (profile.prerequisite != Prerequisite::kNone) {
    text += fmt::format("requires = \"{}\"\n", format_enum(profile.prerequisite, kPrerequisiteNames));
  }
  for (const auto& [key, member] : kRateFields) {
    if (profile.*member != 0) text += fmt::format("{} = {}\n", key, profile.*member);
  }
  if (profile.cached_queries) {
    text += format_stated_list("cached_queries", *profile.cached_queries, format_cached_query_fields);
  }
  if (profile.tcp_handshakes) {
    text += format_stated_list("tcp_handshakes", profile.tcp_handshakes->get_patterns(), format_pattern_fields);
  }
  return text + format_list("first_packets", profile.first_packets.get_patterns(), format_pattern_fields);
}

}  // namespace

std::vector<MaskedByte> parse_masked_bytes(std::string_view text) {
  std::vector<MaskedByte> bytes;
  while (!text.empty()) {
    if (absl::ascii_isspace(text.front())) {
      text.remove_prefix(1);
    } else if (text.starts_with("??")) {
      bytes.emplace_back();
      text.remove_prefix(2);
    } else if (text.front() == '\'') {
      const size_t end = text.find('\'', 1);
      if (end == std::string_view::npos) throw Error("the text {} lacks its closing quote", text);
      for (const char character : text.substr(1, end - 1)) bytes.push_back({static_cast<uint8_t>(character), 0xff});
      text.remove_prefix(end + 1);
    } else {
      MaskedByte byte{take_hex_byte(text), 0xff};
      if (text.starts_with('/')) byte.mask = take_hex_byte(text = text.substr(1));
      if ((byte.value & ~byte.mask) != 0) {
        throw Error("{:02x}/{:02x} matches nothing; clear the value's bits outside the mask", byte.value, byte.mask);
      }
      bytes.push_back(byte);
    }
  }
  if (bytes.empty() || bytes.size() > kPatternSizeMax) {
    throw Error("the pattern has {} bytes; write 1 to {}", bytes.size(), kPatternSizeMax);
  }
  return bytes;
}

std::string format_masked_bytes(std::span<const MaskedByte> bytes) {
  std::string text;
  for (const auto [value, mask] : bytes) {
    text += mask == 0 ? "??" : fmt::format("{:02x}", value);
    if (mask != 0 && mask != 0xff) text += fmt::format("/{:02x} ", mask);
  }
  return text;
}

std::vector<CachedQuery> parse_cached_queries(const TomlTable& table) {
  return parse_list(table, "cached_queries", parse_cached_query);
}

Profile parse_profile(std::string name, const TomlTable& table) {
  Profile profile{std::move(name),
                  table.get_enum("timeout", kTimeoutClassNames, TimeoutClass::kUdp),
                  table.get_boolean("exchange", false),
                  parse_list(table, "server_tokens", parse_location),
                  parse_list(table, "remote_tokens", parse_location),
                  parse_list(table, "verdicts", parse_pattern),
                  table.get_boolean("companion", false),
                  parse_list(table, "queries", parse_pattern),
                  parse_list(table, "query_replies", parse_pattern),
                  parse_list(table, "first_packets", parse_pattern),
                  table.get_enum("requires", kPrerequisiteNames, Prerequisite::kNone)};
  for (const auto& [key, member] : kRateFields) profile.*member = table.get_integer<uint32_t>(key, 1, UINT32_MAX, 0);
  profile.rotating_tokens = table.get_boolean("rotating_tokens", false);
  if (table.contains("tcp_handshakes")) profile.tcp_handshakes = parse_list(table, "tcp_handshakes", parse_pattern);
  if (table.contains("cached_queries")) {
    profile.cached_queries = parse_cached_queries(table);
    for (const CachedQuery& query : *profile.cached_queries) {
      if (profile.is_query(query.probe, query.probe.size())) continue;
      table.fail(fmt::format("`queries` does not match the probe {:02x}; list every cached query there too",
                             fmt::join(query.probe, "")));
    }
  }
  if (profile.server_tokens.empty() != profile.remote_tokens.empty()) {
    table.fail("an echo proof needs both `server_tokens` and `remote_tokens`; add the missing one");
  }
  for (PacketPattern& pattern : parse_list(table, "refusals", parse_pattern)) {
    if (profile.remote_tokens.empty()) table.fail("`refusals` needs an echo proof; list these in `query_replies`");
    profile.server_tokens.push_back(TokenLocation::from_refusal(std::move(pattern)));
  }
  if (!profile.has_strong_proof() && !table.contains("exchange")) {
    table.fail(
        "the profile has no proof; set `exchange = true`, `companion`, `verdicts` or `server_tokens`, or set "
        "`exchange = false` for a port without sessions");
  }
  return profile;
}

std::string format_profile(const Profile& profile) {
  std::vector<TokenLocation> server_tokens = profile.server_tokens;
  std::vector<PacketPattern> refusals;
  for (; server_tokens.size() > 1 && server_tokens.back().is_refusal(); server_tokens.pop_back()) {
    refusals.insert(refusals.begin(), server_tokens.back().guard);
  }
  return fmt::format("timeout = \"{}\"\nexchange = {}\n", format_enum(profile.timeout_class, kTimeoutClassNames),
                     profile.exchange) +
         (profile.companion ? "companion = true\n" : "") + (profile.rotating_tokens ? "rotating_tokens = true\n" : "") +
         format_admission_keys(remove_implied_fields(profile)) +
         format_list("server_tokens", server_tokens, format_location_fields) +
         format_list("remote_tokens", profile.remote_tokens, format_location_fields) +
         format_list("refusals", refusals, format_pattern_fields) +
         format_list("verdicts", profile.verdicts.get_patterns(), format_pattern_fields) +
         format_list("queries", profile.queries.get_patterns(), format_pattern_fields) +
         format_list("query_replies", profile.query_replies.get_patterns(), format_pattern_fields);
}

}  // namespace seawall::rules

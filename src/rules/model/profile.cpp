// The binary encoding of profiles, and the shipped profiles.
#include "rules/model/profile.h"

#include <map>

#include "config/toml_reader.h"

namespace seawall::rules {
namespace {

template <typename Item, typename Encode>
void encode_list(const std::vector<Item>& items, ByteWriter& writer, Encode encode) {
  writer.write_count(items.size());
  for (const Item& item : items) encode(item, writer);
}

template <typename Decode>
auto decode_list(ByteReader& reader, Decode decode) {
  std::vector<decltype(decode(reader))> items;
  for (size_t count = reader.read_count(); count > 0; --count) items.push_back(decode(reader));
  return items;
}

void encode_pattern(const PacketPattern& pattern, ByteWriter& writer) {
  encode_list(pattern.prefix, writer, [](MaskedByte byte, ByteWriter& output) { output.write(byte); });
  writer.write(pattern.min_length);
  writer.write(pattern.max_length);
}

PacketPattern decode_pattern(ByteReader& reader) {
  return {decode_list(reader, [](ByteReader& input) { return input.read<MaskedByte>(); }), reader.read<uint16_t>(),
          reader.read<uint16_t>()};
}

void encode_location(const TokenLocation& location, ByteWriter& writer) {
  encode_pattern(location.guard, writer);
  writer.write(location.offset);
  writer.write_bytes(location.marker);
  writer.write(location.skipped_field_count);
  writer.write(location.attribute.has_value());
  writer.write(location.attribute.value_or(0));
  writer.write(location.length);
}

TokenLocation decode_location(ByteReader& reader) {
  TokenLocation location{decode_pattern(reader), reader.read<uint16_t>()};
  const ByteView marker = reader.read_bytes();
  location.marker.assign(marker.begin(), marker.end());
  location.skipped_field_count = reader.read<uint8_t>();
  const bool has_attribute = reader.read<bool>();
  if (const auto attribute = reader.read<uint16_t>(); has_attribute) location.attribute = attribute;
  location.length = reader.read<uint8_t>();
  return location;
}

std::vector<Profile> parse_shipped_profiles() {
  constexpr std::string_view kText =
#include "rules/shipped_profiles.inc"
      ;
  const TomlDocument document = TomlDocument::parse(kText, "shipped.toml");
  std::vector<Profile> profiles;
  for (const TomlValue& entry : document.get_root().get_table("profiles").get_entries()) {
    profiles.push_back(parse_profile(std::string(entry.get_key()), entry.as_table()));
  }
  document.refuse_unknown_keys();
  return profiles;
}

struct ShippedQueries {
  std::vector<CachedQuery> cached_queries;
  std::map<std::string, uint16_t, std::less<>> port_flood_rates;
};

ShippedQueries parse_shipped_queries() {
  constexpr std::string_view kText =
#include "rules/shipped_queries.inc"
      ;
  const TomlDocument document = TomlDocument::parse(kText, "queries.toml");
  ShippedQueries queries{parse_cached_queries(document.get_root())};
  for (const TomlValue& rate : document.get_root().get_table("port_flood_rates").get_entries()) {
    queries.port_flood_rates.emplace(rate.get_key(), rate.as_integer<uint16_t>(1, UINT16_MAX));
  }
  document.refuse_unknown_keys();
  return queries;
}

const ShippedQueries& get_shipped_queries() {
  static const ShippedQueries queries = parse_shipped_queries();
  return queries;
}

}  // namespace

void validate_cached_query(const CachedQuery& query) {
  if (query.probe.size() > kPatternSizeMax || !query.query.matches(query.probe, query.probe.size())) {
    throw Error("`probe` must match `query`, and have at most {} bytes", kPatternSizeMax);
  }
  if (query.flood_rate < CachedQuery::kFloodRateMin)
    throw Error("`flood_rate` is below {}", CachedQuery::kFloodRateMin);
  if (query.reply.prefix.empty()) throw Error("`reply` has no prefix");
  if ((query.nonce_size != 0 &&
       (query.nonce_size < kTokenLengthMin || query.nonce_size > CachedQuery::kNonceSizeMax)) ||
      query.nonce_offset + query.nonce_size > std::ssize(query.probe)) {
    throw Error("`probe` has {} times ??; write none, or {} to {}", query.nonce_size, kTokenLengthMin,
                CachedQuery::kNonceSizeMax);
  }
  if (query.copy == QueryCopy::kWord && query.nonce_size == 0) {
    throw Error("`copy = \"word\"` needs ?? in `probe`, where the word starts");
  }
  if (query.challenge == QueryChallenge::kA2s && query.nonce_size != 0) {
    throw Error("an A2S reply repeats nothing; remove ?? from `probe`");
  }
  if (query.challenge == QueryChallenge::kGameSpy4 && (query.nonce_offset != 3 || query.nonce_size != 4)) {
    throw Error("a GameSpy4 `probe` must start with fefd 00 ????????");
  }
}

const std::vector<CachedQuery>& get_shipped_cached_queries() { return get_shipped_queries().cached_queries; }

uint16_t find_port_flood_rate(const Profile& profile) {
  const auto& rates = get_shipped_queries().port_flood_rates;
  const auto rate = rates.find(profile.name);
  return profile.cached_queries || rate == rates.end() ? 0 : rate->second;
}

PatternList::PatternList(std::vector<PacketPattern> patterns) : patterns_(std::move(patterns)) {
  for (const PacketPattern& pattern : patterns_) {
    const MaskedByte first = pattern.prefix.empty() ? MaskedByte{} : pattern.prefix[0];
    for (size_t byte = 0; byte < first_bytes_.size(); ++byte) {
      if ((byte & first.mask) == first.value) first_bytes_.set(byte);
    }
  }
}

void encode_profile(const Profile& profile, ByteWriter& writer) {
  writer.write_string(profile.name);
  writer.write(profile.timeout_class);
  writer.write(profile.exchange);
  encode_list(profile.server_tokens, writer, encode_location);
  encode_list(profile.remote_tokens, writer, encode_location);
  encode_list(profile.verdicts.get_patterns(), writer, encode_pattern);
  writer.write(profile.companion);
  encode_list(profile.queries.get_patterns(), writer, encode_pattern);
  encode_list(profile.query_replies.get_patterns(), writer, encode_pattern);
}

Profile decode_profile(ByteReader& reader) {
  // A braced list is evaluated from left to right.
  return {std::string(reader.read_string()),
          reader.read_enum(TimeoutClass::kCustom4),
          reader.read<bool>(),
          decode_list(reader, decode_location),
          decode_list(reader, decode_location),
          decode_list(reader, decode_pattern),
          reader.read<bool>(),
          decode_list(reader, decode_pattern),
          decode_list(reader, decode_pattern)};
}

const std::vector<Profile>& get_shipped_profiles() {
  static const std::vector<Profile> profiles = parse_shipped_profiles();
  return profiles;
}

}  // namespace seawall::rules

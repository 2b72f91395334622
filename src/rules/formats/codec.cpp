/// The format: magic, format version, checksum of the rest, rule set version, content. The content is the fields of
/// format 1 by position, followed in later formats by a map from the name of each added field to its encoded value.
#include "rules/formats/codec.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "rules/formats/field_codec.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

constexpr std::array<uint8_t, 4> kMagic{'S', 'W', 'R', 'S'};
constexpr size_t kChecksumOffset = 8;
constexpr size_t kVersionOffset = 16;
constexpr size_t kContentOffset = 24;
constexpr const char* kLaterAssignmentsField = "later_assignments";

/// By Customer::server_name.
using LaterAssignments = std::map<std::string, std::vector<LaterAssignment>>;

uint64_t hash_bytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

void encode_added_fields(const Spec& spec, Encoder& encoder) {
  std::map<std::string, Bytes> fields;
  visit_added_fields(spec, [&](const FieldPath& path, const auto& value, const auto& implied_value) {
    if (path.first_format_version == 2 || value != implied_value) fields[path.format_name()] = encode_fields(value);
  });
  LaterAssignments assignments;
  for (const Customer& customer : spec.customers) {
    if (!customer.later_assignments.empty()) assignments[customer.server_name] = customer.later_assignments;
  }
  if (!assignments.empty()) fields[kLaterAssignmentsField] = encode_fields(assignments);
  encoder(fields);
}

void decode_added_fields(Decoder& decoder, Spec& spec) {
  std::map<std::string, Bytes> fields;
  decoder(fields);
  visit_added_fields(spec, [&](const FieldPath& path, auto& value, const auto& implied_value) {
    if (const auto field = fields.extract(path.format_name())) {
      value = decode_fields<std::remove_reference_t<decltype(value)>>(field.mapped());
    } else if (path.first_format_version > 2) {
      value = implied_value;
    }
  });
  if (const auto field = fields.extract(kLaterAssignmentsField)) {
    auto assignments = decode_fields<LaterAssignments>(field.mapped());
    for (Customer& customer : spec.customers) {
      if (auto entry = assignments.extract(customer.server_name))
        customer.later_assignments = std::move(entry.mapped());
    }
    if (!assignments.empty()) throw DecodeError("{} names a server that has no customer", kLaterAssignmentsField);
  }
  if (!fields.empty()) {
    throw DecodeError("the rule set has the field {}, which this build does not know",
                      quote_value(fields.begin()->first));
  }
}

/// Names an added field, of `format_min` or a later format, that differs from its implied value.
std::optional<std::string> find_stated_field(const Spec& spec, uint32_t format_min) {
  std::optional<std::string> feature;
  visit_added_fields(spec, [&](const FieldPath& path, const auto& value, const auto& implied_value) {
    if (!feature && path.first_format_version >= format_min && value != implied_value)
      feature = "the setting " + path.format_name();
  });
  return feature;
}

}  // namespace

std::optional<std::string> find_format3_feature(const Spec& spec) {
  for (const Rule& rule : spec.rules) {
    if (rule.action == Action::kExempt) return "the action exempt of the rule " + rule.name;
    if (rule.rate_limit && rule.rate_limit->scope == RateScope::kSource)
      return "the rate per source of the rule " + rule.name;
  }
  return find_stated_field(spec, 3);
}

std::optional<std::string> find_format2_feature(const Spec& spec) {
  if (spec.version > kFormat1VersionMax) return "a version above " + std::to_string(kFormat1VersionMax);
  if (count_all_services(spec) > kFormat1ServiceTotalMax)
    return fmt::format("over {} services", kFormat1ServiceTotalMax);
  const auto shared = std::ranges::adjacent_find(spec.servers, {}, &Server::address);
  if (shared != spec.servers.end()) return "several servers at " + to_string(shared->address);
  if (auto feature = find_stated_field(spec, 2)) return feature;
  return find_format3_feature(spec);
}

std::optional<std::string> find_unreadable_feature(const Spec& spec, uint32_t format_max) {
  if (format_max >= kRuleFormatVersion) return std::nullopt;
  if (format_max <= 1) return find_format2_feature(spec);
  return format_max == 2 ? find_format3_feature(spec) : find_stated_field(spec, format_max + 1);
}

std::string_view get_release_name(uint32_t format_max) { return format_max <= 2 ? "commit 6a3d1eb" : "commit f719d86"; }

uint32_t choose_format(const Spec& spec) {
  if (find_unreadable_feature(spec, 3)) return 4;
  if (find_format3_feature(spec)) return 3;
  return find_format2_feature(spec) ? 2 : 1;
}

Bytes encode(const Spec& spec) {
  const uint32_t format = choose_format(spec);
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.write(kMagic);
  writer.write(format);
  writer.write(uint64_t{0});
  writer.write(spec.version);
  Encoder encoder(encoded);
  encoder(spec);
  if (format >= 2) encode_added_fields(spec, encoder);
  const uint64_t checksum = hash_bytes(ByteView(encoded).subspan(kVersionOffset));
  std::memcpy(&encoded[kChecksumOffset], &checksum, sizeof(checksum));
  return encoded;
}

bool is_encoded(ByteView bytes) { return to_string_view(bytes).starts_with(to_string_view(kMagic)); }

Spec decode(ByteView encoded) {
  const EncodedHeader header = decode_header(encoded);
  Spec spec{.version = header.version};
  Decoder decoder(encoded.subspan(kContentOffset));
  decoder(spec);
  if (header.format >= 2) {
    decode_added_fields(decoder, spec);
  } else {
    for (auto& [name, profile] : spec.profiles) complete_shipped_profile(profile);
  }
  decoder.require_end();
  validate_spec(spec);
  return spec;
}

EncodedHeader decode_header(ByteView encoded) {
  ByteReader reader(encoded);
  if (reader.read<std::array<uint8_t, 4>>() != kMagic) throw DecodeError("the data is not an encoded rule set");
  const auto format = reader.read<uint32_t>();
  if (format == 0 || format > kRuleFormatVersion) {
    throw DecodeError(
        "the rule set has format {}, but this build reads formats 1 to {}; use the same release of seawall "
        "for the command and the nodes",
        format, kRuleFormatVersion);
  }
  const auto checksum = reader.read<uint64_t>();
  if (checksum != hash_bytes(encoded.subspan(kVersionOffset)))
    throw DecodeError("the rule set is corrupt: its checksum differs");
  return {reader.read<uint64_t>(), hash_bytes(encoded.subspan(kContentOffset)), format};
}

}  // namespace seawall::rules

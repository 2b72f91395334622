#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "rules/model/spec.h"

namespace seawall::rules {

/// The newest format. A set is encoded in the oldest format that represents it exactly, so its hash is the same in
/// every release.
inline constexpr uint32_t kRuleFormatVersion = 4;

/// Names a setting of `spec` that format 1 cannot represent.
std::optional<std::string> find_format2_feature(const Spec& spec);
/// Names a setting of `spec` that format 2, the newest that commit 6a3d1eb reads, cannot represent.
std::optional<std::string> find_format3_feature(const Spec& spec);
/// Names a setting of `spec` that needs a format above `format_max`.
std::optional<std::string> find_unreadable_feature(const Spec& spec, uint32_t format_max);
/// Names the release whose newest format is `format_max`, which is 2 or 3.
std::string_view get_release_name(uint32_t format_max);
/// Returns the format in which encode() writes `spec`.
uint32_t choose_format(const Spec& spec);

/// Returns the compact, self-contained and checksummed form in which a rule set travels and is stored. Equal specs
/// give equal bytes. `spec` must be valid.
Bytes encode(const Spec& spec);

/// Tells an encoded rule set from text by its first bytes.
bool is_encoded(ByteView bytes);

/// Returns a valid spec, or throws an Error for any other input.
Spec decode(ByteView encoded);

/// The part of an encoded rule set that can be read without decoding the rest.
struct EncodedHeader {
  uint64_t version = 0;
  uint64_t content_digest = 0;  ///< Of everything but the version.
  uint32_t format = 0;
};

/// Verifies the checksum and reads the header.
EncodedHeader decode_header(ByteView encoded);

}  // namespace seawall::rules

/// Text as editors save it and as operators type it, shared by the TOML, prefix list and CSV readers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace seawall {

inline constexpr size_t kTextFileBytesMax = size_t{128} << 20;
/// A backup must be readable, and `rules show` prints 134 MiB for the most servers, with tenants and two services each.
inline constexpr size_t kRuleFileBytesMax = size_t{1} << 30;

/// Returns `bytes` as UTF-8 with LF line ends and without a byte-order mark. Throws if `bytes` is not text.
std::string normalize_text(std::string_view bytes, std::string_view source_name);

/// Reads a file of at most `size_max` bytes and applies normalize_text.
std::string read_text_file(const std::filesystem::path& path, size_t size_max = kTextFileBytesMax);

std::string_view trim_spaces(std::string_view text);

/// Returns the non-empty parts of `text` between any of the characters of `separators`.
std::vector<std::string_view> split_words(std::string_view text, std::string_view separators);

bool is_valid_utf8(std::string_view text);

/// Returns `text` in double quotes for an error message, escaped and truncated.
std::string quote_value(std::string_view text);

/// Returns `text` as a TOML string literal.
std::string format_toml_string(std::string_view text);

/// Returns the candidate that `word` is most likely a misspelling of.
std::optional<std::string_view> find_similar_word(std::string_view word, std::span<const std::string_view> candidates);

/// Returns "did you mean "x"?" if a candidate resembles `word`, or else "expected one of: a, b".
std::string suggest_word(std::string_view word, std::span<const std::string_view> candidates);

/// Parses a decimal integer in [minimum, maximum]. `description` names the value in the error, such as "port".
uint64_t parse_unsigned(std::string_view text, uint64_t minimum, uint64_t maximum, std::string_view description);

/// Parses a non-negative duration with a unit, such as "250ms", "1.5s", "2 m" or "1h30m".
Duration parse_duration(std::string_view text);

/// The inverse of parse_duration, in the largest unit that is exact.
std::string format_duration(Duration duration);

/// One spelling of an enumerator in a file or on the command line.
template <typename Enum>
struct EnumName {
  std::string_view name;
  Enum value;
};

/// Returns the index of `word` in `names`, ignoring letter case, surrounding spaces and "-" against "_".
size_t parse_choice(std::string_view word, std::span<const std::string_view> names);

/// `names` is an array of EnumName.
template <typename Names>
auto parse_enum(std::string_view word, const Names& names) {
  std::vector<std::string_view> spellings;
  spellings.reserve(names.size());
  for (const auto& entry : names) spellings.push_back(entry.name);
  return names[parse_choice(word, spellings)].value;
}

template <typename Enum, typename Names>
std::string_view format_enum(Enum value, const Names& names) {
  for (const auto& entry : names) {
    if (entry.value == value) return entry.name;
  }
  return "unknown";
}

}  // namespace seawall

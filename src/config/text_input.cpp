#include "config/text_input.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <cstring>
#include <numeric>

#include "base/error.h"
#include "base/file.h"

namespace seawall {
namespace {

constexpr size_t kQuotedBytesMax = 80;
constexpr size_t kListedCandidatesMax = 30;

std::string normalize_word(std::string_view word) {
  std::string result(trim_spaces(word));
  absl::AsciiStrToLower(&result);
  std::ranges::replace(result, '-', '_');
  return result;
}

// Levenshtein distance.
size_t get_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t column = 1; column < row.size(); ++column) {
      const size_t substitution = diagonal + (character == right[column - 1] ? 0 : 1);
      diagonal = row[column];
      row[column] = std::min({substitution, row[column] + 1, row[column - 1] + 1});
    }
  }
  return row.back();
}

/// Rewrites "1 h 30 mins" as "1h30m". It replaces only whole words, and keeps the space between two numbers or two
/// words, so that a misspelling cannot become another valid duration.
std::string abbreviate_duration(std::string_view text) {
  static constexpr auto kUnits = std::to_array<EnumName<std::string_view>>({{"nsec", "ns"},
                                                                            {"usec", "us"},
                                                                            {"msec", "ms"},
                                                                            {"sec", "s"},
                                                                            {"second", "s"},
                                                                            {"min", "m"},
                                                                            {"minute", "m"},
                                                                            {"hour", "h"}});
  std::string compact;
  while (!(text = trim_spaces(text)).empty()) {
    const bool is_unit = absl::ascii_isalpha(text.front());
    const auto ends_token = [&](char byte) { return byte == ' ' || absl::ascii_isalpha(byte) != is_unit; };
    const std::string token = absl::AsciiStrToLower(std::string(text.begin(), std::ranges::find_if(text, ends_token)));
    text.remove_prefix(token.size());
    const std::string_view singular(token.data(), token.size() - (token.ends_with('s') ? 1 : 0));
    const auto* unit = std::ranges::find(kUnits, singular, &EnumName<std::string_view>::name);
    if (!compact.empty() && absl::ascii_isalpha(compact.back()) == is_unit) compact += ' ';
    compact += unit == kUnits.end() ? std::string_view(token) : unit->value;
  }
  return compact;
}

}  // namespace

std::string normalize_text(std::string_view bytes, std::string_view source_name) {
  std::string converted;
  if (bytes.starts_with("\xFF\xFE") && bytes.size() % 2 == 0) {  // Windows saves "Unicode text" as UTF-16LE.
    std::u16string units(bytes.size() / 2, 0);
    std::memcpy(units.data(), bytes.data(), bytes.size());
    bytes = converted = boost::locale::conv::utf_to_utf<char>(units);
  }
  if (bytes.find('\0') != std::string_view::npos) {
    throw Error("{}: the file contains a zero byte, so it is not UTF-8 text; save it as UTF-8", source_name);
  }
  if (bytes.starts_with("\xEF\xBB\xBF")) bytes.remove_prefix(3);
  std::string text(bytes);
  if (text.find('\r') != std::string::npos)
    absl::StrReplaceAll({{"\r\r\n", "\n"}, {"\r\n", "\n"}, {"\r", "\n"}}, &text);
  return text;
}

std::string read_text_file(const std::filesystem::path& path, size_t size_max) {
  return normalize_text(read_file(path, size_max), path.string());
}

std::string_view trim_spaces(std::string_view text) {
  constexpr absl::string_view kNoBreakSpace = "\xC2\xA0";  // Text that is copied from a web page has them.
  absl::string_view trimmed(text.data(), text.size());
  do {
    trimmed = absl::StripAsciiWhitespace(trimmed);
  } while (absl::ConsumePrefix(&trimmed, kNoBreakSpace) || absl::ConsumeSuffix(&trimmed, kNoBreakSpace));
  return {trimmed.data(), trimmed.size()};
}

std::vector<std::string_view> split_words(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> words;
  const absl::ByAnyChar delimiter({separators.data(), separators.size()});
  for (const auto word : absl::StrSplit(absl::string_view(text.data(), text.size()), delimiter, absl::SkipEmpty())) {
    words.emplace_back(word.data(), word.size());
  }
  return words;
}

bool is_valid_utf8(std::string_view text) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  for (const char* position = text.begin(); position != text.end();) {
    if (!boost::locale::utf::is_valid_codepoint(Utf8::decode(position, text.end()))) return false;
  }
  return true;
}

std::string quote_value(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kQuotedBytesMax), text.size() > kQuotedBytesMax ? "..." : "");
}

std::string format_toml_string(std::string_view text) {
  std::string literal = "\"";
  for (const char character : text) {
    if (absl::ascii_iscntrl(character)) {
      literal += fmt::format("\\u{:04X}", static_cast<int>(character));
      continue;
    }
    if (character == '"' || character == '\\') literal += '\\';
    literal += character;
  }
  return literal + '"';
}

std::optional<std::string_view> find_similar_word(std::string_view word, std::span<const std::string_view> candidates) {
  const std::string normalized = normalize_word(word.substr(0, kQuotedBytesMax));
  std::optional<std::string_view> best;
  size_t distance_limit = std::min(normalized.size(), 3 + normalized.size() / 8);
  for (const std::string_view candidate : candidates) {
    const size_t distance = get_edit_distance(normalized, normalize_word(candidate));
    if (distance < distance_limit) {
      distance_limit = distance;
      best = candidate;
    }
  }
  return best;
}

std::string suggest_word(std::string_view word, std::span<const std::string_view> candidates) {
  if (const auto similar = find_similar_word(word, candidates)) {
    return fmt::format("did you mean {}?", quote_value(*similar));
  }
  if (candidates.empty()) return "none is defined";
  const auto listed = candidates.first(std::min(candidates.size(), kListedCandidatesMax));
  return fmt::format("expected one of: {}{}", fmt::join(listed, ", "),
                     listed.size() < candidates.size() ? ", ..." : "");
}

size_t parse_choice(std::string_view word, std::span<const std::string_view> names) {
  const std::string normalized = normalize_word(word);
  for (size_t index = 0; index < names.size(); ++index) {
    if (normalize_word(names[index]) == normalized) return index;
  }
  throw Error("unknown value {}; {}", quote_value(word), suggest_word(word, names));
}

uint64_t parse_unsigned(std::string_view text, uint64_t minimum, uint64_t maximum, std::string_view description) {
  text = trim_spaces(text);
  uint64_t value = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (status != std::errc{} || end != text.data() + text.size() || value < minimum || value > maximum) {
    throw Error("{} {} is not an integer from {} to {}", description, quote_value(text), minimum, maximum);
  }
  return value;
}

Duration parse_duration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(abbreviate_duration(text), &duration) || duration < absl::ZeroDuration() ||
      duration > absl::Hours(1'000'000)) {
    throw Error(R"({} is not a duration; write a number and a unit, such as "250ms", "120s", "5m" or "2h")",
                quote_value(text));
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  using namespace std::chrono_literals;
  constexpr std::array<std::pair<Duration, std::string_view>, 5> kUnits{
      {{1h, "h"}, {1min, "m"}, {1s, "s"}, {1ms, "ms"}, {1us, "us"}}};
  if (duration == Duration::zero()) return "0s";
  for (const auto& [unit, suffix] : kUnits) {
    if (duration % unit == Duration::zero()) return fmt::format("{}{}", duration / unit, suffix);
  }
  return fmt::format("{}ns", duration / 1ns);
}

}  // namespace seawall

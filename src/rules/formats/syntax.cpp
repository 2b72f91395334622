#include "rules/formats/syntax.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace seawall::rules {
namespace {

constexpr std::array<EnumName<uint8_t>, 9> kProtocolNames{{{"tcp", kProtocolTcp},
                                                           {"udp", kProtocolUdp},
                                                           {"icmp", kProtocolIcmp},
                                                           {"icmpv6", kProtocolIcmpv6},
                                                           {"ipip", 4},
                                                           {"gre", 47},
                                                           {"esp", 50},
                                                           {"ah", 51},
                                                           {"sctp", 132}}};

constexpr std::array<EnumName<uint8_t>, 8> kTcpFlagNames{{{"fin", kTcpFin},
                                                          {"syn", kTcpSyn},
                                                          {"rst", kTcpRst},
                                                          {"psh", kTcpPsh},
                                                          {"ack", kTcpAck},
                                                          {"urg", kTcpUrg},
                                                          {"ece", kTcpEce},
                                                          {"cwr", kTcpCwr}}};

/// Removes the first `separator` and all that follows it from `text`, and returns what followed it.
std::optional<std::string_view> take_suffix(std::string_view& text, char separator) {
  const size_t index = text.find(separator);
  if (index == std::string_view::npos) return std::nullopt;
  const std::string_view suffix = text.substr(index + 1);
  text = text.substr(0, index);
  return suffix;
}

}  // namespace

std::string parse_name(std::string_view text) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '_' || byte == '-';
  };
  if (text.empty() || text.size() > kNameLengthMax || !std::ranges::all_of(text, is_allowed)) {
    throw Error(R"({} is not a valid name; use 1 to {} letters, digits, ".", "_" and "-")", quote_value(text),
                kNameLengthMax);
  }
  return std::string(text);
}

std::string parse_free_text(std::string_view text) {
  if (text.size() > kTextLengthMax) throw Error("{} is longer than {} bytes", quote_value(text), kTextLengthMax);
  if (std::ranges::any_of(text, absl::ascii_iscntrl) || !is_valid_utf8(text)) {
    throw Error("{} has a control character or is not UTF-8; use printable UTF-8 text", quote_value(text));
  }
  return std::string(text);
}

Range parse_range(std::string_view text, uint16_t maximum) {
  if (trim_spaces(text) == "*") return {0, maximum};
  std::string_view first_text = text;
  const std::optional<std::string_view> last_text = take_suffix(first_text, '-');
  const auto first = static_cast<uint16_t>(parse_unsigned(first_text, 0, maximum, "the value"));
  const auto last = static_cast<uint16_t>(parse_unsigned(last_text.value_or(first_text), 0, maximum, "the value"));
  if (first > last) throw Error("the range {} is descending; write {}-{}", quote_value(text), last, first);
  return {first, last};
}

std::string format_range(const Range& range) {
  if (range == Range{0, UINT16_MAX}) return "*";
  return range.first == range.last ? std::to_string(range.first) : fmt::format("{}-{}", range.first, range.last);
}

Range parse_protocol(std::string_view text) {
  text = trim_spaces(text);
  if (text.empty() || !absl::ascii_isalpha(text.front())) return parse_range(text, UINT8_MAX);
  const uint8_t number = parse_enum(text, kProtocolNames);
  return {number, number};
}

std::string format_protocol(const Range& range) {
  for (const auto& [name, number] : kProtocolNames) {
    if (range == Range{number, number}) return std::string(name);
  }
  return format_range(range);
}

Service parse_service(std::string_view text) { return parse_service_with_defaults(text, {}); }

Service parse_service_with_defaults(std::string_view text, const Service& defaults) {
  std::string_view rest = text;
  const auto timeout_text = take_suffix(rest, '@');
  const auto profile_text = take_suffix(rest, ':');
  const auto ports_text = take_suffix(rest, '/');
  if (!ports_text) {
    throw Error(R"({} is not a service; write PROTOCOL/PORTS[:PROFILE][@TIMEOUT], such as "udp/27015-27020:source")",
                quote_value(text));
  }
  Service service{parse_enum(rest, kTransportNames), parse_range(*ports_text, UINT16_MAX), defaults.profile_name,
                  defaults.timeout_class};
  if (profile_text) service.profile_name = parse_name(trim_spaces(*profile_text));
  if (timeout_text) service.timeout_class = parse_enum(*timeout_text, kTimeoutClassNames);
  return service;
}

std::string format_service(const Service& service) {
  std::string text = fmt::format("{}/{}", format_enum(service.transport, kTransportNames), format_range(service.ports));
  if (service.profile_name != kDefaultProfileName) text += ":" + service.profile_name;
  if (service.timeout_class) text += fmt::format("@{}", format_enum(*service.timeout_class, kTimeoutClassNames));
  return text;
}

MaskedByte parse_tcp_flags(std::string_view text) {
  MaskedByte flags;
  for (const std::string_view word : split_words(text, " \t,")) {
    const bool is_clear = word.starts_with('!');
    const uint8_t flag = parse_enum(word.substr(is_clear ? 1 : 0), kTcpFlagNames);
    if ((flags.mask & flag) != 0) throw Error("the flag {} is named twice; remove one", quote_value(word));
    flags.mask |= flag;
    if (!is_clear) flags.value |= flag;
  }
  if (flags.mask == 0) throw Error(R"(no TCP flag is named; write, for example, "syn !ack")");
  return flags;
}

std::string format_tcp_flags(MaskedByte flags) {
  std::vector<std::string> words;
  for (const auto& [name, flag] : kTcpFlagNames) {
    if ((flags.mask & flag) != 0) words.push_back(fmt::format("{}{}", (flags.value & flag) != 0 ? "" : "!", name));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

int64_t parse_utc_time(std::string_view text) {
  absl::Time time;
  const auto has_format = [&](const char* format) {
    return absl::ParseTime(format, std::string(text), &time, nullptr);
  };
  if (!has_format(absl::RFC3339_full) && !has_format("%Y-%m-%d %H:%M:%E*S%Ez")) {
    throw Error(R"({} is not a time; write, for example, "2027-01-08T14:03:00Z")", quote_value(text));
  }
  return absl::ToUnixSeconds(time);
}

std::string format_utc_time(int64_t time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(time), absl::UTCTimeZone());
}

}  // namespace seawall::rules

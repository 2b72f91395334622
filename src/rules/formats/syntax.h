/// The text forms of a rule set's values, shared by rule files, CSV inventories and the command line. Each parser
/// throws an Error that names the value; the caller adds the file and the line.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

inline constexpr std::array<EnumName<Transport>, 2> kTransportNames{
    {{"tcp", Transport::kTcp}, {"udp", Transport::kUdp}}};

/// Returns `text` if it is a valid name of a rule, a list, a limit set or a profile.
std::string parse_name(std::string_view text);
/// Returns `text` if it is printable UTF-8 of at most kTextLengthMax bytes.
std::string parse_free_text(std::string_view text);

/// "N", "FIRST-LAST", or "*" for all values up to `maximum`.
Range parse_range(std::string_view text, uint16_t maximum);
std::string format_range(const Range& range);

/// A protocol's name or number, or a range of numbers.
Range parse_protocol(std::string_view text);
std::string format_protocol(const Range& range);

/// "PROTOCOL/PORTS[:PROFILE][@TIMEOUT]", such as "udp/27015-27020:source".
Service parse_service(std::string_view text);
/// The same, but takes an omitted profile or timeout from `defaults`.
Service parse_service_with_defaults(std::string_view text, const Service& defaults);
std::string format_service(const Service& service);

/// Flag names, with "!" before those that must be clear, such as "syn !ack".
MaskedByte parse_tcp_flags(std::string_view text);
std::string format_tcp_flags(MaskedByte flags);

/// An RFC 3339 time, such as "2027-01-08T14:03:00Z", as seconds since 1970.
int64_t parse_utc_time(std::string_view text);
std::string format_utc_time(int64_t time);

}  // namespace seawall::rules

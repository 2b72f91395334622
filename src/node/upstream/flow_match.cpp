#include "node/upstream/flow_match.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "node/bgp/routes.h"
#include "rules/formats/syntax.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;

std::vector<std::string> format_ranges(const std::vector<Range>& ranges) {
  std::vector<std::string> texts(ranges.size());
  std::ranges::transform(ranges, texts.begin(), rules::format_range);
  return texts;
}

std::string get_text(const json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::vector<Range> parse_ports(const json& values) {
  std::vector<Range> ranges;
  for (const json& value : values) ranges.push_back(rules::parse_range(get_text(value), UINT16_MAX));
  rules::sort_unique(ranges);
  if (group_ranges(ranges).size() > 1) {
    throw Error(
        "the ports {} need more than the {} comparisons that routers accept in a FlowSpec rule, at two per range and "
        "one "
        "per port or range that ends at 0 or 65535; announce several rules",
        fmt::join(format_ranges(ranges), ","), FlowMatch::kOperatorCountMax);
  }
  return ranges;
}

uint8_t parse_single_protocol(const json& value) {
  const Range range = rules::parse_protocol(get_text(value));
  if (range.first != range.last) throw Error("a FlowSpec rule has one protocol, not {}", value.dump());
  return range.first;
}

void validate_match(const FlowMatch& match) {
  if (match.source && match.source->address.is_ipv4() != match.destination.address.is_ipv4()) {
    throw Error("the source {} and the destination {} are of different address families", to_string(*match.source),
                to_string(match.destination));
  }
  if (match.source_ports.empty() && match.destination_ports.empty()) return;
  if (match.protocol != kProtocolTcp && match.protocol != kProtocolUdp)
    throw Error("a FlowSpec rule with ports needs the protocol tcp or udp");
  if (match.is_later_fragment) throw Error("a later fragment has no ports; omit the ports or the fragment condition");
}

}  // namespace

bool overlaps_prefix(const Prefix& left, const Prefix& right) {
  return left.contains(right.address) || right.contains(left.address);
}

bool contains_value(const std::vector<Range>& ranges, uint16_t value) {
  return ranges.empty() || std::ranges::any_of(ranges, [value](const Range& range) { return range.contains(value); });
}

bool overlaps_ranges(const std::vector<Range>& left, const std::vector<Range>& right) {
  return left.empty() || right.empty() || std::ranges::any_of(left, [&](const Range& one) {
           return std::ranges::any_of(
               right, [&](const Range& other) { return one.first <= other.last && other.first <= one.last; });
         });
}

std::vector<Range> subtract_ranges(const std::vector<Range>& ranges, const std::vector<Range>& removed) {
  std::vector<bool> is_kept(UINT16_MAX + 1, ranges.empty());
  for (const auto* list : {&ranges, &removed}) {
    for (const Range& range : *list)
      std::fill_n(is_kept.begin() + range.first, range.last - range.first + 1, list == &ranges);
  }
  std::vector<Range> result;
  for (uint32_t port = 0; port <= UINT16_MAX; ++port) {
    if (!is_kept[port]) continue;
    if (port == 0 || !is_kept[port - 1]) result.push_back({static_cast<uint16_t>(port)});
    result.back().last = port;
  }
  return result;
}

std::vector<std::vector<Range>> group_ranges(std::vector<Range> ranges) {
  std::ranges::stable_sort(ranges, std::greater<>(), [](const Range& range) { return range.last - range.first; });
  std::vector<std::vector<Range>> groups;
  size_t free_count = 0;
  for (const Range& range : ranges) {
    const size_t operator_count = bgp::count_operators({range.first, range.last}, UINT16_MAX);
    if (operator_count > free_count) {
      groups.emplace_back();
      free_count = FlowMatch::kOperatorCountMax;
    }
    groups.back().push_back(range);
    free_count -= operator_count;
  }
  std::ranges::for_each(groups, std::ranges::sort);
  return groups;
}

bool FlowMatch::omits_icmp_errors() const {
  return protocol == (destination.address.is_ipv4() ? kProtocolIcmp : kProtocolIcmpv6) && !is_later_fragment &&
         length_min < kOversizedIcmpErrorLength;
}

bool FlowMatch::matches_sample(const FloodSample& sample) const {
  const bool needs_ports = !source_ports.empty() || !destination_ports.empty();
  return destination.contains(sample.destination) && (!source || source->contains(sample.source)) &&
         protocol.value_or(sample.protocol) == sample.protocol && sample.ip_length >= length_min &&
         (sample.is_later_fragment ? !needs_ports : !is_later_fragment) &&
         !(omits_icmp_errors() && (sample.is_icmp_error || sample.is_later_fragment)) &&
         contains_value(source_ports, sample.source_port) && contains_value(destination_ports, sample.destination_port);
}

bool FlowMatch::matches_session(const SessionKey& key) const {
  return contains_value(source_ports, key.remote_port) && contains_value(destination_ports, key.server_port) &&
         (!protocol || Transport{*protocol} == key.transport) && destination.contains(key.server) &&
         (!source || source->contains(key.remote));
}

std::string to_string(const FlowMatch& match) {
  std::string text = match.protocol ? rules::format_protocol({*match.protocol, *match.protocol}) + " " : "";
  text += (match.is_later_fragment ? "fragments to " : "to ") + to_string(match.destination);
  if (match.source) text += " from " + to_string(*match.source);
  for (const auto& [name, ports] :
       {std::pair{"source-port", &match.source_ports}, {"port", &match.destination_ports}}) {
    if (!ports->empty()) text += fmt::format(" {} {}", name, fmt::join(format_ranges(*ports), ","));
  }
  if (match.omits_icmp_errors()) text += " except errors";
  return match.length_min == 0 ? text : fmt::format("{} length {}+", text, match.length_min);
}

void to_json(json& encoded, const FlowMatch& match) {
  encoded = {{"destination", to_string(match.destination)}};
  if (match.source) encoded["source"] = to_string(*match.source);
  if (match.protocol) encoded["protocol"] = rules::format_protocol({*match.protocol, *match.protocol});
  if (!match.source_ports.empty()) encoded["source_ports"] = format_ranges(match.source_ports);
  if (!match.destination_ports.empty()) encoded["destination_ports"] = format_ranges(match.destination_ports);
  if (match.length_min != 0) encoded["min_length"] = match.length_min;
  if (match.is_later_fragment) encoded["fragment"] = true;
}

void from_json(const json& encoded, FlowMatch& match) {
  if (!encoded.contains("destination")) throw Error("a match needs a destination");
  match = {parse_prefix(encoded.at("destination").get<std::string>())};
  for (const auto& [key, value] : encoded.items()) {
    if (key == "source") {
      match.source = parse_prefix(value.get<std::string>());
    } else if (key == "protocol") {
      match.protocol = parse_single_protocol(value);
    } else if (key == "source_ports") {
      match.source_ports = parse_ports(value);
    } else if (key == "destination_ports") {
      match.destination_ports = parse_ports(value);
    } else if (key == "min_length") {
      match.length_min = parse_unsigned(get_text(value), 0, UINT16_MAX, "min_length");
    } else if (key == "fragment") {
      match.is_later_fragment = value.get<bool>();
    } else if (key != "destination") {
      throw Error("a match has no key {}", quote_value(key));
    }
  }
  validate_match(match);
}

}  // namespace seawall::upstream

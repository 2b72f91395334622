#include "node/attacks/attack_query.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include "node/admin/rules_endpoints.h"
#include "rules/changes/server_edit.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

using attacks::Event;

/// A shorter word could be a part of any id by chance.
constexpr size_t kIdPartLengthMin = 8;
constexpr uint64_t kDayCountMax = 36'500;

bool overlaps_target(const Prefix& prefix, const Event& event) {
  const Prefix target = event.parse_target_prefix();
  return prefix.contains(target.address) || target.contains(prefix.address);
}

/// An event of a prefix covers every port.
bool has_port(const Event& event, uint16_t port) {
  if (event.is_on_prefix()) return true;
  const size_t slash = event.target.find('/');
  return slash != std::string::npos && rules::parse_range(event.target.substr(slash + 1), UINT16_MAX).contains(port);
}

bool has_text(const Event& event, const std::string& word) {
  const auto contains_word = [&](const std::string& text) {
    return absl::AsciiStrToLower(text).find(word) != std::string::npos;
  };
  const auto is_matching_vector = [&](const auto& vector) {
    return vector.second >= attacks::kVectorShareMin * event.totals.packets && contains_word(vector.first);
  };
  return contains_word(event.server_name) || contains_word(event.tenant) || contains_word(event.target) ||
         std::ranges::any_of(event.totals.vectors, is_matching_vector) ||
         (word.size() >= kIdPartLengthMin && contains_word(event.id));
}

}  // namespace

AttackSearch::AttackSearch(std::string text) : text_(std::move(text)) {
  constexpr size_t kWordCountMax = 32;
  const std::vector<std::string_view> words = split_words(text_, " \t");
  if (words.size() > kWordCountMax) throw Error("search has {} words, and may have {}", words.size(), kWordCountMax);
  for (const std::string_view word_text : words) {
    Word& word = words_.emplace_back(Word{absl::AsciiStrToLower(std::string(word_text))});
    if (const std::optional<Endpoint> endpoint = rules::try_parse_endpoint(word_text)) {
      word.prefix = rules::make_host_prefix(endpoint->address);
      word.port = endpoint->port;
      continue;
    }
    try {
      word.prefix = parse_prefix(word_text);
    } catch (const Error&) {
      continue;  // It is plain text.
    }
  }
}

bool AttackSearch::matches(const Event& event) const {
  return std::ranges::all_of(words_, [&](const Word& word) {
    if (!word.prefix) return has_text(event, word.text);
    return overlaps_target(*word.prefix, event) && (!word.port || has_port(event, *word.port));
  });
}

AttackQuery AttackQuery::parse_request(const HttpRequest& request) {
  request.refuse_unknown_parameters(
      {"limit", "active", "address", "id", "server", "tenant", "search", "since", "until"});
  AttackQuery query{.is_active_only = request.get_integer("active", 0) != 0,
                    .id = request.find_parameter("id").value_or(""),
                    .server_name = request.find_parameter("server"),
                    .tenant = request.find_parameter("tenant"),
                    .search = AttackSearch(request.find_parameter("search").value_or("")),
                    .since = find_time_parameter(request, "since"),
                    .until = find_time_parameter(request, "until")};
  query.count_max = request.get_integer("limit", query.count_max);
  if (const auto address = request.find_parameter("address")) query.address = parse_prefix(*address);
  return query;
}

HttpQuery AttackQuery::format_parameters() const {
  HttpQuery parameters{{"limit", std::to_string(count_max)}, {"active", is_active_only ? "1" : "0"}, {"id", id}};
  if (address) parameters["address"] = to_string(*address);
  if (server_name) parameters["server"] = *server_name;
  if (tenant) parameters["tenant"] = *tenant;
  if (!search.get_text().empty()) parameters["search"] = search.get_text();
  if (since) parameters["since"] = rules::format_utc_time(*since);
  if (until) parameters["until"] = rules::format_utc_time(*until);
  return parameters;
}

bool AttackQuery::matches(const Event& event) const {
  return (!is_active_only || event.is_active()) && (id.empty() || id == event.id) &&
         (!server_name || *server_name == event.server_name) && (!tenant || *tenant == event.tenant) &&
         (!since || event.is_active() || event.last_seen_time / 1000 >= *since) &&
         (!until || event.start_time / 1000 <= *until) && (!address || overlaps_target(*address, event)) &&
         search.matches(event);
}

std::optional<int64_t> find_time_parameter(const HttpRequest& request, std::string_view name) {
  const std::optional<std::string> text = request.find_parameter(name);
  if (!text) return std::nullopt;
  try {
    if (text->find(':') != std::string::npos) return std::max<int64_t>(rules::parse_utc_time(*text), 0);
    return std::max<int64_t>(
        absl::ToUnixSeconds(absl::Now() - absl::FromChrono(parse_long_duration(*text, kDayCountMax))), 0);
  } catch (const Error&) {
    throw Error("{} is {}, and must be a time such as 2030-01-31T21:04:00Z or a duration ago such as 90m", name,
                quote_value(*text));
  }
}

}  // namespace seawall

#include "node/history/history_causes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <zlib.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "rules/changes/impact.h"
#include "rules/changes/overrides.h"
#include "rules/formats/codec.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

using nlohmann::json;
using rules::Range;
using rules::Rule;
using rules::Spec;
using storage::WallTime;

constexpr std::string_view kStartedSuffix = "_started";
constexpr std::string_view kEndedSuffix = "_ended";
constexpr const char* kRulesActivated = "rules_activated";
constexpr const char* kOverridesListed = "overrides_listed";  ///< Earlier releases wrote the JSON itself.
constexpr const char* kOverridesPacked = "overrides_packed";
constexpr size_t kOverrideListSizeMax = size_t{256} << 20;
constexpr const char* kBlock = "block";
constexpr const char* kMode = "mode";

/// The event of such a rule describes it completely, except for its protocols.
bool is_recorded_block(const Rule& rule) {
  const rules::Match& match = rule.match;
  return rules::is_timed_block(rule) && match == rules::Match{{match.source.prefixes},
                                                              {match.destination.prefixes},
                                                              match.protocols,
                                                              match.source_ports,
                                                              match.destination_ports};
}

/// kBlock or kMode, and the description in its events.
using Override = std::pair<std::string, std::string>;

struct OverridePeriod {
  Override item;
  WallTime start;
  WallTime end;
};

std::set<Override> describe_overrides(const Spec& spec) {
  std::set<Override> overrides;
  for (const Rule& rule : spec.rules) {
    if (is_recorded_block(rule)) overrides.emplace(kBlock, rules::format_block_json(rule).dump());
  }
  for (const rules::ServerMode& entry : spec.modes) {
    overrides.emplace(kMode,
                      fmt::format("{} {}", to_string(entry.address), format_enum(entry.mode, rules::kModeNames)));
  }
  return overrides;
}

/// Returns the size of `text`, a space, and its zlib stream in Base64. Every segment of the history repeats the list.
std::string pack_text(std::string_view text) {
  Bytes packed(compressBound(text.size()));
  uLongf size = packed.size();
  if (compress(packed.data(), &size, to_byte_view(text).data(), text.size()) != Z_OK)
    throw Error("zlib cannot compress {} bytes", text.size());
  packed.resize(size);
  return fmt::format("{} {}", text.size(), absl::Base64Escape(std::string(to_string_view(packed))));
}

Bytes unpack_text(const std::string& description) {
  const size_t separator = description.find(' ');
  Bytes text(parse_unsigned(description.substr(0, separator), 1, kOverrideListSizeMax, "the size of the overrides"));
  uLongf size = text.size();
  std::string packed;
  if (!absl::Base64Unescape(description.substr(separator + 1), &packed) ||
      uncompress(text.data(), &size, to_byte_view(packed).data(), packed.size()) != Z_OK) {
    throw Error("the history's list of overrides is damaged");
  }
  return text;
}

/// The periods of one override are in ascending order. One that has not ended lasts until WallTime::max().
std::vector<OverridePeriod> find_override_periods(std::span<const storage::SiteEvent> events) {
  std::vector<OverridePeriod> periods;
  std::map<Override, size_t> open_indexes;
  const auto start_period = [&](const Override& item, WallTime time) {
    if (open_indexes.try_emplace(item, periods.size()).second) periods.push_back({item, time, WallTime::max()});
  };
  for (const storage::SiteEvent& event : events) {
    if (is_override_list(event)) {
      const json list =
          event.kind == kOverridesPacked ? json::parse(unpack_text(event.description)) : json::parse(event.description);
      const auto listed = list.get<std::set<Override>>();
      for (const auto& [item, index] : open_indexes) {
        if (!listed.contains(item)) periods[index].end = event.time;
      }
      std::erase_if(open_indexes, [&](const auto& entry) { return !listed.contains(entry.first); });
      for (const Override& item : listed) start_period(item, event.time);
    }
    for (const std::string_view kind : {kBlock, kMode}) {
      if (!event.kind.starts_with(kind)) continue;
      const Override item(kind, event.description);
      if (event.kind.ends_with(kStartedSuffix)) start_period(item, event.time);
      if (!event.kind.ends_with(kEndedSuffix)) continue;
      if (const auto entry = open_indexes.extract(item)) periods[entry.mapped()].end = event.time;
    }
  }
  return periods;
}

/// Returns the version of the rule set that the tracker activated at each time.
std::map<WallTime, uint64_t> list_activations(std::span<const storage::SiteEvent> events) {
  std::map<WallTime, uint64_t> versions;
  for (const storage::SiteEvent& event : events) {
    if (event.kind != kRulesActivated) continue;
    const std::vector<std::string> words = absl::StrSplit(event.description, ' ');  // "rule set VERSION activated"
    if (uint64_t version = 0; words.size() > 2 && absl::SimpleAtoi(words[2], &version)) versions[event.time] = version;
  }
  return versions;
}

Rule parse_block(const std::string& description) {
  const json block = json::parse(description);
  Rule rule{.name = block.at("name"),
            .action = rules::Action::kBlock,
            .expiry_time = rules::parse_utc_time(block.at("until").get<std::string>())};
  const auto get_texts = [&](const char* key) { return block.at(key).get<std::vector<std::string>>(); };
  for (const std::string& text : get_texts("source")) rule.match.source.prefixes.push_back(parse_prefix(text));
  for (const std::string& text : get_texts("destination"))
    rule.match.destination.prefixes.push_back(parse_prefix(text));
  for (const std::string& text : get_texts("destination_port"))
    rule.match.destination_ports.push_back(rules::parse_range(text, UINT16_MAX));
  for (const std::string& text : block.value("source_port", std::vector<std::string>()))
    rule.match.source_ports.push_back(rules::parse_range(text, UINT16_MAX));
  return rule;
}

bool can_match(const std::vector<Range>& ranges, std::optional<uint16_t> value) {
  return ranges.empty() || !value ||
         std::ranges::any_of(ranges, [&](const Range& range) { return range.contains(*value); });
}

bool can_match(const Spec& spec, const rules::AddressMatch& addresses, const EndpointSelector& selector) {
  const auto overlaps = [&](const Prefix& prefix) {
    return prefix.contains(selector.first_address) ||
           (selector.first_address <= prefix.address && prefix.address <= selector.last_address);
  };
  const auto has_overlap = [&](const std::string& name) { return std::ranges::any_of(spec.lists.at(name), overlaps); };
  return addresses.matches_all() || std::ranges::any_of(addresses.prefixes, overlaps) ||
         std::ranges::any_of(addresses.list_names, has_overlap);
}

/// Returns whether a packet of a selected flow can meet `match`.
bool can_match(const Spec& spec, const rules::Match& match, const SessionSelector& flows) {
  return (!flows.transport || can_match(match.protocols, static_cast<uint16_t>(*flows.transport))) &&
         can_match(match.source_ports, flows.remote.port) && can_match(match.destination_ports, flows.server.port) &&
         can_match(spec, match.destination, flows.server) && can_match(spec, match.source, flows.remote);
}

/// Returns the kind of cause, or null for a rule that drops nothing.
const char* find_cause_kind(const Rule& rule) {
  if (rule.action == rules::Action::kBlock) return kBlock;
  if (rule.action == rules::Action::kDeny) return "deny";
  return rule.rate_limit ? "rate_limit" : nullptr;
}

/// Names each condition on the protocol and the ports that only some packets of `flows` may meet.
std::string describe_drops(const Rule& rule, const SessionSelector& flows) {
  const rules::Match& match = rule.match;
  std::string text = fmt::format(
      "the rule {} drops {}", rule.name,
      rules::keep_tuple_conditions(match) == match ? "every packet" : "the packets that meet its other conditions");
  const auto add_condition = [&](std::string_view label, const std::vector<Range>& ranges, auto format_range) {
    std::vector<std::string> texts;
    std::ranges::transform(ranges, std::back_inserter(texts), format_range);
    if (!texts.empty()) text += fmt::format(" {} {}", label, fmt::join(texts, " or "));
  };
  if (!flows.transport) add_condition("of protocol", match.protocols, rules::format_protocol);
  if (!flows.remote.port) add_condition("from port", match.source_ports, rules::format_range);
  if (!flows.server.port) add_condition("to port", match.destination_ports, rules::format_range);
  if (rule.action != rules::Action::kBlock) text += " outside a session";
  if (rule.rate_limit) text += ", above its rate";
  if (rule.expiry_time) text += "; it was set to end at " + rules::format_utc_time(*rule.expiry_time);
  return text;
}

std::string describe_destination(const rules::AddressMatch& destination) {
  if (destination.matches_all()) return "all";
  return destination.prefixes.size() == 1 && destination.list_names.empty() ? to_string(destination.prefixes[0])
                                                                            : "several";
}

std::vector<std::string> describe_caps(const Spec& spec, const rules::CompiledService& service,
                                       const SessionEntry& session) {
  const rules::ServerLimits& limits = *service.limits;
  if (limits.session_cap == rules::SessionCap::kOff) return {};
  const std::string& name =
      std::ranges::find(spec.limits, &limits, [](const auto& entry) { return &entry.second; })->first;
  const auto format_rate = [](rules::TrafficRate rate) {
    std::vector<std::string> parts;
    if (rate.packets_per_second != 0) parts.push_back(fmt::format("{} packets", rate.packets_per_second));
    if (rate.bytes_per_second != 0 || parts.empty()) parts.push_back(fmt::format("{} bytes", rate.bytes_per_second));
    return fmt::format("drops what exceeds {} per second", fmt::join(parts, " or "));
  };
  if (limits.session_cap == rules::SessionCap::kAll) {
    return {fmt::format("limits.{}.session_cap {}", name, format_rate(limits.get_session_rate_cap()))};
  }
  std::vector<std::string> caps;
  if (const rules::Profile& profile = *service.profile;
      profile.has_session_cap() && session.key.transport == Transport::kUdp) {
    caps.push_back(fmt::format("the profile {} {}", profile.name,
                               format_rate({profile.session_packets_per_second, profile.session_bytes_per_second})));
  }
  if (session.value.proof != ProofLevel::kStrong) {
    caps.push_back(fmt::format("limits.{}.session_cap {}, only while the service's weak sessions exceed their limit",
                               name, format_rate(limits.get_guaranteed_rate())));
  }
  return caps;
}

class CauseFinder {
 public:
  explicit CauseFinder(const CauseQuery& query)
      : query_(query), records_(query.records.last(std::min(query.records.size(), kExplainedSessionCountMax))) {
    for (const storage::SessionRecord& record : records_) {
      const SessionKey& key = record.entry.key;
      flows_.push_back(
          {{key.remote, key.remote, key.remote_port}, {key.server, key.server, key.server_port}, key.transport});
    }
  }

  /// Precedes add_rule_set.
  void add_overrides() {
    const WallTime now = std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
    for (const auto& [item, start, end] : find_override_periods(query_.events)) {
      const auto& [kind, description] = item;
      if (kind == kMode) {
        const size_t index = description.find(' ');
        mode_periods_[description.substr(0, index)].push_back(
            {start, end, parse_enum(description.substr(index + 1), rules::kModeNames)});
        continue;
      }
      const Rule rule = parse_block(description);
      if (!rule.match.source_ports.empty()) recorded_kicks_.insert(description);
      const WallTime expiry_time{std::chrono::seconds(rule.expiry_time.value_or(0))};
      // This tracker missed the end if it was down then.
      add_dropping_rule({}, rule, start, end == WallTime::max() && expiry_time < now ? expiry_time : end);
    }
    const auto list = std::ranges::find_if(query_.events, is_override_list);
    if (list == query_.events.end()) return;
    // Rounded down like the times of rule sets, so that no later set precedes the list.
    first_list_time_ = std::chrono::floor<std::chrono::seconds>(list->time);
    for (auto& [server, periods] : mode_periods_) {
      if (periods.front().start == list->time) periods.front().start = first_list_time_;
    }
  }

  void add_rule_set(const rules::RuleSet& rule_set, WallTime start, WallTime end) {
    const Spec& spec = rule_set.get_spec();
    for (const Rule& rule : spec.rules) {
      if (find_cause_kind(rule) != nullptr && !has_events(rule)) add_dropping_rule(spec, rule, start, end);
    }
    for (const storage::SessionRecord& record : records_) {
      const SessionKey& key = record.entry.key;
      const std::string server = to_string(Endpoint{key.server, key.server_port});
      if (record.end && start <= *record.end && *record.end < end) {
        const uint8_t index = record.entry.value.timeout_class;
        add_cause({"timeout", server,
                   fmt::format("no packet for timeouts.{} = {}", rules::kTimeoutClassNames[index].name,
                               format_duration(spec.timeouts[index]))},
                  *record.end, *record.end, &key);
      }
      // The times of rule sets are rounded down to seconds, so a set that followed the start may seem to precede it.
      const WallTime first =
          std::max<WallTime>(start, std::chrono::floor<std::chrono::seconds>(record.start.value_or(start)));
      const WallTime last = std::min(end, record.end.value_or(end));
      for (const ModePeriod& period : split_by_mode(spec, key.server, first, last)) {
        add_mode_causes(rule_set, record.entry, period);
      }
    }
  }

  /// Joins the periods of each cause that touch, and returns those that overlap the query's, by ascending start.
  json take_causes() {
    const std::map<WallTime, uint64_t> versions = list_activations(query_.events);
    std::vector<json> causes;
    for (const auto& [key, periods] : periods_) {
      for (auto next = periods.begin(); next != periods.end();) {
        auto [start, end] = next->first;
        std::set<const SessionKey*> sessions;
        for (; next != periods.end() && next->first.first <= end; ++next) {
          end = std::max(end, next->first.second);
          sessions.insert(next->second.begin(), next->second.end());
        }
        if (start > query_.until || end < query_.since) continue;
        causes.push_back({{"kind", key[0]},
                          {"server", key[1]},
                          {"description", key[2]},
                          {"start", start.time_since_epoch().count()},
                          {"end", end == WallTime::max() ? json() : json(end.time_since_epoch().count())}});
        if (versions.contains(start)) causes.back()["start_version"] = versions.at(start);
        if (versions.contains(end)) causes.back()["end_version"] = versions.at(end);
        for (const SessionKey* session : sessions) {
          causes.back()["clients"].push_back(json::array({format_enum(session->transport, rules::kTransportNames),
                                                          to_string(Endpoint{session->remote, session->remote_port})}));
        }
        if (flows_.empty() && !source_rules_.contains(key)) causes.back()["assumes_no_session"] = true;
      }
    }
    std::ranges::stable_sort(causes, {}, [](const json& cause) { return cause["start"].get<int64_t>(); });
    return causes;
  }

 private:
  /// The kind, the server and the description.
  using CauseKey = std::array<std::string, 3>;

  struct ModePeriod {
    WallTime start;
    WallTime end;
    std::optional<rules::Mode> mode;
  };

  /// Earlier releases recorded no block that has a source port.
  bool has_events(const Rule& rule) const {
    return is_recorded_block(rule) &&
           (rule.match.source_ports.empty() || recorded_kicks_.contains(rules::format_block_json(rule).dump()));
  }

  /// The stored sets omit most edits, so their `modes` apply only to the time before the recorded ones.
  std::vector<ModePeriod> split_by_mode(const Spec& spec, const Address& server, WallTime first, WallTime last) const {
    std::vector<ModePeriod> periods;
    if (first < first_list_time_) {
      periods.push_back({first, std::min(last, first_list_time_), rules::find_mode(spec, server)});
      if (last <= first_list_time_) return periods;
      first = first_list_time_;
    }
    const std::optional<rules::Mode> prefix_mode = rules::find_prefix_mode(spec, rules::make_host_prefix(server));
    if (const auto entry = mode_periods_.find(to_string(server)); entry != mode_periods_.end()) {
      for (const ModePeriod& period : entry->second) {
        if (period.end <= first || period.start > last) continue;
        if (first < period.start) periods.push_back({first, period.start, prefix_mode});
        periods.push_back({std::max(first, period.start), std::min(last, period.end), period.mode});
        if (period.end >= last) return periods;
        first = period.end;
      }
    }
    periods.push_back({first, last, prefix_mode});
    return periods;
  }

  void add_mode_causes(const rules::RuleSet& rule_set, const SessionEntry& session, const ModePeriod& period) {
    const auto& [start, end, mode] = period;
    const std::string server = to_string(Endpoint{session.key.server, session.key.server_port});
    if (!mode) {
      add_cause({"unprotected", server, "the server is outside every protected prefix"}, start, end, &session.key);
    } else if (*mode != rules::Mode::kEnforce) {
      add_cause(
          {"mode", server, fmt::format("nothing is dropped in the mode {}", format_enum(*mode, rules::kModeNames))},
          start, end, &session.key);
    } else if (const rules::CompiledService* service = rule_set.find_service(session.key).service) {
      for (std::string& cap : describe_caps(rule_set.get_spec(), *service, session))
        add_cause({"limit", server, std::move(cap)}, start, end, &session.key);
    }
  }

  /// A rule that names the client counts even if it kept the client from ever having a session.
  void add_dropping_rule(const Spec& spec, const Rule& rule, WallTime start, WallTime end) {
    const auto is_matched = [&](const SessionSelector& flows) { return can_match(spec, rule.match, flows); };
    if (is_matched(query_.selector) &&
        (flows_.empty() || !rule.match.source.matches_all() || std::ranges::any_of(flows_, is_matched))) {
      const CauseKey key{find_cause_kind(rule), describe_destination(rule.match.destination),
                         describe_drops(rule, query_.selector)};
      add_cause(key, start, end);
      if (!rule.match.source.matches_all()) source_rules_.insert(key);
    }
  }

  void add_cause(const CauseKey& key, WallTime start, WallTime end, const SessionKey* session = nullptr) {
    if (start > end) return;
    auto& sessions = periods_[key][{start, end}];
    if (session != nullptr) sessions.push_back(session);
  }

  const CauseQuery& query_;
  std::span<const storage::SessionRecord> records_;
  std::vector<SessionSelector> flows_;
  /// By the text of the server's address.
  std::map<std::string, std::vector<ModePeriod>> mode_periods_;
  /// The descriptions of the recorded blocks that have a source port.
  std::set<std::string> recorded_kicks_;
  WallTime first_list_time_ = WallTime::max();
  /// The starts and ends, also outside the query's period, each with the keys in `records_` that had the cause then.
  std::map<CauseKey, std::map<std::pair<WallTime, WallTime>, std::vector<const SessionKey*>>> periods_;
  /// The rules whose source names the client.
  std::set<CauseKey> source_rules_;
};

}  // namespace

storage::SiteEvent make_override_list_event(const Spec& spec, WallTime time) {
  json overrides = json::array();
  for (const auto& [kind, description] : describe_overrides(spec))
    overrides.push_back(json::array({kind, description}));
  return {time, kOverridesPacked, pack_text(overrides.dump())};
}

bool is_override_list(const storage::SiteEvent& event) {
  return event.kind == kOverridesPacked || event.kind == kOverridesListed;
}

std::vector<storage::SiteEvent> make_rule_events(const Spec* old_spec, const Spec& new_spec, WallTime time) {
  const auto select_policy = [](const Spec& spec) {
    return std::tie(spec.rules, spec.modes, spec.timeouts, spec.site, spec.limits, spec.protected_prefixes,
                    spec.profiles, spec.lists);
  };
  if (old_spec != nullptr && select_policy(*old_spec) == select_policy(new_spec)) return {};
  std::vector<storage::SiteEvent> events{
      {time, kRulesActivated, fmt::format("rule set {} activated", new_spec.version)}};
  std::set<Override> ended = old_spec != nullptr ? describe_overrides(*old_spec) : std::set<Override>();
  for (const Override& item : describe_overrides(new_spec)) {
    if (ended.erase(item) == 0) events.push_back({time, item.first + std::string(kStartedSuffix), item.second});
  }
  for (const auto& [kind, description] : ended) events.push_back({time, kind + std::string(kEndedSuffix), description});
  if (old_spec == nullptr) events.push_back(make_override_list_event(new_spec, time));
  return events;
}

json find_causes(const CauseQuery& query, const storage::RuleStore& rule_store) {
  CauseFinder finder(query);
  finder.add_overrides();
  const std::vector<replication::RuleSet> history = rule_store.list_history();
  const auto get_start = [&](size_t index) { return WallTime(std::chrono::seconds(history[index].push_time)); };
  std::unique_ptr<const rules::RuleSet> compiled;
  for (size_t index = history.size(); index-- > 0;) {
    const WallTime end = index == 0 ? WallTime::max() : get_start(index - 1);
    if (query.report_progress) query.report_progress();
    if (const std::optional<replication::RuleSet> stored = rule_store.find_in_history(history[index].id.version)) {
      compiled = std::make_unique<const rules::RuleSet>(rules::decode(*stored->content), compiled.get());
      finder.add_rule_set(*compiled, get_start(index), end);
    }
  }
  return finder.take_causes();
}

}  // namespace seawall

#include "rules/formats/rules_json.h"

#include <nlohmann/json.hpp>

#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

using nlohmann::json;

json format_array(const auto& elements, auto format) {
  json array = json::array();
  for (const auto& element : elements) array.push_back(format(element));
  return array;
}

json format_addresses(const AddressMatch& addresses) {
  json array = format_array(addresses.prefixes, [](const Prefix& prefix) { return to_string(prefix); });
  for (const std::string& name : addresses.list_names) array.push_back("@" + name);
  return array;
}

}  // namespace

json format_server_json(const Server& server) {
  return {{"address", to_string(server.address)},
          {"name", server.name},
          {"services", format_array(server.policy->services, format_service)},
          {"limits", server.policy->limits_name}};
}

json format_block_json(const Rule& rule) {
  json block{{"name", rule.name},
             {"source", format_addresses(rule.match.source)},
             {"destination", format_addresses(rule.match.destination)},
             {"destination_port", format_array(rule.match.destination_ports, format_range)},
             {"until", format_utc_time(rule.expiry_time.value_or(0))}};
  if (!rule.match.source_ports.empty()) block["source_port"] = format_array(rule.match.source_ports, format_range);
  return block;
}

json format_record_json(const ChangeRecord& record) {
  return {{"version", record.version},
          {"author", record.author},
          {"time", record.time == 0 ? json() : json(format_utc_time(record.time))},
          {"kind", format_enum(record.kind, kChangeKindNames)},
          {"summary", record.summary}};
}

json format_changes_json(std::span<const Change> changes) {
  json output = json::array();
  for (const Change& change : changes) {
    output.push_back({{"type", format_enum(change.type, kChangeTypeNames)},
                      {"kind", change.kind},
                      {"name", change.name},
                      {"removed_lines", change.removed_lines},
                      {"added_lines", change.added_lines}});
  }
  return output;
}

json format_impact_json(const Impact& impact) {
  json effects = json::object();
  for (size_t index = 0; index < impact.effects.counts.size(); ++index) {
    const auto& example = impact.effects.examples[index];
    effects[kEffectNames[index].key] = {{"count", impact.effects.counts[index]},
                                        {"example", example ? json(to_string(*example)) : json()}};
  }
  return {{"session_count", impact.session_count}, {"affected_count", impact.affected_count}, {"effects", effects}};
}

}  // namespace seawall::rules

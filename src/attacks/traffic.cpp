#include "attacks/traffic.h"

namespace seawall::attacks {
namespace {

constexpr auto kAmounts = std::to_array<std::pair<const char*, double Traffic::*>>({
    {"packets", &Traffic::packets},
    {"bytes", &Traffic::bytes},
    {"stopped_packets", &Traffic::stopped_packets},
    {"stopped_bytes", &Traffic::stopped_bytes},
    {"observed_packets", &Traffic::observed_packets},
    {"provisional_packets", &Traffic::provisional_packets},
    {"admitted_flows", &Traffic::admitted_flows},
    {"priority_flows", &Traffic::priority_flows},
    {"refused_flows", &Traffic::refused_flows},
    {"sample_count", &Traffic::sample_count},
    {"recent_packets", &Traffic::recent_packets},
});

constexpr auto kBreakdowns = std::to_array<std::pair<const char*, Breakdown Traffic::*>>({
    {"vectors", &Traffic::vectors},
    {"sources", &Traffic::sources},
    {"destinations", &Traffic::destinations},
    {"stop_reasons", &Traffic::stop_reasons},
    {"blocked_sources", &Traffic::blocked_sources},
});

}  // namespace

void Traffic::add_traffic(const Traffic& other, double factor) {
  for (const auto& [name, member] : kAmounts) this->*member += factor * other.*member;
  for (const auto& [name, member] : kBreakdowns) {
    for (const auto& [row, amount] : other.*member) (this->*member)[row] += factor * amount;
  }
}

void Traffic::trim_breakdowns(const Traffic& latest) {
  for (const auto& [name, member] : kBreakdowns) {
    Breakdown kept;
    for (const auto* row : select_largest(this->*member, kRowCountMax)) kept.insert(*row);
    for (const auto* row : select_largest(latest.*member, kRowCountMax)) kept[row->first] = (this->*member)[row->first];
    this->*member = std::move(kept);
  }
}

void TrafficReport::add_report(const TrafficReport& other) {
  for (const auto& [name, service] : other.services) {
    services.try_emplace(name, ServiceTraffic{service.prefix, service.server_name, {}, service.tenant})
        .first->second.traffic.add_traffic(service.traffic);
  }
  for (const auto& [name, traffic] : other.prefixes) prefixes[name].add_traffic(traffic);
}

void to_json(nlohmann::json& encoded, const Traffic& traffic) {
  for (const auto& [name, member] : kAmounts) encoded[name] = std::llround(traffic.*member);
  for (const auto& [name, member] : kBreakdowns) {
    nlohmann::json& rows = encoded[name] = nlohmann::json::object();
    for (const auto& [row, amount] : traffic.*member) rows[row] = std::llround(amount);
  }
}

void from_json(const nlohmann::json& encoded, Traffic& traffic) {
  for (const auto& [name, member] : kAmounts) traffic.*member = encoded.value(name, 0.0);
  for (const auto& [name, member] : kBreakdowns) {
    // Builds before 0.2.0 block no source.
    if (member != &Traffic::blocked_sources || encoded.contains(name)) encoded.at(name).get_to(traffic.*member);
  }
}

}  // namespace seawall::attacks

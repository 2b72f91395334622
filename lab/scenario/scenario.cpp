#include "lab/scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "lab/scenario/section.h"
#include "lab/traffic/model/address_plan.h"
#include "rules/model/spec.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

void read_role(const Section& section, std::string_view role, unsigned node_count_min, RoleSettings& settings) {
  section.read(fmt::format("{}s", role), settings.node_count, node_count_min, role == "tracker" ? 16 : 96);
  section.read(fmt::format("{}_workers", role), settings.worker_count, 1, ClusterConfig::kWorkerCountMax);
  settings.cores = section.read_cores(fmt::format("{}_cores", role));
}

void read_cluster(const Section& root, const std::filesystem::path& directory, Scenario& scenario) {
  ClusterSettings& cluster = scenario.cluster;
  const Section section = root.get_section("cluster");
  read_role(section, "tracker", 2, cluster.trackers);
  read_role(section, "filter", 1, cluster.filters);
  cluster.sites = read_site_layout(root, cluster.filters.node_count);
  section.read("pin_workers", cluster.pins_workers);
  section.read_scaled("max_sessions", cluster.max_sessions);
  section.read("history_mebibytes", cluster.history_mebibytes, 1, 1 << 20);
  section.read("warm_restarts", cluster.uses_warm_restarts);
  section.read("offloads", scenario.traffic.use_offloads);
  constexpr auto kLinkTypeNames = std::to_array<EnumName<LinkType>>(
      {{"loopback", LinkType::kLoopback}, {"veth", LinkType::kVeth}, {"xdp", LinkType::kXdp}});
  section.read("links", scenario.traffic.link_type, kLinkTypeNames);
  section.read("ready_timeout", cluster.ready_timeout, 1s);
  if (const auto path = section.table.find("old_binary")) cluster.old_binary = directory / path->as_string();
  if (const auto path = section.table.find("new_binary")) cluster.new_binary = directory / path->as_string();

  const Section router = root.get_section("router");
  router.read("bfd_interval", cluster.bfd_interval, 1ms);
  router.read("bfd_multiplier", cluster.bfd_multiplier, 1, 255);
}

/// Returns the stated limits as TOML lines.
/// Percentages and the per-session rate cap do not depend on the size of the site, so they are not scaled.
template <typename Limits, typename Fields>
std::string read_limits(const Section& section, const Fields& fields, Limits& limits) {
  std::string lines;
  for (const rules::LimitField<Limits>& field : fields) {
    uint64_t value = limits.*field.member;
    if (field.key.ends_with("_percent") || field.key.starts_with("session_")) {
      section.read(field.key, value, 0, field.maximum);
    } else {
      section.read_scaled(field.key, value);
    }
    limits.*field.member = static_cast<uint32_t>(value);
    if (section.table.contains(field.key)) lines += fmt::format("{} = {}\n", field.key, value);
  }
  return lines;
}

std::string read_server_limits(const Section& section, const Section& parent, rules::ServerLimits& limits) {
  std::string lines = read_limits(section, rules::kServerLimitFields, limits);
  limits.raise_weak_limits(
      [&](std::string_view key) { return section.table.contains(key) || parent.table.contains(key); });
  section.read("session_cap", limits.session_cap, rules::kSessionCapNames);
  section.read("tcp_challenge", limits.tcp_challenge);
  if (section.table.contains("session_cap")) {
    lines += fmt::format("session_cap = \"{}\"\n", format_enum(limits.session_cap, rules::kSessionCapNames));
  }
  if (section.table.contains("tcp_challenge")) lines += fmt::format("tcp_challenge = {}\n", limits.tcp_challenge);
  return lines;
}

void read_rules(const Section& section, uint32_t server_count, RuleSettings& settings) {
  constexpr auto kTemplateNames =
      std::to_array<EnumName<RuleTemplate>>({{"generated", RuleTemplate::kGenerated}, {"init", RuleTemplate::kInit}});
  section.read("template", settings.rule_template, kTemplateNames);
  section.read("check_first_packets", settings.checks_first_packets);
  if (settings.rule_template == RuleTemplate::kInit) {
    settings.lists_servers = false;
    section.read("list_servers", settings.lists_servers);
    return;
  }
  section.read("all_defences", settings.has_all_defences);
  section.read("customer_rules", settings.has_customer_rules);
  section.read("prefixes", settings.prefix_count, 0, rules::kPrefixCountMax / 2);
  section.read("udp_timeout", settings.udp_timeout, rules::kTimeoutMin);
  section.read("tcp_timeout", settings.tcp_timeout, rules::kTimeoutMin);
  settings.site_lines = read_limits(section.get_section("site"), rules::kSiteLimitFields, settings.site);
  const Section limits = section.get_section("limits");
  if (!limits.table.contains("max_weak_sessions")) {
    settings.default_limits.max_weak_sessions = 10'000;  // Scenarios put far more churn on one server than a real site.
    settings.default_limit_lines = fmt::format("max_weak_sessions = {}\n", settings.default_limits.max_weak_sessions);
  }
  settings.default_limit_lines += read_server_limits(limits, limits, settings.default_limits);
  for (const Section& entry : section.get_sections("tier")) {
    entry.table.require("servers");
    ServerTier tier{entry.read_servers(server_count), settings.default_limits};
    tier.limit_lines = read_server_limits(entry, limits, tier.limits);
    settings.tiers.push_back(tier);
  }
}

std::vector<Window> read_windows(const TomlTable& root, Duration scenario_duration) {
  std::vector<Window> windows;
  for (const TomlValue& entry : root.get_table("windows").get_entries()) {
    const TomlTable table = entry.as_table();
    const Duration start = table.get_duration("at", {}, scenario_duration - 1s);
    windows.push_back({std::string(entry.get_key()), start, table.get_duration("duration", 1s, kScenarioDurationMax)});
  }
  return windows;
}

/// Keys of [expect] may be dotted, so a table without bounds is a prefix of field names.
void read_expectations(const TomlValue& value, const std::string& field, const std::filesystem::path& path,
                       Scenario& scenario) {
  constexpr double kLimit = std::numeric_limits<double>::max();
  Expectation expectation{.field = field, .location = fmt::format("{}:{}", path.string(), value.get_line())};
  if (!value.is_table()) {
    expectation.minimum = expectation.maximum = value.as_number(-kLimit, kLimit);
    scenario.expectations.push_back(expectation);
    return;
  }
  const TomlTable table = value.as_table();
  if (!table.contains("at_least") && !table.contains("at_most")) {
    for (const TomlValue& child : table.get_entries()) {
      const std::string key(child.get_key());
      read_expectations(child, field.empty() ? key : fmt::format("{}.{}", field, key), path, scenario);
    }
    return;
  }
  const double factor = table.get_boolean("scaled", false) ? scenario.scale : 1;
  if (const auto bound = table.find("at_least")) expectation.minimum = bound->as_number(-kLimit, kLimit) * factor;
  if (const auto bound = table.find("at_most")) expectation.maximum = bound->as_number(-kLimit, kLimit) * factor;
  expectation.relative_to = table.get_string("relative_to", "");
  scenario.expectations.push_back(expectation);
}

/// Returns the files that `base` keys lead to from `document`, nearest first.
std::vector<TomlDocument> load_base_documents(const TomlDocument& document, std::filesystem::path path) {
  constexpr size_t kBaseCountMax = 8;
  std::vector<TomlDocument> bases;
  for (auto base = document.get_root().find("base"); base; base = bases.back().get_root().find("base")) {
    if (bases.size() == kBaseCountMax)
      base->fail(fmt::format("more than {} base files; check them for a cycle", kBaseCountMax));
    path = path.parent_path() / base->as_string();
    if (!is_regular_file(path)) base->fail(fmt::format("{} is not a file", path.string()));
    bases.push_back(TomlDocument::load(path));
  }
  return bases;
}

}  // namespace

std::optional<size_t> RuleSettings::find_tier(uint32_t server_index) const {
  for (size_t index = 0; index < tiers.size(); ++index) {
    if (tiers[index].servers.contains(server_index)) return index;
  }
  return std::nullopt;
}

bool Scenario::has_fault(FaultType type) const {
  return std::ranges::count(faults, type, &FaultAction::type) > 0 || std::ranges::count(chaos.types, type) > 0;
}

bool Scenario::impairs_local_links() const {
  const auto is_link_fault = [](FaultType type) {
    return type == FaultType::kPartition || type == FaultType::kSlowLink;
  };
  return std::ranges::any_of(chaos.types, is_link_fault) || std::ranges::any_of(faults, [&](const FaultAction& fault) {
           return is_link_fault(fault.type) && !fault.is_between_sites;
         });
}

bool Scenario::uses_old_disks() const {
  return chaos.concurrency > 0 || std::ranges::count(faults, DiskState::kOld, &FaultAction::disk) > 0;
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path, const ScenarioOptions& options) {
  const TomlDocument document = TomlDocument::parse(text, path.string());
  const TomlTable own_root = document.get_root();
  const std::vector<TomlDocument> bases = load_base_documents(document, path);
  // A base file must be valid by itself, because the keys that this file replaces are not read from it.
  if (!bases.empty()) load_scenario(path.parent_path() / own_root.get_string("base"), {});
  std::vector<TomlTable> layers{own_root};
  for (const TomlDocument& base : bases) layers.push_back(base.get_root());
  const Section root(LayeredTable(std::move(layers)), options.scale);
  Scenario scenario{.name = own_root.get_string("name", path.stem().string()), .scale = options.scale};
  TrafficSettings& traffic = scenario.traffic;
  traffic.duration = root.table.get_duration("duration", 1s, kScenarioDurationMax);
  root.read("seed", traffic.seed, 0, INT64_MAX);
  traffic.seed = options.seed.value_or(traffic.seed);
  root.get_section("population").read("servers", traffic.population.server_count, 1, kServerCountMax);

  read_cluster(root, path.parent_path(), scenario);
  const bool is_external = !options.external_nodes.empty();
  if (is_external && traffic.link_type != LinkType::kLoopback) {
    root.get_section("cluster").table.require("links").fail(
        "it applies only to nodes that the lab starts; remove it or --cluster");
  }
  if (!scenario.cluster.sites.names.empty() && (is_external || traffic.link_type != LinkType::kLoopback)) {
    root.get_sections("site").front().table.require("name").fail(
        "sites apply only to nodes that the lab starts on loopback; remove them, or cluster.links and --cluster");
  }
  ClusterConfig local_cluster = make_loopback_cluster(scenario.cluster.trackers.node_count,
                                                      scenario.cluster.filters.node_count, /*base_port=*/10'000);
  scenario.cluster.sites.assign_sites(local_cluster);
  const std::vector<NodeConfig>& nodes = is_external ? options.external_nodes : local_cluster.nodes;
  read_rules(root.get_section("rules"), traffic.population.server_count, scenario.rules);
  read_traffic(root, nodes, scenario);
  read_actions({LayeredTable({own_root}), options.scale}, nodes, is_external, scenario);
  traffic.checker.has_mixture_rules = !scenario.pushes.empty();
  scenario.windows = read_windows(own_root, traffic.duration);
  if (const auto expectations = own_root.find("expect")) read_expectations(*expectations, "", path, scenario);
  document.refuse_unknown_keys();
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path, const ScenarioOptions& options) {
  return parse_scenario(read_text_file(path), path, options);
}

}  // namespace seawall::lab

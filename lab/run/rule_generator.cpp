#include "lab/run/rule_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/file.h"
#include "lab/checker/fault.h"
#include "lab/cluster/child_process.h"
#include "lab/traffic/model/address_plan.h"

namespace seawall::lab {
namespace {

/// A fifth is IPv6. The ranges, 64.0.0.0/3 and 2001:db8:4000::/34, are those that no simulated packet comes from.
std::string generate_prefix_list(uint32_t prefix_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string text;
  for (uint32_t index = 0; index < prefix_count; ++index) {
    const bool is_ipv6 = index % 5 == 4;
    const auto host_bit_count = static_cast<unsigned>(random() % 9);
    const auto bits = static_cast<uint32_t>(random() >> 35 >> host_bit_count << host_bit_count);
    const Prefix prefix{is_ipv6 ? Address{0x2001'0db8'4000'0000U | bits, 0} : Address::from_ipv4(0x4000'0000U | bits),
                        static_cast<uint8_t>((is_ipv6 ? 64 : 32) - host_bit_count)};
    text += to_string(prefix) + '\n';
  }
  return text;
}

std::string format_settings(const RuleSettings& settings) {
  std::string text = fmt::format("[timeouts]\nudp = \"{}\"\ntcp = \"{}\"\n\n[site]\n{}\n[limits.default]\n{}\n",
                                 format_duration(settings.udp_timeout), format_duration(settings.tcp_timeout),
                                 settings.site_lines, settings.default_limit_lines);
  for (size_t index = 0; index < settings.tiers.size(); ++index) {
    text += fmt::format("[limits.tier-{}]\n{}\n", index, settings.tiers[index].limit_lines);
  }
  return text;
}

std::string format_echo_profile() {
  return fmt::format(R"([profiles.lab-echo]
server_tokens = [{{ prefix = "'{0}'", offset = {2}, length = {3} }}]
remote_tokens = [{{ prefix = "'{1}'", offset = {2}, length = {3} }}]

)",
                     kChallengePrefix, kResponsePrefix, kTokenOffset, kTokenSize);
}

std::string format_deny_rules(uint32_t prefix_count, const std::filesystem::path& list_path) {
  std::string text = fmt::format(R"([[rule]]
name = "reflection"
action = "deny"
protocol = "udp"
source_port = [{}]

)",
                                 fmt::join(kReflectionPorts, ", "));
  if (prefix_count == 0) return text;
  return text + fmt::format(R"([[rule]]
name = "listed-sources"
action = "deny"
source = "@denied"

[lists.denied]
files = [{}]

)",
                            format_toml_string(list_path.string()));
}

/// Every packet without a session meets the rate limit, and every packet the kick. No simulated source exceeds the one
/// or matches the other.
constexpr std::string_view kDefenceRules = R"([[rule]]
name = "proxies"
action = "exempt"
source = "192.0.2.0/24"

[[rule]]
name = "kick"
action = "block"
source = "192.0.2.1"
source_port = 50000
protocol = ["tcp", "udp"]

[[rule]]
name = "per-source"
action = "rate_limit"
packets_per_second = 100000
per = "source"

)";

/// Returns the rule file that `seawall init` writes for the lab's prefixes, from the line after its version.
std::string read_init_rules(const ClusterSettings& settings, const std::filesystem::path& work_directory) {
  const ClusterDirectory directory{work_directory / "rule-template"};
  const std::filesystem::path log_path = work_directory / "rule-template.log";
  ChildProcess init({.arguments = {settings.old_binary, "init", directory.root, "--mode", "enforce", "--protect",
                                   to_string(kProtectedIpv4Prefix), "--protect", to_string(kProtectedIpv6Prefix)},
                     .log_path = log_path});
  if (init.wait_for_exit(settings.ready_timeout) != 0) {
    throw Error("{} init failed: {}", settings.old_binary.string(), read_last_lines(log_path, 5));
  }
  constexpr std::string_view kVersionLine = "\nversion = 1\n";
  const std::string text = read_text_file(directory.get_rules_path());
  const size_t position = text.find(kVersionLine);
  if (position == std::string::npos) throw Error("{} has no line \"version = 1\"", directory.get_rules_path().string());
  return text.substr(position + kVersionLine.size()) + '\n';
}

/// The deny rules drop exactly what the list and the server of the same version would let pass.
std::string format_mixture_rules(uint16_t marker) {
  return fmt::format(R"([[rule]]
name = "marker-port"
action = "deny"
destination = "{0}"
protocol = "udp"
destination_port = {1}

[[rule]]
name = "marker-source"
action = "deny"
destination = "{0}"
source = "{2}"

[[rule]]
name = "marker-list"
action = "allow"
destination = "{0}"
source = "@marker"

[lists.marker]
prefixes = ["{2}"]

[[server]]
address = "{0}"
services = ["udp/{1}"]
)",
                     to_string(kMixtureProbeAddress), marker, to_string(Address::from_ipv4(get_marker_source(marker))));
}

/// No simulated packet matches these rules, so each one that they see meets all five.
std::string format_customer(uint32_t index) {
  const auto format_source = [index](uint32_t number) {
    return to_string(Address::from_ipv4(0x4000'0000U | (4 * index + number) * 0x9e37'79b9U >> 3));
  };
  return fmt::format(R"([[customer]]
server = "server-{0}"
tenant = "tenant-{0}"
assigned = "2020-01-01T00:00:00Z"
rules_version = 1
rules = '''[{{"action": "block", "source": ["{1}", "{2}"]}}, {{"action": "deny", "source": ["{3}", "2001:db8:4000::/48"]}},
{{"action": "deny", "protocol": "tcp", "destination_port": 1, "source_not": "{4}"}},
{{"action": "deny", "source_port": [7, "17-19"]}}, {{"action": "deny", "length": "9000-65535"}}]'''
)",
                     index, format_source(0), format_source(1), format_source(2), format_source(3));
}

std::string format_servers(const Scenario& scenario) {
  const TrafficSettings& traffic = scenario.traffic;
  const auto has_ipv6 = [](const auto& source) { return source.ipv6_fraction > 0; };
  const bool uses_ipv6 =
      std::ranges::any_of(traffic.population.classes, has_ipv6) || std::ranges::any_of(traffic.attacks, has_ipv6);
  const std::string services =
      fmt::format(R"(["tcp/{}", "udp/{}", "udp/{}:lab-echo"{}])", get_server_port(Handshake::kTcp),
                  get_server_port(Handshake::kUdp), get_server_port(Handshake::kUdpEcho),
                  scenario.rules.has_all_defences ? R"(, "udp/27016:a2s")" : "");
  std::string text = format_echo_profile();
  if (scenario.rules.checks_first_packets)
    text += fmt::format("first_packets = [\"'{}'\", \"'{}'\"]\n\n", kHelloPrefix, kResponsePrefix);
  for (uint32_t index = 0; index < traffic.population.server_count; ++index) {
    const std::optional<size_t> tier = scenario.rules.find_tier(index);
    for (const bool is_ipv6 : {false, true}) {
      if (is_ipv6 && !uses_ipv6) continue;
      text += fmt::format("[[server]]\naddress = \"{}\"\nservices = {}\n",
                          to_string(get_server_address(index, is_ipv6)), services);
      if (tier) text += fmt::format("limits = \"tier-{}\"\n", *tier);
      if (scenario.rules.has_customer_rules) text += fmt::format("name = \"server-{}\"\n", index);
    }
    if (scenario.rules.has_customer_rules) text += format_customer(index);
  }
  return text;
}

}  // namespace

RuleGenerator::RuleGenerator(const Scenario& scenario, const std::filesystem::path& directory)
    : has_prefixes_(scenario.rules.rule_template == RuleTemplate::kInit),
      has_mixture_rules_(scenario.traffic.checker.has_mixture_rules) {
  if (scenario.rules.rule_template == RuleTemplate::kInit) {
    common_text_ = read_init_rules(scenario.cluster, directory);
  } else {
    const std::filesystem::path list_path = absolute(directory / "denied.txt");
    replace_file(list_path, generate_prefix_list(scenario.rules.prefix_count, scenario.traffic.seed));
    common_text_ = format_settings(scenario.rules) + format_deny_rules(scenario.rules.prefix_count, list_path);
    if (scenario.rules.has_all_defences) common_text_ += kDefenceRules;
  }
  if (scenario.traffic.checker.block_probes_per_second > 0) {
    common_text_ +=
        fmt::format("[[rule]]\nname = \"blocked\"\naction = \"block\"\npayload = \"'{}'\"\n\n", kBlockedPrefix);
  }
  if (scenario.rules.lists_servers) common_text_ += format_servers(scenario);
}

std::string RuleGenerator::format_rules(uint64_t version, uint16_t marker, rules::Mode mode, bool is_valid) const {
  std::string prefixes;
  for (const Prefix& prefix : {kProtectedIpv4Prefix, kProtectedIpv6Prefix}) {
    prefixes += fmt::format("[[protected]]\nprefix = \"{}\"\nmode = \"{}\"\n\n", to_string(prefix),
                            format_enum(mode, rules::kModeNames));
  }
  return fmt::format(R"(version = {}

[[rule]]
name = "marker"
action = "allow"
protocol = "udp"
destination = "{}"
destination_port = [{}, {}]

[[rule]]
name = "probes"
action = "deny"
protocol = ["tcp", "udp"]
payload = "'{}'"

{}{}{}{})",
                     version, to_string(kRuleProbeAddress), kCommonMarker, marker, kProbePrefix,
                     has_prefixes_ ? "" : prefixes, common_text_,
                     has_mixture_rules_ ? format_mixture_rules(marker) : "",
                     is_valid ? "" : "[[server]]\nservices = []\naddress = \"192.0.2.1\"  # Not protected.\n");
}

}  // namespace seawall::lab

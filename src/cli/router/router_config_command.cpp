#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/router/router_plan.h"
#include "cli/rules/rules_client.h"
#include "rules/formats/parser.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;

struct RouterConfigOptions {
  fs::path output_directory;
  std::string format;
  std::string router;
  fs::path rules_path;
  unsigned routing_table = RouterPlan{}.routing_table;
  bool is_anycast = false;
};

const RouterConfig& select_router(const ClusterConfig& cluster, const std::string& address) {
  if (address.empty() && cluster.routers.size() == 1) return cluster.routers[0];
  std::vector<std::string> addresses;
  for (const RouterConfig& router : cluster.routers) {
    if (!address.empty() && router.address == parse_address(address)) return router;
    addresses.push_back(to_string(router.address));
  }
  throw Error("--router must be the address of a [[router]] table; cluster.toml has [{}]", fmt::join(addresses, ", "));
}

/// The default is the active set, because filters drop the packets for a prefix that is only in a file.
rules::Spec load_spec(const CommonOptions& common, const fs::path& path) {
  if (!path.empty()) return rules::load_rules(path);
  try {
    return RulesClient(common).fetch_active_spec();
  } catch (const Error& error) {
    throw Error("cannot get the active rules; start the cluster, or use --rules FILE: {}", error.what());
  }
}

/// Neither daemon can escape a character in a password.
std::string read_password(const fs::path& path) {
  constexpr size_t kPasswordSizeMax = 80;  // TCP_MD5SIG_MAXKEYLEN
  const std::string content = read_file(path);
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw Error("every user has access to {0}; run `chmod 600 {0}`", path.string());
  }
  std::string password(absl::StripAsciiWhitespace(absl::StripPrefix(content, "\xef\xbb\xbf")));
  const auto is_allowed = [](char letter) { return absl::ascii_isgraph(letter) && letter != '"' && letter != '\\'; };
  if (password.empty() || password.size() > kPasswordSizeMax || !std::ranges::all_of(password, is_allowed)) {
    throw Error("{} must contain 1 to {} ASCII characters, without a space, a double quote or a backslash",
                path.string(), kPasswordSizeMax);
  }
  return password;
}

void write_router_config(const CommonOptions& common, const RouterConfigOptions& options) {
  const ClusterConfig cluster = common.load_config();
  const RouterConfig& router = select_router(cluster, options.router);
  RouterPlan plan = make_router_plan(cluster, router, load_spec(common, options.rules_path));
  plan.routing_table = options.routing_table;
  plan.is_anycast = options.is_anycast;
  for (const UpstreamNeighbour& neighbour : router.bgp.upstream_neighbours) {
    if (neighbour.password_file.empty()) continue;
    plan.passwords[neighbour.address] =
        read_password(common.directory.get_secrets_directory() / neighbour.password_file);
  }
  const std::string daemon_config = options.format == "bird" ? format_bird_router(plan) : format_frr_router(plan);
  const fs::path daemon_path = options.output_directory / (options.format + ".conf");
  const fs::path script_path = options.output_directory / "tunnels";
  fs::create_directories(options.output_directory);
  replace_file(script_path, format_tunnels_script(plan), fs::perms{0755});
  replace_file(daemon_path, daemon_config, plan.passwords.empty() ? fs::perms{0644} : kOwnerOnlyPermissions);
  fmt::print("Wrote {} and {} for router {}.\nThere, run `tunnels create`, load {}.conf, and run `tunnels divert`.\n",
             script_path.string(), daemon_path.string(), to_string(router.address), options.format);
}

}  // namespace

void add_router_config_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("router-config", "Write a Linux router's set-up from the cluster file and the rules");
  const auto common = add_common_options(command, false);
  const auto options = std::make_shared<RouterConfigOptions>();
  command.add_option("DIR", options->output_directory, "Receives `tunnels`, and bird.conf or frr.conf")->required();
  command.add_option("--format", options->format, "The routing daemon")
      ->transform(CLI::IsMember({"bird", "frr"}, CLI::ignore_case))
      ->required();
  command.add_option("--router", options->router, "Which router, if there are several")->type_name("ADDRESS");
  command.add_option("--rules", options->rules_path, "A rule file to use instead of the active rules")
      ->type_name("FILE");
  command.add_option("--routing-table", options->routing_table, "The kernel table for diverted traffic")
      ->check(CLI::Range(1, 252))
      ->capture_default_str();
  command.add_flag("--anycast", options->is_anycast,
                   "Announce the protected prefixes by the health of the site's filters");
  command.callback([common, options] { write_router_config(*common, *options); });
}

}  // namespace seawall

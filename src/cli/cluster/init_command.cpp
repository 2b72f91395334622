#include <fmt/core.h>

#include <set>

#include "cli/cluster/new_cluster.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/host_list.h"
#include "config/text_input.h"
#include "rules/formats/formatter.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  ClusterDirectory directory;
  unsigned tracker_count = 3;
  unsigned filter_count = 4;
  uint16_t base_port = 7400;
  unsigned worker_count = 1;
  size_t max_sessions = ClusterConfig{}.max_sessions;
  std::vector<std::string> protected_prefixes;
  std::string next_hop;
  std::string mode;
  fs::path host_list_path;
  std::vector<std::string> routers;
  uint32_t asn = 0;
  std::string filter_tunnel_address;
  std::string tracker_tunnel_address;
};

/// Parses ADDRESS[:BFD_PORT][=NEXT_HOP][@SITE].
RouterConfig parse_router(const std::string& argument_with_site) {
  const std::string argument = argument_with_site.substr(0, argument_with_site.find('@'));
  const std::string text = argument.substr(0, argument.find('='));
  const bool has_port = text.starts_with('[') || std::ranges::count(text, ':') == 1;
  const Endpoint bfd_address = has_port ? parse_endpoint(text) : Endpoint{parse_address(text), kBfdPort};
  RouterConfig router{bfd_address.address, bfd_address};
  if (text != argument) router.next_hop = parse_endpoint(argument.substr(text.size() + 1));
  if (argument != argument_with_site) router.site = parse_site_name(argument_with_site.substr(argument.size() + 1));
  return router;
}

/// If the site's next hop is one of several routers, or there are several sites, each router gets its own packets back.
void declare_next_hops(ClusterConfig& config) {
  const auto is_at_other_site = [&](const RouterConfig& router) { return router.site != config.routers[0].site; };
  if (config.list_undeclared_routers().empty() && std::ranges::none_of(config.routers, is_at_other_site)) return;
  for (RouterConfig& router : config.routers) {
    if (!router.next_hop) router.next_hop = Endpoint{router.address, config.next_hop.port};
  }
}

ClusterConfig make_cluster_config(const InitOptions& options) {
  ClusterConfig config = make_loopback_cluster(options.tracker_count, options.filter_count, options.base_port);
  if (!options.host_list_path.empty()) {
    config.nodes = load_host_list(options.host_list_path, options.base_port);
    assign_voters(config);
  }
  config.cluster_id = generate_cluster_id();
  config.max_sessions = options.max_sessions;
  if (!options.next_hop.empty()) config.next_hop = parse_endpoint(options.next_hop);
  if (!options.routers.empty()) config.routers.clear();
  for (const std::string& router : options.routers) config.routers.push_back(parse_router(router));
  declare_next_hops(config);
  for (RouterConfig& router : config.routers) router.bgp = make_router_bgp(options.asn, router.bfd_address.address);
  for (NodeConfig& node : config.nodes) {
    set_worker_count(node, options.worker_count);
    const std::string& shared =
        node.role == Role::kFilter ? options.filter_tunnel_address : options.tracker_tunnel_address;
    if (!shared.empty()) node.packet_address = {parse_address(shared), kVxlanPort};
  }
  validate_cluster_config(config);
  return config;
}

std::string make_rule_text(const InitOptions& options) {
  std::set<Prefix> prefixes;
  for (const std::string& text : options.protected_prefixes) prefixes.insert(parse_prefix(text));
  return rules::format_initial_rules(std::vector(prefixes.begin(), prefixes.end()),
                                     parse_enum(options.mode, rules::kModeNames));
}

void run_init(const InitOptions& options) {
  const ClusterDirectory& directory = options.directory;
  require_unused_directory(directory);
  const ClusterConfig config = make_cluster_config(options);
  const std::string rule_text = make_rule_text(options);

  fs::create_directories(directory.root);
  create_secrets(directory);
  write_cluster_files(directory, config, format_cluster_config(config), rule_text);
  fmt::print("Created a cluster of {} nodes in {}, in {} mode.\n", config.nodes.size(), directory.root.string(),
             options.mode);
  prepare_first_start(directory, config, /*needs_bundles=*/!options.host_list_path.empty());
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command = *app.add_subcommand("init", "Write the configuration, rules and secrets of a new cluster");
  command.option_defaults()->always_capture_default();
  command.add_option("DIR", options->directory.root, "The cluster directory to create")->required();
  command.add_option("--protect", options->protected_prefixes, "A protected prefix; repeats")
      ->type_name("CIDR")
      ->allow_extra_args(false)
      ->default_str("")
      ->required();
  command
      .add_option("--mode", options->mode,
                  "Default: enforce, or with --hosts observe, which keeps a live site's players")
      ->transform(CLI::IsMember({"observe", "enforce", "bypass"}, CLI::ignore_case));
  auto* trackers = command.add_option("--trackers", options->tracker_count, "Trackers of a loopback cluster")
                       ->check(CLI::Range(size_t{2}, kNodeCountMax));
  auto* filters = command.add_option("--filters", options->filter_count, "Filters of a loopback cluster")
                      ->check(CLI::Range(size_t{1}, kNodeCountMax));
  command.add_option("--base-port", options->base_port, "The first port to use")->check(CLI::Range(1024, 65000));
  command.add_option("--workers", options->worker_count, "Packet workers per node")
      ->check(CLI::Range(1U, ClusterConfig::kWorkerCountMax));
  command.add_option("--max-sessions", options->max_sessions, "Capacity of the session table")
      ->check(CLI::Range(size_t{1}, ClusterConfig::kMaxSessionsLimit));
  auto* next_hop = command.add_option("--next-hop", options->next_hop, "Where accepted packets go, in VXLAN")
                       ->type_name("HOST:PORT");
  auto* routers = command.add_option("--router", options->routers, "A router that sends packets and runs BFD; repeats")
                      ->type_name("ADDRESS[:BFD_PORT][=NEXT_HOP][@SITE]")
                      ->default_str("")
                      ->allow_extra_args(false);
  auto* hosts =
      command.add_option("--hosts", options->host_list_path, "Lines of NAME[@SITE] ROLE ADDRESS [SECOND_ADDRESS]")
          ->type_name("FILE")
          ->default_str("")
          ->excludes(trackers, filters)
          ->needs(next_hop, routers);
  command
      .add_option("--asn", options->asn, "The routers' AS number, which makes the nodes announce their routes by BGP")
      ->check(CLI::Range(1U, RouterBgp::kAsnMax))
      ->default_str("")
      ->needs(hosts);
  command.add_option("--filter-tunnel", options->filter_tunnel_address, "The VXLAN address that all filters share")
      ->type_name("ADDRESS")
      ->needs(hosts);
  command.add_option("--tracker-tunnel", options->tracker_tunnel_address, "The VXLAN address that all trackers share")
      ->type_name("ADDRESS")
      ->needs(hosts);
  command.callback([options] {
    if (options->mode.empty()) options->mode = options->host_list_path.empty() ? "enforce" : "observe";
    run_init(*options);
  });
}

}  // namespace seawall

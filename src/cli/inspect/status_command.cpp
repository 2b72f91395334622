#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "config/bootstrap_permit.h"
#include "io/clock.h"
#include "io/http/cluster_status.h"
#include "node/admin/protection.h"
#include "replication/model/options.h"

namespace seawall {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

struct StatusOptions {
  bool is_watching = false;
  unsigned wait_seconds = 0;
};

std::string format_field(const json& node, const char* key) {
  const json value = node.value(key, json());
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_notes(const json& node) {
  std::vector<std::string_view> notes;
  for (const auto& [key, note] : {std::pair{"is_primary", "primary"},
                                  {"is_draining", "draining"},
                                  {"is_bypassed", "bypassed"},
                                  {"is_stop_pending", "stopping"},
                                  {"under_pressure", "under pressure"}}) {
    if (node.value(key, false)) notes.emplace_back(note);
  }
  if (node.value("shortest_hold_remaining_seconds", 0.0) > 0) notes.emplace_back("expiry held");
  if (!node.value("has_quorum", true)) notes.emplace_back("no quorum");
  const std::string reason = node.value("reason", "");
  if (!reason.empty() && !node.value("is_draining", false)) notes.emplace_back(reason);
  return fmt::format("{}", fmt::join(notes, ", "));
}

/// Returns a text such as "2/2, 60 ms": the connected and the listed routers, and the negotiated BFD detection time.
std::string format_routers(const json& node) {
  if (!node.contains("router_count")) return "-";
  const double seconds = node.value("bfd_detection_seconds", 0.0);
  return fmt::format("{}/{}{}", format_field(node, "connected_router_count"), format_field(node, "router_count"),
                     seconds > 0 ? fmt::format(", {:.0f} ms", 1000 * seconds) : "");
}

std::string format_protection(const json& protection) {
  std::string text = fmt::format("\n{}\n", format_field(protection, "summary"));
  const json& problems = protection.at("problems");
  for (size_t index = 1; index < problems.size(); ++index) {
    text += fmt::format("  - {}\n", format_field(problems[index], "text"));
  }
  return text;
}

/// Returns the node's received packets per second since `previous`, an earlier status of the same process.
std::string format_packet_rate(const json& node, const json& previous) {
  if (node["pid"].is_null() || previous.is_null() || node["pid"] != previous["pid"]) return "-";
  const auto get_increase = [&](const char* path) {
    return node.value(json::json_pointer(path), 0.0) - previous.value(json::json_pointer(path), 0.0);
  };
  return fmt::format("{:.0f}",
                     get_increase("/counters/packets_received") / std::max(get_increase("/uptime_seconds"), 1e-3));
}

std::string format_status(const json& nodes, json previous_nodes, bool shows_rates) {
  std::vector<TextRow> rows{
      {"NAME", "ROLE", "STATE", "SESSIONS", "RULES", "TABLE VERSION", "DIGEST", "BUILD", "ROUTERS"}};
  const bool has_sites = std::ranges::any_of(nodes, [](const json& node) { return node.contains("site"); });
  if (has_sites) rows[0].emplace_back("SITE");
  if (shows_rates) rows[0].emplace_back("PACKETS/S");
  rows[0].emplace_back("NOTES");
  std::string errors;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const json& node = nodes[index];
    TextRow& row = rows.emplace_back();
    for (const char* key :
         {"name", "role", "state", "session_count", "rule_version", "table_version", "table_digest", "build"}) {
      row.push_back(format_field(node, key));
    }
    row.push_back(format_routers(node));
    if (has_sites) row.push_back(format_field(node, "site"));
    if (shows_rates) row.push_back(format_packet_rate(node, previous_nodes[index]));
    row.push_back(format_notes(node));
    if (node.contains("error")) errors += format_field(node, "error") + "\n";
  }
  return format_text_table(rows) + errors;
}

size_t count_in_state(const json& status, std::string_view state) {
  return std::ranges::count_if(status["nodes"], [&](const json& node) { return node["state"] == state; });
}

/// Returns the first status in which every node is ready, or the last one at the `timeout`.
json wait_for_ready_nodes(const ClusterConfig& config, const Secrets& secrets, Duration timeout) {
  ProgressDisplay progress("waiting for the nodes to answer");
  for (const Instant deadline = read_clock() + timeout;; std::this_thread::sleep_for(100ms)) {
    json status = fetch_cluster_status(config, secrets);
    const size_t ready_count = count_in_state(status, "ready");
    if (ready_count == config.nodes.size() || read_clock() >= deadline) return status;
    progress.set_activity(fmt::format("{} of {} nodes are ready", ready_count, config.nodes.size()));
  }
}

/// No node runs in an operator's directory or its bundles, so their permits would outlast the first start.
void remove_used_permits(const ClusterDirectory& directory, uint64_t cluster_id, const json& nodes) {
  const auto has_started = [](const json& node) {  // A node of wire version 2 answers for any cluster_id.
    return node["state"] == "ready" && node.value("cluster_wire_version", 0) > replication::kOldestWireFormatVersion;
  };
  try {
    if (std::ranges::any_of(nodes, has_started)) remove_bootstrap_permits(directory, cluster_id);
  } catch (const Error& error) {
    print_progress(error.what(), stderr);
  }
}

void run_status(const CommonOptions& common, const StatusOptions& options) {
  const ClusterConfig config = common.load_config();
  const Secrets secrets = common.load_secrets();
  json status = wait_for_ready_nodes(config, secrets, std::chrono::seconds{options.wait_seconds});
  remove_used_permits(common.directory, config.cluster_id, status["nodes"]);
  for (json previous_nodes;; status = fetch_cluster_status(common.load_config(), common.load_secrets())) {
    status["protection"] = assess_protection(status["nodes"]);
    if (options.is_watching && !common.print_json) fmt::print("{}", isatty(STDOUT_FILENO) != 0 ? "\033[H\033[J" : "\n");
    fmt::print("{}", common.print_json ? status.dump() + "\n"
                                       : format_status(status["nodes"], previous_nodes, options.is_watching) +
                                             format_protection(status["protection"]));
    std::fflush(stdout);
    if (!options.is_watching) break;
    previous_nodes = status["nodes"];
    std::this_thread::sleep_for(1s);
  }
  if (count_in_state(status, "unreachable") == config.nodes.size()) {
    for (const json& node : status["nodes"]) {
      if (node.contains("has_certificate_error")) throw Error("{}", node.at("error").get<std::string>());
    }
    throw Error("no node answers; start the cluster with `seawall up --cluster {}`", common.directory.root.string());
  }
  if (options.wait_seconds > 0 && count_in_state(status, "ready") != config.nodes.size()) {
    throw Error("not every node is ready after {} s; read the logs of the others", options.wait_seconds);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show the state of every node");
  auto options = std::make_shared<StatusOptions>();
  command.add_flag("--watch", options->is_watching, "Refresh every second, with packet rates");
  command.add_option("--wait", options->wait_seconds, "First wait this long for every node to be ready, or fail")
      ->type_name("SECONDS");
  command.callback([common = add_common_options(command, true), options] { run_status(*common, *options); });
}

}  // namespace seawall

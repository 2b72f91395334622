#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <csignal>

#include "base/error.h"
#include "base/file.h"
#include "base/version.h"
#include "io/thread/thread_heap.h"
#include "lab/agent/agent.h"
#include "lab/report/html.h"
#include "lab/report/report.h"
#include "lab/report/text.h"
#include "lab/traffic/model/validation.h"
#include "lab/traffic/packets/flow_space.h"

namespace seawall::lab {
namespace {

namespace fs = std::filesystem;

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

std::atomic<bool> is_interrupted = false;

struct CommandLine {
  fs::path scenario_path;
  ScenarioOptions scenario_options;
  fs::path report_path;
  fs::path html_path;
  fs::path cluster_directory;
  fs::path old_binary;
  fs::path new_binary;
  bool keeps_files = false;
  uint16_t agent_port = 0;
  std::string agent_address;
  std::string lab_address;
};

/// Returns the first of `candidates` that is set.
fs::path choose_binary(std::initializer_list<fs::path> candidates) {
  const fs::path& path = *std::ranges::find_if_not(candidates, &fs::path::empty);
  if (access(path.c_str(), X_OK) != 0) throw_system_error("cannot run the seawall program {}", path.string());
  return absolute(path);
}

Scenario prepare_scenario(const CommandLine& command) {
  ScenarioOptions options = command.scenario_options;
  if (!command.cluster_directory.empty()) {
    options.external_nodes = load_cluster_config(ClusterDirectory{command.cluster_directory}.get_config_path()).nodes;
  }
  Scenario scenario = load_scenario(command.scenario_path, options);
  validate_expectations(scenario);
  scenario.traffic.agent_port = command.agent_port;
  ClusterSettings& cluster = scenario.cluster;
  cluster.old_binary = choose_binary({command.old_binary, cluster.old_binary, get_program_directory() / "seawall"});
  cluster.new_binary = choose_binary({command.new_binary, cluster.new_binary, cluster.old_binary});
  return scenario;
}

void check_scenario(const CommandLine& command) {
  const Scenario scenario = prepare_scenario(command);
  const FlowSpace flows(prepare_settings(scenario.traffic));  // Throws if the classes do not fit together.
  uint64_t session_count = 0;
  for (const SessionClass& entry : scenario.traffic.population.classes) session_count += entry.session_count;
  fmt::print("The scenario is valid: {}, {} trackers, {} filters, {} sessions, {} attacks, {} pushes, {} faults.\n",
             format_duration(scenario.traffic.duration), scenario.cluster.trackers.node_count,
             scenario.cluster.filters.node_count, session_count, scenario.traffic.attacks.size(),
             scenario.pushes.size(), scenario.faults.size());
}

void prepare_process() {
  configure_allocator();
  // The link proxy has a listener for each pair of nodes.
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_interrupted = true; });
}

/// Called before the run, so that a mistyped path does not cost its result.
void require_writable(const fs::path& path) {
  if (path.empty()) return;
  if (is_directory(path)) throw Error("{} is a directory; give the name of a file", path.string());
  const fs::path modified_path = is_other(path) ? path : weakly_canonical(absolute(path)).parent_path();
  if (access(modified_path.c_str(), W_OK) != 0) throw_system_error("cannot write {}", path.string());
}

/// A device or a pipe is written directly, because replace_file would rename a regular file over it.
void write_report(const fs::path& path, std::string_view content) {
  if (!is_other(path)) return replace_file(weakly_canonical(path), content);
  std::fflush(stdout);  // `path` can be /dev/stdout.
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) throw_system_error("cannot open {}", path.string());
  write_all(file, content, path);
}

fs::path create_work_directory() {
  std::string path = absolute(fs::temp_directory_path() / "seawall-lab-XXXXXX");
  if (mkdtemp(path.data()) == nullptr) throw_system_error("cannot create {}", path);
  return path;
}

bool run_and_report(const CommandLine& command) {
  const Scenario scenario = prepare_scenario(command);
  require_writable(command.report_path);
  require_writable(command.html_path);
  prepare_process();
  RunOptions options{.work_directory = create_work_directory(), .is_interrupted = &is_interrupted};
  if (!command.cluster_directory.empty()) options.external_directory = {command.cluster_directory};

  nlohmann::ordered_json report;
  try {
    report = build_report(scenario, run_scenario(scenario, options));
  } catch (const std::exception&) {
    remove_all(options.work_directory);
    throw;
  }
  fmt::print("{}", format_verdict(report));
  if (command.keeps_files || report.at("passed") == false) {
    fmt::print("The cluster's files and logs are in {}\n", options.work_directory.string());
  } else {
    remove_all(options.work_directory);
  }
  if (!command.report_path.empty()) {
    write_report(command.report_path, report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
  }
  if (!command.html_path.empty()) write_report(command.html_path, format_html(report));
  return report.at("passed");
}

void add_scenario_options(CLI::App& app, CommandLine& command) {
  app.add_option("FILE", command.scenario_path, "The scenario file")->required();
  app.add_option("--seed", command.scenario_options.seed, "Replaces the scenario's seed");
  app.add_option("--scale", command.scenario_options.scale, "Multiplies session counts, rates and limits")
      ->check(CLI::Range(1e-6, 1e3));
  app.add_option("--cluster", command.cluster_directory, "Drives the running nodes of this cluster directory")
      ->type_name("DIR");
  app.add_option("--old-binary", command.old_binary, "The seawall program that the nodes start with")
      ->type_name("FILE");
  app.add_option("--new-binary", command.new_binary, "The seawall program that upgrades go to")->type_name("FILE");
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Runs Seawall under simulated players, attacks and faults, and checks its promises.", "seawall-lab");
  app.set_version_flag("--version", fmt::format("seawall-lab {}", get_release_version()));
  app.require_subcommand(1);
  CommandLine command;
  CLI::App& run = *app.add_subcommand("run", "Run a scenario; exit 0 only if every check held");
  add_scenario_options(run, command);
  run.add_option("--report", command.report_path, "Writes the report as JSON")->type_name("FILE");
  run.add_option("--html", command.html_path, "Writes the report as one web page")->type_name("FILE");
  run.add_flag("--keep", command.keeps_files, "Keeps the cluster's files and logs even if the run passes");
  run.add_option("--agent-port", command.agent_port, "Sends through the agent at this port of each node's machine")
      ->check(CLI::Range(1, 65535))
      ->needs("--cluster");
  add_scenario_options(*app.add_subcommand("check", "Validate a scenario without running it"), command);
  CLI::App& agent = *app.add_subcommand("agent", "Play the router and the next hop for this machine's nodes");
  agent.add_option("--cluster", command.cluster_directory, "The cluster directory")->type_name("DIR")->required();
  agent.add_option("--listen", command.agent_address, "The address of the nodes' peer_address, and any port")
      ->type_name("HOST:PORT")
      ->required();
  agent.add_option("--lab", command.lab_address, "The only address that may connect")->type_name("HOST")->required();
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  if (agent.parsed()) {
    run_agent(load_cluster_config(ClusterDirectory{command.cluster_directory}.get_config_path()),
              parse_endpoint(command.agent_address), parse_address(command.lab_address));
  }
  if (run.parsed()) return run_and_report(command) ? 0 : kFailureExitCode;
  check_scenario(command);
  return 0;
}

}  // namespace
}  // namespace seawall::lab

int main(int argument_count, char** arguments) {
  try {
    return seawall::lab::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "seawall-lab: %s\n", error.what());
    return seawall::lab::kFailureExitCode;
  }
}

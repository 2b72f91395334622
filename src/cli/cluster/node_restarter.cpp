#include "cli/cluster/node_restarter.h"

#include <csignal>
#include <fstream>
#include <thread>

#include "base/file.h"
#include "cli/cluster/shell_command.h"
#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "io/clock.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;
using Seconds = std::chrono::duration<double>;

/// A process that does not answer gets this long to exit after each of SIGTERM and SIGKILL.
constexpr std::chrono::seconds kTerminationTimeout{8};
constexpr std::chrono::milliseconds kPollInterval{20};
constexpr int kDrainAttemptCountMax = 5;

/// After a failed step, a node that still runs its old process must neither stay drained nor stop later.
void resume_if_drained(const NodeControl& control) {
  try {
    const auto status = control.find_status();
    if (status && (status->is_draining || status->is_stop_pending)) control.resume_node();
  } catch (const Error& error) {
    print_progress(fmt::format("  the node could not be returned to service: {}", error.what()));
  }
}

/// Returns false if `send_request` fails and the process that had `status` has ended.
bool try_request(const NodeControl& control, const NodeStatus& status, const std::function<void()>& send_request) {
  try {
    send_request();
    return true;
  } catch (const Error&) {
    const auto later = control.find_status(/*must_authenticate=*/true);
    if (later && !has_process_exited(status, *later)) throw;
    return false;
  }
}

/// Drains the node, or its successor if it crashes meanwhile. Returns the status from before the drain, or nothing if
/// no process answers.
std::optional<NodeStatus> drain_process(const NodeControl& control, std::optional<NodeStatus> status,
                                        DrainOverride drain_override) {
  const auto drain_node = [&] { control.drain_node(drain_override, /*is_leaving=*/false, DrainPurpose::kStop); };
  for (int attempt_count = 1; status && !try_request(control, *status, drain_node); ++attempt_count) {
    throw_if_interrupted();
    if (attempt_count == kDrainAttemptCountMax) {
      throw Error("{} exited during each of {} drains; read its log", status->name, attempt_count);
    }
    status = control.find_status(/*must_authenticate=*/true);
  }
  return status;
}

/// Returns the process that `seawall up` has started for the node. It is recognized by its log file, or, if its
/// descriptors are not readable, by its last five arguments.
std::optional<pid_t> find_node_process(const ClusterDirectory& directory, const NodeConfig& node) {
  const std::vector<std::string> expected{std::string(to_string(node.role)), "--name", node.name, "--cluster"};
  const fs::path log_path = directory.get_run_directory() / (node.name + ".log");
  for (const auto& entry : fs::directory_iterator("/proc")) {
    const std::string pid = entry.path().filename();
    if (pid.find_first_not_of("0123456789") != std::string::npos) continue;
    std::error_code error;
    if (fs::equivalent(entry.path() / "fd/1", log_path, error)) return std::stoi(pid);
    std::ifstream input(entry.path() / "cmdline");
    std::vector<std::string> arguments;
    for (std::string argument; std::getline(input, argument, '\0');) arguments.push_back(argument);
    if (arguments.size() <= expected.size() || !std::equal(expected.rbegin(), expected.rend(), arguments.rbegin() + 1))
      continue;
    const fs::path root = arguments.back();
    if (!root.is_absolute()) continue;
    // In a container the same path names another directory. A process with capabilities hides its root directory.
    if (fs::equivalent(entry.path() / "root" / root.relative_path(), directory.root, error) ||
        (error == std::errc::permission_denied && fs::equivalent(root, directory.root, error))) {
      return std::stoi(pid);
    }
  }
  return std::nullopt;
}

}  // namespace

void NodeRestarter::restart_node(const NodeConfig& node, const NodeControl& control, const UpgradeStep& step,
                                 DrainOverride drain_override, const std::function<void()>& check_restart) const {
  throw_if_interrupted();
  auto old_status = control.find_status(/*must_authenticate=*/true);
  try {
    old_status = drain_process(control, std::move(old_status), drain_override);
    check_restart();
    throw_if_interrupted();
    print_progress(old_status ? "  drained; restarting" : "  unreachable; restarting");
    const Instant restart_instant = read_clock();
    if (!restart_command_.empty()) {
      run_restart_command(node, old_status ? old_status->state : ServiceState::kUnreachable);
    } else {
      if (!step.binary.empty()) select_binary(directory_.get_run_directory() / (node.name + ".binary"), step.binary);
      if (old_status) {
        try_request(control, *old_status, [&] { control.stop_node(); });
      } else {
        request_termination(node);
      }
    }
    // The pid alone does not suffice: the old one may be unknown, and a container reuses it.
    const NodeStatus status = control.wait_for_status(timeout_, [&](const NodeStatus& candidate) {
      const bool is_new = (old_status && candidate.pid != old_status->pid) ||
                          candidate.uptime_seconds <= Seconds(read_clock() - restart_instant).count();
      return is_new ? "" : "still running its old process";
    });
    if (!step.build.empty() && status.build != step.build) {
      throw Error("{} restarted with build {}, not {}; check what starts it", node.name, status.build, step.build);
    }
  } catch (const std::exception&) {
    resume_if_drained(control);
    throw;
  }
}

void NodeRestarter::run_restart_command(const NodeConfig& node, ServiceState state) const {
  const std::optional<int> status = run_shell(
      restart_command_,
      {"SEAWALL_NODE=" + node.name, fmt::format("SEAWALL_ROLE={}", to_string(node.role)),
       "SEAWALL_HOST=" + to_string(node.admin_address.address), fmt::format("SEAWALL_STATE={}", to_string(state))},
      timeout_);
  if (!status) {
    throw Error("the restart command for {} did not end within --timeout {} s", node.name, Seconds(timeout_).count());
  }
  if (*status != 0) throw Error("the restart command for {} ended with {}", node.name, describe_exit(*status));
}

void NodeRestarter::request_termination(const NodeConfig& node) const {
  const ProgressDisplay progress("ending the process of " + node.name);
  const std::optional<pid_t> pid = find_node_process(directory_, node);
  const auto is_running = [&] { return find_node_process(directory_, node) == pid; };
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    if (!pid || !is_running()) break;
    if (kill(*pid, signal_number) != 0 && errno != ESRCH)
      throw_system_error("cannot end process {} of {}", *pid, node.name);
    kill(*pid, SIGCONT);
    const Instant deadline = read_clock() + kTerminationTimeout;
    while (is_running() && read_clock() < deadline) std::this_thread::sleep_for(kPollInterval);
  }
  replace_file(directory_.get_run_directory() / (node.name + ".restart"), "");
}

bool has_process_exited(const NodeStatus& status, const NodeStatus& later_status) {
  // A container reuses the pid.
  return later_status.pid != status.pid || later_status.uptime_seconds < status.uptime_seconds;
}

void select_binary(const fs::path& link, const std::string& binary) {
  const fs::path partial_link = link.string() + ".partial";
  fs::remove(partial_link);
  fs::create_symlink(binary, partial_link);
  fs::rename(partial_link, link);
}

}  // namespace seawall

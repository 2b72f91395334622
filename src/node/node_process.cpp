#include "node/node_process.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/version.h"
#include "io/thread/thread_heap.h"
#include "io/thread/thread_priority.h"
#include "node/exit_timer.h"
#include "node/logging.h"
#include "node/node.h"
#include "node/replacement_check.h"

namespace seawall {
namespace {

constexpr timespec kSignalWaitTimeout{.tv_nsec = 250'000'000};
constexpr std::chrono::milliseconds kPeerStatusTimeout{800};

/// Blocks the stop signals in this thread and in all that it starts, so that only sigtimedwait receives them.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A closed log pipe or a file size limit must be a failed write, not the end of the process.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  return signals;
}

/// A voter of a large cluster has four connections per node, which can exceed the usual soft limit of 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void serve_until_stopped(Node& node, const sigset_t& signals) {
  const ExitTimer exit_timer;  // Starts when this function returns or throws.
  std::string last_refusal;
  NodeStatus self;  // As of the approval, because a withdrawn node has no routers.
  const auto check_replacements = [&](StopStage stage) -> std::optional<std::string> {
    try {
      // The files, because they may be newer than this process: the restart is what makes it use them.
      const ClusterDirectory& directory = node.get_context().get_directory();
      const ClusterConfig config = load_cluster_config(directory.get_config_path());
      if (stage != StopStage::kAfterWithdrawal) self = parse_node_status(node.get_status());
      const NodeStatuses nodes = fetch_node_statuses(config, load_secrets(directory), kPeerStatusTimeout);
      const auto refusal = check_stop_without_primary(self, nodes, config, stage);
      return refusal ? std::optional(refusal->message) : std::nullopt;
    } catch (const std::exception& error) {
      return fmt::format("the other nodes cannot be asked: {}", error.what());
    }
  };
  const auto stop_node = [&] {
    const replication::RequestResult result = node.get_drain_controller().stop_node(check_replacements);
    if (result.outcome == replication::RequestOutcome::kSucceeded) return true;
    if (std::exchange(last_refusal, result.message) != result.message) {
      spdlog::warn("the stop is refused until it is safe; SIGINT forces it and `seawall drain --resume` cancels it: {}",
                   result.message);
    }
    return false;
  };
  while (true) {
    const int signal_number = sigtimedwait(&signals, nullptr, &kSignalWaitTimeout);
    if (signal_number == SIGINT) {
      spdlog::info("stopping with the whole cluster");
      node.get_drain_controller().stop_with_cluster();
      return;
    }
    if (signal_number == SIGTERM) {
      node.get_stop_request().request_stop();
      last_refusal.clear();
    }
    if (node.get_stop_request().attempt_stop(stop_node)) return;
    node.run_maintenance();
  }
}

}  // namespace

void run_node_process(const ClusterDirectory& directory, const std::string& name, Role role) {
  const sigset_t signals = block_stop_signals();
  raise_descriptor_limit();
  configure_allocator();
  const StructuredLog log(name);
  configure_thread("seawall", ThreadPriority::kControl);
  {
    Node node(directory, name, role);
    spdlog::info("started as a {}, release {}", to_string(role), get_release_version());
    serve_until_stopped(node, signals);
    if (!node.stop()) {
      throw Error("{} has stopped, but could not save its newest sessions in {}; see the log's disk errors", name,
                  directory.get_data_directory(name).string());
    }
  }
  spdlog::info("stopped");
}

}  // namespace seawall

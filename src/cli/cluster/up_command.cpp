#include <fcntl.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstring>
#include <map>

#include "base/error.h"
#include "base/file.h"
#include "cli/cluster/node_control.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/progress.h"
#include "io/clock.h"
#include "io/disk/retained_memory.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kRestartDelayMin = 50ms;
constexpr Duration kRestartDelayMax = 5s;
/// A process that ran this long did not fail at its start, so its restart is not delayed.
constexpr Duration kStableRunTime = 2s;
constexpr Duration kStopTimeout = 15s;
constexpr timespec kPollInterval{0, 50'000'000};

/// Reads the interfaces, because with net.ipv4.ip_nonlocal_bind a socket can be bound to any machine's address.
bool is_local_address(const Address& address) {
  if (address.is_loopback()) return true;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw_system_error("cannot list the addresses of this machine");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress assigned;
    std::memcpy(&assigned.ipv6, entry->ifa_addr, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (assigned.to_endpoint().address == address) return true;
  }
  return false;
}

/// Blocks and returns the signals that the supervisor waits for.
sigset_t block_supervisor_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, signal);
  // Linux queues a blocked signal even if it is ignored, so blocking SIGHUP would defeat nohup.
  struct sigaction hangup_action{};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The nodes stop with the supervisor, so it must outlive the reader of its output.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

/// Keeps one process running for each node of cluster.toml whose peer address belongs to this machine.
class Supervisor {
 public:
  explicit Supervisor(CommonOptions options) : options_(std::move(options)) {
    options_.directory.root = fs::absolute(options_.directory.root);
    load_local_nodes();
    if (processes_.empty())
      throw Error("no peer_address in cluster.toml is on this machine; run `up` on the nodes' machines");
    options_.load_secrets();
    const fs::path run_directory = options_.directory.get_run_directory();
    fs::create_directories(run_directory);
    lock_ = try_lock_file(run_directory / "up.lock");
    if (!lock_) throw Error("{} is locked; stop the other `seawall up` first", run_directory.string());
    signals_ = block_supervisor_signals();
    print_progress(
        fmt::format("Logs are in {}. `seawall console` prints the web addresses. Press Ctrl-C to stop the cluster.",
                    run_directory.string()));
  }

  void run() {
    do {
      reap_exited_processes();
      reload_changed_config();
      for (auto& [name, process] : processes_) {
        std::error_code ignored;
        // `seawall upgrade` cancels the restart delay.
        if (fs::remove(get_run_path(name, "restart"), ignored)) process.restart_time = read_clock();
        if (process.pid == 0 && process.is_configured && read_clock() >= process.restart_time)
          start_node(name, process);
      }
    } while (!wait_for_stop_signal());
    stop_nodes();
  }

 private:
  struct Process {
    Role role = Role::kFilter;
    bool is_configured = true;
    Endpoint configured_address;  ///< The peer address in cluster.toml.
    Endpoint started_address;     ///< The same when `pid` was started.
    bool has_failed_stop = false;
    bool was_killed = false;  ///< By stop_nodes.
    pid_t pid = 0;
    Instant start_time;
    Instant restart_time;
    Duration restart_delay{};
    std::optional<MemoryFile> memory;  ///< Keeps the node's table across its restarts.
  };

  void load_local_nodes() {
    std::error_code ignored;
    config_write_time_ = fs::last_write_time(options_.directory.get_config_path(), ignored);
    ClusterConfig config = options_.load_config();
    std::erase_if(config.nodes, [](const NodeConfig& node) { return !is_local_address(node.peer_address.address); });
    for (auto& [name, process] : processes_) process.is_configured = false;
    for (const NodeConfig& node : config.nodes) {
      processes_[node.name].role = node.role;
      processes_[node.name].is_configured = true;
      processes_[node.name].configured_address = node.peer_address;
    }
  }

  void reload_changed_config() {
    std::error_code ignored;
    if (fs::last_write_time(options_.directory.get_config_path(), ignored) == config_write_time_) return;
    try {
      load_local_nodes();
    } catch (const std::runtime_error& error) {
      print_progress(fmt::format("keeping the current nodes: {}", error.what()));
    }
    for (const auto& [name, process] : processes_) {
      const bool is_superseded = !process.is_configured || process.started_address != process.configured_address;
      if (process.pid != 0 && is_superseded) kill(process.pid, SIGTERM);
    }
  }

  /// Prefers the node's own link, then that of the last complete upgrade.
  fs::path choose_program(const std::string& name) const {
    std::error_code ignored;
    for (const fs::path& link : {get_run_path(name, "binary"), options_.directory.get_run_directory() / "binary"}) {
      if (fs::exists(link, ignored)) return fs::canonical(link, ignored);
    }
    return own_program_;
  }

  fs::path get_run_path(const std::string& name, std::string_view extension) const {
    return options_.directory.get_run_directory() / fmt::format("{}.{}", name, extension);
  }

  void start_node(const std::string& name, Process& process) {
    const std::string role(to_string(process.role));
    const FileDescriptor log(open(get_run_path(name, "log").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
    process.start_time = read_clock();
    process.started_address = process.configured_address;
    if (!process.memory) process.memory.emplace();
    const pid_t pid = fork();
    if (pid == 0) {
      setpgid(0, 0);  // Ctrl-C reaches only the supervisor.
      prctl(PR_SET_PDEATHSIG, SIGINT);
      // A script's background job ignores SIGINT. A starting node would inherit that, and miss the stop of the cluster.
      std::ignore = std::signal(SIGINT, SIG_DFL);
      pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr);
      dup2(log.get(), STDOUT_FILENO);
      dup2(log.get(), STDERR_FILENO);
      setenv(kMemoryFileVariable, process.memory->get_path().c_str(), 0);  // NOLINT(*-mt-unsafe): one thread
      // After dup2, so that `seawall upgrade` either finds this process or has already changed the link.
      const fs::path program = choose_program(name);
      execl(program.c_str(), program.c_str(), role.c_str(), "--name", name.c_str(), "--cluster",
            options_.directory.root.c_str(), nullptr);
      std::perror(program.c_str());
      _exit(1);
    }
    process.pid = std::max(pid, 0);
    if (pid > 0) print_progress(fmt::format("{} started as process {}", name, pid));
  }

  void reap_exited_processes() {
    for (auto& [name, process] : processes_) {
      int status = 0;
      if (process.pid == 0 || waitpid(process.pid, &status, WNOHANG) <= 0) continue;
      process.pid = 0;
      if (!process.is_configured) process.memory.reset();
      const bool was_stable = status == 0 || read_clock() - process.start_time >= kStableRunTime;
      process.has_failed_stop = status != 0 && (process.was_killed || (was_stable && WIFEXITED(status)));
      process.restart_delay =
          was_stable ? Duration{} : std::clamp(2 * process.restart_delay, kRestartDelayMin, kRestartDelayMax);
      process.restart_time = read_clock() + process.restart_delay;
      if (status == 0) {
        print_progress(fmt::format("{} stopped", name));
      } else {
        print_progress(
            fmt::format("{} ended with {}; see {}", name, describe_exit(status), get_run_path(name, "log").string()));
      }
    }
  }

  /// Waits for one poll interval or signal. Returns true if the signal asks to stop.
  bool wait_for_stop_signal() const {
    const int signal = sigtimedwait(&signals_, nullptr, &kPollInterval);
    return signal > 0 && signal != SIGCHLD;
  }

  void signal_nodes(int signal) const {
    for (const auto& [name, process] : processes_) {
      if (process.pid != 0) kill(process.pid, signal);
    }
  }

  void stop_nodes() {
    for (auto& [name, process] : processes_) process.has_failed_stop = false;
    signal_nodes(SIGINT);
    signal_nodes(SIGCONT);
    const Instant deadline = read_clock() + kStopTimeout;
    while (std::ranges::any_of(processes_, [](const auto& entry) { return entry.second.pid != 0; })) {
      if (wait_for_stop_signal() || read_clock() > deadline) {
        for (auto& [name, process] : processes_) process.was_killed = process.pid != 0;
        signal_nodes(SIGKILL);
      }
      reap_exited_processes();
    }
    for (const auto& [name, process] : processes_) {
      if (process.has_failed_stop)
        throw Error("{} did not stop cleanly; see {}", name, get_run_path(name, "log").string());
    }
  }

  CommonOptions options_;
  const fs::path own_program_ = fs::read_symlink("/proc/self/exe");
  std::map<std::string, Process> processes_;
  fs::file_time_type config_write_time_;
  FileDescriptor lock_;
  sigset_t signals_{};
};

}  // namespace

void add_up_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("up", "Run every local node, and restart any that exits");
  command.callback([options = add_common_options(command, false)] { Supervisor(*options).run(); });
}

}  // namespace seawall

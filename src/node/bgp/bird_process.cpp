#include "node/bgp/bird_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/error.h"
#include "base/file.h"
#include "io/clock.h"

namespace seawall::bgp {
namespace {

constexpr const char* kBirdPath = "/usr/sbin/bird";
constexpr std::chrono::seconds kReplyTimeout{5};
constexpr int kStartPollMilliseconds = 5;
/// A line of a reply starts with a code of four digits, which a space follows in the last line.
constexpr size_t kCodeSize = 4;

}  // namespace

void BirdProcess::require_program() {
  if (access(kBirdPath, X_OK) != 0) {
    throw_system_error("a [[router]] has an `asn`, so this node needs {} from the package bird2", kBirdPath);
  }
}

BirdProcess::BirdProcess(std::string config)
    : config_(std::move(config)), config_file_(memfd_create("bird.conf", MFD_CLOEXEC)) {
  if (!config_file_) throw_system_error("cannot create the configuration file of BIRD");
  write_config();
  std::string directory = std::filesystem::temp_directory_path() / "seawall-bird-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) throw_system_error("cannot create {}", directory);
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  };
  spawn_process(directory + "/socket");
  absl::Cleanup kill_on_failure = [this] { kill_process(); };
  connect_control_socket(directory + "/socket");
  read_reply();  // The greeting.
  std::move(kill_on_failure).Cancel();
}

void BirdProcess::write_config() {
  if (ftruncate(config_file_.get(), 0) != 0 || lseek(config_file_.get(), 0, SEEK_SET) != 0) {
    throw_system_error("cannot empty the configuration file of BIRD");
  }
  write_all(config_file_, config_, "the configuration file of BIRD");
}

void BirdProcess::spawn_process(const std::string& socket_path) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) throw_system_error("cannot create a pipe for BIRD");
  output_ = FileDescriptor(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, config_file_.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // BIRD inherits the node's blocked SIGTERM and SIGINT, so it outlasts the drain when systemd signals the whole unit.
  std::array<const char*, 10> arguments{
      "/usr/bin/setpriv",
      "--pdeathsig=KILL",
      "--ambient-caps=-all",  // Those that systemd gives the node for its packet ports.
      kBirdPath,
      "-f",
      "-c",
      "/proc/self/fd/0",
      "-s",
      socket_path.c_str(),
      nullptr};
  std::array<char*, 1> environment{};
  const int result =
      posix_spawn(&pid_, arguments[0], &actions, nullptr, const_cast<char**>(arguments.data()), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  errno = result;
  if (result != 0) throw_system_error("cannot start {}", arguments[0]);
}

void BirdProcess::connect_control_socket(const std::string& socket_path) {
  control_socket_ = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{kReplyTimeout.count(), 0};
  setsockopt(control_socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  const Instant deadline = read_clock() + kReplyTimeout;
  while (connect(control_socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    if (read_clock() > deadline) throw_system_error("cannot connect to BIRD at {}", socket_path);
    pollfd output{output_.get(), POLLIN};
    if (poll(&output, 1, kStartPollMilliseconds) > 0) log_output();
  }
}

void BirdProcess::kill_process() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void BirdProcess::apply_config(std::string config) {
  if (config == config_) return;
  config_ = std::move(config);
  write_config();
  run_command("configure\n");
}

std::set<std::string> BirdProcess::list_established_sessions() {
  std::set<std::string> names;
  const std::string reply = run_command("show protocols\n");
  for (const absl::string_view line : absl::StrSplit(reply, '\n')) {
    if (!absl::StrContains(line, "Established")) continue;
    const absl::string_view row = line.substr(line[0] == ' ' ? 1 : kCodeSize + 1);
    names.emplace(row.substr(0, row.find(' ')));
  }
  return names;
}

void BirdProcess::log_output() {
  std::array<char, 4096> buffer{};
  const ssize_t size = read(output_.get(), buffer.data(), buffer.size());
  if (size == 0) throw Error("BIRD has exited");
  if (size < 0) return;
  for (const auto line : absl::StrSplit(absl::string_view(buffer.data(), size), '\n', absl::SkipEmpty())) {
    spdlog::warn("BIRD: {}", std::string(line));
  }
}

std::string BirdProcess::run_command(std::string_view command) {
  if (send(control_socket_.get(), command.data(), command.size(), MSG_NOSIGNAL) < 0) {
    throw_system_error("cannot send a command to BIRD");
  }
  return read_reply();
}

std::string BirdProcess::read_reply() {
  std::string reply;
  while (true) {
    std::array<char, 4096> buffer{};
    const ssize_t size = recv(control_socket_.get(), buffer.data(), buffer.size(), 0);
    if (size == 0) throw Error("BIRD has exited");
    if (size < 0 && errno == EINTR) continue;  // SO_RCVTIMEO makes SIGSTOP interrupt the call.
    if (size < 0) throw_system_error("BIRD does not answer");
    reply.append(buffer.data(), size);
    if (reply.size() <= kCodeSize || !reply.ends_with('\n')) continue;
    const std::string last_line = reply.substr(reply.rfind('\n', reply.size() - 2) + 1);
    if (!absl::ascii_isdigit(last_line[0]) || last_line.size() <= kCodeSize || last_line[kCodeSize] != ' ') continue;
    if (last_line[0] >= '8') throw Error("BIRD refuses a command: {}", last_line.substr(0, last_line.size() - 1));
    return reply;
  }
}

}  // namespace seawall::bgp

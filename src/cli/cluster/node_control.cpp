#include "cli/cluster/node_control.h"

#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "io/clock.h"

namespace seawall {
namespace {

constexpr std::chrono::milliseconds kPollInterval{20};

}  // namespace

std::optional<NodeStatus> NodeControl::find_status(bool must_authenticate) const {
  try {
    return parse_node_status(client_.get_json("/v1/status", {}, kStatusTimeout));
  } catch (const HttpError& error) {
    if (error.get_status() == kHttpUnauthorized) throw;
    return std::nullopt;
  } catch (const CertificateError&) {
    if (must_authenticate) throw;
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void NodeControl::drain_node(DrainOverride drain_override, bool is_leaving, DrainPurpose purpose) const {
  const ProgressDisplay progress("draining " + client_.get_node_name());
  const nlohmann::json options{{"force", drain_override == DrainOverride::kAll},
                               {"ignore_insert_quorum", drain_override == DrainOverride::kQuorum},
                               {"before_stop", purpose != DrainPurpose::kKeepRunning},
                               {"before_removal", purpose == DrainPurpose::kRemoval},
                               {"leave", is_leaving}};
  client_.post_json("/v1/drain", options, kControlRequestTimeout);
}

void NodeControl::resume_node() const {
  const ProgressDisplay progress("resuming " + client_.get_node_name());
  client_.post_json("/v1/resume", nlohmann::json::object(), kControlRequestTimeout);
}

void NodeControl::stop_node(bool is_forced) const {
  const ProgressDisplay progress("stopping " + client_.get_node_name());
  client_.post_json("/v1/stop", {{"force", is_forced}}, kControlRequestTimeout);
}

NodeStatus NodeControl::wait_until_ready(Duration timeout, size_t router_count) const {
  return wait_for_status(timeout, [&](const NodeStatus& status) -> std::string {
    if (!status.is_ready()) return status.description;
    const size_t expected_count = std::min(router_count, status.router_count);
    if (status.connected_router_count >= expected_count) return "";
    return fmt::format("ready, but has BFD with {} of {} routers", status.connected_router_count, expected_count);
  });
}

NodeStatus NodeControl::wait_for_status(Duration timeout,
                                        const std::function<std::string(const NodeStatus&)>& describe_problem) const {
  ProgressDisplay progress("waiting for " + client_.get_node_name());
  for (const Instant deadline = read_clock() + timeout;; sleep_unless_interrupted(kPollInterval)) {
    const auto status = find_status();
    const std::string state = status ? describe_problem(*status) : "unreachable";
    if (status && state.empty()) return *status;
    if (read_clock() >= deadline) {
      throw Error("{} is not back in service after {} s: it is {}. Read its log", client_.get_node_name(),
                  std::chrono::duration_cast<std::chrono::seconds>(timeout).count(), state);
    }
    progress.set_activity(fmt::format("waiting for {}: {}", client_.get_node_name(), state));
  }
}

std::string describe_exit(int wait_status) {
  return WIFEXITED(wait_status) ? fmt::format("exit code {}", WEXITSTATUS(wait_status))
                                : fmt::format("signal {}", WTERMSIG(wait_status));
}

}  // namespace seawall

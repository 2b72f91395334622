#include "cli/cluster/node_control.h"

#include <thread>

#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "io/clock.h"
#include "node/drain_controller.h"

namespace seawall {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

}  // namespace

std::optional<nlohmann::json> NodeControl::find_status(bool must_authenticate) const {
  try {
    return client_.get_json("/v1/status", {}, kStatusTimeout);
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

void NodeControl::drain_node(DrainOverride drain_override, bool is_leaving) const {
  const ProgressDisplay progress("draining " + client_.get_node_name());
  const Instant start = read_clock();
  const bool is_forced = drain_override == DrainOverride::kAll;
  const nlohmann::json options{{"force", is_forced},
                               {"ignore_insert_quorum", drain_override == DrainOverride::kInsertQuorum},
                               {"leave", is_leaving}};
  const nlohmann::json status = client_.post_json("/v1/drain", options, kControlRequestTimeout);
  if (is_forced || status.at("role") != "filter" || read_clock() - start < DrainController::kRouterTimeout) return;
  // A filter of release 0.1.0 also reports success when its wait for the routers has timed out.
  std::this_thread::sleep_for(DrainController::kQuietInterval);
  const nlohmann::json::json_pointer counter("/counters/forwarded/established");
  if (client_.get_json("/v1/status").at(counter) == status.at(counter)) return;
  resume_node();
  throw Error("{}: {}", client_.get_node_name(), DrainController::kUnmovedRouterMessage);
}

void NodeControl::resume_node() const {
  const ProgressDisplay progress("resuming " + client_.get_node_name());
  client_.post_json("/v1/resume", nlohmann::json::object(), kControlRequestTimeout);
}

void NodeControl::stop_node(bool is_forced) const {
  const ProgressDisplay progress("stopping " + client_.get_node_name());
  client_.post_json("/v1/stop", {{"force", is_forced}}, kControlRequestTimeout);
}

nlohmann::json NodeControl::wait_until_ready(Duration timeout, size_t router_count) const {
  return wait_for_status(timeout, [&](const nlohmann::json& status) -> std::string {
    if (status.at("state") != "ready") return describe_state(status);
    const size_t connected_count = status.at("connected_router_count");
    const size_t expected_count = std::min(router_count, status.at("router_count").get<size_t>());
    if (connected_count >= expected_count) return "";
    return fmt::format("ready, but has BFD with {} of {} routers", connected_count, expected_count);
  });
}

nlohmann::json NodeControl::wait_for_status(
    Duration timeout, const std::function<std::string(const nlohmann::json&)>& describe_problem) const {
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

std::string describe_state(const nlohmann::json& status) {
  std::string text = status.at("state");
  if (const std::string reason = status.value("reason", ""); !reason.empty()) text += fmt::format(" ({})", reason);
  if (const auto fraction = status.value("snapshot_fraction", nlohmann::json()); fraction.is_number()) {
    text += fmt::format(", {:.0f}% of the snapshot", 100 * fraction.get<double>());
  }
  return text;
}

std::string describe_exit(int wait_status) {
  return WIFEXITED(wait_status) ? fmt::format("exit code {}", WEXITSTATUS(wait_status))
                                : fmt::format("signal {}", WTERMSIG(wait_status));
}

}  // namespace seawall

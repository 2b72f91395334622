#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "io/mirror/thinner.h"

namespace seawall {
namespace {

constexpr uint64_t kFlowCountMax = uint64_t{1} << 26U;

struct MirrorOptions {
  std::string device = "trackers";
  uint64_t flow_count_max = 1'000'000;
  bool print_json = false;
};

void print_status(const MirrorOptions& options) {
  const std::optional<ThinnerStatus> status = read_thinner_status(options.device);
  if (options.print_json) {
    nlohmann::ordered_json report{{"is_thinned", status.has_value()}};
    if (status) {
      report.update({{"max_flows", status->flow_count_max},
                     {"packets", status->packet_count},
                     {"copies", status->copy_count},
                     {"uncached_copies", status->uncached_count}});
    }
    fmt::print("{}\n", report.dump(2));
  } else if (status) {
    fmt::print("{} is thinned: {} copies of {} packets, {} of them for lack of room among {} flows.\n", options.device,
               status->copy_count, status->packet_count, status->uncached_count, status->flow_count_max);
  } else {
    fmt::print("{} carries the whole mirror.\n", options.device);
  }
}

}  // namespace

void add_mirror_command(CLI::App& app) {
  CLI::App& mirror = *app.add_subcommand("mirror", "Thin the mirror that this Linux router or hypervisor sends");
  mirror.require_subcommand(1);
  const auto options = std::make_shared<MirrorOptions>();
  const auto add_action = [&](const char* name, const char* description) {
    CLI::App* action = mirror.add_subcommand(name, description);
    action->add_option("--device", options->device, "The VXLAN tunnel to the trackers")->capture_default_str();
    return action;
  };
  add_action("thin", "Send only the copies that trackers need")
      ->callback([options] { attach_thinner(options->device, options->flow_count_max); })
      ->add_option("--max-flows", options->flow_count_max, "The size of the flow cache, at 32 bytes each")
      ->capture_default_str()
      ->check(CLI::Range(uint64_t{1}, kFlowCountMax));
  add_action("whole", "Send a copy of every packet")->callback([options] { detach_thinner(options->device); });
  add_action("status", "Count the packets and copies")
      ->callback([options] { print_status(*options); })
      ->add_flag("--json", options->print_json, "Print JSON");
}

}  // namespace seawall

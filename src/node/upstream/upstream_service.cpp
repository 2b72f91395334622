#include "node/upstream/upstream_service.h"

#include "attacks/rule_window.h"
#include "io/clock.h"
#include "node/admin/endpoints.h"
#include "node/traffic/traffic_collector.h"
#include "node/upstream/controller.h"
#include "node/upstream/inbound_report.h"
#include "node/upstream/upstream_client.h"
#include "node/upstream/upstream_commands.h"

namespace seawall::upstream {

UpstreamService::UpstreamService(AdminApi& api, std::vector<const AddressSampler*> samplers,
                                 attacks::JoinCounters& joins, bgp::Speaker& speaker)
    : api_(api) {
  const NodeConfig& node = api.get_context().get_node();
  if (node.role == Role::kTracker) {
    replica_ = std::make_unique<AnnouncementReplica>(api, [this] { controller_->notify_change(); });
    controller_ = std::make_unique<Controller>(api, *replica_, joins.all, speaker);
    record_undiverted_traffic(samplers);
  }
  if (node.is_voter) add_command_routes(api, *controller_);
  add_report_route(std::move(samplers));
  api.add_route("GET", kReadinessPath, Scope::kAdmin, [&api](const HttpRequest&, HttpResponse& response) {
    response.send_json({{"is_ready", api.get_context().get_health(read_clock()) == Health::kReady}});
  });
  // The reply names the sessions that rules had to spare.
  api.add_route("GET", "/v1/upstream", Scope::kSessionsRead,
                [&api](const HttpRequest& request, HttpResponse& response) {
                  request.refuse_unknown_parameters({"dry_run"});
                  response.send_json(fetch_upstream_state(get_current_cluster(api), api.get_context().get_secrets(),
                                                          request.get_integer("dry_run", 0) != 0));
                });
  for (const std::string command : {"announce", "withdraw"}) {
    api.add_route("POST", "/v1/upstream/" + command, Scope::kAdmin,
                  [&api, command](const HttpRequest& request, HttpResponse& response) {
                    request.refuse_unknown_parameters({});
                    response.send_json(send_upstream_command(get_current_cluster(api), api.get_context().get_secrets(),
                                                             command, request.parse_json()));
                  });
  }
}

UpstreamService::~UpstreamService() { stop(); }

void UpstreamService::add_report_route(std::vector<const AddressSampler*> samplers) {
  const auto send_report = [this, samplers = std::move(samplers),
                            rule_window = std::make_shared<attacks::RuleWindow>()](const HttpRequest& request,
                                                                                   HttpResponse& response) {
    WorkerContext& context = api_.get_context();
    const size_t count_max = parse_unsigned(request.get_parameter("samples"), 1, 100'000, "samples");
    const auto rules = context.get_rules();
    // While the table loads, players' packets would look like a flood.
    if (rules == nullptr || context.get_health(read_clock()) == Health::kDown)
      return response.send_json(InboundReport{});
    const DivertedAddresses diverted = list_diverted_addresses(0);
    const Instant now = read_clock();
    const auto earlier_rules = rule_window->update_rules(rules, now);
    response.send_json(
        build_inbound_report({samplers, *rules, context.get_table(), diverted, earlier_rules.get()}, count_max, now));
  };
  api_.add_route("GET", kInboundReportPath, Scope::kAdmin, send_report);
}

void UpstreamService::record_undiverted_traffic(std::span<const AddressSampler* const> samplers) {
  std::vector<traffic::SampleReader> readers;
  for (const AddressSampler* sampler : samplers) {
    readers.emplace_back([this, sampler, next_index = uint64_t{0}](auto& output) mutable {
      const auto rules = api_.get_context().get_rules();
      const bool is_needed =
          rules && std::ranges::any_of(rules->get_spec().protected_prefixes, &rules::ProtectedPrefix::is_on_demand);
      std::vector<AddressSampler::Sample> samples;
      next_index = sampler->get_ring().read_values(is_needed ? next_index : UINT64_MAX, samples);
      if (is_needed) append_undiverted_samples(samples, *rules, list_diverted_addresses(0), output);
    });
  }
  traffic_thread_ = traffic::start_traffic_recorder(api_, {}, std::move(readers));
}

DivertedAddresses UpstreamService::list_diverted_addresses(int64_t age_min_ms) const {
  if (!replica_) return {};
  return {*replica_->get_set(), read_wall_time(), age_min_ms, controller_->get_rule_diversions()};
}

void UpstreamService::start() {
  if (!has_bgp_router(api_.get_context().get_cluster())) return;
  if (replica_) replica_->start();
  if (controller_) controller_->start();
}

void UpstreamService::stop() {
  traffic_thread_ = {};
  if (controller_) controller_->stop();
  if (replica_) replica_->stop();
}

std::function<bool(const Address&)> UpstreamService::make_diversion_test() const {
  constexpr WallTime kRouterDelayMax = 2000;
  return std::bind_front(&DivertedAddresses::contains, list_diverted_addresses(kRouterDelayMax));
}

std::vector<NamedValue> UpstreamService::get_counters() const {
  return controller_ ? controller_->get_counters() : std::vector<NamedValue>{};
}

uint64_t UpstreamService::get_disk_error_count() const { return replica_ ? replica_->get_disk_error_count() : 0; }

}  // namespace seawall::upstream

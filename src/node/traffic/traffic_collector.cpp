#include "node/traffic/traffic_collector.h"

#include <absl/time/clock.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "io/thread/periodic_thread.h"
#include "node/admin/endpoints.h"
#include "node/attacks/attack_client.h"
#include "node/traffic/traffic_recorder.h"
#include "node/traffic/traffic_store.h"

namespace seawall::traffic {
namespace {

constexpr const char* kSlicePath = "/v1/filter/server-traffic";
constexpr const char* kContinuedFlowsPath = "/v1/filter/continued-flows";
constexpr std::chrono::milliseconds kPollInterval{250};
constexpr std::chrono::milliseconds kRequestTimeout{700};
/// A filter has completed a slice this long after its end.
constexpr int64_t kSliceDelayMs = 500;
/// The end of the year 9999.
constexpr uint64_t kTimeMax = 253'402'300'799;

int64_t get_time_parameter(const HttpRequest& request, const char* name) {
  return static_cast<int64_t>(parse_unsigned(request.get_parameter(name), 0, kTimeMax, name));
}

}  // namespace

std::jthread start_traffic_recorder(AdminApi& api, const std::vector<const attacks::TrafficSampler*>& samplers,
                                    std::vector<SampleReader> other_readers) {
  const WorkerContext& context = api.get_context();
  const auto recorder = std::make_shared<TrafficRecorder>(context.get_secrets().derive_key(KeyPurpose::kLocalCache),
                                                          samplers, std::move(other_readers));
  api.add_route("GET", kSlicePath, Scope::kAdmin, [recorder](const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({"first", "last"});
    const auto slice = recorder->find_slice(get_time_parameter(request, "first"), get_time_parameter(request, "last"));
    response.send(200, "application/octet-stream", slice ? to_string_view(*slice) : "");
  });
  api.add_route("GET", kContinuedFlowsPath, Scope::kAdmin,
                [recorder](const HttpRequest& request, HttpResponse& response) {
                  request.refuse_unknown_parameters({"assignment"});
                  response.send_json(recorder->get_continued_flows().list_flows(request.get_integer("assignment", 0)));
                });
  const auto record_traffic = [recorder, &context, is_first_call = true](const std::stop_token& stop_token) mutable {
    const auto path = context.get_directory().get_data_directory(context.get_node().name) / "recent-traffic";
    if (std::exchange(is_first_call, false) && exists(path)) {
      const std::string saved = read_file(path);
      remove(path);
      recorder->restore_slices(to_byte_view(saved));
    }
    recorder->read_samples(context.get_rules(), read_clock(), absl::ToUnixMillis(absl::Now()));
    if (!stop_token.stop_requested()) return;
    if (const Bytes saved = recorder->save_recent_slices(); !saved.empty()) {
      replace_file(path, to_string_view(saved), kOwnerOnlyPermissions);
    }
  };
  return start_periodic_thread("server-traffic", TrafficRecorder::kReadInterval, record_traffic);
}

FlowHashes fetch_continued_flows(AdminApi& api, const rules::Customer& customer) {
  const HttpQuery query{{"assignment", std::to_string(make_assignment_key(customer))}};
  std::mutex mutex;
  FlowHashes flow_hashes;
  call_nodes(get_current_cluster(api).nodes, [&](const NodeConfig& node) {
    const std::vector<uint64_t> listed =
        AdminClient(node, api.get_context().get_secrets()).get_json(kContinuedFlowsPath, query, kRequestTimeout);
    const std::scoped_lock lock(mutex);
    flow_hashes.insert(listed.begin(), listed.end());
  });
  return flow_hashes;
}

class TrafficCollector::Implementation {
 public:
  explicit Implementation(AdminApi& api)
      : api_(api),
        store_(api.get_context().get_directory().get_data_directory(api.get_context().get_node().name) / "traffic") {
    api.add_route("GET", kRecordsPath, Scope::kAdmin, std::bind_front(&Implementation::send_records, this));
    next_times_.fill(store_.get_newest_time());
  }

  void start() {
    thread_ = start_periodic_thread("traffic-store", kPollInterval, [this](const std::stop_token& stop_token) {
      const int64_t time = (absl::ToUnixMillis(absl::Now()) - kSliceDelayMs) / 1000;
      const int64_t last_time = (time / TrafficSlice::kSeconds - 1) * TrafficSlice::kSeconds;
      if (!api_.is_stopping() && std::exchange(last_time_, last_time) != last_time) collect_slices(stop_token);
    });
  }
  void stop() { thread_ = {}; }
  uint64_t get_disk_error_count() const { return store_.get_error_count(); }

 private:
  void send_records(const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({"key", "step", "since", "until"});
    const auto* tier = std::ranges::find(kTiers, get_time_parameter(request, "step"), &Tier::step_seconds);
    if (tier == kTiers.end()) throw Error("this node stores no step of {} s", request.get_parameter("step"));
    nlohmann::json points = nlohmann::json::array();
    for (const auto& [time, coverage, row] :
         store_.read_series(request.get_integer("key", kSiteKey), tier - kTiers.begin(),
                            get_time_parameter(request, "since"), get_time_parameter(request, "until"))) {
      points.push_back({time, coverage.measured_seconds, coverage.report_count, row.volume.forwarded_packets,
                        row.volume.forwarded_bytes, row.volume.dropped_packets, row.volume.dropped_bytes,
                        row.dropped_by_reason});
    }
    response.send_json(points);
  }

  /// Fetches the slices up to last_time_, one per node at a time. A node that fails is asked again for the next.
  void collect_slices(const std::stop_token& stop_token) {
    const int64_t first_time = last_time_ - TrafficSlice::kBacklogSeconds;
    for (int64_t& time : next_times_) time = std::clamp(time, first_time, last_time_);
    std::vector<NodeConfig> nodes = get_current_cluster(api_).nodes;
    const auto rules = api_.get_context().get_rules();
    if (!rules || std::ranges::none_of(rules->get_spec().protected_prefixes, &rules::ProtectedPrefix::is_on_demand))
      std::erase_if(nodes, [](const NodeConfig& node) { return node.role != Role::kFilter; });
    while (!nodes.empty() && !stop_token.stop_requested()) {
      std::mutex mutex;
      std::map<int64_t, std::vector<std::pair<size_t, TrafficSlice>>> reports;
      call_nodes(nodes, [&](const NodeConfig& node) {
        std::optional<TrafficSlice> slice = fetch_slice(node);
        const std::scoped_lock lock(mutex);
        if (slice) reports[slice->time].emplace_back(node.id, std::move(*slice));
      });
      replication::NodeSet unfinished_nodes;
      for (const auto& [time, slices] : reports) {
        store_.add_reports(time, slices);
        for (const auto& [node_id, slice] : slices) {
          next_times_.at(node_id) = time + TrafficSlice::kSeconds;
          unfinished_nodes[node_id] = time < last_time_;
        }
      }
      std::erase_if(nodes, [&](const NodeConfig& node) { return !unfinished_nodes[node.id]; });
    }
    if (!stop_token.stop_requested()) store_.compact_slices(first_time);
  }

  std::optional<TrafficSlice> fetch_slice(const NodeConfig& node) const {
    const int64_t first_time = next_times_.at(node.id);
    const std::string reply =
        AdminClient(node, api_.get_context().get_secrets())
            .send_request({.path = kSlicePath,
                           .query = {{"first", std::to_string(first_time)}, {"last", std::to_string(last_time_)}},
                           .timeout = kRequestTimeout});
    if (reply.empty()) return std::nullopt;
    TrafficSlice slice = decode_slice(to_byte_view(reply));
    if (slice.time < first_time || slice.time > last_time_) {
      throw Error("{} sent the slice of time {}, which was not requested", node.name, slice.time);
    }
    return slice;
  }

  AdminApi& api_;
  TrafficStore store_;
  std::array<int64_t, kNodeCountMax> next_times_{};  ///< By node id, the oldest slice that may be missing.
  int64_t last_time_ = 0;                            ///< Of the newest slice that the nodes have completed.
  std::jthread thread_;
};

TrafficCollector::TrafficCollector(AdminApi& api) : implementation_(std::make_unique<Implementation>(api)) {}
TrafficCollector::~TrafficCollector() = default;

void TrafficCollector::start() { implementation_->start(); }
void TrafficCollector::stop() { implementation_->stop(); }
uint64_t TrafficCollector::get_disk_error_count() const { return implementation_->get_disk_error_count(); }

}  // namespace seawall::traffic

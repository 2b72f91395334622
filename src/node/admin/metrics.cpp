#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <sys/resource.h>

#include <algorithm>
#include <map>

#include "base/version.h"
#include "node/admin/node_report.h"
#include "node/build_id.h"

namespace seawall {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

/// Groups samples into families, and labels each sample with the node's name and role.
class MetricSet {
 public:
  explicit MetricSet(const NodeConfig& node) : node_(node) {}

  template <typename Value>
  void add_gauge(const std::string& name, const std::string& help, Value value, Labels labels = {}) {
    add_sample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = to_double(value);
  }

  template <typename Value>
  void add_counter(const std::string& name, const std::string& help, Value value, Labels labels = {}) {
    add_sample(name + "_total", help, prometheus::MetricType::Counter, std::move(labels)).counter.value =
        to_double(value);
  }

  void add_histogram(const std::string& name, const std::string& help, const DelayHistogram& delays, Labels labels) {
    auto& histogram = add_sample(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
    histogram.sample_sum = delays.sum.count();
    for (size_t index = 0; index < DelayHistogram::kBoundsMilliseconds.size(); ++index) {
      histogram.sample_count += delays.counts.at(index);
      const std::chrono::milliseconds bound(DelayHistogram::kBoundsMilliseconds.at(index));
      histogram.bucket.push_back({histogram.sample_count, to_double(bound)});
    }
    histogram.sample_count += delays.counts.back();
  }

  std::string serialize() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  static double to_double(Duration value) { return std::chrono::duration<double>(value).count(); }
  static double to_double(uint64_t value) { return static_cast<double>(value); }

  prometheus::ClientMetric& add_sample(const std::string& name, const std::string& help, prometheus::MetricType type,
                                       Labels labels) {
    auto& family = families_.try_emplace(name, prometheus::MetricFamily{"seawall_" + name, help, type}).first->second;
    labels.insert(labels.begin(), {{"node", node_.name}, {"role", std::string(to_string(node_.role))}});
    return family.metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
  }

  const NodeConfig& node_;
  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_health_metrics(MetricSet& metrics, const NodeReport& report) {
  for (const Health health : {Health::kDown, Health::kDegraded, Health::kReady}) {
    metrics.add_gauge("state", "1 for the state that routers see.", report.health == health,
                      {{"state", std::string(to_string(health))}});
  }
  metrics.add_gauge("draining", "1 while the node is drained or stopping.", report.replica.is_draining);
  metrics.add_gauge("bypassed", "1 while the local bypass forwards every packet.", report.is_bypassed);
  metrics.add_gauge("worker_stalled", "1 while a packet worker is not running.", report.has_stalled_worker);
  metrics.add_gauge("stop_pending", "1 while a stop waits until it is safe.", report.is_stop_pending);
  metrics.add_gauge("mirror_silent", "1 while other trackers get the mirror and this one does not.",
                    report.replica.is_mirror_silent);
  metrics.add_gauge("bfd_detection_seconds", "Negotiated time until the slowest router notices a crash.",
                    report.replica.routing.detection_time);
  metrics.add_gauge("bfd_slow", "1 while that time is over twice the one in the cluster file.", report.is_bfd_slow);
  metrics.add_gauge("routers_configured", "Routers in the cluster file.", report.router_count);
  metrics.add_gauge("routers_connected", "Routers with a BFD session that is up.", report.connected_router_count);
}

void add_replication_metrics(MetricSet& metrics, const NodeReport& report) {
  const replication::Status& replica = report.replica;
  metrics.add_gauge("voter", "1 on a voting tracker.", report.node.is_voter);
  metrics.add_gauge("primary", "1 on the primary.", replica.primary == report.node.id);
  metrics.add_gauge("intact", "1 on a voter that has caught up since it started.", replica.is_intact);
  metrics.add_gauge("quorum", "1 while new sessions can be established.", replica.has_tracker_quorum);
  metrics.add_gauge("lag_seconds", "Age of the newest proof that the node is current.", replica.lag);
  metrics.add_gauge("lag_batches", "Log batches that a voter has named and the node lacks.", replica.lag_batches);
  metrics.add_gauge("log_index", "Index of the last applied batch.", replica.version.index);
  metrics.add_gauge("hold_remaining_seconds", "Time until expiry resumes; 0 without a hold.", replica.hold_remaining);
  metrics.add_gauge("shortest_hold_remaining_seconds", "Time until the first timeout class resumes expiry.",
                    report.shortest_hold_remaining);
  metrics.add_gauge("lost_nodes", "Nodes that failed and have not rejoined.",
                    std::ranges::count_if(replica.nodes, &replication::PeerStatus::is_lost));
  for (const auto& [stage, version] : {std::pair{"stored", replica.disk_rule_version},
                                       {"active", replica.active_rule_version},
                                       {"running", replica.running_rule_version}}) {
    metrics.add_gauge("rule_version", "Rule set on the node's disk, active in the cluster, or run by the workers.",
                      version, {{"stage", stage}});
  }
}

void add_table_metrics(MetricSet& metrics, const replication::Status& replica) {
  const SessionCounts& counts = replica.counts;
  for (const auto& [proof, count] : {std::pair{"weak", counts.weak},
                                     {"mature", counts.mature},
                                     {"strong", counts.total - counts.weak - counts.mature}}) {
    metrics.add_gauge("sessions", "Established sessions.", count, {{"proof", proof}});
  }
  metrics.add_gauge("max_sessions", "Capacity of the session table.", replica.max_sessions);
  metrics.add_gauge("under_pressure", "1 while new sessions are refused or delayed for capacity.",
                    replica.is_under_pressure);
  metrics.add_gauge("pending_inserts", "Confirmed flows that are not yet sessions.", replica.pending_insert_count);
  for (const auto& [name, stage] : replication::kStageNames) {
    metrics.add_histogram("session_stage_seconds", "Delays between a handshake and its session.",
                          replica.counters.delays.*stage, {{"stage", std::string(name)}});
  }
  metrics.add_gauge("pending_refreshes", "Reported refreshes that are not yet applied.", replica.dirty_count);
}

void add_process_metrics(MetricSet& metrics, const NodeReport& report) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto to_duration = [](const timeval& value) {
    return Duration(std::chrono::seconds(value.tv_sec) + std::chrono::microseconds(value.tv_usec));
  };
  metrics.add_counter("cpu_seconds", "User and kernel time.",
                      to_duration(usage.ru_utime) + to_duration(usage.ru_stime));
  metrics.add_gauge("peak_memory_bytes", "Peak resident memory.", usage.ru_maxrss * 1024);
  metrics.add_gauge("uptime_seconds", "Time since the process started.", report.uptime);
  metrics.add_gauge("build_info", "Always 1; the labels name the program.", 1,
                    {{"release", std::string(get_release_version())}, {"build", get_build_id()}});
}

}  // namespace

std::string format_metrics(const NodeReport& report) {
  MetricSet metrics(report.node);
  add_health_metrics(metrics, report);
  add_replication_metrics(metrics, report);
  add_table_metrics(metrics, report.replica);
  add_process_metrics(metrics, report);
  for (const NamedValue& value : report.counters) {
    Labels labels;
    if (!value.label_name.empty()) labels.push_back({value.label_name, value.label_value});
    if (value.is_gauge) {
      metrics.add_gauge(value.name, value.help, value.value, std::move(labels));
    } else {
      metrics.add_counter(value.name, value.help, value.value, std::move(labels));
    }
  }
  return metrics.serialize();
}

}  // namespace seawall

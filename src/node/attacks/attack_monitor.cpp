#include "node/attacks/attack_monitor.h"

#include <absl/time/clock.h>

#include <future>
#include <limits>
#include <random>
#include <set>

#include "attacks/detector.h"
#include "io/thread/periodic_thread.h"
#include "node/admin/endpoints.h"
#include "node/attacks/attack_client.h"
#include "node/attacks/attack_store.h"
#include "node/attacks/attack_webhook.h"
#include "node/upstream/controller.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

using attacks::Event;
using nlohmann::json;
using Duty = AttackWebhook::Duty;

constexpr std::chrono::seconds kInterval{1};
constexpr std::chrono::milliseconds kWebhookInterval{250};
constexpr std::chrono::milliseconds kRequestTimeout{700};
constexpr size_t kEventsPerReplyMax = 256;
/// The largest attacks that have metrics of their own.
constexpr size_t kLabelledTargetCountMax = 10;

attacks::WallTime read_wall_time() { return absl::ToUnixMillis(absl::Now()); }

void append_attack_gauges(std::vector<Event> events, std::vector<NamedValue>& values) {
  const uint64_t prefix_count = std::ranges::count_if(events, &Event::is_on_prefix);
  for (const auto& [kind, count] : {std::pair{"prefix", prefix_count}, {"service", events.size() - prefix_count}}) {
    values.push_back({"active_attacks", "Attacks in progress.", count, "kind", kind, true});
  }
  std::ranges::sort(events, std::greater<>(), &Event::packets_per_second);
  std::set<std::string> targets;
  for (const Event& event : events) {
    if (event.is_bypassed || targets.size() == kLabelledTargetCountMax || !targets.insert(event.target).second)
      continue;
    const auto append_gauge = [&](const char* name, const char* help, double value) {
      values.push_back({name, help, static_cast<uint64_t>(value), "target", event.target, true});
    };
    append_gauge("attack_packets_per_second", "Packet rate of the largest attacks.", event.packets_per_second);
    append_gauge("attack_bytes_per_second", "Byte rate of the largest attacks.", event.bits_per_second / 8);
    append_gauge("attack_stopped_per_second", "Stopped packets of the largest attacks.", event.stopped_per_second);
  }
}

}  // namespace

class AttackMonitor::Implementation {
 public:
  Implementation(AdminApi& api, attacks::JoinCounters& joins, upstream::Controller& upstream)
      : api_(api),
        context_(api.get_context()),
        joins_(joins),
        upstream_(upstream),
        store_(context_.get_directory().get_data_directory(context_.get_node().name) / "attacks", log_),
        webhook_(context_.get_directory().get_secrets_directory(), log_) {
    add_routes();
  }

  void start() {
    store_thread_ = start_periodic_thread("attack-store", kInterval, [this](const std::stop_token& stop_token) {
      load_events_once();
      store_.save_changes(/*is_final=*/stop_token.stop_requested());
    });
    collector_thread_ = start_periodic_thread("attack-monitor", kInterval, [this](const std::stop_token& stop_token) {
      load_events_once();
      if (!stop_token.stop_requested() && !api_.is_stopping()) update_events();
    });
    webhook_thread_ = start_periodic_thread("attack-webhook", kWebhookInterval, [this](const std::stop_token& token) {
      webhook_.send_notifications(
          read_wall_time(), [&] { return token.stop_requested() ? Duty::kNone : webhook_duty_.load(); }, token);
    });
  }

  void stop() {
    for (std::jthread* thread : {&collector_thread_, &webhook_thread_, &store_thread_}) *thread = {};
  }

  uint64_t get_disk_error_count() const { return store_.get_error_count(); }

  std::vector<NamedValue> get_counters() const {
    std::vector<NamedValue> values{
        {"webhook_failures", "Failed calls of the attack webhook.", webhook_.get_failure_count()}};
    append_attack_gauges(log_.list_events(&Event::is_active), values);
    return values;
  }

 private:
  /// How far this node has read another voter's changes.
  struct Cursor {
    uint64_t log_id = 0;
    uint64_t last_change = 0;
  };

  struct VoterAbilities {
    bool can_collect = false;
    bool has_webhook_url = false;
  };

  void load_events_once() {
    std::call_once(load_flag_, [this] { store_.load_events(); });
  }

  std::vector<Event> list_events(const HttpRequest& request) {
    load_events_once();
    const AttackQuery query = AttackQuery::parse_request(request);
    std::vector<Event> events =
        log_.list_events([&](const Event& event) { return query.matches(event); }, query.count_max);
    if (query.id.empty()) {  // No list shows the series, which can be most of an event's size.
      for (Event& event : events) event.series = {};
    }
    return events;
  }

  void add_routes() {
    api_.add_route("GET", "/v1/attacks/records", Scope::kAdmin,
                   [this](const HttpRequest& request, HttpResponse& response) {
                     const std::vector<Event> events = list_events(request);
                     response.begin_stream("application/json");
                     for (size_t index = 0; index < events.size(); ++index) {
                       response.write((index == 0 ? '[' : ',') +
                                      json(events[index]).dump(-1, ' ', false, json::error_handler_t::replace));
                     }
                     response.write(events.empty() ? "[]\n" : "]\n");
                   });
    api_.add_route(
        "GET", "/v1/attacks/changes", Scope::kAdmin, [this](const HttpRequest& request, HttpResponse& response) {
          const bool is_same_log = request.get_integer("log_id", 0) == log_id_;
          const auto changes = log_.list_changes(is_same_log ? request.get_integer("after", 0) : 0, kEventsPerReplyMax);
          response.send_json({{"log_id", log_id_},
                              {"last_change", changes.last_change},
                              {"can_collect", can_collect_.load()},
                              {"has_webhook_url", webhook_.has_url()},
                              {"events", changes.events}});
        });
  }

  void update_events() {
    std::vector<NodeConfig> voters;
    std::vector<NodeConfig> filters;
    for (const NodeConfig& node : get_current_cluster(api_).nodes) {
      if (node.role == Role::kFilter) filters.push_back(node);
      if (node.is_voter && node.id != context_.get_node().id) voters.push_back(node);
    }
    std::atomic<bool> has_preceding_voter = false;
    std::atomic<bool> has_other_collector = false;
    std::atomic<bool> has_other_notifier = false;
    std::atomic<size_t> count_without_url = 0;
    const bool has_url = webhook_.has_url();
    call_nodes(voters, [&](const NodeConfig& voter) {
      const VoterAbilities abilities = fetch_changes(voter);
      if (!abilities.has_webhook_url) ++count_without_url;
      if (voter.id > context_.get_node().id) return;
      has_preceding_voter = true;
      if (!abilities.can_collect) return;
      has_other_collector = true;
      if (abilities.has_webhook_url) has_other_notifier = true;
    });
    attacks::Measurement measurement = start_measurement(/*needs_session_counts=*/!has_other_collector);
    std::future<upstream::Observation> pending_observation;
    if (!has_other_collector) pending_observation = std::async([this] { return upstream_.fetch_observation(); });
    const bool could_collect = can_collect_.exchange(has_other_collector || fetch_reports(filters, measurement.report));
    // The first filter answers all voters in the same interval, so a preceding one gets an interval to report that.
    if (can_collect_ && !could_collect && has_preceding_voter && !has_other_collector) return;
    const bool is_collector = can_collect_ && !has_other_collector;
    if (has_url) {
      webhook_duty_ = can_collect_ && !has_other_notifier ? Duty::kPost : Duty::kNone;
    } else {  // A voter that does not answer may have the URL.
      webhook_duty_ = is_collector && count_without_url == voters.size() ? Duty::kDiscard : Duty::kNone;
    }
    if (!can_collect_) return;
    const double elapsed_seconds = collection_time_
                                       ? std::chrono::duration<double>(measurement_time_ - *collection_time_).count()
                                       : std::numeric_limits<double>::infinity();
    measurement.gap_seconds_max = std::max(elapsed_seconds - measurement.seconds, 0.0);
    collection_time_ = measurement_time_;
    if (!is_collector) return;
    const upstream::Observation observation = pending_observation.get();
    measurement.report.add_report(observation.undiverted_traffic);
    const auto rule_set = context_.get_rules();
    measurement.spec = rule_set == nullptr ? nullptr : &rule_set->get_spec();
    for (const Event& event : detector_.add_measurement(measurement)) {
      spdlog::default_logger()
          ->clone(event.is_active() ? "attack_started" : "attack_ended")
          ->log(event.is_active() ? spdlog::level::warn : spdlog::level::info, summarize_event(event));
    }
    upstream_.apply_policy(observation, detector_.get_attacked_targets());
  }

  VoterAbilities fetch_changes(const NodeConfig& voter) {
    const AdminClient client(voter, context_.get_secrets());
    Cursor& cursor = cursors_.at(voter.id);
    while (true) {
      const json reply = client.get_json(
          "/v1/attacks/changes",
          {{"log_id", std::to_string(cursor.log_id)}, {"after", std::to_string(cursor.last_change)}}, kRequestTimeout);
      for (const json& event : reply.at("events")) log_.merge_event(event);
      cursor = {reply.at("log_id"), reply.at("last_change")};
      if (reply.at("events").size() < kEventsPerReplyMax) {
        return {reply.at("can_collect"), reply.value("has_webhook_url", true)};
      }
    }
  }

  attacks::Measurement start_measurement(bool needs_session_counts) {
    const Instant now = read_clock();
    // After a pause, the last second says nothing about the time before it.
    const Duration elapsed = std::min<Duration>(now - std::exchange(measurement_time_, now), 2 * kInterval);
    attacks::Measurement measurement{read_wall_time(), std::chrono::duration<double>(elapsed).count()};
    const auto rules = context_.get_rules();
    if (rules == nullptr) return measurement;
    if (!needs_session_counts) {
      joins_.all.discard_counts();
      joins_.strong.discard_counts();
    }
    attacks::Breakdown counts = joins_.all.take_counts(*rules);
    attacks::Breakdown strong_counts = joins_.strong.take_counts(*rules);
    // While the node catches up, its table also gains old sessions.
    const bool is_ready = context_.get_health(now) == Health::kReady;
    if (std::exchange(was_ready_, is_ready) && is_ready) {
      measurement.session_counts = std::move(counts);
      measurement.strong_session_counts = std::move(strong_counts);
    }
    return measurement;
  }

  /// Returns whether any filter has answered.
  bool fetch_reports(const std::vector<NodeConfig>& filters, attacks::TrafficReport& sum) const {
    std::mutex mutex;
    const auto add_report = [&](const NodeConfig& filter) {
      const attacks::TrafficReport report =
          AdminClient(filter, context_.get_secrets()).get_json(kTrafficReportPath, {}, kRequestTimeout);
      const std::scoped_lock lock(mutex);
      sum.add_report(report);
    };
    return call_nodes(filters, add_report) > 0;
  }

  AdminApi& api_;
  const WorkerContext& context_;
  attacks::JoinCounters& joins_;
  upstream::Controller& upstream_;
  attacks::EventLog log_;
  const uint64_t log_id_ = uint64_t{std::random_device()()} + 1;  ///< Change numbers are valid for one process only.
  std::once_flag load_flag_;
  AttackStore store_;
  AttackWebhook webhook_;
  std::atomic<bool> can_collect_ = false;
  std::atomic<Duty> webhook_duty_ = Duty::kNone;

  // These belong to the collector thread.
  attacks::AttackDetector detector_{log_};
  std::array<Cursor, kNodeCountMax> cursors_;
  Instant measurement_time_ = read_clock() - kInterval;
  std::optional<Instant> collection_time_;  ///< When this process last knew of a collector, itself included.
  bool was_ready_ = false;

  std::jthread store_thread_;
  std::jthread webhook_thread_;
  std::jthread collector_thread_;
};

AttackMonitor::AttackMonitor(AdminApi& api, attacks::JoinCounters& joins, upstream::Controller& upstream)
    : implementation_(std::make_unique<Implementation>(api, joins, upstream)) {}
AttackMonitor::~AttackMonitor() = default;

void AttackMonitor::start() { implementation_->start(); }
uint64_t AttackMonitor::get_disk_error_count() const { return implementation_->get_disk_error_count(); }
void AttackMonitor::stop() { implementation_->stop(); }
std::vector<NamedValue> AttackMonitor::get_counters() const { return implementation_->get_counters(); }

}  // namespace seawall

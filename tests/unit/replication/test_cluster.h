#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "replication/replica.h"

namespace seawall::replication {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace): the tests are full of durations

class TestCluster;

inline constexpr Routing kUnrouted{.listed_routers = 1, .may_have_stale_session = false};
inline constexpr Routing kRouted{
    .listed_routers = 1, .ready_routers = 1, .usable_routers = 1, .may_have_stale_session = false};

/// One process: a replica whose messages and completions arrive in the cluster's next step.
class TestNode final : public Environment {
 public:
  TestNode(TestCluster& cluster, const ReplicaOptions& options);

  void run_step(Instant now);
  [[nodiscard]] Status get_status() const;

  void send(NodeId target, Channel channel, SharedBytes message) override;
  [[nodiscard]] size_t get_queued_bytes(NodeId /*target*/, Channel /*channel*/) const override { return 0; }
  void apply_roster(const Roster& /*roster*/) override {}
  uint64_t draw_random() override;
  void load_rules(const RuleSet& rule_set) override;
  void store_rules(const RuleSet& rule_set) override;
  void activate_rules(const RuleSet& rule_set) override;
  void release_rules(const RuleSetId& /*id*/) override {}
  void append_to_image(ImageId image, SharedBytes record) override;
  /// An edit is one byte, which is appended to the content unless that already has it.
  void edit_rules(const RuleEditBatch& batch) override;
  [[nodiscard]] ClassMoveProgress get_class_move_progress() const override { return class_move_progress; }
  void commit_image(ImageId image) override { committed_image_ = image; }
  void close_image(ImageId /*image*/) override {}
  [[nodiscard]] size_t get_disk_queued_bytes() const override { return disk_queued_bytes; }
  [[nodiscard]] double get_disk_load() const override { return disk_load; }
  void report_disk_problem(const std::string& message) override { disk_problems.push_back(message); }
  void store_last_insert(const Version& version) override { stored_last_insert = version; }
  void publish_lease(const Lease& published) override { lease = published; }
  void report_event(const Event& event) override {
    if (event.kind == EventKind::kStillUnready) unready_reports.push_back(event.description);
    if (event_listener) event_listener(event);
  }
  void complete_request(RequestId request, const RequestResult& result) override;
  /// Returns 0 until this process has committed an image.
  [[nodiscard]] ImageId get_image_id() const { return committed_image_; }
  [[nodiscard]] std::vector<SharedBytes> get_image() const { return images_.at(committed_image_); }

 private:
  TestCluster& cluster_;
  NodeId id_;
  std::deque<std::function<void(Instant)>> inputs_;
  std::multimap<Instant, std::function<void(Instant)>> deliveries_;
  std::map<ImageId, std::vector<SharedBytes>> images_;
  ImageId committed_image_ = 0;
  std::map<NodeId, Instant> live_arrival_times_;

 public:
  Lease lease;
  RuleSet running_rules;
  Version stored_last_insert;
  size_t edit_batch_count = 0;
  ClassMoveProgress class_move_progress{kUnlimited};
  size_t disk_queued_bytes = 0;
  double disk_load = 0;
  std::vector<std::string> disk_problems;
  std::vector<std::string> unready_reports;
  std::function<void(const Event&)> event_listener;
  SessionTable table;
  Replica replica;
  Routing routing = kRouted;
  bool can_load_rules = true;
  /// The node sends and receives what wire version 2 can represent.
  bool has_wire_version_2 = false;
  Duration rule_store_delay{};
  /// Added to the cluster's `link_delay` for messages from this node.
  Duration send_delay{};
  /// Bulk messages from this node are delivered no earlier than this, as if its bulk thread were descheduled.
  Instant bulk_resume_time;
  /// Each snapshot part from this node occupies its bulk channel for this long, as on a link with a rate limit.
  Duration part_transmission_time{};
  /// If not zero, each live connection to this node has this rate, as TCP has on a lossy link.
  size_t received_bytes_per_second = 0;
  /// The node receives no batch of the log, but every other message.
  bool drops_batches = false;
  /// The node's clock is behind that of the cluster by this much.
  Duration clock_lag{};
  bool are_workers_running = true;
  uint64_t submitted_refresh_bytes = 0;
  size_t sent_poll_count = 0;
};

/// A network in 1 ms steps, for tests of what a replica answers. tests/simulation covers random faults.
class TestCluster {
 public:
  using Call = std::function<void(Replica&, RequestId, Instant)>;

  /// The voters come first. Nothing runs until start_all or start_node.
  TestCluster(size_t voter_count, size_t filter_count);

  TestNode& start_node(NodeId id);
  /// Starts every node of the roster and waits until all are ready.
  void start_all();
  void kill_node(NodeId id) { nodes.erase(id); }
  void cut_link(NodeId first, NodeId second) { cut_links.insert({{first, second}, {second, first}}); }
  TestNode& get_node(NodeId id) { return *nodes.at(id); }
  [[nodiscard]] NodeId get_primary() const { return nodes.begin()->second->get_status().primary.value(); }
  [[nodiscard]] bool are_all_ready() const;

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 5s);
  RequestId start_request(NodeId id, const Call& call);
  RequestResult run_request(NodeId id, const Call& call) { return wait_for_result(start_request(id, call)); }
  RequestResult wait_for_result(RequestId request);
  /// Submits flows to node 0, and returns how many more sessions the last node has 50 ms later.
  size_t insert_sessions(size_t count, ProofLevel proof, uint32_t server = 0, InsertKind kind = InsertKind::kConfirmed);

  /// The options of the next node to start. A rule set is valid unless its content is empty.
  ReplicaOptions options;
  SessionLimits limits;
  /// If set, it replaces the one-byte edits of TestNode::edit_rules.
  std::function<RuleEditOutcome(const RuleEditBatch&)> batch_editor;
  std::map<NodeId, std::unique_ptr<TestNode>> nodes;
  std::map<RequestId, RequestResult> results;
  Instant now{1h};
  Duration link_delay{};
  /// If set, it is added to `link_delay`.
  std::function<Duration(NodeId source, NodeId target)> get_extra_delay;
  std::set<std::pair<NodeId, NodeId>> cut_links;
  bool keeps_images = true;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat

 private:
  RequestId last_request_ = 0;
  uint32_t last_remote_ = 0;
};

}  // namespace seawall::replication

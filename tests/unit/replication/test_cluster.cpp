#include "tests/unit/replication/test_cluster.h"

#include <algorithm>

#include "replication/model/messages.h"

namespace seawall::replication {

TestNode::TestNode(TestCluster& cluster, const ReplicaOptions& options)
    : cluster_(cluster),
      id_(options.id),
      table({.max_sessions = options.max_sessions,
             .count_servers = true,
             .slots_per_partition = options.max_sessions > 100'000 ? 16384U : 256U}),
      replica(options, table, *this, cluster.now) {}

void TestNode::run_step(Instant now) {
  now -= clock_lag;
  for (const auto& input : std::exchange(inputs_, {})) input(now);
  while (!deliveries_.empty() && deliveries_.begin()->first <= now + clock_lag)
    deliveries_.extract(deliveries_.begin()).mapped()(now);
  if (are_workers_running) replica.on_workers_passed(now);
  replica.on_routing_changed(routing, now);
  replica.on_timer(now);
}

Status TestNode::get_status() const { return replica.get_status(cluster_.now - clock_lag); }

static SharedBytes state_wire_version_2(const SharedBytes& encoded) {
  Message message = decode_message(*encoded);
  const auto set_version = [](auto& alternative) {
    if constexpr (requires { alternative.summary; }) alternative.summary.wire_version = kOldestWireFormatVersion;
  };
  std::visit(set_version, message);
  return encode_message(message);
}

void TestNode::send(NodeId target, Channel channel, SharedBytes message) {
  if (has_wire_version_2) message = state_wire_version_2(message);
  if (has_wire_version_2 || (cluster_.nodes.contains(target) && cluster_.get_node(target).has_wire_version_2))
    message = downgrade_message(message, kOldestWireFormatVersion);
  if (!message) return;
  const Message decoded = decode_message(*message);
  sent_poll_count += std::holds_alternative<Poll>(decoded) ? 1 : 0;
  if (const auto* submit = std::get_if<Submit>(&decoded); submit != nullptr && submit->kind == SubmitKind::kRefresh) {
    submitted_refresh_bytes += submit->entries.size();
  }
  if (!cluster_.nodes.contains(target) || cluster_.cut_links.contains({id_, target})) return;
  TestNode& node = cluster_.get_node(target);
  if (node.drops_batches && std::holds_alternative<Batch>(decoded)) return;
  if (std::holds_alternative<SnapshotPart>(decoded)) {
    bulk_resume_time = std::max(cluster_.now, bulk_resume_time) + part_transmission_time;
  }
  Instant send_time = channel == Channel::kBulk ? std::max(cluster_.now, bulk_resume_time) : cluster_.now;
  if (node.received_bytes_per_second != 0 && channel == Channel::kLive) {
    Instant& arrival_time = node.live_arrival_times_[id_];
    send_time = arrival_time =
        std::max(send_time, arrival_time) +
        Duration(1s) * std::ssize(*message) / static_cast<int64_t>(node.received_bytes_per_second);
  }
  if (cluster_.get_extra_delay) send_time += cluster_.get_extra_delay(id_, target);
  node.deliveries_.emplace(send_time + send_delay + cluster_.link_delay,
                           [&node, source = id_, channel, message = std::move(message)](Instant now) {
                             node.replica.on_message(source, channel, *message, now);
                           });
}

void TestNode::append_to_image(ImageId image, SharedBytes record) {
  if (cluster_.keeps_images) images_[image].push_back(std::move(record));
}

uint64_t TestNode::draw_random() { return cluster_.random(); }

void TestNode::load_rules(const RuleSet& rule_set) {
  inputs_.emplace_back([this, rule_set](Instant) {
    const auto limits =
        rule_set.content->empty() || !can_load_rules ? nullptr : std::make_shared<SessionLimits>(cluster_.limits);
    replica.on_rules_loaded(rule_set.id, limits, "the rule set is empty");
  });
}

void TestNode::store_rules(const RuleSet& rule_set) {
  deliveries_.emplace(cluster_.now + rule_store_delay,
                      [this, id = rule_set.id](Instant) { replica.on_rules_stored(id, true); });
}

void TestNode::edit_rules(const RuleEditBatch& batch) {
  ++edit_batch_count;
  if (cluster_.batch_editor) {
    inputs_.emplace_back([this, outcome = cluster_.batch_editor(batch)](Instant) { replica.on_rules_edited(outcome); });
    return;
  }
  const auto content = std::make_shared<Bytes>(*batch.base.content);
  uint64_t version = std::max(batch.base.id.version, batch.version_min);
  for (const SharedBytes& edit : batch.edits) {
    if (std::ranges::count(*content, edit->at(0)) != 0) continue;
    content->push_back(edit->at(0));
    ++version;
  }
  RuleEditOutcome outcome{batch.id, {}, std::vector<RequestResult>(batch.edits.size())};
  const SharedBytes change_log = batch.base.change_log ? batch.base.change_log : content;
  if (version != batch.base.id.version)
    outcome.rule_set = {make_rule_set_id(version, *content), "", 0, content, change_log};
  inputs_.emplace_back([this, outcome](Instant) { replica.on_rules_edited(outcome); });
}

void TestNode::activate_rules(const RuleSet& rule_set) {
  running_rules = rule_set;
  inputs_.emplace_back([this, id = rule_set.id](Instant) { replica.on_rules_activated(id); });
}

void TestNode::complete_request(RequestId request, const RequestResult& result) {
  SEAWALL_ASSERT(cluster_.results.emplace(request, result).second);
}

TestCluster::TestCluster(size_t voter_count, size_t filter_count) {
  for (size_t index = 0; index < voter_count + filter_count; ++index) {
    options.roster.nodes.push_back({static_cast<NodeId>(index),
                                    index < voter_count ? NodeKind::kVoter : NodeKind::kFilter,
                                    "node-" + std::to_string(index)});
  }
  options.max_sessions = 1000;
  options.bootstrap_deadline = Instant::max();
  options.initial_rules = RuleSet{.id = {.version = 1}, .content = std::make_shared<const Bytes>(1)};
  limits.timeouts.fill(10s);
}

TestNode& TestCluster::start_node(NodeId id) {
  options.id = id;
  return *(nodes[id] = std::make_unique<TestNode>(*this, options));
}

void TestCluster::start_all() {
  for (const RosterEntry& node : options.roster.nodes) start_node(node.id);
  SEAWALL_ASSERT(run_until([this] { return are_all_ready(); }));
  run_for(50ms);
}

bool TestCluster::are_all_ready() const {
  return std::ranges::all_of(nodes,
                             [this](const auto& item) { return item.second->lease.get_health(now) == Health::kReady; });
}

void TestCluster::run_for(Duration duration) {
  for (const Instant end = now + duration; now < end;) {
    now += 1ms;
    for (const auto& [id, node] : nodes) node->run_step(now);
  }
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Instant end = now + timeout; now < end && !condition();) run_for(1ms);
  return condition();
}

RequestId TestCluster::start_request(NodeId id, const Call& call) {
  call(get_node(id).replica, ++last_request_, now);
  return last_request_;
}

RequestResult TestCluster::wait_for_result(RequestId request) {
  SEAWALL_ASSERT(run_until([&] { return results.contains(request); }, 30s));
  return results.at(request);
}

size_t TestCluster::insert_sessions(size_t count, ProofLevel proof, uint32_t server, InsertKind kind) {
  const SessionTable& table = nodes.rbegin()->second->table;
  const uint64_t previous_count = table.get_counts().total;
  for (size_t index = 0; index < count; ++index) {
    const SessionEntry entry{{Address::from_ipv4(++last_remote_), Address::from_ipv4(server)}, {.proof = proof}};
    // Trackers confirm a flow more than once, which must not count against any limit.
    nodes.begin()->second->replica.submit_inserts(std::array{entry, entry}, kind, now);
  }
  run_for(50ms);
  return table.get_counts().total - previous_count;
}

}  // namespace seawall::replication

#include "replication/model/messages.h"
#include "storage/roster_store.h"
#include "tests/simulation/node.h"
#include "tests/simulation/rule_content.h"
#include "tests/simulation/world.h"

namespace seawall::simulation {

using replication::ImageId;
using replication::Replica;
using replication::RuleSet;

void Node::send(NodeId target, replication::Channel channel, replication::SharedBytes message) {
  SEAWALL_ASSERT(target != id_ && message->size() <= replication::kMessageSizeMax);
  if (world_.on_message_sent) world_.on_message_sent(id_, target, *message);
  if (channel == replication::Channel::kBulk &&
      std::holds_alternative<replication::SnapshotRequest>(replication::decode_message(*message))) {
    if (is_loading()) process_->repeated_request_time = world_.get_time();
    process_->snapshot_request_time = world_.get_time();
    process_->donor = target;
  }
  if (target >= world_.nodes.size() || !world_.nodes[target].is_alive()) return;
  world_.network.send_message(id_, target, channel, std::move(message), world_.get_time());
}

size_t Node::get_queued_bytes(NodeId target, replication::Channel channel) const {
  return target < world_.nodes.size() ? world_.network.get_queued_bytes(id_, target, channel) : 0;
}

void Node::apply_roster(const replication::Roster& roster) {
  process_->known_nodes = roster.get_nodes();
  disk.enqueue_write(0, [roster](NodeDisk::Stores& stores) { storage::store_roster(stores.directory, roster); });
}

void Node::load_rules(const RuleSet& rule_set) {
  const auto limits = RuleContent::decode(rule_set).compile(world_.scenario);
  post_call([id = rule_set.id, limits](
                Replica& replica, Instant) { replica.on_rules_loaded(id, limits, limits ? "" : "invalid content"); },
            random_.draw_between(1ms, 30ms));
}

void Node::edit_rules(const replication::RuleEditBatch& batch) {
  SEAWALL_ASSERT(batch.edits.empty());
  RuleSet rule_set = batch.base;
  rule_set.id = replication::make_rule_set_id(batch.version_min, *rule_set.content);
  post_call([id = batch.id, rule_set](Replica& replica, Instant) { replica.on_rules_edited({id, rule_set}); },
            random_.draw_between(1ms, 30ms));
}

void Node::store_rules(const RuleSet& rule_set) {
  disk.enqueue_write(0, [this, rule_set](NodeDisk::Stores& stores) {
    bool is_durable = true;
    try {
      stores.rules.store_rules(rule_set);
      world_.write_trace(id_, "has rule version {} on disk", rule_set.id.version);
    } catch (const Error&) {
      is_durable = false;
    }
    post_call([id = rule_set.id, is_durable](Replica& replica, Instant) { replica.on_rules_stored(id, is_durable); },
              random_.draw_between(0ms, 10ms));
  });
}

void Node::activate_rules(const RuleSet& rule_set) {
  world_.write_trace(id_, "runs rule version {} of push {}", rule_set.id.version, RuleContent::decode(rule_set).serial);
  process_->running_rule_version = rule_set.id.version;
  has_bootstrap_permit = false;
  world_.notify_observers(&Observer::on_rules_running, *this, rule_set);
  disk.enqueue_write(0, [rule_set](NodeDisk::Stores& stores) { stores.rules.add_to_history(rule_set); });
  acknowledge_rules(rule_set.id);
}

void Node::acknowledge_rules(const replication::RuleSetId& id) {
  const auto acknowledge = [this, id](Replica& replica, Instant) {
    if (!are_workers_running()) return acknowledge_rules(id);
    world_.notify_observers(&Observer::on_rules_acknowledged, *this, id.version);
    replica.on_rules_activated(id);
  };
  post_call(acknowledge, random_.draw_between(1ms, 10ms));
}

void Node::append_to_image(ImageId image, replication::SharedBytes record) {
  disk.enqueue_write(record->size(),
                     [image, record](NodeDisk::Stores& stores) { stores.images.append_record(image, *record); });
}

void Node::commit_image(ImageId image) {
  disk.enqueue_write(0, [image](NodeDisk::Stores& stores) { stores.images.commit_image(image); });
}

void Node::sync_images() {
  disk.enqueue_write(0, [](NodeDisk::Stores& stores) { stores.images.sync_images(); });
}

void Node::close_image(ImageId image) {
  disk.enqueue_write(0, [image](NodeDisk::Stores& stores) { stores.images.close_image(image); });
}

void Node::report_event(const replication::Event& event) {
  world_.write_trace(id_, "{} node={} value={} {}", to_string(event.kind), event.node, event.value, event.description);
  if (event.kind == replication::EventKind::kMessageRejected) {
    world_.report_finding(Finding::kAssertion, "node {} rejects a message: {}", id_, event.description);
  }
  if (event.kind == replication::EventKind::kVerified) {
    process_->verification_time = world_.get_time();
    process_->repeated_request_time = -kForever;
    process_->sample_time = -kForever;  // Suspect entries go without a change of the digest.
    if (!take_table_sample(process_->table).has_foreign_entry) process_->damaged_sessions.reset();
  } else if (event.kind == replication::EventKind::kSnapshotStarted ||
             event.kind == replication::EventKind::kDiverged) {
    process_->verification_time = kForever;
  }
  world_.notify_observers(&Observer::on_event, *this, event);
}

void Node::complete_request(replication::RequestId request, const replication::RequestResult& result) {
  auto entry = process_->requests.extract(request);
  SEAWALL_ASSERT(!entry.empty());
  world_.write_trace(id_, "completes request {} with outcome {}: {}", request, static_cast<int>(result.outcome),
                     result.message);
  world_.schedule_call(0ms, [handler = std::move(entry.mapped()), result] { handler(result); });
}

}  // namespace seawall::simulation

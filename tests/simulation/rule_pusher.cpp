#include "tests/simulation/rule_pusher.h"

namespace seawall::simulation {

void RulePusher::start_random_pushes() {
  world_.schedule_call(random_.draw_between(1ms, 2 * world_.scenario.rule_push_interval), [this] {
    if (has_final_push_started_) return;
    push_rules(false);
    if (random_.draw_percent(15)) push_rules(false);
    start_random_pushes();
  });
}

void RulePusher::start_final_push() {
  has_final_push_started_ = true;
  push_rules(true);
}

void RulePusher::push_rules(bool is_final) {
  Node& node = world_.nodes[random_.draw_index(world_.nodes.size())];
  // An operator takes the next number after the one that the node shows, so lost versions are used again.
  const uint64_t shown_version = node.is_alive() ? node.get_status().stored_rule_version : 0;
  const bool is_stale = !is_final && random_.draw_percent(10);
  replication::RulePush push{.version = std::max<uint64_t>(2, shown_version + (is_stale ? 0 : 1))};
  if (!is_final && random_.draw_percent(20)) push.expected_version = shown_version;

  RuleContent content{.serial = world_.scenario.get_first_serial() + ++push_count_,
                      .is_valid = is_final || random_.draw_percent(92) ? 1U : 0U,
                      .timeouts = world_.scenario.timeouts};
  if (world_.scenario.changes_timeouts) {
    for (Duration& timeout : content.timeouts) timeout = random_.draw_one<Duration>({3s, 4s, 8s});
  }
  push.content = content.encode();
  world_.write_trace(node.get_id(), "gets push {} as rule version {}, valid={} timeouts={},{}", content.serial,
                     push.version, content.is_valid, to_milliseconds(content.timeouts[0]),
                     to_milliseconds(content.timeouts[1]));
  checker_.record_push(push.version, content);

  node.send_request([push](auto& replica, auto id, Instant now) { replica.push_rules(id, push, now); },
                    [this, version = push.version, content, is_final](const replication::RequestResult& result) {
                      checker_.record_result(version, content, result.outcome);
                      if (!is_final) return;
                      has_final_push_succeeded_ = result.outcome == replication::RequestOutcome::kSucceeded;
                      if (!has_final_push_succeeded_) world_.schedule_call(100ms, [this] { push_rules(true); });
                    });
}

}  // namespace seawall::simulation

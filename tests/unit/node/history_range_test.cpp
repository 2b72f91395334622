#include <gtest/gtest.h>

#include "storage/history_query.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(HistoryRange, RangeContainsALastPacketAtACutOffFilter) {
  constexpr NodeId kFilter = 3;
  constexpr auto kIdleTimeout = 20s;
  for (const bool is_cut_off : {false, true}) {
    TestCluster cluster{3, 3};
    cluster.limits.timeouts.fill(kIdleTimeout);
    cluster.start_all();
    TestNode& tracker = cluster.get_node(0);
    TestNode& filter = cluster.get_node(kFilter);
    storage::HistoryBlock block{.timeouts = {kIdleTimeout / kTickDuration}};
    storage::HistoryQuery query({}, block.time, block.time + 1h);
    tracker.event_listener = [&](const Event& event) {
      storage::HistoryBlock event_block{block.time, tracker.table.get_clock(), block.timeouts};
      event_block.events.push_back({block.time, std::string(to_string(event.kind)), event.description});
      query.add_block(event_block);
    };
    const auto record_history = [&](int second_count) {
      for (int second = 0; second < second_count; ++second) {
        cluster.run_for(1s);
        block.time += 1s;
        block.clock = tracker.table.get_clock();
        query.add_block(block);
      }
    };
    const SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(2)}, {.proof = ProofLevel::kStrong}};
    tracker.replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
    record_history(16);  // Once the first extension has ended, a packet needs a refresh.

    for (const auto& [id, node] : cluster.nodes) {
      if (is_cut_off && id != kFilter) cluster.cut_link(id, kFilter);
    }
    SessionHit hit;
    filter.table.observe({&entry.key, 1}, filter.lease.get_observer_mode(cluster.now), {&hit, 1});
    const auto packet_time = block.time;
    record_history(15);
    cluster.cut_links.clear();
    record_history(2);

    query.add_live_session(tracker.table.find(entry.key).value().entry);
    const auto range_start = query.take_records().at(0).last_activity_min.value();
    EXPECT_LE(range_start, packet_time) << is_cut_off;
  }
}

}  // namespace
}  // namespace seawall::replication

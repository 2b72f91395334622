#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "io/clock.h"
#include "lab/agent/agent_links.h"
#include "lab/traffic/model/pacing.h"
#include "lab/traffic/model/validation.h"
#include "lab/traffic/packets/attack_plan.h"
#include "lab/traffic/results/statistics.h"
#include "lab/traffic/router/router.h"
#include "lab/traffic/site/server_capacity.h"
#include "lab/traffic/site/server_load.h"

namespace seawall::lab {

/// A recorded packet that a filter forwarded, on its way to the thread that has the record.
struct Arrival {
  uint64_t sequence = 0;
  Instant time;
  uint32_t content_hash = 0;
};

struct SessionChallenge {
  SessionId session;
  uint32_t acknowledgement = 0;
};

struct Deliveries {
  std::vector<Arrival> arrivals;
  std::vector<SessionChallenge> challenges;
};

/// All that one lab thread shares with others. The mutex is taken once per batch, never per packet.
struct alignas(64) ShardExchange {
  explicit ShardExchange(const std::vector<AttackPhase>& attacks) {
    for (const AttackPhase& attack : attacks) attack_arrivals.emplace_back(2 * attack.servers.count);
  }

  std::mutex mutex;
  Deliveries inbox;
  Statistics statistics;
  /// Every packet that reached the thread's socket before this time has been counted or put in an inbox.
  std::atomic<Instant> received_until{};
  std::atomic<bool> is_finished{false};  ///< Every record has been evaluated.
  /// The attack packets that reached the servers: by phase, then for the IPv4 and the IPv6 address of each of its
  /// servers. Only the thread itself writes them.
  std::vector<std::vector<std::atomic<uint64_t>>> attack_arrivals;
  std::atomic<uint64_t> new_flow_arrivals{0};  ///< Those that began a flow at an open port.
};

enum class Stage : uint8_t { kWaiting, kRamp, kTimeline, kFinishing };

/// The state that the lab's threads have in common.
struct Site {
  Site(TrafficSettings traffic_settings, ClusterConfig cluster_config)
      : settings(prepare_settings(std::move(traffic_settings))), cluster(std::move(cluster_config)) {
    while (exchanges.size() < settings.thread_count) exchanges.emplace_back(settings.attacks);
    if (settings.agent_port != 0) agents.emplace(settings, cluster, checker, router);
  }

  Instant get_received_until() const {
    Instant time = kNever;
    for (const ShardExchange& exchange : exchanges) time = std::min(time, exchange.received_until.load());
    return time;
  }

  const TrafficSettings settings;
  const ClusterConfig cluster;
  const FlowSpace flows{settings};
  const AttackPlan attacks{settings, flows};
  const TagCodec tags{settings.seed};
  ServerCapacity servers{settings.population};
  ServerLoad server_load{settings, attacks, cluster};
  Checker checker{cluster, settings.checker.site_limits, read_clock};
  Router router{settings, cluster, checker};
  std::optional<AgentLinks> agents;
  std::deque<ShardExchange> exchanges;
  std::vector<BurstPool> burst_pools{settings.attacks.size()};  ///< By attack phase.
  std::atomic<Stage> stage{Stage::kWaiting};
  std::atomic<Instant> timeline_begin{kNever};
};

/// What the parts of one lab thread (a shard) have in common, and the time of the current batch.
struct ShardContext {
  ShardContext(Site& shared_site, unsigned shard_index)
      : site(shared_site), settings(site.settings), index(shard_index), random(settings.seed << 8 | index) {
    statistics.classes.resize(settings.population.classes.size());
    statistics.impaired_copy_counts.resize(settings.mirror.impairments.size());
  }

  /// Returns this thread's part, in this batch, of a site-wide rate.
  double get_share(double per_second) const { return per_second * to_seconds(step) / settings.thread_count; }
  /// Returns this thread's part of a site-wide count.
  uint64_t divide_count(uint64_t count) const { return (count + index) / settings.thread_count; }
  /// Returns for how much of this batch `schedule` is active.
  Duration get_active_step(const Schedule& schedule) const {
    return schedule.get_active_time(time) - schedule.get_active_time(time - step);
  }
  /// Returns this thread's part, in this batch, of the sessions that the timed events of `kind` add or remove.
  double get_event_share(PopulationEventKind kind, size_t class_index) const {
    double share = 0;
    for (const PopulationEvent& event : settings.population.events) {
      if (event.kind != kind || event.class_index != class_index) continue;
      const Duration duration = std::max(event.duration, settings.batch_interval);
      share += static_cast<double>(event.session_count) * to_seconds(get_active_step({event.start, duration})) /
               to_seconds(duration);
    }
    return share / settings.thread_count;
  }
  void count(Counter counter, uint64_t amount = 1) { statistics.counters[counter] += amount; }
  NodeId select_tracker(const Flow& flow, Direction direction) const {
    const bool is_split = settings.mirror.splits_directions && direction == Direction::kOutbound;
    return routes->select_tracker(flow.server, flow.secret >> (is_split ? 24 : 8));
  }
  NodeId draw_used_filter() {
    return routes->filters.empty() ? kNoRoute : routes->filters[random.draw_below(routes->filters.size())];
  }

  Site& site;
  const TrafficSettings& settings;
  const unsigned index;
  Random random;
  Statistics statistics;

  Instant now;              ///< Read before anything of this batch is sent.
  Timestamp timestamp = 0;  ///< The same time.
  Duration step{};          ///< The simulated time that this batch covers.
  Duration time{-1};        ///< On the timeline, at the end of the step; negative during the ramp.
  bool is_timeline = false;
  std::shared_ptr<const History> history;
  std::shared_ptr<const Routes> routes;
};

}  // namespace seawall::lab

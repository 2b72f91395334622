#include "lab/traffic/shard.h"

#include <thread>

namespace seawall::lab {
namespace {

constexpr Duration kPublicationInterval = std::chrono::milliseconds(50);

/// Returns a time whose packets fit into any node's queue. A light load can then keep its rate on a busy machine, where
/// the thread runs only once per time slice.
Duration compute_light_step(const TrafficSettings& settings) {
  constexpr double kPacketCountMax = 4096;
  constexpr double kSecondsMax = 0.025;
  double packets_per_second = 1;
  for (const AttackPhase& attack : settings.attacks) packets_per_second += attack.packets_per_second;
  for (const SessionClass& entry : settings.population.classes) {
    packets_per_second += static_cast<double>(entry.session_count + 1) * entry.inbound.packets_per_second;
  }
  return Duration(static_cast<int64_t>(1e9 * std::min(kPacketCountMax / packets_per_second, kSecondsMax)));
}

Duration read_thread_cpu_time() {
  timespec value{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &value);
  return std::chrono::seconds(value.tv_sec) + std::chrono::nanoseconds(value.tv_nsec);
}

}  // namespace

Shard::Shard(Site& site, unsigned index, std::unique_ptr<DatagramPort> next_hop_port)
    : context_(site, index),
      pacer_(site.settings.batch_interval, compute_light_step(site.settings)),
      receiver_(context_, attacker_, std::move(next_hop_port)) {
  context_.now = read_clock();
  publish_statistics();
}

void Shard::run(const std::stop_token& stop) {
  uplink_.connect_to_nodes();
  while (!stop.stop_requested()) {
    run_batch();
    const Instant batch_end = get_next_batch_time();
    while (read_clock() < batch_end && attacker_.try_send_pooled_burst()) {
    }
    std::this_thread::sleep_for(batch_end - read_clock());
  }
  publish_statistics();
}

Instant Shard::get_next_batch_time() const {
  const Duration interval = context_.settings.batch_interval;
  const Duration phase = interval * context_.index / context_.settings.thread_count;
  return context_.now + interval - (context_.now.time_since_epoch() - phase) % interval;
}

void Shard::run_batch() {
  const Stage stage = context_.site.stage;
  begin_batch(stage);
  mirror_.begin_batch();
  interleaver_.begin_batch();
  receiver_.receive_packets();
  accountant_.handle_deliveries();
  const bool is_sending = stage == Stage::kRamp || stage == Stage::kTimeline;
  // At a random position among the bursts, the players' packets meet the same queues as the flood.
  const double leading_fraction = context_.settings.sends_players_last ? 1 : to_fraction(context_.random.draw());
  if (is_sending) {
    joins_.send_packets();
    meter_.send_probes();
    departures_.send_packets();
    prober_.send_probes();
    streams_.send_packets();
    accountant_.resend_lost_packets();
    attacker_.send_packets();
    attacker_.send_bursts(leading_fraction);
  }
  if (stage == Stage::kFinishing) meter_.finish_samples();
  interleaver_.finish_batch();
  uplink_.flush_batches();
  joins_.finish_batch();
  if (is_sending) attacker_.send_bursts(1 - leading_fraction);
  accountant_.retire_records();
  if (stage == Stage::kFinishing && !uplink_.has_records()) context_.site.exchanges[context_.index].is_finished = true;
  if (context_.now >= next_publication_) publish_statistics();
}

void Shard::begin_batch(Stage stage) {
  Site& site = context_.site;
  // The routes come first: the history is updated before them, so it then explains them.
  site.router.refresh_snapshot(context_.routes);
  site.checker.refresh_snapshot(context_.history);
  const Instant previous = std::exchange(context_.now, read_clock());
  context_.timestamp = context_.history->to_timestamp(context_.now);
  const Duration due_time = pacer_.get_backlog() + (context_.now - previous);
  context_.step = pacer_.take_step(context_.now - previous);
  if (stage != Stage::kTimeline) return;
  if (!std::exchange(context_.is_timeline, true)) context_.statistics.setup_counters = context_.statistics.counters;
  context_.time = context_.now - pacer_.get_backlog() - site.timeline_begin.load();
  context_.count(Counter::kPacedNanoseconds, context_.step.count());
  if (const Duration skipped_time = due_time - context_.step - pacer_.get_backlog(); skipped_time > Duration::zero()) {
    context_.statistics.skipped_times[context_.time / std::chrono::seconds(1)] += skipped_time;
  }
}

void Shard::publish_statistics() {
  next_publication_ = context_.now + kPublicationInterval;
  receiver_.check_socket_drops();
  context_.statistics.cpu_time = read_thread_cpu_time();
  ShardExchange& exchange = context_.site.exchanges[context_.index];
  const std::scoped_lock lock(exchange.mutex);
  exchange.statistics = context_.statistics;
}

}  // namespace seawall::lab

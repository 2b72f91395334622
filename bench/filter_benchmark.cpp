// The filter's own cost per packet at 25 million sessions, without sockets. Packets are built outside the timed part,
// and every verdict is checked.
#include <benchmark/benchmark.h>

#include "attacks/report_builder.h"
#include "bench/session_count.h"
#include "bench/site.h"
#include "filter/sampling/sampler.h"
#include "io/clock.h"

namespace seawall::bench {
namespace {

using filter::Reason;
using filter::Sampler;
using filter::SamplerOptions;

const uint32_t kBatchCount = std::min(2500U, kSessionCount / 800);
constexpr size_t kBatchSize = filter::Filter::kBatchSizeMax;
constexpr Duration kBatchInterval = kBatchSize * Duration(100);  // The simulated load is 10 million packets per second.

Site& get_site() {
  static Site site(kSessionCount, kSessionCount);
  return site;
}

double to_nanoseconds_per_packet(Duration elapsed, const benchmark::State& state) {
  return static_cast<double>(elapsed.count()) / kBatchSize / static_cast<double>(state.iterations());
}

void classify_packets(benchmark::State& state, const Workload& workload, const SamplerOptions* sampling = nullptr,
                      bool is_overloaded = false) {
  Site& site = get_site();
  static filter::BatchContext context{Instant{std::chrono::hours(1)}, &site.rules, ObserverMode{}, kFilterCount};
  context.overload_level = is_overloaded ? filter::OverloadLevel::kModerate : filter::OverloadLevel::kNone;
  std::mt19937_64 random(std::random_device{}());
  const auto filter = std::make_unique<filter::Filter>(site.state);
  filter->enable_shedding();
  Sampler sampler(sampling == nullptr ? SamplerOptions{} : *sampling, context.now);
  Bytes payload(40);
  std::array<std::array<uint8_t, 128>, kBatchSize> buffers{};
  std::array<ByteView, kBatchSize> datagrams;
  std::array<bool, kBatchSize> is_player{};
  Duration elapsed{};
  Duration sampling_elapsed{};
  attacks::TrafficSampler traffic_sampler;
  Duration accounting_elapsed{};
  Instant next_answer_time;
  uint64_t batch_number = random() / 2;
  for (auto _ : state) {
    if (workload.is_retrying) {
      constexpr uint64_t kLag = std::chrono::milliseconds(200) / kBatchInterval;
      ++batch_number;
      random.seed(batch_number / 2 + batch_number % 2 * kLag);
    }
    for (size_t index = 0; index < kBatchSize; ++index) {
      is_player[index] = random() % 100 < workload.player_percent;
      PacketSpec spec =
          is_player[index] ? make_player_packet(random, kSessionCount, workload) : make_attack_packet(random, workload);
      store_big_endian_32(payload.data(), random());
      spec.payload = payload;
      spec.has_transport_checksum = false;
      datagrams[index] = {buffers[index].data(), write_datagram(spec, {}, buffers[index])};
    }
    context.now += kBatchInterval;
    site.answer_challenge(context.now, next_answer_time);
    if (context.now.time_since_epoch() % Sampler::kInterval < kBatchInterval) sampler.take_samples();

    const Instant start = read_clock();
    const std::span<const filter::Verdict> verdicts = filter->classify_batch(datagrams, context);
    const Instant accounting_start = read_clock();
    traffic_sampler.sample_batch(datagrams, verdicts, context.rules, context.now);
    accounting_elapsed += read_clock() - accounting_start;
    if (sampling != nullptr) {
      const Instant sampling_start = read_clock();
      sampler.sample_batch(*filter, datagrams, verdicts, context, random());
      sampling_elapsed += read_clock() - sampling_start;
    }
    for (const size_t index : filter->get_challenged_indexes()) {
      filter->rewrite_as_challenge(buffers[index]);
    }
    elapsed += read_clock() - start;

    std::array<bool, kBatchSize> is_established{};
    for (size_t index = 0; index < kBatchSize; ++index) {
      is_established[index] = verdicts[index].reason == Reason::kEstablished;
    }
    if (is_established != is_player) state.SkipWithError("wrong verdict");
  }
  state.counters["ns_per_packet"] = to_nanoseconds_per_packet(elapsed, state);
  // The worker's part of attack accounting, which is included above, and the report that an admin thread builds each
  // second.
  state.counters["accounting_ns"] = to_nanoseconds_per_packet(accounting_elapsed, state);
  const Instant report_start = read_clock();
  benchmark::DoNotOptimize(build_traffic_report(std::array{traffic_sampler.read_window(context.now)}, site.rules));
  state.counters["attack_report_ms"] = std::chrono::duration<double, std::milli>(read_clock() - report_start).count();
  if (sampling != nullptr) state.counters["sampling_ns"] = to_nanoseconds_per_packet(sampling_elapsed, state);
}

/// The floor of this machine at this moment: the session look-up of a player's IPv4 packet and nothing else.
void look_up_only(benchmark::State& state) {
  Site& site = get_site();
  std::mt19937_64 random(std::random_device{}());
  std::array<SessionKey, kBatchSize> keys;
  std::array<SessionHit, kBatchSize> hits;
  Duration elapsed{};
  for (auto _ : state) {
    for (SessionKey& key : keys) key = make_session_key(random() % (kSessionCount / 5) * 5 + 1);
    const Instant start = read_clock();
    site.table.observe(keys, {}, hits);
    elapsed += read_clock() - start;
  }
  state.counters["ns_per_packet"] = to_nanoseconds_per_packet(elapsed, state);
}
BENCHMARK(look_up_only)->Iterations(kBatchCount);

#define FILTER_BENCHMARK(name, ...) BENCHMARK_CAPTURE(classify_packets, name, __VA_ARGS__)->Iterations(kBatchCount)

const SamplerOptions kTop{.samples_per_second = 4000};
const SamplerOptions kOneAddress{.prefix = Prefix{Address::from_ipv4(1), 32}};
const SamplerOptions kCoverage{.samples_per_second = 20'000, .is_by_flow = true};

FILTER_BENCHMARK(players_ipv4, Workload{.player_percent = 100, .ipv6_percent = 0});
FILTER_BENCHMARK(players_ipv6, Workload{.player_percent = 100, .ipv6_percent = 100});
FILTER_BENCHMARK(udp_flood_ipv4, Workload{.attack = Attack::kUdp, .ipv6_percent = 0});
FILTER_BENCHMARK(udp_flood_ipv6, Workload{.attack = Attack::kUdp, .ipv6_percent = 100});
FILTER_BENCHMARK(udp_flood_one_server, Workload{.attack = Attack::kUdp, .ipv6_percent = 0, .target_count = 1});
FILTER_BENCHMARK(udp_flood_all_servers, Workload{0, Attack::kUdp, 0, kServerCount});
BENCHMARK_CAPTURE(classify_packets, udp_flood_retrying,
                  Workload{.attack = Attack::kUdp, .ipv6_percent = 0, .is_retrying = true})
    ->Iterations(int64_t{8} * kBatchCount);
FILTER_BENCHMARK(syn_flood_ipv4, Workload{.attack = Attack::kSyn, .ipv6_percent = 0});
FILTER_BENCHMARK(reflection_ipv4, Workload{.attack = Attack::kReflection, .ipv6_percent = 0});
FILTER_BENCHMARK(closed_port_ipv4, Workload{.attack = Attack::kClosedPort, .ipv6_percent = 0});
FILTER_BENCHMARK(flood_heavy, Workload{.player_percent = 10});
FILTER_BENCHMARK(novagrid, Workload{.player_percent = 10, .attack = Attack::kNovagrid});
FILTER_BENCHMARK(player_heavy, Workload{.player_percent = 90});
FILTER_BENCHMARK(overloaded_udp_flood_ipv4, Workload{.attack = Attack::kUdp, .ipv6_percent = 0}, nullptr, true);
FILTER_BENCHMARK(overloaded_udp_flood_all_servers, Workload{0, Attack::kUdp, 0, kServerCount}, nullptr, true);
FILTER_BENCHMARK(overloaded_syn_flood_ipv4, Workload{.attack = Attack::kSyn, .ipv6_percent = 0}, nullptr, true);
FILTER_BENCHMARK(overloaded_reflection_ipv4, Workload{.attack = Attack::kReflection, .ipv6_percent = 0}, nullptr, true);
FILTER_BENCHMARK(overloaded_novagrid, Workload{.player_percent = 10, .attack = Attack::kNovagrid}, nullptr, true);
FILTER_BENCHMARK(sampled_for_top, Workload{.player_percent = 10}, &kTop);
FILTER_BENCHMARK(sampled_for_one_address, Workload{.player_percent = 10}, &kOneAddress);
FILTER_BENCHMARK(sampled_for_coverage, Workload{.player_percent = 10}, &kCoverage);

}  // namespace
}  // namespace seawall::bench

// The filter's own cost per fragment, without sockets. Packets are built outside the timed part.
#include <benchmark/benchmark.h>

#include "bench/site.h"
#include "filter/filter.h"
#include "io/clock.h"

namespace seawall::bench {
namespace {

constexpr uint32_t kSessionCount = 1'000'000;
constexpr size_t kBatchSize = filter::Filter::kBatchSizeMax;
constexpr Duration kBatchInterval = kBatchSize * Duration(1000);  // The simulated load is 1 million per second.

/// Players send datagrams of two fragments. A flood sends only the second.
void classify_fragments(benchmark::State& state, bool is_flood) {
  static Site site(kSessionCount, kSessionCount);
  static filter::BatchContext context{Instant{std::chrono::hours(1)}, &site.rules, ObserverMode{}, kFilterCount};
  const auto filter = std::make_unique<filter::Filter>(site.state);
  std::mt19937_64 random(std::random_device{}());
  const Bytes payload(state.range(0));
  std::array<Bytes, kBatchSize> buffers;
  std::array<ByteView, kBatchSize> datagrams;
  Duration elapsed{};
  for (auto _ : state) {
    PacketSpec spec;
    for (size_t index = 0; index < kBatchSize; ++index) {
      const bool is_first = !is_flood && index % 2 == 0;
      if (is_flood) spec = make_attack_packet(random, {.attack = Attack::kUdp});
      if (is_first) spec = make_player_packet(random, kSessionCount, {.player_percent = 100});
      spec.identification = index / 2;
      spec.has_more_fragments = is_first;
      spec.fragment_offset = is_first ? 0 : payload.size();
      spec.payload = ByteView(payload).subspan(packet_detail::get_transport_header_size(spec));
      spec.has_transport_checksum = false;
      datagrams[index] = buffers[index] = build_datagram(spec);
    }
    context.now += kBatchInterval;

    const Instant start = read_clock();
    const auto verdicts = filter->classify_batch(datagrams, context);
    const size_t forwarded_count = std::ranges::count_if(verdicts, &filter::Verdict::is_forwarded);
    std::vector<filter::FragmentGroup> groups;
    site.state.fragment_buffer.sweep_datagrams(context.now, kFilterCount, groups);
    filter->classify_fragment_groups(groups, context);
    filter->free_fragments();
    elapsed += read_clock() - start;
    if (forwarded_count != (is_flood ? 0 : kBatchSize)) state.SkipWithError("wrong verdict");
  }
  state.counters["ns_per_fragment"] =
      static_cast<double>(elapsed.count()) / kBatchSize / static_cast<double>(state.iterations());
}

// The argument is the size of each fragment's data.
BENCHMARK_CAPTURE(classify_fragments, players, false)->Arg(64)->Arg(1232)->Iterations(5000);
BENCHMARK_CAPTURE(classify_fragments, flood, true)->Arg(64)->Arg(1232)->Iterations(5000);

}  // namespace
}  // namespace seawall::bench

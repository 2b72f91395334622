// The filter's own CPU time per packet for each stateless attack kind of the lab, without sockets: 5 million packets
// per simulated second from random sources, at 4,096 servers. Packets are built outside the timed part.
#include <benchmark/benchmark.h>

#include "bench/session_count.h"
#include "bench/site.h"
#include "filter/filter.h"
#include "io/clock.h"

namespace seawall::bench {
namespace {

using filter::OverloadLevel;
using filter::Reason;

enum class FloodKind : uint8_t { kUdp, kSyn, kAck, kSynAck, kReset, kReflection, kFragment, kMalformed };

constexpr uint32_t kTargetCount = 4096;
constexpr size_t kBatchSize = filter::Filter::kBatchSizeMax;
constexpr Duration kBatchInterval = kBatchSize * Duration(200);
/// The budgets' bursts are spent and the first fragments have expired after this many batches.
constexpr int64_t kWarmUpBatchCount = std::chrono::milliseconds(2500) / kBatchInterval;
constexpr int64_t kBatchCount = std::chrono::seconds(2) / kBatchInterval;

size_t write_flood_packet(FloodKind kind, std::mt19937_64& random, std::span<uint8_t> output) {
  const uint64_t bits = random();
  const uint64_t variant = random();
  const bool is_tcp =
      (kind >= FloodKind::kSyn && kind <= FloodKind::kReset) || (kind == FloodKind::kMalformed && (variant & 4) != 0);
  constexpr std::array<uint8_t, 8> kTcpFlags{0, kTcpSyn, kTcpAck, kTcpSyn | kTcpAck, kTcpRst, 0, 0, kTcpAck};
  PacketSpec spec{make_remote_address(bits, false),
                  get_server_address(bits % kTargetCount, false),
                  is_tcp ? kProtocolTcp : kProtocolUdp,
                  static_cast<uint16_t>(kind == FloodKind::kReflection ? 123 : (variant >> 8 & ~1024U) | 2048),
                  kGamePort,
                  kTcpFlags.at(static_cast<size_t>(kind))};
  if (!is_tcp) spec.payload = {reinterpret_cast<const uint8_t*>(&bits), sizeof(bits)};
  spec.has_transport_checksum = false;
  const size_t size = write_datagram(spec, {}, output);
  uint8_t* const ip_header = &output[kDatagramIpOffset];
  if (kind == FloodKind::kFragment) {
    store_big_endian_16(ip_header + 4, static_cast<uint16_t>(variant >> 32));
    store_big_endian_16(ip_header + 6, variant % 2 == 0 ? 0x2000 : 185);
  } else if (kind == FloodKind::kMalformed) {
    if (variant % 4 < 2) ip_header[0] = variant % 4 == 0 ? 0x43 : 0x55;
    if (variant % 4 == 2) store_big_endian_16(ip_header + 2, 9000);
    if (variant % 4 == 3) ip_header[kIpv4HeaderSize + (is_tcp ? 12 : 5)] = 4;
  }
  return size;
}

void classify_flood(benchmark::State& state, FloodKind kind) {
  static Site site(kSessionCount, kSessionCount);
  static filter::BatchContext context{Instant{std::chrono::hours(1)}, &site.rules, ObserverMode{}, kFilterCount};
  context.now += std::chrono::minutes(1);
  context.overload_level = static_cast<OverloadLevel>(state.range(0));
  std::mt19937_64 random(std::random_device{}());
  const auto filter = std::make_unique<filter::Filter>(site.state);
  filter->enable_shedding();
  std::vector<std::array<uint8_t, 64>> buffers(kBatchSize);
  std::array<ByteView, kBatchSize> datagrams;
  std::vector<filter::FragmentGroup> groups;
  const auto time_batch = [&] {
    for (size_t index = 0; index < kBatchSize; ++index) {
      datagrams[index] = {buffers[index].data(), write_flood_packet(kind, random, buffers[index])};
    }
    context.now += kBatchInterval;
    const Duration start = read_thread_cpu_time();
    const std::span<const filter::Verdict> verdicts = filter->classify_batch(datagrams, context);
    const bool has_session = std::ranges::count(verdicts, Reason::kEstablished, &filter::Verdict::reason) != 0;
    const bool is_invalid_forwarded = kind >= FloodKind::kReflection && !filter->get_forwarded_indexes().empty();
    if (has_session || is_invalid_forwarded) state.SkipWithError("wrong verdict");
    for (const size_t index : filter->get_challenged_indexes()) filter->rewrite_as_challenge(buffers[index]);
    site.state.fragment_buffer.sweep_datagrams(context.now, kFilterCount, groups);
    if (!groups.empty()) filter->classify_fragment_groups(groups, context);
    groups.clear();
    filter->free_fragments();
    site.state.fragment_buffer.take_queued_notices();
    return read_thread_cpu_time() - start;
  };
  for (int64_t index = 0; index < kWarmUpBatchCount; ++index) time_batch();
  Duration elapsed{};
  for (auto _ : state) elapsed += time_batch();
  state.counters["ns_per_packet"] = static_cast<double>(elapsed.count()) / kBatchSize / kBatchCount;
}

#define FLOOD_BENCHMARK(name, kind)                         \
  BENCHMARK_CAPTURE(classify_flood, name, kind)             \
      ->ArgName("overload_level")                           \
      ->Arg(static_cast<int64_t>(OverloadLevel::kNone))     \
      ->Arg(static_cast<int64_t>(OverloadLevel::kModerate)) \
      ->Iterations(kBatchCount)

FLOOD_BENCHMARK(udp, FloodKind::kUdp);
FLOOD_BENCHMARK(syn, FloodKind::kSyn);
FLOOD_BENCHMARK(ack, FloodKind::kAck);
FLOOD_BENCHMARK(syn_ack, FloodKind::kSynAck);
FLOOD_BENCHMARK(reset, FloodKind::kReset);
FLOOD_BENCHMARK(reflection, FloodKind::kReflection);
FLOOD_BENCHMARK(fragment, FloodKind::kFragment);
FLOOD_BENCHMARK(malformed, FloodKind::kMalformed);

}  // namespace
}  // namespace seawall::bench

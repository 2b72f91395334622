// The tracker's own cost per mirrored packet at 25 million sessions, without sockets.
#include <benchmark/benchmark.h>

#include "bench/session_count.h"
#include "packet/builder.h"
#include "rules/formats/parser.h"
#include "tracker/confirmer.h"
#include "tracker/mirror_intake.h"
#include "tracker/summary_cipher.h"
#include "tracker/summary_router.h"

namespace seawall::tracker {
namespace {

using bench::kSessionCount;

constexpr size_t kBatchSize = MirrorIntake::kBatchSizeMax;
constexpr size_t kSourceOffset = kDatagramIpOffset + 12;

enum class Traffic { kSessions, kSynFlood, kUdpFlood, kAnsweredUdpFlood, kTcpHandshakes };

SessionKey make_key(uint32_t index) {
  return {Address::from_ipv4(0x2000'0000 + index), Address::from_ipv4(0x0a00'0000 + index % 45'000), 50000, 27015};
}

SessionTable& get_full_table() {
  static SessionTable table({.max_sessions = kSessionCount});
  std::vector<SessionEntry> entries;
  for (auto index = static_cast<uint32_t>(table.get_counts().total); index < kSessionCount; ++index) {
    entries.push_back({make_key(index), {Tick{100}, ProofLevel::kWeak}});
    if (entries.size() == 1000) table.merge(std::exchange(entries, {}), true);
  }
  return table;
}

bool is_two_way(Traffic traffic) { return traffic != Traffic::kSynFlood && traffic != Traffic::kUdpFlood; }

std::vector<Bytes> make_datagrams(Traffic traffic) {
  std::vector<Bytes> datagrams;
  for (size_t index = 0; index < kBatchSize; ++index) {
    const bool is_outbound = is_two_way(traffic) && index % 2 == 1;
    PacketSpec spec{make_key(0).remote, make_key(0).server, kProtocolUdp, 50000, 27015};
    if (is_outbound) std::swap(spec.source_port, spec.destination_port);
    if (traffic == Traffic::kSynFlood || traffic == Traffic::kTcpHandshakes) spec.protocol = kProtocolTcp;
    spec.tcp_flags = traffic == Traffic::kSynFlood ? kTcpSyn : kTcpAck | (is_outbound ? kTcpSyn : 0);
    spec.tcp_acknowledgement = 1;
    const Bytes payload(traffic == Traffic::kTcpHandshakes ? 0 : 60, static_cast<uint8_t>(index));
    spec.payload = payload;
    datagrams.push_back(build_datagram(spec));
  }
  return datagrams;
}

/// Gives the batch new flows. The two packets of a half-open flow are neighbours.
void rewrite_addresses(Traffic traffic, std::vector<Bytes>& datagrams, uint32_t& flow_number) {
  for (size_t index = 0; index < kBatchSize; ++index) {
    const size_t direction = is_two_way(traffic) ? index % 2 : 0;
    const bool is_session = traffic == Traffic::kSessions;
    if (is_session || direction == 0) ++flow_number;
    const SessionKey key =
        make_key(is_session ? flow_number * 2654435761U % kSessionCount : kSessionCount + flow_number);
    store_big_endian_32(&datagrams[index][kSourceOffset + 4 * direction], key.remote.to_ipv4());
    store_big_endian_32(&datagrams[index][kSourceOffset + 4 - 4 * direction], key.server.to_ipv4());
  }
}

/// One tracker of three. It also opens and processes the summaries that it seals, as it would those of its peers.
void measure_intake(benchmark::State& state, Traffic traffic) {
  const rules::RuleSet rules(rules::parse_rules(
      "version = 1\nprotected = [{prefix = '10.0.0.0/16', services = ['tcp/*', 'udp/*']}]", "rules"));
  const ClusterConfig cluster = make_loopback_cluster(3, 1, 20000);
  const AddressIndex address_index(1000, {}, true);
  Counters counters;
  MirrorIntake intake(get_full_table(), address_index, counters);
  Confirmer confirmer(ConfirmerOptions::for_worker(kSessionCount, 1, {}), get_full_table(), address_index, counters);
  confirmer.prefault_memory();
  SummaryRouter router({1}, cluster.nodes[0].summary_address);
  router.set_trackers(cluster, 0b111, Instant{});
  SummaryCipher cipher({}, cluster.nodes[0].summary_address);
  for (SummaryRouter::Outbox& outbox : router.get_outboxes()) outbox.destination = cluster.nodes[0].summary_address;

  std::vector<Bytes> datagrams = make_datagrams(traffic);
  const std::vector<ByteView> views(datagrams.begin(), datagrams.end());
  std::vector<Confirmation> confirmations;
  std::vector<FlowSummary> owned;
  Instant now{SummaryRouter::kHandoverDuration};
  const auto confirm_flows = [&] {
    confirmer.add_summaries(owned, rules, now, false, confirmations);
    owned.clear();
  };
  uint32_t flow_number = 0;
  for (uint64_t batch = 1; state.KeepRunningBatch(kBatchSize); ++batch, now += std::chrono::microseconds(25)) {
    rewrite_addresses(traffic, datagrams, flow_number);
    const auto summaries = intake.process_datagrams(views, &rules, {});
    router.route_summaries(summaries, now, owned);
    confirm_flows();
    if (batch % 40 != 0) continue;
    for (SummaryRouter::Outbox& outbox : router.get_outboxes()) {
      for (const ByteView datagram : cipher.seal_blocks(outbox.take_blocks(), outbox.destination, false, {})) {
        cipher.open_datagram(datagram, {}, owned);
        confirm_flows();
      }
    }
    confirmations.clear();
  }
  state.SetItemsProcessed(state.iterations());
  state.counters["hits"] = {static_cast<double>(counters[Counter::kSessionPackets]), benchmark::Counter::kIsRate};
  state.counters["proofs"] = {static_cast<double>(counters[Counter::kTcpProofs]), benchmark::Counter::kIsRate};
}

BENCHMARK_CAPTURE(measure_intake, sessions, Traffic::kSessions);
BENCHMARK_CAPTURE(measure_intake, syn_flood, Traffic::kSynFlood);
BENCHMARK_CAPTURE(measure_intake, udp_flood, Traffic::kUdpFlood);
BENCHMARK_CAPTURE(measure_intake, answered_udp_flood, Traffic::kAnsweredUdpFlood);
BENCHMARK_CAPTURE(measure_intake, tcp_handshakes, Traffic::kTcpHandshakes);

}  // namespace
}  // namespace seawall::tracker

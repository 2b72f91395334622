#include "bench/packet_rate/packet_loops.h"

#include "bench/packet_rate/mirror_loop.h"
#include "io/clock.h"
#include "node/workers/filter_worker.h"

namespace seawall::bench {
namespace {

/// A ready node whose state never changes. It has no replication thread.
class StaticWorkerHandle : public WorkerHandle {
 public:
  StaticWorkerHandle(Site& site, const Endpoint& next_hop, Channel& channel, std::stop_token stop)
      : site_(site),
        cluster_{.next_hop = next_hop, .routers = {{next_hop.address}, {kVethRouter.address}}},
        view_{.rules = &site.rules, .filters_in_use = kFilterCount, .has_quorum = true, .cluster = &cluster_},
        channel_(channel),
        stop_(std::move(stop)) {}

  size_t get_index() const override { return 0; }
  bool is_running() const override { return !stop_.stop_requested(); }
  size_t submit_sessions(std::span<const ConfirmedSession> /*sessions*/) override { return 0; }
  const BatchView& begin_batch(size_t packet_count) override {
    channel_.received_count.fetch_add(packet_count, std::memory_order_relaxed);
    view_.now = read_clock();
    site_.answer_challenge(view_.now, next_answer_time_);
    return view_;
  }

 private:
  Site& site_;
  Instant next_answer_time_;
  ClusterConfig cluster_;
  BatchView view_;
  Channel& channel_;
  std::stop_token stop_;
};

/// Reads the key at fixed offsets and validates nothing.
void read_key(const uint8_t* datagram, SessionKey& key) {
  const uint8_t* ip_header = datagram + kDatagramIpOffset;
  const bool is_ipv4 = ip_header[0] == 0x45;
  const uint8_t* ports = ip_header + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  key.remote = is_ipv4 ? Address::from_ipv4(load_big_endian_32(ip_header + 12)) : Address::load_ipv6(ip_header + 8);
  key.server = is_ipv4 ? Address::from_ipv4(load_big_endian_32(ip_header + 16)) : Address::load_ipv6(ip_header + 24);
  key.remote_port = load_big_endian_16(ports);
  key.server_port = load_big_endian_16(ports + 2);
  key.transport = Transport{ip_header[is_ipv4 ? 9 : 6]};
}

uint64_t run_roofline(Site& site, DatagramPort& port, WorkerHandle& handle) {
  constexpr size_t kDatagramCountMax = 1 << 14;
  std::vector<SessionKey> keys(kDatagramCountMax);
  std::vector<SessionHit> hits(kDatagramCountMax);
  std::vector<ByteView> output(kDatagramCountMax);
  std::vector<uint32_t> flow_hashes(kDatagramCountMax);
  const bool is_loopback = port.get_local_endpoint().address.is_loopback();
  uint64_t hit_count = 0;
  while (handle.is_running()) {
    const std::span<const Datagram> datagrams = port.receive(WorkerHandle::kReceiveTimeoutMax);
    const BatchView& view = handle.begin_batch(datagrams.size());
    SEAWALL_ASSERT(datagrams.size() <= kDatagramCountMax);
    for (size_t index = 0; index < datagrams.size(); ++index) read_key(datagrams[index].payload.data(), keys[index]);
    site.table.observe({keys.data(), datagrams.size()}, {}, {hits.data(), datagrams.size()});
    size_t output_size = 0;
    for (size_t index = 0; index < datagrams.size(); ++index) {
      output[output_size] = datagrams[index].payload;
      output_size += hits[index] ? 1 : 0;
    }
    // AF_XDP sends need flow hashes. Without them, loopback sends save the cost of keeping each flow in order.
    port.send_flows({output.data(), output_size}, {flow_hashes.data(), is_loopback ? 0 : output_size},
                    view.cluster->next_hop);
    hit_count += output_size;
  }
  return hit_count;
}

}  // namespace

uint64_t run_packet_loop(Loop loop, Site& site, std::unique_ptr<DatagramPort> port, const Endpoint& next_hop,
                         Channel& channel, const std::stop_token& stop) {
  StaticWorkerHandle handle(site, next_hop, channel, stop);
  if (loop == Loop::kRoofline) return run_roofline(site, *port, handle);
  if (loop == Loop::kMirror) return run_mirror_loop(site, std::move(port), next_hop.port, channel, handle);
  const filter::SamplerRegistry samplers;
  Wakeup soft_state_wakeup;
  FilterSoftStateQueues soft_state_queues{soft_state_wakeup};
  const auto worker = std::make_unique<FilterWorker>(site.state, samplers, soft_state_queues, std::move(port));
  if (loop != Loop::kShedding) worker->disable_shedding();
  worker->run(handle);
  // The next hop's ring on veth holds 256 packets, so it overflows whenever that core stalls.
  if (worker->get_send_failure_count() > (next_hop == kVethNextHop ? channel.received_count / 50 : 0)) {
    throw Error("{} sends failed", worker->get_send_failure_count());
  }
  const filter::VerdictCounters& counters = worker->get_filter().get_verdict_counters();
  if (counters.get_packet_count({filter::Reason::kSessionCap}) != 0) {
    throw Error("sessions exceeded the per-session rate cap; use more sessions");
  }
  return counters.get_packet_count({filter::Reason::kEstablished});
}

}  // namespace seawall::bench

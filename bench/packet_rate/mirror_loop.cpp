#include "bench/packet_rate/mirror_loop.h"

#include "io/datagram/datagram_udp.h"
#include "node/workers/tracker_worker.h"

namespace seawall::bench {
namespace {

/// Adds a cluster of trackers to another handle's view.
class TrackerHandle : public WorkerHandle {
 public:
  TrackerHandle(WorkerHandle& inner, size_t tracker_count, uint16_t summary_port)
      : inner_(inner), cluster_(*inner.begin_batch(0).cluster) {
    for (size_t id = 0; id < tracker_count; ++id) {
      cluster_.nodes.push_back({.id = static_cast<NodeId>(id),
                                .role = Role::kTracker,
                                .summary_address = {Address::from_ipv4(0x7f00'0101 + id), summary_port}});
    }
  }

  const ClusterConfig& get_cluster() const { return cluster_; }
  size_t get_index() const override { return 0; }
  bool is_running() const override { return inner_.is_running(); }
  size_t submit_sessions(std::span<const ConfirmedSession> sessions) override { return sessions.size(); }
  const BatchView& begin_batch(size_t packet_count) override {
    view_ = inner_.begin_batch(packet_count);
    view_.cluster = &cluster_;
    view_.usable_trackers.set();
    view_.health = Health::kReady;
    return view_;
  }

 private:
  WorkerHandle& inner_;
  ClusterConfig cluster_;
  BatchView view_;
};

}  // namespace

uint64_t run_mirror_loop(Site& site, std::unique_ptr<DatagramPort> mirror_port, uint16_t summary_port,
                         const Channel& channel, WorkerHandle& handle) {
  TrackerHandle tracker_handle(handle, channel.worker_count, summary_port);
  const Secrets secrets;
  TrackerSoftState soft_state(0, site.table);
  const auto worker = std::make_unique<TrackerWorker>(
      TrackerWorkerOptions{site.table, site.address_index, secrets, site.session_count}, soft_state.add_worker(),
      std::move(mirror_port),
      open_udp_port({tracker_handle.get_cluster().nodes[channel.worker_index].summary_address}));
  worker->run_until_stopped(tracker_handle);
  const uint64_t loss_count = worker->read_summary_drop_count() +
                              worker->get_counter(tracker::Counter::kSummaryDatagramsUnsent) +
                              worker->get_counter(tracker::Counter::kSummaryDatagramsRejected) +
                              worker->get_counter(tracker::Counter::kSummaryDatagramsReplayed);
  if (loss_count != 0) throw Error("{} datagrams of summaries were lost", loss_count);
  return worker->get_counter(tracker::Counter::kSessionPackets);
}

}  // namespace seawall::bench

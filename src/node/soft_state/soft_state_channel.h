#pragma once

#include <thread>

#include "filter/counters.h"
#include "io/peer/peer_network.h"
#include "node/soft_state/soft_state_handler.h"
#include "node/workers/packet_plane.h"
#include "node/workers/worker_pool.h"

namespace seawall {

/// Runs a node's SoftStateHandler. It has its own thread and its own peer connections, so it never delays the log, and
/// a flood on the packet port does not delay it.
class SoftStateChannel {
 public:
  SoftStateChannel(NodeId local_id, PeerNetwork& network, WorkerPool& workers, SoftStateHandler& handler);

  /// `on_health_change` is called on the channel's thread.
  void start_thread(std::function<void()> on_health_change);
  void stop_thread() { thread_ = {}; }

  /// Callable from any thread.
  std::vector<NamedValue> get_counters() const;

 private:
  void run_loop(const std::stop_token& stop_token);
  void wait_for_work(Duration timeout);
  void update_context(const WorkerState& state);
  void deliver_messages();
  void dispatch_message(NodeId source, const soft_state::Message& message);
  /// A filter whose replication thread hangs cannot notice that it is behind, so it withdraws if another can replace
  /// it. Its last lease cannot tell: the cause of the stall may have stopped every filter's thread.
  void search_replacement();
  void send_message(NodeId target, const soft_state::EncodedMessage& message);

  NodeId local_id_;
  PeerNetwork& network_;
  WorkerPool& workers_;
  SoftStateHandler& handler_;
  std::function<void()> on_health_change_;
  soft_state::Context context_;
  bool is_filter_ = false;
  uint32_t router_count_ = 0;
  Instant search_time_;
  filter::Counter sent_bytes_;
  filter::Counter received_bytes_;
  filter::Counter dropped_count_;
  std::jthread thread_;
};

}  // namespace seawall

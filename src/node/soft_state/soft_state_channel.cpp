#include "node/soft_state/soft_state_channel.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "io/thread/thread_priority.h"

namespace seawall {
namespace {

constexpr auto kChannel = PeerNetwork::Channel::kSoftState;
/// Holds all active flows of a tracker. Beyond it, a target is so slow that further hints would arrive too late.
constexpr size_t kQueuedBytesMax = size_t{48} << 20;
/// Lets hints collect into batches under load. A lone hint does not wait.
constexpr std::chrono::microseconds kIterationIntervalMin{500};
/// A streaming iteration costs about 25 us per other filter. These limit that to 20% of a core, or 5% beside a busy
/// worker. See journal/fixed-cost.md.
constexpr std::chrono::microseconds kIntervalPerFilter{125};
constexpr std::chrono::microseconds kBusyIntervalPerFilter{500};
/// A filter's messages grow with the number of filters while its packets shrink, so beyond this it always paces them.
constexpr size_t kUnpacedFilterCountMax = 16;
constexpr std::chrono::milliseconds kSearchInterval{20};
/// A filter offers to replace another only while it is this far from a stall of its own.
constexpr std::chrono::milliseconds kStallMargin{80};

}  // namespace

SoftStateChannel::SoftStateChannel(NodeId local_id, PeerNetwork& network, WorkerPool& workers,
                                   SoftStateHandler& handler)
    : local_id_(local_id),
      network_(network),
      workers_(workers),
      handler_(handler),
      context_{.send_encoded = std::bind_front(&SoftStateChannel::send_message, this)} {
  workers_.set_loading_hints(handler_.is_loading());
}

void SoftStateChannel::start_thread(std::function<void()> on_health_change) {
  on_health_change_ = std::move(on_health_change);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

void SoftStateChannel::run_loop(const std::stop_token& stop_token) {
  configure_thread("soft-state", ThreadPriority::kPacket);
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<const WorkerState> state = workers_.get_state();
    update_context(*state);
    deliver_messages();
    search_replacement();
    const Duration timeout = handler_.send_pending(context_);
    network_.flush_messages(kChannel);
    if (handler_.is_loading() != workers_.is_loading_hints()) {
      workers_.set_loading_hints(handler_.is_loading());
      on_health_change_();
    }
    wait_for_work(timeout);
  }
}

void SoftStateChannel::wait_for_work(Duration timeout) {
  const auto filter_count = static_cast<int>(context_.other_filters.count());
  const bool is_streaming = handler_.is_streaming(context_.now);
  const Duration share = workers_.get_highest_load() == WorkerLoad::kHigh ? kBusyIntervalPerFilter : kIntervalPerFilter;
  const Duration interval_min =
      std::max<Duration>(kIterationIntervalMin, is_streaming ? share * filter_count : Duration{});
  if (is_streaming && context_.has_busy_worker && !handler_.is_loading()) {
    // Messages arrive all the time, so only a worker's notification ends the wait early.
    handler_.get_wakeup().wait(std::max<Duration>(timeout, kBusyIntervalPerFilter * filter_count));
  } else {
    handler_.get_wakeup().wait(timeout, network_.get_descriptor(kChannel));
  }
  std::this_thread::sleep_for(context_.now + interval_min - read_clock());
}

void SoftStateChannel::update_context(const WorkerState& state) {
  context_.now = read_clock();
  context_.rules = state.rules.get();
  context_.other_filters = context_.other_trackers = {};
  std::string_view local_site;
  for (const NodeConfig& node : state.cluster->nodes) {
    (node.role == Role::kFilter ? context_.other_filters : context_.other_trackers).set(node.id, node.id != local_id_);
    if (node.id != local_id_) continue;
    is_filter_ = node.role == Role::kFilter;
    local_site = node.site;
  }
  soft_state::NodeSet remote_nodes;
  for (const NodeConfig& node : state.cluster->nodes) {
    remote_nodes.set(node.id, !local_site.empty() && !node.site.empty() && node.site != local_site);
  }
  context_.remote_filters = remote_nodes & context_.other_filters;
  context_.remote_tracker_count = (remote_nodes & state.lease.usable_trackers).count();
  context_.is_ready_and_used =
      state.lease.get_health(context_.now) == Health::kReady && state.lease.used_filters[local_id_];
  context_.used_filters = state.lease.used_filters;
  context_.usable_trackers = state.lease.usable_trackers;
  context_.filters_in_use = state.lease.filters_in_use;
  context_.usable_tracker_count = std::max<uint32_t>(state.lease.usable_trackers.count(), 1);
  router_count_ = state.lease.router_count;
  context_.is_serving = state.lease.is_serving;
  context_.has_busy_worker =
      workers_.get_highest_load() != WorkerLoad::kLow || context_.other_filters.count() > kUnpacedFilterCountMax;
}

void SoftStateChannel::deliver_messages() {
  for (const PeerEvent& event : network_.take_events(kChannel)) {
    if (event.is_disconnection) {
      handler_.handle_disconnection(event.source);
      continue;
    }
    if (!context_.other_filters[event.source] && !context_.other_trackers[event.source]) continue;
    received_bytes_.add(event.message.size());
    try {
      dispatch_message(event.source, soft_state::decode_message(event.message));
    } catch (const DecodeError& error) {
      dropped_count_.add(1);
      spdlog::debug("ignored a soft-state message of node id {}: {}", event.source, error.what());
    }
  }
}

void SoftStateChannel::dispatch_message(NodeId source, const soft_state::Message& message) {
  if (const auto* query = std::get_if<soft_state::ReplacementQuery>(&message)) {
    if (workers_.is_replication_stalled(context_.now + kStallMargin) ||
        workers_.get_health(context_.now) == Health::kDown || router_count_ < query->router_count) {
      return;
    }
    context_.send_message(soft_state::NodeSet().set(source), soft_state::ReplacementOffer{});
  } else if (!std::holds_alternative<soft_state::ReplacementOffer>(message)) {
    handler_.handle_message(source, message, context_);
  } else if (workers_.is_replication_stalled(context_.now)) {
    workers_.withdraw_during_stall(context_.now);
    on_health_change_();
  }
}

void SoftStateChannel::search_replacement() {
  if (!workers_.is_replication_stalled(context_.now) || workers_.get_health(context_.now) == Health::kDown ||
      !is_filter_ || context_.now < search_time_ + kSearchInterval) {
    return;
  }
  search_time_ = context_.now;
  context_.send_message(context_.other_filters, soft_state::ReplacementQuery{router_count_});
}

void SoftStateChannel::send_message(NodeId target, const soft_state::EncodedMessage& message) {
  if (network_.get_queued_bytes(target, kChannel) > kQueuedBytesMax) return dropped_count_.add(1);
  sent_bytes_.add(message->size());
  network_.send(target, kChannel, message);
}

std::vector<NamedValue> SoftStateChannel::get_counters() const {
  return {{"soft_state_bytes_sent", "Bytes of hints and other soft state sent", sent_bytes_.get()},
          {"soft_state_bytes_received", "Bytes of hints and other soft state received", received_bytes_.get()},
          {"soft_state_messages_dropped", "Soft-state messages that were unreadable or met a full queue",
           dropped_count_.get()}};
}

}  // namespace seawall

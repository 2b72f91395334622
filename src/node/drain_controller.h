#pragma once

#include <mutex>

#include "io/bfd/bfd_transport.h"
#include "node/drain_override.h"
#include "node/replica/replica_host.h"
#include "node/spare_check.h"
#include "node/workers/packet_plane.h"

namespace seawall {

/// Takes a node out of service without losing a packet or a refresh. Any thread may call it; calls block, and run one
/// at a time.
class DrainController {
 public:
  using SpareCheck = std::function<bool(SpareCheckStage)>;

  /// A router confirms the BFD state before it has changed its routes, so the traffic must also have ended for this
  /// long.
  static constexpr std::chrono::milliseconds kQuietInterval{250};
  /// A sender that ignores BFD, such as a static mirror or a router whose routing daemon has died, never stops.
  static constexpr std::chrono::seconds kRouterTimeout{5};
  /// Replaces kQuietInterval at a filter that lacks a router's BFD session, because only silence shows that it has
  /// moved.
  static constexpr std::chrono::seconds kUnconfirmedQuietInterval{5};
  static constexpr std::string_view kUnmovedRouterMessage =
      "packets of sessions still arrive after the withdrawal, so a router has not moved; check its BFD and its routes";

  DrainController(const WorkerContext& context, ReplicaHost& host, WorkerPool& workers, PacketPlane& plane,
                  BfdTransport& bfd, std::function<replication::Routing()> read_routing)
      : context_(context),
        node_(context.get_node()),
        host_(host),
        workers_(workers),
        plane_(plane),
        bfd_(bfd),
        read_routing_(std::move(read_routing)) {}

  /// Signals `down` and keeps forwarding until the routers have moved. Unless `drain_override` is kAll, it is refused,
  /// and changes nothing, if the cluster cannot spare the node or a router keeps sending sessions through it.
  replication::RequestResult drain_node(DrainOverride drain_override);
  /// Makes a drained node report its last refreshes and leave the membership, so that its removal holds no expiry.
  void prepare_removal();
  /// Returns a drained node to service. Throws an Error if it is stopping.
  void resume_node();
  /// Ends a drain that was not forced if the routers have no other filter left. While that is unknown, the filter
  /// stays drained but signals `degraded`.
  void resume_if_needed();

  /// Drains the node and, if that succeeds, stops the workers and leaves the membership. An earlier drain does
  /// not permit the stop if the quorum has since come to need the node, or sessions arrive again.
  /// If no primary answers, `is_spare` decides instead.
  replication::RequestResult stop_node(const SpareCheck& is_spare);
  /// The same, but never refused and with short timeouts, because the other nodes may be stopping too.
  void stop_with_cluster();

  /// Returns Routing::retired_routers as of the last attempt to drain. It does not block.
  replication::RouterSet get_retired_routers() const { return retired_routers_; }

 private:
  enum class RouterWaitResult : uint8_t { kMoved, kTimedOut, kResumed };
  /// What a withdrawn filter does while no node answers it.
  enum class IsolationAction : uint8_t { kResume, kStandby, kIgnore };
  /// kMissing lasts only until the replacements are back or count as failed.
  enum class ReplacementCheck : uint8_t { kPassed, kMissing, kResumed };

  /// Ends a filter's unforced withdrawal if its replacements have failed. The waits that hold mutex_ poll it.
  ReplacementCheck check_replacements(IsolationAction isolation_action);
  /// Waits for start_drain and for missing replacements. It is refused at once if the filter returns to service.
  replication::RequestResult request_approval(bool is_forced, IsolationAction isolation_action);
  std::future<replication::RequestResult> start_drain(bool is_forced);
  replication::RequestResult withdraw_from_routers(bool is_forced, const SpareCheck& is_spare = nullptr);
  /// Repeats an approval by `is_spare`, or an earlier one if that is null, once the routers have moved.
  replication::RequestResult confirm_without_primary(const SpareCheck& is_spare, IsolationAction isolation_action);
  /// Returns kTimedOut if packets of sessions still arrive after kRouterTimeout.
  RouterWaitResult wait_for_routers(Instant withdrawal_time, bool must_be_quiet, IsolationAction isolation_action);
  void return_to_service();
  void update_standby();
  std::future<replication::RequestResult> finish_drain();
  std::future<replication::RequestResult> leave_membership();

  const WorkerContext& context_;
  const NodeConfig& node_;
  ReplicaHost& host_;
  WorkerPool& workers_;
  PacketPlane& plane_;
  BfdTransport& bfd_;
  std::function<replication::Routing()> read_routing_;
  std::atomic<replication::RouterSet> retired_routers_ = 0;
  std::mutex mutex_;
  std::optional<Instant> withdrawal_time_;
  /// A router had no BFD session at withdrawal_time_, so it cannot confirm the withdrawal.
  bool has_unconfirmed_router_ = false;
  bool is_drained_ = false;
  bool is_standby_ = false;  ///< See Replica::update_standby.
  /// A forced drain also permits the stop that follows it.
  bool is_forced_ = false;
  /// The stop that follows this drain is checked like a drain, which needs no insert quorum.
  bool is_insert_quorum_ignored_ = false;
  /// The count of session packets at the end of the drain.
  uint64_t drained_packet_count_ = 0;
  bool is_stop_requested_ = false;  ///< The last withdrawal was for stop_node.
  bool is_stopped_ = false;
};

}  // namespace seawall

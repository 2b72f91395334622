#pragma once

#include <mutex>

#include "io/bfd/bfd_transport.h"
#include "node/drain_override.h"
#include "node/replacement_check.h"
#include "node/replica/replica_host.h"
#include "node/workers/packet_plane.h"

namespace seawall {

/// Takes a node out of service without losing a packet or a refresh. Any thread may call it; calls block, and run one
/// at a time.
class DrainController {
 public:
  /// Decides a stop while no primary answers, and returns the reason for a refusal.
  using ReplacementCheck = std::function<std::optional<std::string>(StopStage)>;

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
  /// and changes nothing, if the cluster cannot spare the node or a router keeps sending sessions through it. kAll also
  /// applies to a later stop, unless `purpose` is kKeepRunning.
  replication::RequestResult drain_node(DrainOverride drain_override, DrainPurpose purpose);
  /// Makes a drained node report its last refreshes and leave the membership, so that its removal holds no expiry.
  void prepare_removal();
  /// Returns a drained node to service. Throws an Error if it is stopping.
  void resume_node();
  /// Ends a drain that was not forced if the routers have no other filter left. While that is unknown, the filter
  /// stays drained but signals `degraded`.
  void resume_if_needed();

  /// Drains the node and, if that succeeds, stops the workers and leaves the membership. An earlier drain does
  /// not permit the stop if the quorum has since come to need the node, or sessions arrive again.
  /// If no primary answers, `check_replacements` decides instead.
  replication::RequestResult stop_node(const ReplacementCheck& check_replacements);
  /// The same, but never refused and with short timeouts, because the other nodes may be stopping too.
  void stop_with_cluster();

  /// Returns Routing::retired_routers as of the last attempt to drain. It does not block.
  replication::RouterSet get_retired_routers() const { return retired_routers_; }

 private:
  enum class Phase : uint8_t {
    kServing,
    /// The node signals `down`, and the routers have not moved yet. Between calls, only a refused stop is in it.
    kWithdrawing,
    kDrained,
    /// Drained, but signalling `degraded`; see Replica::update_standby.
    kStandby,
    kStopped,
  };

  struct State {
    Phase phase = Phase::kServing;
    /// The drain was forced, so it lasts whatever happens to the other nodes.
    bool is_forced = false;
    /// What the earlier requests have permitted for the stop.
    DrainOverride stop_override = DrainOverride::kNone;
    Instant withdrawal_time;
    /// A router had no BFD session at `withdrawal_time`, so it cannot confirm the withdrawal.
    bool has_unconfirmed_router = false;
    /// The count of session packets when the routers had moved.
    uint64_t drained_packet_count = 0;

    [[nodiscard]] bool is_drained() const { return phase == Phase::kDrained || phase == Phase::kStandby; }
  };

  /// How one attempt to withdraw is approved.
  struct Attempt {
    DrainPurpose purpose = DrainPurpose::kKeepRunning;
    DrainOverride drain_override = DrainOverride::kNone;
    /// Null unless the attempt may go on without a primary.
    ReplacementCheck check_replacements;
    bool has_primary = true;
  };

  enum class RouterWaitResult : uint8_t { kMoved, kTimedOut, kResumed };
  /// What a withdrawn filter does while no node answers it.
  enum class IsolationAction : uint8_t { kResume, kStandby, kIgnore };
  /// kMissing lasts only until the replacements are back or count as failed.
  enum class ReplacementState : uint8_t { kPresent, kMissing, kResumed };

  replication::RequestResult withdraw_from_routers(Attempt attempt);
  /// Asks the primary, or else the attempt's check, which it resets if the approval of an earlier drain stands.
  replication::RequestResult approve_withdrawal(Attempt& attempt);
  /// Repeats the approval once the routers have moved, because that can take less than ReplacementMonitor's detection
  /// time.
  replication::RequestResult confirm_withdrawal(const Attempt& attempt, IsolationAction isolation_action);
  /// Waits for start_drain and for missing replacements. It is refused at once if the filter returns to service.
  replication::RequestResult request_approval(const Attempt& attempt, bool is_forced, IsolationAction isolation_action);
  std::future<replication::RequestResult> start_drain(const Attempt& attempt, bool is_forced);
  /// Returns kTimedOut if packets of sessions still arrive after kRouterTimeout.
  RouterWaitResult wait_for_routers(const Attempt& attempt, IsolationAction isolation_action);
  /// Ends a filter's unforced withdrawal if its replacements have failed. The waits that hold mutex_ poll it.
  ReplacementState poll_replacements(IsolationAction isolation_action);
  /// A tracker receives only copies, so its stop loses no packet.
  [[nodiscard]] bool must_be_quiet(const Attempt& attempt) const {
    return node_.role == Role::kFilter && attempt.drain_override != DrainOverride::kAll;
  }
  [[nodiscard]] bool has_new_packets() const { return plane_.count_session_packets() != state_.drained_packet_count; }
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
  State state_;
};

}  // namespace seawall

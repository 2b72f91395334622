#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "replication/model/environment.h"
#include "replication/model/options.h"
#include "session/table.h"

namespace seawall::replication {

/// One node's part of the replication protocol (docs/protocol.md), without I/O, threads or clocks.
///
/// One thread makes all calls, and is the only writer of the table. `now` never decreases. Inputs mostly queue work:
/// call on_timer after each input or burst of inputs, and again at the instant that it returns. Requests work on any
/// node, which forwards them to the primary; each ends in one Environment::complete_request.
class Replica {
 public:
  /// `table` must be empty, with TableOptions::count_servers on a voter. Both references must outlive the replica.
  Replica(ReplicaOptions options, SessionTable& table, Environment& environment, Instant now);
  ~Replica();
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  /// Before any other call, pass the records of the committed disk image in order, up to the first damaged one.
  /// Returns false if `record` is unusable; pass no more then. An incomplete image is discarded.
  bool restore_record(ByteView record);
  /// After restore_record: an I/O error hid the rest of the image, so no recovery may take this node for an empty one.
  void mark_image_unread();
  /// Instead of restore_record, for an image that takes long to read: the voter first tries to load a snapshot.
  /// If `first_record` is unusable, so is the image, and this does nothing.
  void defer_image(ByteView first_record);
  /// After defer_image, call it after each on_timer while the table is writable. It returns true at most once, if no
  /// snapshot replaces the image. Pass the image to restore_record then, before any other call.
  bool take_image_request();

  /// Instead of restore_record: adopts a table whose memory an earlier process left, with the standing of a disk image.
  /// Returns false if the memory does not match `checkpoint`; the caller must then zero it.
  bool restore_checkpoint(ByteView checkpoint, const ParallelRunner& run_parallel);

  // ---- Inputs ----

  /// Does the due work in a bounded step, and returns when to call it again, which may be `now`.
  Instant on_timer(Instant now);
  /// A malformed message is counted and ignored.
  void on_message(NodeId source, Channel channel, ByteView message, Instant now);
  /// Optional: the live connection to `peer` was closed or refused. It shortens a failover.
  void on_disconnected(NodeId peer, Instant now);
  /// Every worker has finished each packet that it took before `passed`, and has set those dirty bits. Call it every
  /// few milliseconds: no tick passes without it. Stopped workers have passed every instant.
  void on_workers_passed(Instant passed);
  /// While `is_writable` is false, an empty replica polls its peers but leaves the table's memory alone.
  void set_table_writable(bool is_writable);
  /// Tells whether packets are queueing for a worker. Snapshots are then served slowly, to leave it the CPU time.
  void set_worker_backlog(bool has_backlog);
  /// Tells whether a worker uses much of a core. This node then sends fewer and larger batches and submissions.
  void set_worker_busy(bool is_busy);
  /// Reports the highest DatagramPort::get_backlog_age since the previous call. A filter that is too slow withdraws.
  void set_backlog_age(Duration age, Instant now);
  /// Tells whether a packet worker has stopped running. Peers then see the node as down, as routers do.
  void set_worker_stalled(bool is_stalled);
  /// Tells the state of the node's BFD sessions. Repeating a value is harmless.
  void on_routing_changed(const Routing& routing, Instant now);
  /// Tells when a worker last received a packet from a router or from the mirror.
  void set_last_packet_time(Instant packet_time);
  /// The same for a copy in GRE or from a tap, which no router spreads over the trackers by flow.
  void set_last_unspread_copy_time(Instant copy_time);
  /// Submits confirmed flows; active_until is ignored. They are resent for some seconds until they are in the table.
  /// Returns how many were queued, from the front: the rest met a full queue.
  size_t submit_inserts(std::span<const SessionEntry> entries, InsertKind kind, Instant now);

  /// `limits` is null if the set did not compile, and `error` then says why.
  void on_rules_loaded(const RuleSetId& id, std::shared_ptr<const SessionLimits> limits, const std::string& error);
  void on_rules_stored(const RuleSetId& id, bool is_durable);
  void on_rules_activated(const RuleSetId& id);
  void on_rules_edited(RuleEditOutcome outcome);
  void on_image_failed(ImageId image);
  /// Before the process exits: call until it returns true, so that a voter's whole table is queued for a committed
  /// image. After on_image_failed it starts another image at once.
  bool flush_disk_image();

  // ---- Requests ----

  /// Succeeds when every ready filter runs the set. For `is_cancelled`, see RequestClient::start.
  void push_rules(RequestId request, RulePush push, Instant now, std::function<bool()> is_cancelled = {});
  /// Has the primary's host apply `edit` to the newest set, and completes with that host's result when every ready
  /// filter runs the outcome.
  void edit_rules(RequestId request, SharedBytes edit, Instant now, std::function<bool()> is_cancelled = {});
  /// Adds a node. To replace a machine, start the new one under the old id: put_node then only updates its descriptor.
  void put_node(RequestId request, RosterEntry node, Instant now);
  /// Forgets a stopped or drained node. At least two voters and one filter must remain.
  void remove_node(RequestId request, NodeId node, Instant now);
  /// Gives this node a bootstrap permit for the duration of a request.
  void permit_bootstrap(Instant now);
  /// On a voter: starts a recovery view from whichever nodes answer, without the usual quorum. It needs two voters.
  void force_recovery(RequestId request, Instant now);

  /// Step 1 of a graceful stop. It is refused if the stop would break the quorum or remove the last filter, unless
  /// `is_forced`. On success the lease is `down`, and a primary has handed over.
  void start_stop(RequestId request, bool is_forced, Instant now);
  /// The same for a node that will be removed from the roster.
  void start_removal(RequestId request, bool is_forced, Instant now);
  /// The same for a process that keeps running, and so still counts for the insert quorum.
  void start_drain(RequestId request, bool is_forced, Instant now);
  /// Precedes start_shutdown. If other filters may have withdrawn for this one's extra sessions, it keeps serving and
  /// `request` completes once they have had the time to return. Otherwise `request` completes at once.
  void announce_shutdown(RequestId request, Instant now);
  /// A forced step 1 for a process that must exit at once. Unless this node is already draining, nobody has decided
  /// that the routers can do without a filter, so a drained filter counts it as a failed replacement.
  void start_shutdown(RequestId request, Instant now);
  /// Step 2, once the routers have moved and the workers observe no more packets: reports the dirty entries and leaves
  /// the membership, so that no hold starts. It completes within 3 s either way; the process may then exit.
  void finish_drain(RequestId request, Instant now);
  /// Returns to service after either step. The workers must be running.
  void cancel_drain(Instant now);
  /// Returns true on a draining filter if the filters that took its traffic have all failed.
  [[nodiscard]] bool have_replacements_failed() const;
  /// See ReplacementMonitor::are_missing and ReplacementMonitor::are_unknown.
  [[nodiscard]] bool are_replacements_missing() const;
  [[nodiscard]] bool are_replacements_unknown() const;
  /// Makes a drained filter degraded instead of down while it has lost all nodes, and returns true during that time.
  /// Its replacements may have failed, and a router that has a ready filter does not use it.
  bool update_standby();

  // ---- Outputs ----

  [[nodiscard]] Status get_status(Instant now) const;
  [[nodiscard]] bool is_current() const;
  /// Returns a checkpoint if the table's version has changed since the last call. Keep the newest beside its memory.
  std::optional<Bytes> take_checkpoint();
  [[nodiscard]] const Roster& get_roster() const;
  /// Returns the message for a process that the roster does not list at its address, or null if this node cannot tell.
  [[nodiscard]] SharedBytes encode_removal_notice() const;
  /// Asserts what holds whenever on_timer has returned a later instant.
  void check_invariants() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::replication

#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "replication/model/added_field.h"
#include "replication/model/environment.h"
#include "replication/model/records.h"
#include "replication/model/state.h"

namespace seawall::replication {

// ---- Polls ----

enum class Leadership : uint8_t { kNone, kFollowing, kElecting, kPrimary };

/// Whether a voter's disk receives the log.
enum class ImageState : uint8_t {
  kUnavailable,  ///< The disk has failed or is too slow, or the node is no voter.
  kPending,      ///< The log becomes durable once the image's snapshot is complete.
  kCommitted,
};

enum class StopKind : uint8_t {
  kPlanned,
  kUnplanned,  ///< See Replica::start_shutdown.
};

/// What a node that has not been verified yet knows of the cluster's history, besides its table. See SiteData.
struct StartState {
  /// The voter has an unexpired bootstrap permit.
  bool may_bootstrap = false;
  /// See ReplicaOptions::stored_last_insert.
  Version last_insert;
};

/// What a node says about itself in every poll, reply and election message.
struct Summary {
  uint64_t incarnation = 0;
  /// The highest view that the node has promised to follow.
  View fence;
  /// Unset while the node has no version. `stored` includes uncommitted batches.
  Version applied;
  Version stored;
  Leadership leadership = Leadership::kNone;
  Health health = Health::kDown;
  bool is_verified = false;
  bool was_verified = false;
  bool is_intact = false;
  /// The node is a voter whose acknowledgement commits a batch of view `fence`.
  bool can_acknowledge = false;
  bool is_current = false;
  /// The node is ready, or only waits for other filters to become ready with it.
  bool is_eligible = false;
  bool is_draining = false;
  /// The node holds sessions of an abandoned branch that it has not yet resubmitted.
  bool has_extra_sessions = false;
  bool is_under_pressure = false;
  RuleSetId disk_rules;
  /// The highest rule set that the node knows to have been activated.
  RuleSetId active_rules;
  uint64_t loaded_rule_version = 0;
  uint64_t running_rule_version = 0;
  std::optional<uint8_t> wire_version;
  std::optional<Routing> routing;
  /// The flows that this process has confirmed from their handshakes. Absent on a filter, and with
  /// LocalState::is_mirror_unspread.
  std::optional<uint64_t> confirmed_flow_count;
  /// See ViewState::is_excluded.
  std::optional<bool> is_excluded;
  std::optional<bool> was_current;
  std::optional<RuleSetId> running_rules;
  /// The node is a primary whose InsertGate is open.
  std::optional<bool> accepts_inserts;
  /// See Store::get_last_insert.
  std::optional<Version> last_insert;
  std::optional<ImageState> image_state;
  /// See Store::get_retained_incarnation. Only a voter that is not intact, and has the newest rule set on disk, names
  /// one.
  std::optional<uint64_t> retained_incarnation;
  /// Set while the process is draining in order to exit.
  std::optional<StopKind> stop_kind;
  /// The node is a filter whose packets have lately waited for a worker.
  Version3Field<bool> has_backlog;
  /// Absent if it would be empty.
  Version3Field<StartState> start_state;

  [[nodiscard]] bool has_data() const { return stored.is_set() || disk_rules.version != 0; }
  [[nodiscard]] bool has_planned_drain() const {
    return is_draining && stop_kind.value_or(StopKind::kPlanned) == StopKind::kPlanned;
  }
  /// A survivor has been current in its present process, so its knowledge does not rest on a disk alone.
  [[nodiscard]] bool is_survivor() const { return was_current.value_or(false); }
  [[nodiscard]] bool can_vote() const { return is_intact && !is_excluded.value_or(false); }
  [[nodiscard]] RuleSetId find_running_rules() const { return running_rules.value_or(RuleSetId{}); }
  [[nodiscard]] uint64_t get_held_rule_version() const { return std::max(disk_rules.version, running_rule_version); }
  [[nodiscard]] bool is_leader() const { return leadership >= Leadership::kElecting; }
};

/// An observer's input to the tick clock.
struct ObserverReport {
  std::optional<Tick> progress;
  /// Grows while the node works through more unreported refreshes than one tick allows, which keeps it a member.
  uint64_t flush_count = 0;
  bool was_ready_throughout = false;
  bool requests_join = false;
  bool requests_leave = false;
  uint64_t max_sessions = 0;
  /// Only earlier releases send or use it.
  std::optional<NodeSet> unrestarted_nodes;
  /// From a tracker without a vote, which the primary does not poll: its SiteHealth::usable_trackers.
  std::optional<NodeSet> usable_trackers;
};

struct Subscription {
  /// A new nonce restarts the stream after `from`.
  uint64_t nonce = 0;
  Version from;
};

struct Poll {
  Summary summary;
  Instant send_time;
  ObserverReport report;
  std::optional<Subscription> subscription;
};

struct StreamStatus {
  Subscription subscription;
  /// The log cannot bring the subscriber from `subscription.from` to this node's version.
  bool needs_snapshot = false;
  /// Every batch up to this one was sent before the reply.
  uint64_t sent_index = 0;
};

/// A voter's view of the health of the site.
struct SiteHealth {
  NodeSet usable_trackers;
  uint32_t ready_filter_count = 0;
  uint32_t eligible_filter_count = 0;
  uint32_t serving_filter_count = 0;
  /// The lowest wire version among the nodes that the voter has heard.
  std::optional<uint8_t> wire_version;
  /// The filters that the voter hears, and that have withdrawn from the routers for a planned drain.
  std::optional<NodeSet> drained_filters;
  /// See PeerTable::find_used_filters.
  std::optional<NodeSet> used_filters;
  /// See PeerTable::find_unrouted_filters.
  std::optional<NodeSet> unrouted_filters;
  /// The highest version that the voter has heard a node run. It does not decrease when that node fails.
  std::optional<uint64_t> running_rule_version;
  /// The nodes that are `ready` at every router that has a session with a node of their role.
  Version3Field<NodeSet> routed_nodes;
  /// See Summary::has_backlog.
  Version3Field<NodeSet> backlogged_nodes;
  /// Under anycast: the filters at each withdrawn site where most running filters are not yet eligible, provided
  /// that another site is announced.
  Version3Field<NodeSet> starting_site_filters;
};

/// Only the previous release sends or uses it.
struct ReplacedImage {
  ViewChain chain;
  ExpiryClock clock;
  std::optional<Tick> resubmission_tick;
};

struct Reply {
  Summary summary;
  uint64_t poll_incarnation = 0;
  Instant poll_send_time;
  uint64_t digest = 0;  ///< At `summary.applied`.
  SiteHealth site;
  std::optional<ReplacedImage> replaced_image;
  std::optional<StreamStatus> stream;
  std::optional<std::vector<uint64_t>> extra_set_ids;   ///< See LocalState::extra_set_ids.
  std::optional<std::vector<uint64_t>> copied_set_ids;  ///< See LocalState::copied_set_ids.
};

/// Answers a process that the roster at `version` does not list at its address.
struct RemovalNotice {
  Version version;
};

/// Answers the poll of an unlisted node whose table is newer than the sender's. See RosterDiscovery.
struct RosterRequest {};

struct RosterResponse {
  Version version;
  Roster roster;
};

// ---- Log. A committed batch is sent as a bare Batch. ----

/// An uncommitted batch, from the primary of `view` to a backup.
struct Prepare {
  View view;
  ByteView batch_message;
};

struct Acknowledge {
  Version applied;
};

enum class SubmitKind : uint8_t { kRefresh, kConfirmed, kAdopted };

struct Submit {
  uint64_t nonce = 0;
  SubmitKind kind = SubmitKind::kRefresh;
  ByteView entries;
  Version4Field<Duration> age;  ///< Of inserts: the time since the tracker confirmed the first flow.
};

struct SubmitResult {
  uint64_t nonce = 0;
  /// The accepted entries are in the table at this version. Unset: nothing was decided, submit again.
  Version version;
};

// ---- Views ----

struct PreVote {
  Instant send_time;
};

struct PreVoteAnswer {
  Summary summary;
  Instant send_time;
};

struct Fence {
  Summary summary;
  bool is_recovery = false;
};

struct FenceAnswer {
  Summary summary;
  /// The newest version from which the node holds sessions, even during a snapshot. Unset for a disk image.
  Version merged;
  std::vector<ByteView> uncommitted_batch_messages;
  std::optional<ViewChain> chain;  ///< The ancestry of `summary.applied`. Only the previous release uses it.
};

/// The primary has resigned and asks the receiver to start an election at once.
struct HandOver {
  View view;
};

// ---- Snapshots. The last three are also the records of a disk image. ----

struct SnapshotRequest {
  uint64_t nonce = 0;
  /// Unset: asks for SnapshotStart.
  std::optional<uint64_t> partition_index;
};

struct SnapshotStart {
  uint64_t nonce = 0;
  /// Changes whenever the donor's table stops being the product of one unbroken log.
  uint64_t generation = 0;
  uint64_t partition_count = 0;
  uint64_t session_count = 0;
  /// The view of which the donor is the primary, if any.
  std::optional<View> primary_view;
  ReplicatedState state;
};

struct SnapshotPart {
  uint64_t nonce = 0;
  uint64_t generation = 0;
  uint64_t partition_index = 0;
  Version version;
  ByteView entries;
};

struct SnapshotEnd {
  DigestClaim claim;
};

// ---- Sessions outside the sender's version ----

struct ExtraSessionRequest {
  uint64_t nonce = 0;
  uint64_t partition_index = 0;

  bool operator==(const ExtraSessionRequest&) const = default;
};

struct ExtraSessionPart {
  ExtraSessionRequest request;
  bool is_last = false;
  ByteView entries;
  /// Every set that `entries` may belong to, in ascending order.
  std::vector<uint64_t> set_ids;
  /// `entries` covers the partitions from the request's up to this one, exclusively. If unset, it covers one.
  Version3Field<uint64_t> end_index;
};

// ---- Rule sets ----

struct RuleChunkRequest {
  RuleSetId id;
  uint64_t offset = 0;
  uint64_t size = 0;
  Version4Field<RuleSetId> base;  ///< A set that the sender has. The reply may be a delta against it.
};

struct RuleChunk {
  RuleSetId id;
  uint64_t offset = 0;
  std::string author;
  int64_t push_time = 0;
  ByteView content;
  bool is_absent = false;
  std::optional<ByteView> change_log;  ///< With the last chunk.
  Version4Field<RuleSetId> base;       ///< If it is set, `content` is a delta that makes the whole set from this one.
};

// ---- Requests, which any node forwards to the primary ----

namespace request {

/// The primary fetches the content from the sender.
struct PushRules {
  RuleSetId id;
  std::optional<uint64_t> expected_version;
};

struct PutNode {
  RosterEntry node;
};

struct RemoveNode {
  NodeId node = 0;
};

/// Asks whether the sender may withdraw from the routers.
struct Drain {
  NodeId node = 0;
  /// The process will then exit, and count for no quorum.
  std::optional<bool> is_stop;
  /// With `is_stop`: the node will also leave the roster, which makes the quorums smaller.
  Version4Field<bool> is_removal;
};

/// The primary fetches the edit from the sender, as it would a rule set of version 0.
struct EditRules {
  RuleSetId id;
};

/// The operator ends a recovery's wait for these nodes.
struct AbandonNodes {
  NodeSet nodes;
};

}  // namespace request

struct Request {
  uint64_t token = 0;
  std::variant<request::PushRules, request::PutNode, request::RemoveNode, request::Drain, request::EditRules,
               request::AbandonNodes>
      operation;
};

struct Response {
  uint64_t token = 0;
  RequestResult result;
};

/// The index of an alternative is its kind on the wire, so new ones go last.
using Message = std::variant<Poll, Reply, Batch, Prepare, Acknowledge, Submit, SubmitResult, PreVote, PreVoteAnswer,
                             Fence, FenceAnswer, HandOver, SnapshotRequest, SnapshotStart, SnapshotPart, SnapshotEnd,
                             RuleChunkRequest, RuleChunk, Request, Response, RemovalNotice, ExtraSessionRequest,
                             ExtraSessionPart, RosterRequest, RosterResponse>;

/// Returns the wire version, the kind and the fields of `message`.
SharedBytes encode_message(const Message& message);
/// Appends the same to `output`.
void append_message(const Message& message, Bytes& output);
/// Returns `encoded` as a node of `wire_version` reads it, or null if that version lacks the message's kind.
SharedBytes downgrade_message(const SharedBytes& encoded, uint8_t wire_version);
/// Throws DecodeError. The views in the result point into `encoded`.
Message decode_message(ByteView encoded);
/// The same for a message that must be a Batch.
Batch decode_batch(ByteView encoded);

inline SharedBytes copy_bytes(ByteView bytes) { return std::make_shared<const Bytes>(bytes.begin(), bytes.end()); }

}  // namespace seawall::replication

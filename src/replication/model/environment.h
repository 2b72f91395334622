#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "replication/model/options.h"
#include "replication/model/roster.h"
#include "replication/model/rule_set.h"
#include "replication/model/status.h"

namespace seawall::replication {

/// Each pair of nodes has one ordered connection per channel, so that a snapshot never delays the log. Nor do hints,
/// which the node sends on kSoftState without the replica.
enum class Channel : uint8_t { kLive, kBulk, kSoftState };

/// No message and no disk record is longer.
inline constexpr size_t kMessageSizeMax = size_t{8} << 20;

/// Numbers the disk images of one process in ascending order, from 1.
using ImageId = uint64_t;
/// Chosen by the caller of a Replica request, and returned with its result.
using RequestId = uint64_t;

enum class RequestOutcome : uint8_t {
  kSucceeded,
  kRefused,      ///< Nothing changed; `message` says why and what to do next.
  kUnavailable,  ///< No primary answered in time. The request may still take effect.
};

struct RequestResult {
  RequestOutcome outcome = RequestOutcome::kSucceeded;
  std::string message;
};

struct RuleEditBatch {
  uint64_t id = 0;
  RuleSet base;
  uint64_t version_min = 0;  ///< If the base's version is lower, its content takes this number before the edits apply.
  std::vector<SharedBytes> edits;
  uint64_t active_version = 0;  ///< Below the base's version if the batch replaces a set that cannot be activated.
  uint8_t cluster_wire_version = kWireFormatVersion;  ///< The lowest that a node has reported.
  std::vector<std::string> nodes_of_unknown_release;  ///< See PeerTable::list_nodes_of_unknown_release.
};

struct RuleEditOutcome {
  uint64_t batch_id = 0;
  std::optional<RuleSet> rule_set;     ///< Unset if the version is still the base's.
  std::vector<RequestResult> results;  ///< Of the first edits, at least one. The others come again in the next batch.
};

/// How far a voter has moved the sessions into the timeout classes of its rule sets.
struct ClassMoveProgress {
  /// No session still has to move because of a rule set up to this version.
  uint64_t rule_version = 0;
  /// If set, that is known only of the sessions that were inserted before this tick.
  std::optional<Tick> scan_tick;
};

/// Everything that a Replica does to the outside. The node implements it with sockets and threads, the simulator with
/// a seeded model. No method may block or call the Replica: completions are delivered by a later call.
class Environment {
 public:
  virtual ~Environment() = default;

  // ---- Network ----

  /// Queues one message. Messages on one (target, channel) arrive whole and in order, but any of them may be lost.
  /// Without a connection, drop the message. Any pair of nodes may talk; `target` is never this node.
  virtual void send(NodeId target, Channel channel, SharedBytes message) = 0;
  /// Returns the bytes that send() accepted and has not yet written to the socket.
  [[nodiscard]] virtual size_t get_queued_bytes(NodeId target, Channel channel) const = 0;
  /// The replicated roster differs from the last one known: connect to its nodes and accept them.
  virtual void apply_roster(const Roster& roster) = 0;

  virtual uint64_t draw_random() = 0;
  /// Returns a random number above 1, so that 0 and 1 can mean "none" and "unknown".
  uint64_t draw_token() { return draw_random() | 2U; }

  // ---- Rule sets ----

  /// Compiles `rule_set`, then calls Replica::on_rules_loaded. Keep the result until release_rules.
  virtual void load_rules(const RuleSet& rule_set) = 0;
  /// Replaces the one rule set on disk and syncs it, then calls Replica::on_rules_stored. Only
  /// one call is outstanding at a time.
  virtual void store_rules(const RuleSet& rule_set) = 0;
  /// Gives a loaded set to the workers, and calls Replica::on_rules_activated once all have released the old one.
  /// Only one call is outstanding at a time, and versions ascend.
  virtual void activate_rules(const RuleSet& rule_set) = 0;
  /// The loaded set `id` will not be activated (again).
  virtual void release_rules(const RuleSetId& id) = 0;
  /// Applies the edits to the base in order, then calls Replica::on_rules_edited. An edit that the base already
  /// contains must not be applied again. A host whose rules never change need not implement this.
  virtual void edit_rules(const RuleEditBatch& /*batch*/) { SEAWALL_ASSERT(false); }
  /// The primary expires no session that may still move. A host that moves none need not implement this.
  [[nodiscard]] virtual ClassMoveProgress get_class_move_progress() const { return {kUnlimited, std::nullopt}; }

  // ---- Disk images: only voters write them ----
  // An image is an append-only sequence of opaque records: a fuzzy snapshot mixed with the log, then only the log. Any
  // prefix that reaches the commit point is valid. Two images are open while one replaces the other.

  /// Appends `record`, creating the image on first use. Sync about once a second. After an I/O error, ignore the
  /// image's later records and call Replica::on_image_failed.
  virtual void append_to_image(ImageId image, SharedBytes record) = 0;
  /// Once the records so far are durable, makes `image` the one that the next start reads, and deletes older ones.
  virtual void commit_image(ImageId image) = 0;
  /// Syncs the records so far without waiting for the next second.
  virtual void sync_images() {}
  /// No more records follow. Delete the image unless it was committed.
  virtual void close_image(ImageId image) = 0;
  /// Logs and counts a gap in the image that no I/O error has caused.
  virtual void report_disk_problem(const std::string& /*message*/) {}
  [[nodiscard]] virtual size_t get_disk_queued_bytes() const = 0;
  /// Returns the bytes that wait for the next sync, as a fraction of what keeps that sync short.
  [[nodiscard]] virtual double get_disk_load() const { return 0; }

  /// A filter calls it instead, whenever Store::get_last_insert changes. Sync the latest `version` about once a second.
  virtual void store_last_insert(const Version& /*version*/) {}

  // ---- Outputs ----

  /// Called whenever the lease changes, which is about every 20 ms. Signal a change of health to routers at once.
  virtual void publish_lease(const Lease& lease) = 0;
  virtual void report_event(const Event& event) = 0;
  /// Called exactly once for each request.
  virtual void complete_request(RequestId request, const RequestResult& result) = 0;
};

}  // namespace seawall::replication

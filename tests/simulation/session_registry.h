#pragma once

#include <array>
#include <optional>

#include "tests/simulation/rule_checker.h"
#include "tests/simulation/world.h"

namespace seawall::simulation {

struct SessionRecord {
  /// The first submission by a tracker since the session was last protected.
  std::optional<Duration> submission_time;
  bool was_submitted = false;
  Duration last_submission_time{};
  /// The trackers that have ever submitted it.
  NodeMask submitters;
  Duration establishment_time{};
  Duration last_packet_time{};
  /// The end of the idle timeout of the last packet.
  Duration protected_until{};
  /// The highest active_until on any node so far, and the highest before the session was last established.
  std::optional<Tick> highest_active_until;
  std::optional<Tick> previous_active_until;
  /// For each node, when every voter first held the session. A stop before the node has synced it discards the time.
  std::optional<std::array<Duration, kNodeCapacity>> replicated_times;
  /// For each node, how long it has been paused since its entry of `replicated_times`.
  std::array<Duration, kNodeCapacity> pause_durations{};
  /// At some moment no process that had served held the session.
  bool is_orphaned = false;
  Duration orphaned_time{};
  /// The voters that had by then held it for long enough to have it on disk.
  NodeMask synced_voters;
  /// The operator forced a recovery that could reach no holder.
  bool is_abandoned = false;
};

/// The ground truth of the sessions, from the packets that nodes saw and the content of their tables. A session is
/// protected from its first appearance in a table until a full idle timeout passes without a packet.
class SessionRegistry final : public Observer {
 public:
  SessionRegistry(World& world, const RuleChecker& rules) : world_(world), rules_(rules) { world.add_observer(*this); }

  void record_submission(size_t index, NodeId tracker);
  /// Every holder can be reached again, so unreachability explains no missing session from now on.
  void record_recovery();
  /// Ends the protection of a session that a known limit has lost.
  void abandon_session(size_t index) { protected_[index] = false; }

  [[nodiscard]] const SessionRecord& get_record(size_t index) const { return records_[index]; }
  [[nodiscard]] bool is_protected(size_t index) const {
    return protected_[index] && world_.get_time() < records_[index].protected_until;
  }
  /// A superset of the protected sessions.
  [[nodiscard]] SessionMask get_candidates() const { return protected_; }
  /// Returns the known limit that allows session `index` to be missing, if the ground truth proves one.
  [[nodiscard]] std::optional<Finding> find_known_limit(size_t index) const;
  /// Returns since when session `index` has been live on `node`, or kForever.
  [[nodiscard]] Duration get_holding_time(const Node& node, size_t index) const;
  [[nodiscard]] size_t get_establishment_count() const { return establishment_count_; }

  void on_step() override;
  void on_packet_seen(const Node& node, size_t index) override;
  void on_table_sampled(const Node& node, const TableSample& previous) override;
  void on_process_stopped(const Node& node) override;
  void on_event(const Node& node, const replication::Event& event) override;

 private:
  void establish_session(size_t index, const Node& node);
  [[nodiscard]] NodeMask get_holders(size_t index) const;

  World& world_;
  const RuleChecker& rules_;
  std::array<SessionRecord, kSessionCount> records_{};
  std::array<std::array<Duration, kSessionCount>, kNodeCapacity> holding_times_{};
  SessionMask protected_;
  size_t establishment_count_ = 0;
};

}  // namespace seawall::simulation

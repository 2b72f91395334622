#pragma once

#include <array>
#include <bitset>
#include <span>
#include <vector>

#include "base/huge_array.h"
#include "base/time.h"
#include "tracker/flow_summary.h"

namespace seawall::tracker {

/// Flows are hashed to this many slots, and each slot has one owner.
inline constexpr size_t kOwnerSlotCount = 4096;
using OwnerSlotSet = std::bitset<kOwnerSlotCount>;

/// A ring buffer of the summaries that one worker created recently, from which it replays those of the slots whose
/// owner has changed. See journal/summary-resending.md.
class SummaryLog {
 public:
  /// As long as an owner keeps a half-open flow.
  static constexpr Duration kRetention = std::chrono::seconds(3);

  explicit SummaryLog(size_t capacity_bytes);

  /// `slots` is parallel to `summaries`. Overwrites the oldest entries if the log is full.
  void append_summaries(std::span<const FlowSummary> summaries, const uint16_t* slots, Instant now);

  /// Starts a replay of the present entries of `slots`. Unfinished replays of other slots continue beside it. At
  /// kReplayCountMax, it takes over the slots of the newest one instead.
  void start_replay(const OwnerSlotSet& slots, Instant now);
  bool is_replaying() const { return !replays_.empty(); }
  /// Appends the replayed entries that are due to `summaries`. The newest come first, because their handshakes are
  /// the ones that the previous owner did not complete. The pace follows the rate at which they were logged: a burst
  /// would overload the new owners. Entries older than `age_max` are left out.
  void continue_replay(Instant now, Duration age_max, std::vector<FlowSummary>& summaries);

 private:
  /// A block expires as a whole, so it takes entries for this long at most.
  static constexpr Duration kBlockDurationMax = std::chrono::milliseconds(100);
  /// The entries of this last period are replayed at twice their original rate, and older ones at half of it.
  static constexpr Duration kUrgentDuration = std::chrono::milliseconds(400);
  static constexpr size_t kBlocksPerCallMax = 32;
  /// Bounds the total rate of concurrent replays.
  static constexpr size_t kReplayCountMax = 3;

  struct Block {
    Instant end_time;                 ///< No entry is newer.
    size_t size;                      ///< The used part of `bytes`.
    std::array<uint8_t, 4080> bytes;  ///< Each entry is a slot (2 bytes) and an encoded summary.
  };

  struct Replay {
    OwnerSlotSet slots;
    Instant start;
    Instant newest_block_start;  ///< The replay is paced from this time, so it skips a final idle period.
    uint64_t block_count;        ///< The blocks below this number are not yet replayed. Zero ends the replay.
  };

  const Block& get_block(uint64_t number) const { return blocks_[number % blocks_.size()]; }
  void advance_replay(Replay& replay, Instant now, Duration age_max, std::vector<FlowSummary>& summaries) const;
  static void replay_block(const Block& block, const OwnerSlotSet& slots, std::vector<FlowSummary>& summaries);

  HugeArray<Block> blocks_;
  uint64_t block_count_ = 0;  ///< Ever started. Block n is at index n modulo the capacity.
  Block* open_block_ = nullptr;
  std::vector<Replay> replays_;  ///< The oldest is first.
};

}  // namespace seawall::tracker

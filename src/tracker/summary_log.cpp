#include "tracker/summary_log.h"

#include "tracker/summary_codec.h"

namespace seawall::tracker {

SummaryLog::SummaryLog(size_t capacity_bytes) : blocks_(capacity_bytes / sizeof(Block)) { blocks_.prefault(); }

void SummaryLog::append_summaries(std::span<const FlowSummary> summaries, const uint16_t* slots, Instant now) {
  constexpr size_t kEntryOffsetMax = sizeof(Block::bytes) - sizeof(*slots) - kSummarySizeMax;
  for (size_t index = 0; index < summaries.size();) {
    if (open_block_ == nullptr || open_block_->size > kEntryOffsetMax || now > open_block_->end_time) {
      open_block_ = &blocks_[block_count_++ % blocks_.size()];
      open_block_->end_time = now + kBlockDurationMax;
      open_block_->size = 0;
    }
    uint8_t* const bytes = open_block_->bytes.data();
    size_t size = open_block_->size;
    for (; index < summaries.size() && size <= kEntryOffsetMax; ++index) {
      std::memcpy(bytes + size, &slots[index], sizeof(*slots));
      size += sizeof(*slots) + encode_summary(summaries[index], bytes + size + sizeof(*slots));
    }
    open_block_->size = size;
  }
}

void SummaryLog::start_replay(const OwnerSlotSet& slots, Instant now) {
  if (block_count_ == 0) return;
  Replay replay{slots, now, get_block(block_count_ - 1).end_time - kBlockDurationMax, block_count_};
  for (Replay& running : replays_) running.slots &= ~slots;
  std::erase_if(replays_, [](const Replay& running) { return running.slots.none(); });
  if (replays_.size() == kReplayCountMax) {
    replay.slots |= replays_.back().slots;
    replays_.pop_back();
  }
  replays_.push_back(replay);
  open_block_ = nullptr;  // Later entries go to the new owners anyway.
}

void SummaryLog::continue_replay(Instant now, Duration age_max, std::vector<FlowSummary>& summaries) {
  for (Replay& replay : replays_) advance_replay(replay, now, age_max, summaries);
  std::erase_if(replays_, [](const Replay& replay) { return replay.block_count == 0; });
}

void SummaryLog::advance_replay(Replay& replay, Instant now, Duration age_max,
                                std::vector<FlowSummary>& summaries) const {
  const Duration elapsed = now - replay.start;
  const Instant oldest_due = replay.newest_block_start - std::min(2 * elapsed, kUrgentDuration * 3 / 4 + elapsed / 2);
  for (size_t count = 0; count < kBlocksPerCallMax && replay.block_count != 0; ++count, --replay.block_count) {
    const Block& block = get_block(replay.block_count - 1);
    const bool is_overwritten = block_count_ - replay.block_count >= blocks_.size();
    if (is_overwritten || now - block.end_time > std::min(kRetention, age_max - kBlockDurationMax)) {
      replay.block_count = 0;
      return;
    }
    if (count > 0 && block.end_time - kBlockDurationMax < oldest_due) return;
    replay_block(block, replay.slots, summaries);
  }
}

void SummaryLog::replay_block(const Block& block, const OwnerSlotSet& slots, std::vector<FlowSummary>& summaries) {
  FlowSummary summary;
  for (ByteView entries(block.bytes.data(), block.size); !entries.empty();) {
    uint16_t slot = 0;
    std::memcpy(&slot, entries.data(), sizeof(slot));
    entries = entries.subspan(sizeof(slot));
    const bool is_decoded = decode_summary(entries, summary);
    SEAWALL_ASSERT(is_decoded);
    if (slots[slot]) summaries.push_back(summary);
  }
}

}  // namespace seawall::tracker

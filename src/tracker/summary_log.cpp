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

void SummaryLog::start_replay(const OwnerSlotSet& slots, Instant now, Instant since) {
  replay_since_ = is_replaying() ? std::min(replay_since_, since) : since;
  replay_start_ = now;
  newest_block_start_ =
      block_count_ == 0 ? now : blocks_[(block_count_ - 1) % blocks_.size()].end_time - kBlockDurationMax;
  replay_slots_ |= slots;
  replay_block_count_ = block_count_;
  open_block_ = nullptr;  // Later entries go to the new owners anyway.
}

void SummaryLog::continue_replay(Instant now, Duration age_max, std::vector<FlowSummary>& summaries) {
  const Duration elapsed = now - replay_start_;
  const Instant oldest_due = newest_block_start_ - std::min(2 * elapsed, kUrgentDuration * 3 / 4 + elapsed / 2);
  for (size_t count = 0; count < kBlocksPerCallMax; ++count, --replay_block_count_) {
    const Block& block = blocks_[(replay_block_count_ - 1) % blocks_.size()];
    const bool is_overwritten = block_count_ - replay_block_count_ >= blocks_.size();
    if (replay_block_count_ == 0 || is_overwritten || block.end_time < replay_since_ ||
        now - block.end_time > std::min(kRetention, age_max - kBlockDurationMax)) {
      replay_slots_.reset();
      return;
    }
    if (count > 0 && block.end_time - kBlockDurationMax < oldest_due) return;
    replay_block(block, summaries);
  }
}

void SummaryLog::replay_block(const Block& block, std::vector<FlowSummary>& summaries) const {
  FlowSummary summary;
  for (ByteView entries(block.bytes.data(), block.size); !entries.empty();) {
    uint16_t slot = 0;
    std::memcpy(&slot, entries.data(), sizeof(slot));
    entries = entries.subspan(sizeof(slot));
    const bool is_decoded = decode_summary(entries, summary);
    SEAWALL_ASSERT(is_decoded);
    if (replay_slots_[slot]) summaries.push_back(summary);
  }
}

}  // namespace seawall::tracker

#include "filter/queries/reply_assembler.h"

#include <algorithm>

#include "filter/queries/reply_cache.h"

namespace seawall::filter {
namespace {

// A whole datagram is FF FF FF FF and a type. A part is FE FF FF FF, the id of its reply, and its position. Source
// writes that as a byte for the count and one for the index, and GoldSrc as one byte with the index in its upper half.
constexpr std::string_view kWholePrefix = "\xff\xff\xff\xff";
constexpr std::string_view kSplitPrefix = "\xfe\xff\xff\xff";
constexpr size_t kTypeOffset = 4;
constexpr size_t kPositionOffset = 8;
constexpr size_t kPartSizeMin = 10;
constexpr uint8_t kInfoType = 'I';
constexpr uint8_t kOldInfoType = 'm';

/// The replies to several filters' probes can interleave.
constexpr size_t kSplitPartCountMax = 3 * kReplyDatagramCountMax;
/// The datagrams of one reply arrive within this time.
constexpr std::chrono::milliseconds kReplyDurationMax{500};

std::string_view get_text(const TimedProbeReply& datagram) { return to_string_view(datagram.reply.payload); }

/// Returns whether the whole `datagram` is a reply to `query` without any other.
bool is_main_datagram(const rules::CachedQuery& query, const TimedProbeReply& datagram) {
  Bytes payload = datagram.reply.payload;
  if (payload[kTypeOffset] == kOldInfoType) payload[kTypeOffset] = kInfoType;
  return query.reply.matches(payload, payload.size());
}

/// Returns whether `parts`, which are sorted by their position, are all parts of a reply in either format.
bool is_complete(const std::vector<TimedProbeReply>& parts) {
  bool is_source_reply = true;
  bool is_goldsrc_reply = true;
  for (size_t index = 0; index < parts.size(); ++index) {
    const ByteView position = ByteView(parts[index].reply.payload).subspan(kPositionOffset);
    is_source_reply &= position[0] == parts.size() && position[1] == index;
    is_goldsrc_reply &= position[0] == (index << 4 | parts.size());
  }
  return parts.size() <= kReplyDatagramCountMax && (is_source_reply || is_goldsrc_reply);
}

}  // namespace

ReplyAssembler::Result ReplyAssembler::add_datagram(const rules::CachedQuery& query, TimedProbeReply datagram) {
  const std::string_view text = get_text(datagram);
  if (query.challenge == rules::QueryChallenge::kA2s) {
    if (text.starts_with(kSplitPrefix) && text.size() >= kPartSizeMin) return add_split_part(std::move(datagram));
    if (text.starts_with(kWholePrefix) && text.size() > kTypeOffset)
      return add_whole_datagram(query, std::move(datagram));
  }
  if (!query.reply.matches(datagram.reply.payload, text.size())) return Result::kRejected;
  reply_time_ = datagram.time;
  datagrams_ = {std::move(datagram)};
  return Result::kComplete;
}

ReplyAssembler::Result ReplyAssembler::add_split_part(TimedProbeReply part) {
  const auto get_position = [](const TimedProbeReply& other) { return get_text(other).substr(kPositionOffset, 2); };
  const auto is_same_reply = [&part](const TimedProbeReply& other) {
    return other.reply.key == part.reply.key && get_text(other).starts_with(get_text(part).substr(0, kPositionOffset));
  };
  std::erase_if(split_parts_, [&](const TimedProbeReply& other) {
    return other.time + kReplyDurationMax < part.time ||
           (is_same_reply(other) && get_position(other) == get_position(part));
  });
  if (split_parts_.size() == kSplitPartCountMax) split_parts_.erase(split_parts_.begin());
  split_parts_.push_back(part);

  std::vector<TimedProbeReply> parts;
  std::ranges::copy_if(split_parts_, std::back_inserter(parts), is_same_reply);
  std::ranges::sort(parts, {}, get_position);
  if (!is_complete(parts)) return Result::kIncomplete;
  std::erase_if(split_parts_, is_same_reply);
  whole_datagrams_.clear();
  reply_time_ = part.time;
  datagrams_ = std::move(parts);
  return Result::kComplete;
}

// Nothing states how many datagrams the reply has. So each type is renewed by itself, and neither a lost copy nor a
// renewal in progress shortens the reply.
ReplyAssembler::Result ReplyAssembler::add_whole_datagram(const rules::CachedQuery& query, TimedProbeReply datagram) {
  std::erase_if(whole_datagrams_, [&datagram](const TimedProbeReply& other) {
    return other.time + ReplyCache::kLifetime <= datagram.time ||
           other.reply.payload[kTypeOffset] == datagram.reply.payload[kTypeOffset];
  });
  if (whole_datagrams_.size() == kReplyDatagramCountMax) return Result::kRejected;
  whole_datagrams_.push_back(std::move(datagram));
  Instant main_time = Instant::min();
  for (const TimedProbeReply& other : whole_datagrams_) {
    if (is_main_datagram(query, other)) main_time = std::max(main_time, other.time);
  }
  // Without a main datagram of the same moment, it is a message to the probe's address, such as that of a ban.
  if (main_time + kReplyDurationMax < whole_datagrams_.back().time) return Result::kIncomplete;
  reply_time_ = main_time;
  datagrams_ = whole_datagrams_;
  return Result::kComplete;
}

}  // namespace seawall::filter

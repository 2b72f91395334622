#include "filter/fragments/release_window.h"

#include <algorithm>

namespace seawall::filter {
namespace {

/// Returns about the memory that the datagram takes in the buffers of all filters.
size_t get_size(const FragmentGroup& group) {
  constexpr size_t kDatagramOverhead = 512;
  constexpr size_t kFragmentOverhead = 160;
  return kDatagramOverhead + group.fragment_count * kFragmentOverhead + group.data_size;
}

}  // namespace

void ReleaseWindow::add_group(uint64_t pair_hash, FragmentGroup group, Instant now,
                              std::vector<FragmentGroup>& groups) {
  Source& source = sources_[pair_hash];
  source.waiting_size += get_size(group);
  waiting_size_ += get_size(group);
  source.waiting_groups.push_back({std::move(group), now + kWaitDurationMax});
  take_due_groups(source, now, groups);
}

bool ReleaseWindow::try_acknowledge(uint64_t pair_hash, const FragmentHeader& header) {
  const auto source = sources_.find(pair_hash);
  if (source == sources_.end()) return false;
  std::vector<SentGroup>& sent_groups = source->second.sent_groups;
  const auto group = std::ranges::find(sent_groups, header.key, &SentGroup::key);
  if (group == sent_groups.end()) return false;
  if (--group->unacknowledged_count == 0) sent_groups.erase(group);
  return true;
}

void ReleaseWindow::take_due_groups(Instant now, std::vector<FragmentGroup>& groups) {
  for (auto position = sources_.begin(); position != sources_.end();) {
    const auto current = position++;
    Source& source = current->second;
    std::erase_if(source.sent_groups, [now](const SentGroup& group) { return group.deadline <= now; });
    take_due_groups(source, now, groups);
    if (source.sent_groups.empty()) sources_.erase(current);
  }
}

void ReleaseWindow::take_due_groups(Source& source, Instant now, std::vector<FragmentGroup>& groups) {
  while (!source.waiting_groups.empty()) {
    auto& [group, deadline] = source.waiting_groups.front();
    uint32_t fragment_count = group.fragment_count;
    for (const SentGroup& sent_group : source.sent_groups) fragment_count += sent_group.fragment_count;
    const bool is_within_window = source.sent_groups.empty() || fragment_count <= kFragmentCountMax;
    if (!is_within_window && now < deadline && source.waiting_size <= kSourceWaitingSizeMax &&
        waiting_size_ <= kWaitingSizeMax) {
      return;
    }
    // Each group has two fragments, so the newest of them suffice to keep the window closed.
    if (source.sent_groups.size() == kFragmentCountMax) source.sent_groups.erase(source.sent_groups.begin());
    source.sent_groups.push_back(
        {group.key, group.fragment_count, group.releases.size(), now + kAcknowledgementTimeout});
    source.waiting_size -= get_size(group);
    waiting_size_ -= get_size(group);
    groups.push_back(std::move(group));
    source.waiting_groups.pop_front();
  }
}

}  // namespace seawall::filter

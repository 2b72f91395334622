#include "node/evidence/prefix_traffic.h"

#include <absl/container/flat_hash_map.h>

#include <nlohmann/json.hpp>

#include "attacks/prefix_namer.h"

namespace seawall {
namespace {

struct StageText {
  const char* name;
  Role role;
  const char* help;
};

/// In the order of TrafficStage.
constexpr std::array<StageText, kTrafficStageCount> kStages{
    {{"received", Role::kFilter, "Estimated TCP and UDP packets from the Internet."},
     {"forwarded", Role::kFilter, "Those of them that were forwarded after the handshake of their flow."},
     {"mirrored", Role::kTracker, "Estimated TCP and UDP packets from the Internet in a VXLAN mirror."},
     {"tapped", Role::kTracker, "Estimated TCP and UDP packets from the Internet in a tap or a GRE mirror."},
     {"undiverted", Role::kTracker, "Those in any mirror for undiverted addresses, which the other counts omit."}}};

constexpr std::string_view kOtherLabel = "other";

std::span<const rules::ProtectedPrefix> list_named_prefixes(const rules::RuleSet& rules) {
  const std::span prefixes(rules.get_spec().protected_prefixes);
  return prefixes.first(std::min(prefixes.size(), PrefixTraffic::kPrefixCountMax));
}

std::string find_label(const rules::RuleSet& rules, const Address& address) {
  const Prefix* longest = nullptr;
  for (const rules::ProtectedPrefix& entry : list_named_prefixes(rules)) {
    if (entry.prefix.contains(address) && (longest == nullptr || entry.prefix.length > longest->length)) {
      longest = &entry.prefix;
    }
  }
  return longest == nullptr ? std::string(kOtherLabel) : to_string(*longest);
}

}  // namespace

void PrefixTraffic::read_samples(const rules::RuleSet* rules, uint64_t loss_count,
                                 const replication::NodeSet& used_nodes, Instant now,
                                 const std::function<bool(const Address&)>& is_diverted) {
  Reading reading{.start = std::exchange(read_time_, now), .end = now, .used_nodes = used_nodes};
  bool is_complete = std::exchange(loss_count_, loss_count) == loss_count && now - reading.start < kMargin / 2;
  std::vector<AddressSampler::Sample> samples;
  for (size_t index = 0; index < samplers_.size(); ++index) {
    const uint64_t previous_index = next_indexes_[index] - samples.size();
    next_indexes_[index] = samplers_[index]->get_ring().read_values(next_indexes_[index], samples);
    is_complete &= next_indexes_[index] - samples.size() == previous_index;  // None was overwritten.
  }
  if (rules == nullptr) return;  // The readings end, and the next one is not consecutive.

  attacks::PrefixNamer prefix_namer(*rules);
  absl::flat_hash_map<const rules::CompiledPrefix*, Counts::value_type*> counts_by_prefix;
  for (const AddressSampler::Sample& sample : samples) {
    reading.period = std::max<uint32_t>(reading.period, sample.period);
    const rules::CompiledPrefix* prefix = rules->find_prefix(sample.destination);
    if (!sample.has_ports() || prefix == nullptr || !sample.is_from_internet(*rules)) continue;
    const bool is_undiverted = role_ == Role::kTracker && prefix_namer.find_entry(sample.destination)->is_on_demand &&
                               !(is_diverted && is_diverted(sample.destination));
    Counts::value_type*& entry = counts_by_prefix[prefix];
    if (entry == nullptr) entry = &*reading.counts.try_emplace(find_label(*rules, sample.destination)).first;
    const TrafficStage stage = is_undiverted ? TrafficStage::kUndiverted : sample.stage;
    entry->second.at(static_cast<size_t>(stage)) += sample.packet_count;
    if (stage == TrafficStage::kTapped)
      reading.tapped_counts[entry->first][sample.mirror_source] += sample.packet_count;
  }

  Counts totals;
  for (const rules::ProtectedPrefix& entry : list_named_prefixes(*rules)) totals[to_string(entry.prefix)];
  if (rules->get_spec().protected_prefixes.size() > kPrefixCountMax) totals[std::string(kOtherLabel)];
  const std::scoped_lock lock(mutex_);
  for (auto& [label, counts] : totals) {
    counts = totals_[label];
    if (const auto added = reading.counts.find(label); added != reading.counts.end()) {
      std::ranges::transform(counts, added->second, counts.begin(), std::plus());
    }
  }
  totals_ = std::move(totals);
  if (!is_complete || (!readings_.empty() && readings_.back().end != reading.start)) readings_.clear();
  if (!is_complete) reading.start = now;  // It only marks where the complete readings begin.
  readings_.push_back(std::move(reading));
  while (now - readings_.front().end > kWindows.back() + 2 * kMargin) readings_.pop_front();
}

nlohmann::json PrefixTraffic::format_windows(Instant now) const {
  auto windows = nlohmann::json::object();
  const std::scoped_lock lock(mutex_);
  if (readings_.empty() || now - readings_.back().end >= kMargin / 2) return windows;
  for (const std::chrono::seconds length : kWindows) {
    const Instant outer_start = now - length - 2 * kMargin;
    if (readings_.front().start > outer_start) continue;
    uint32_t period = 1;
    replication::NodeSet used_nodes;
    std::map<std::string_view, Counts> sums{{"inner", {}}, {"outer", {}}};
    std::map<std::string, std::map<std::string, uint64_t>> tapped_sums;
    for (const Reading& reading : readings_) {
      if (reading.end < outer_start) continue;
      period = std::max(period, reading.period);
      used_nodes |= reading.used_nodes;
      const bool is_inner = reading.start >= outer_start + kMargin && reading.end <= now - kMargin;
      for (auto& [name, sum] : sums) {
        if (name == "inner" && !is_inner) continue;
        for (const auto& [label, counts] : reading.counts) {
          std::ranges::transform(sum[label], counts, sum[label].begin(), std::plus());
        }
      }
      if (!is_inner) continue;
      for (const auto& [label, counts] : reading.tapped_counts) {
        for (const auto& [source, count] : counts) tapped_sums[label][to_string(source)] += count;
      }
    }
    nlohmann::json& window = windows[std::to_string(length.count())] = {{"period", period}};
    if (!tapped_sums.empty()) window["inner_tapped"] = tapped_sums;
    for (size_t id = 0; id < used_nodes.size(); ++id) {
      if (used_nodes[id]) window["used_ids"].push_back(id);
    }
    for (const auto& [name, sum] : sums) {
      window[name] = nlohmann::json::object();
      for (const auto& [label, counts] : sum) {
        for (size_t stage = 0; stage < kStages.size(); ++stage) {
          if (counts[stage] != 0) window[name][label][kStages[stage].name] = counts[stage];
        }
      }
    }
  }
  return windows;
}

std::vector<NamedValue> PrefixTraffic::list_counters() const {
  const std::scoped_lock lock(mutex_);
  uint32_t period = 1;
  for (const Reading& reading : readings_) period = std::max(period, reading.period);
  std::vector<NamedValue> counters{{.name = "prefix_sample_period",
                                    .help = "The most packets that a recent sample of the counts by prefix stood for.",
                                    .value = period,
                                    .is_gauge = true}};
  for (size_t stage = 0; stage < kStages.size(); ++stage) {
    if (kStages[stage].role != role_) continue;
    for (const auto& [label, counts] : totals_) {
      counters.push_back(
          {std::string("prefix_packets_") + kStages[stage].name, kStages[stage].help, counts[stage], "prefix", label});
    }
  }
  return counters;
}

}  // namespace seawall

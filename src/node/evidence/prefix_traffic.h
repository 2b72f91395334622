#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "node/workers/address_sampler.h"
#include "node/workers/packet_plane.h"

namespace seawall {

/// Counts the packets from the Internet to each protected prefix that one node sees, so that those of the filters can
/// be compared with those of the mirror.
///
/// Nodes are read at slightly different times. So each reports two counts per window: the `inner` one of any node
/// covers a period that lies within that of the `outer` one of every node.
class PrefixTraffic {
 public:
  static constexpr std::chrono::milliseconds kReadInterval{250};
  /// The lengths of the inner periods. The short one shows a total failure soon, and the long one a partial failure.
  static constexpr std::array<std::chrono::seconds, 2> kWindows{std::chrono::seconds{5}, std::chrono::seconds{30}};
  /// An outer period is this much longer at each end.
  static constexpr std::chrono::seconds kMargin{2};
  /// Further prefixes are counted together, as "other".
  static constexpr size_t kPrefixCountMax = 255;

  /// The samplers must outlive this object.
  PrefixTraffic(Role role, std::vector<const AddressSampler*> samplers)
      : role_(role), samplers_(std::move(samplers)), next_indexes_(samplers_.size()) {}

  /// One thread calls it once per kReadInterval. `loss_count` is the total of the packets that the node has lost, as at
  /// a full queue; no window in which it changes is reported. `used_nodes` are those of this role that may get traffic.
  /// `is_diverted` says whether an address of an on-demand prefix passes through the filters; if it is empty, none
  /// does.
  void read_samples(const rules::RuleSet* rules, uint64_t loss_count, const replication::NodeSet& used_nodes,
                    Instant now, const std::function<bool(const Address&)>& is_diverted = {});

  // Any thread may call these.

  /// Returns, by the length in seconds of each complete window, {"period": the most packets that a sample stood for,
  /// "used_ids": the union of `used_nodes`, "inner": {PREFIX: {STAGE: packets}}, "outer": the same}. If there are
  /// tapped packets, "inner_tapped" is {PREFIX: {SOURCE: packets}}, by Sample::mirror_source.
  nlohmann::json format_windows(Instant now) const;
  /// Returns the totals, for the metrics.
  std::vector<NamedValue> list_counters() const;

 private:
  using Counts = std::map<std::string, std::array<uint64_t, kTrafficStageCount>>;
  struct Reading {
    Instant start;
    Instant end;
    uint32_t period = 1;
    replication::NodeSet used_nodes;
    Counts counts;
    std::map<std::string, std::map<Address, uint64_t>> tapped_counts;  ///< By prefix and mirror source.
  };

  Role role_;
  std::vector<const AddressSampler*> samplers_;
  std::vector<uint64_t> next_indexes_;  ///< Parallel to samplers_.
  uint64_t loss_count_ = 0;
  Instant read_time_;
  mutable std::mutex mutex_;      ///< Guards the next two members.
  std::deque<Reading> readings_;  ///< Consecutive and complete.
  Counts totals_;                 ///< Has every prefix of the last rule set.
};

}  // namespace seawall

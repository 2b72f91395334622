#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <vector>

#include "soft_state/context.h"
#include "soft_state/flow_groups.h"

namespace seawall::soft_state {

/// The active flows that one tracker has hinted. It keeps them within the limits, of which each usable tracker has an
/// equal share, and paces their renewal.
class ActiveFlowTable {
 public:
  static constexpr size_t kSiteFlowCountMax = 1'000'000;
  /// At a full service, a flow with at least this many inbound packets per second replaces one with fewer.
  static constexpr uint32_t kFastPacketRateMin = 5;
  /// At a full service, the source with the most flows loses one to a lighter source, but keeps this many.
  static constexpr size_t kProtectedFlowsPerSource = 8;

  enum class Decision : uint8_t { kSendHint, kAlreadyHinted, kRefused };

  /// `context.rules` must not be null.
  Decision add_report(const ActiveFlowReport& report, const Context& context);
  void remove_expired_flows(Instant now);

  std::vector<Hint> list_hints() const;
  size_t get_flow_count() const { return flows_.size(); }

 private:
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Flow {
    const SessionKey* key = nullptr;
    uint64_t service_id = 0;
    Instant report_time;
    Instant fast_until = Instant::min();
    Instant renewal_time;
    bool is_fast = false;
    Hook expiry_hook;
    Hook service_hook;
    Hook source_hook;
  };

  template <Hook Flow::* Member>
  using FlowList = boost::intrusive::list<Flow, boost::intrusive::member_hook<Flow, Hook, Member>,
                                          boost::intrusive::constant_time_size<false>>;

  struct Source {
    size_t flow_count = 0;
    FlowList<&Flow::source_hook> flows;
  };

  struct Service {
    size_t flow_count = 0;
    FlowList<&Flow::service_hook> flows;  ///< The slow ones, then the fast ones by the time of their report.
    FlowGroups<Address, Source> sources;
  };

  /// Each returns the flow that a new one replaces, or null: in a full `service`, and in a full table.
  static const Flow* find_service_victim(Service& service, const ActiveFlowReport& report, Instant now);
  const Flow* find_site_victim(uint64_t service_id);
  Flow& insert_flow(const SessionKey& key, uint64_t service_id);
  void remove_flow(const Flow& flow);

  FlowGroups<uint64_t, Service> services_;
  FlowList<&Flow::expiry_hook> expiry_order_;
  absl::node_hash_map<SessionKey, Flow> flows_;
};

}  // namespace seawall::soft_state

#pragma once

#include "filter/shared_state.h"

namespace seawall::filter {

/// One packet of a session, or the `count` fragments of one datagram.
struct SessionPackets {
  uint64_t flow_hash;
  ProofLevel proof;
  uint16_t server_port;
  uint32_t count = 1;
};

/// One worker's application of the per-session rate cap and of the limit on weak traffic.
///
/// Packets within a session's guaranteed rate always pass, and sampling estimates their traffic. The weak quota keeps
/// their sum within the service's limit, and other weak packets get only what they leave of it.
class SessionCap {
 public:
  explicit SessionCap(SharedState& state) : state_(state) {}

  /// `context.rules` must not be null.
  void begin_batch(const BatchContext& context);

  bool has_suspects() const { return has_suspects_; }

  /// Returns false if the packets of an established session must be dropped. Only two kinds of packet need the call:
  /// those that a SampleCountdown selects, and while has_suspects() those of RateMeter's suspects.
  bool try_charge_packets(const Packet& packet, const SessionPackets& session, bool is_sampled);

 private:
  SharedState& state_;
  const rules::RuleSet* rules_ = nullptr;
  uint64_t rule_version_ = 0;
  BucketTime now_ = 0;
  uint32_t filters_in_use_ = 1;
  bool caps_all_sessions_ = false;
  bool has_profile_caps_ = false;
  bool has_suspects_ = false;
};

}  // namespace seawall::filter

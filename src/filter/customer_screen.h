#pragma once

#include "filter/packet_batch.h"
#include "filter/shared_state.h"

namespace seawall::rules {
class CustomerProgram;
}

namespace seawall::filter {

/// Applies the customer rules to a batch. Each stage gives the packets that they drop their verdicts, and needs a rule
/// set that has such rules. See journal/tenants.md.
class CustomerScreen {
 public:
  CustomerScreen(const SharedState& state, PacketBatch& batch) : state_(state), batch_(batch) {}

  /// The first stage of each batch. Removes the dropped packets from the batch's hits.
  void screen_hits(const BatchContext& context);
  /// Screens those of `indexes` that an allow rule has forwarded.
  void screen_allowed_packets(const IndexList& indexes);
  /// Removes the dropped packets from the batch's misses, so that they use no budget.
  void screen_misses();

 private:
  /// Removes the packets that a rule drops from `indexes`.
  void apply_rules(IndexList& indexes, bool are_sessions);
  /// Returns whether a rule of `program` drops the packet.
  bool apply_program(const rules::CustomerProgram& program, size_t index, bool is_session);

  const SharedState& state_;
  PacketBatch& batch_;
  const rules::RuleSet* rules_ = nullptr;
  FlowCache::Time now_{};
};

}  // namespace seawall::filter

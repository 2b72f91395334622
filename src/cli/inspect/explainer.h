#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "cli/common/command.h"
#include "rules/lookup/rule_set.h"

namespace seawall {

struct TimedFrame {
  Duration time;
  Bytes frame;
};

/// A source of verdicts for `seawall explain`.
class Explainer {
 public:
  virtual ~Explainer() = default;
  virtual const rules::RuleSet& get_rules() const = 0;
  /// Returns the version that decided the last explain_frames call. A filter may run another one than get_rules().
  virtual uint64_t get_rule_version() const { return get_rules().get_version(); }
  /// Returns an array with the result of explain_frame for each of at most kExplainedFrameCountMax frames. The result
  /// for an outbound frame has no meaning.
  virtual nlohmann::json explain_frames(std::span<const TimedFrame> frames) = 0;
};

/// Asks a filter, which classifies each frame alone against its sessions, as if no budget were spent.
std::unique_ptr<Explainer> make_live_explainer(const CommonOptions& common);

/// Replays the frames in their own time through one filter and one tracker that start without sessions.
std::unique_ptr<Explainer> make_replay_explainer(const std::filesystem::path& rules_path);

/// Returns true for a packet that leaves the site, which no filter sees.
inline bool is_outbound(const Packet& packet, const rules::RuleSet& rules) {
  return rules.is_protected(packet.source) && !rules.is_protected(packet.destination);
}

}  // namespace seawall

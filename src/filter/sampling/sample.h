#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "filter/verdict.h"
#include "rules/lookup/rule_set.h"

namespace seawall::filter {

inline constexpr uint8_t kSampleFormatVersion = 1;

/// A verdict by name, which means the same to every build and without the rule set.
struct NamedVerdict {
  Disposition disposition = Disposition::kForward;
  bool is_observed = false;  ///< See Verdict.
  std::string_view reason;
  std::string_view rule;  ///< Empty if no rule decided.
};

/// `rules` must be the rule set under which the Ethernet `frame` got `verdict`.
NamedVerdict name_verdict(Verdict verdict, const rules::RuleSet* rules, ByteView frame);

/// One sampled packet. The views refer to the memory that it was taken or decoded from.
struct Sample {
  Duration time{};            ///< Since sampling began.
  uint32_t period = 1;        ///< It stands for this many packets, or flows.
  uint32_t flow_bits = 0;     ///< Sampling by flow selects it while `flow_bits % period` is 0.
  uint32_t frame_length = 0;  ///< On the wire.
  NamedVerdict verdict;
  ByteView frame;  ///< The start of the Ethernet frame.
};

/// The size of an encoded sample without its frame is below this.
inline constexpr size_t kSampleHeaderSizeMax = 160;

void encode_sample(const Sample& sample, Bytes& output);

/// Decodes concatenated samples. Throws DecodeError.
std::vector<Sample> decode_samples(ByteView input);

}  // namespace seawall::filter

#pragma once

#include <span>

#include "attacks/overwrite_ring.h"
#include "base/time.h"
#include "filter/verdict.h"
#include "rules/lookup/rule_set.h"

// Attack accounting, from the packet to the event:
//
//   each filter worker    each filter, on request    one tracker, every second    every voter
//   TrafficSampler   ->   build_traffic_report  ->   AttackDetector          ->   EventLog
namespace seawall::attacks {

/// A packet, and the packets that it stands for.
struct PacketSample {
  enum class Content : uint8_t {
    kOther,
    kQuery,      ///< By the profile of its service, whatever its verdict.
    kMalformed,  ///< The protocol and the ports are unknown.
  };

  Address source;
  Address destination;
  Instant time;
  uint64_t rule_name_hash = 0;  ///< 0 if no rule decided. An index would change its meaning with the next push.
  uint32_t packet_count = 0;
  uint16_t ip_length = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t protocol = 0;
  uint8_t tcp_flags = 0;
  Fragment fragment = Fragment::kNone;
  Content content = Content::kOther;
  filter::Reason reason{};
  bool is_observed = false;

  bool has_ports() const {
    return (protocol == kProtocolTcp || protocol == kProtocolUdp) && fragment != Fragment::kLater;
  }
};

uint64_t hash_rule_name(std::string_view name);

/// The samples of one worker, and the time that they cover.
struct SampleWindow {
  std::vector<PacketSample> samples;
  Duration duration{};
  Instant recent_start = Instant::max();  ///< Later samples count for Traffic::recent_packets.
};

/// Chooses random gaps between samples, so that an interval has about `quota` samples whatever the packet rate.
class SampleSpacing {
 public:
  static constexpr std::chrono::milliseconds kInterval{100};

  explicit SampleSpacing(uint32_t quota) : quota_(quota), remaining_quota_(quota) {}

  /// Returns the number of packets from the previous sample to the next.
  uint32_t get_gap() const { return gap_; }
  /// Records a sample that stands for `packet_count` packets, and draws the next gap.
  void count_sample(uint32_t packet_count);
  /// Adapts the gaps to the rate of the interval that has just lasted for `elapsed`.
  void start_interval(Duration elapsed);

 private:
  void draw_gap();

  uint32_t quota_;
  uint32_t remaining_quota_;
  uint32_t mean_gap_ = 1;
  uint32_t gap_ = 1;
  uint64_t packet_count_ = 0;
  uint64_t random_state_ = 1;
};

/// One worker's sample of packets, at a cost per second that does not grow with the traffic. Stopped, admitted and
/// trusted packets, such as those of sessions, have separate quotas, so that neither players nor a flood hide the rest.
class TrafficSampler {
 public:
  static constexpr std::chrono::seconds kWindow{1};

  /// Called by the worker for each classified batch, before it rewrites a datagram. It neither locks nor allocates.
  void sample_batch(std::span<const ByteView> datagrams, std::span<const filter::Verdict> verdicts,
                    const rules::RuleSet* rules, Instant now);

  /// Returns the stopped and admitted samples of the kWindow before `now`, or of less if bursts have overwritten some.
  /// Any thread may call it.
  SampleWindow read_window(Instant now) const;

  /// How far a reader has got.
  struct Cursor {
    uint64_t index = 0;
    uint64_t trusted_index = 0;
  };
  /// Appends all samples after `cursor`, trusted ones included, and advances it. A sample is overwritten after about a
  /// second. Any thread may call it.
  void read_samples(Cursor& cursor, std::vector<PacketSample>& samples) const {
    cursor = {ring_.read_values(cursor.index, samples), trusted_ring_.read_values(cursor.trusted_index, samples)};
  }

 private:
  struct Stratum {
    SampleSpacing spacing;
    uint32_t pending_count = 0;  ///< Packets since its last sample.
  };

  void store_sample(ByteView datagram, filter::Verdict verdict, uint32_t packet_count, const rules::RuleSet* rules,
                    Instant now);

  SampleSpacing inspection_{20'000};  ///< Selects the verdicts that are looked at.
  size_t skip_count_ = 0;             ///< Packets before the next such verdict.
  /// Admitted, stopped, trusted. The trusted packets are spread over all servers, so they need the most samples.
  std::array<Stratum, 3> strata_{{{SampleSpacing(500)}, {SampleSpacing(500)}, {SampleSpacing(2000)}}};
  Instant interval_start_;
  OverwriteRing<PacketSample, 32'768> ring_;
  OverwriteRing<PacketSample, 32'768> trusted_ring_;
};

}  // namespace seawall::attacks

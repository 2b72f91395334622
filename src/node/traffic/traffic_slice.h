#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>

#include "attacks/series.h"
#include "base/bytes.h"
#include "base/keyed_hash.h"
#include "filter/verdict.h"
#include "replication/model/roster.h"

// Each server's traffic over time, from the packet to the graph:
//
//   each filter worker    each filter         every voter, by itself              any node, on request
//   TrafficSampler   ->   TrafficRecorder ->  TrafficCollector -> TrafficStore -> the most complete voter's points
namespace seawall::traffic {

/// Identifies a series. It is the same on every node, and differs for each owner of a server.
using SeriesKey = uint64_t;
/// The series of all packets, also of those that belong to no listed server.
inline constexpr SeriesKey kSiteKey = 0;

/// `hash` has a secret key, so that no tenant can choose a name that collides with another's.
SeriesKey make_series_key(const KeyedHash& hash, std::string_view tenant, std::string_view server_name);

/// A hash of a reason's name. The numbers of filter::Reason differ between builds.
using ReasonCode = uint16_t;
ReasonCode get_reason_code(filter::Reason reason);
/// Returns null for a reason that this build does not know.
const filter::ReasonText* find_reason_text(ReasonCode code);

/// The traffic of one series in one period.
struct TrafficRow {
  attacks::Volume volume;
  absl::InlinedVector<std::pair<ReasonCode, uint64_t>, 1> dropped_by_reason;  ///< In packets.

  void add_drops(ReasonCode code, uint64_t packet_count);
  TrafficRow& operator+=(const TrafficRow& other);
};

/// Which measurements a slice contains.
struct Coverage {
  uint64_t measured_seconds = 0;
  uint64_t report_count = 0;  ///< The filters' slices. Of two voters' copies, the one with more is more complete.

  Coverage& operator+=(const Coverage& other);
};

/// The traffic of all series in one period. docs/formats.md describes its encoding.
struct TrafficSlice {
  /// The period of a filter's slices.
  static constexpr int64_t kSeconds = 5;
  /// A filter keeps its slices for this long, so that a voter can restart without a gap.
  static constexpr int64_t kBacklogSeconds = 180;

  int64_t time = 0;  ///< Its start, in seconds since 1970.
  Coverage coverage;
  replication::NodeSet filters;  ///< Those that it contains, if it has the period of a filter's slice.
  absl::flat_hash_map<SeriesKey, TrafficRow> rows;

  void add_rows(const TrafficSlice& other);
};

Bytes encode_slice(const TrafficSlice& slice);

// These throw DecodeError for damaged input, and an Error for another format version.

TrafficSlice decode_slice(ByteView input);
/// Returns the slice with at most the row of `key`, from about 1/256 of its encoding. `read_range(offset, size)`
/// returns less only at the end of the input.
TrafficSlice decode_slice_row(const std::function<Bytes(size_t offset, size_t size)>& read_range, SeriesKey key);

}  // namespace seawall::traffic

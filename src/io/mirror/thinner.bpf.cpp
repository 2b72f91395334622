// A tc classifier for the egress of the mirror's tunnel. It discards the copies that packet/mirror_thinning.h omits,
// and keeps every packet that it cannot parse or whose flow it cannot cache. No original packet passes it.
#include <linux/bpf.h>
#include <linux/pkt_cls.h>

#include "io/mirror/thinner_maps.h"

using seawall::thinning::Counters;
using seawall::thinning::FlowSet;
using seawall::thinning::FlowState;
using seawall::thinning::Marker;
using seawall::thinning::PacketFacts;
using seawall::thinning::Settings;

// libbpf reads each attribute of a map from the array length in its member's type.
extern "C" {
[[gnu::section(".maps")]] struct {
  int (*type)[BPF_MAP_TYPE_ARRAY];
  int (*map_flags)[BPF_F_MMAPABLE];  // Aligns the sets to cache lines.
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(FlowSet)];
  int (*max_entries)[1];  // The loader raises it.
} flow_sets;

[[gnu::section(".maps")]] struct {
  int (*type)[BPF_MAP_TYPE_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(Settings)];
  int (*max_entries)[1];
} settings;

[[gnu::section(".maps")]] struct {
  int (*type)[BPF_MAP_TYPE_PERCPU_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(Counters)];
  int (*max_entries)[1];
} counters;

[[gnu::section("license")]] char program_license[] = "MIT";
}

namespace {

constexpr uint8_t kProtocolTcp = 6;
constexpr uint8_t kProtocolUdp = 17;

/// libbpf's declarations of the kernel's helpers are not valid C++.
template <bpf_func_id Helper, typename Result, typename... Arguments>
Result call_helper(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(Helper)(arguments...);  // NOLINT(performance-no-int-to-ptr)
}

template <typename Value>
Value* find_element(void* map, uint32_t index = 0) {
  return call_helper<BPF_FUNC_map_lookup_elem, Value*>(map, &index);
}

template <typename Value>
bool try_load(__sk_buff* buffer, uint32_t offset, Value& value) {
  return call_helper<BPF_FUNC_skb_load_bytes, long>(buffer, offset, &value, sizeof(value)) == 0;
}

struct Ipv4Header {
  uint8_t version_and_length, service;
  uint16_t total_length, identification, fragment;
  uint8_t time_to_live, protocol;
  uint16_t checksum;
  uint32_t addresses[2];
};

struct Ipv6Header {
  uint32_t version_and_label;
  uint16_t payload_length;
  uint8_t next_header, hop_limit;
  uint32_t addresses[2][4];
};

struct TcpNumbers {
  uint32_t sequence, acknowledgement;
  uint8_t length, flags;
};

/// A packet up to its transport header. Index 0 is the source.
struct Datagram {
  uint64_t endpoint_hashes[2] = {};
  uint32_t transport_offset = 0;
  uint32_t transport_length = 0;
  uint8_t protocol = 0;  ///< 0 for a packet that is always copied.
};

/// Trackers need every reply to the addresses of session/query_probe.h.
bool is_probe_address(uint32_t last_word) { return __builtin_bswap32(last_word) >> 6U == 0xc00000c0U >> 6U; }

[[gnu::always_inline]] inline Datagram parse_ipv4(__sk_buff* buffer, uint32_t offset, const Settings& keys) {
  Ipv4Header header;
  if (!try_load(buffer, offset, header) || (__builtin_bswap16(header.fragment) & 0x3fffU) != 0) return {};
  if (is_probe_address(header.addresses[1])) return {};
  const uint32_t header_length = (header.version_and_length & 0x0fU) * 4;
  return {{header.addresses[0] * keys.endpoint_factors[0], header.addresses[1] * keys.endpoint_factors[0]},
          offset + header_length,
          __builtin_bswap16(header.total_length) - header_length,
          header.protocol};
}

[[gnu::always_inline]] inline Datagram parse_ipv6(__sk_buff* buffer, uint32_t offset, const Settings& keys) {
  Ipv6Header header;
  if (!try_load(buffer, offset, header) || is_probe_address(header.addresses[1][3])) return {};
  Datagram datagram{
      {}, offset + uint32_t{sizeof(header)}, __builtin_bswap16(header.payload_length), header.next_header};
#pragma unroll
  for (unsigned index = 0; index < 4; ++index) {
    datagram.endpoint_hashes[0] += header.addresses[0][index] * keys.endpoint_factors[index];
    datagram.endpoint_hashes[1] += header.addresses[1][index] * keys.endpoint_factors[index];
  }
  return datagram;
}

[[gnu::always_inline]] inline Datagram parse_frame(__sk_buff* buffer, const Settings& keys) {
  constexpr uint32_t kVlanTagSize = 4;
#pragma unroll
  for (uint32_t offset = 12; offset <= 12 + 2 * kVlanTagSize; offset += kVlanTagSize) {
    uint16_t type = 0;
    if (!try_load(buffer, offset, type)) break;
    type = __builtin_bswap16(type);
    if (type == 0x0800) return parse_ipv4(buffer, offset + sizeof(type), keys);
    if (type == 0x86dd) return parse_ipv6(buffer, offset + sizeof(type), keys);
    if (type != 0x8100 && type != 0x88a8) break;
  }
  return {};
}

/// Returns false for a segment that is always copied.
bool parse_tcp(__sk_buff* buffer, const Datagram& datagram, PacketFacts& facts) {
  constexpr uint8_t kSynFlag = 0x02;
  constexpr uint8_t kFinAndResetFlags = 0x05;
  TcpNumbers numbers;
  if (!try_load(buffer, datagram.transport_offset + 2 * sizeof(uint16_t), numbers)) return false;
  const uint32_t data_length = datagram.transport_length - (numbers.length >> 4U) * 4;
  facts.is_syn = (numbers.flags & kSynFlag) != 0;
  facts.is_fin_or_reset = (numbers.flags & kFinAndResetFlags) != 0;
  facts.has_data = static_cast<int32_t>(data_length) > 0;
  facts.segment_end = __builtin_bswap32(numbers.sequence) + data_length;
  facts.acknowledgement = __builtin_bswap32(numbers.acknowledgement);
  return true;
}

uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 32U) * 0x9e3779b97f4a7c15;
  return (value ^ value >> 32U) * 0xd6e8feb86659fd93;
}

/// Returns null if every way has a flow that is being thinned. Such a flow is never evicted, so a flood cannot raise
/// its rate of copies. Of the others, the one with the fewest packets is.
[[gnu::always_inline]] inline FlowState* find_flow(FlowSet& set, uint64_t tag, uint32_t time_ms) {
#pragma unroll
  for (unsigned way = 0; way < FlowSet::kWayCount; ++way) {
    if (set.tags[way] == tag) return &set.flows[way];
  }
  FlowState* victim = nullptr;
  uint64_t* victim_tag = nullptr;
  unsigned count_min = seawall::thinning::kHeadPacketCount;
#pragma unroll
  for (unsigned way = 0; way < FlowSet::kWayCount; ++way) {
    FlowState& flow = set.flows[way];
    const unsigned counts[] = {flow.directions[0].head_count, flow.directions[1].head_count};
    const bool is_running = get_time_since_copy(flow, time_ms) < seawall::thinning::kRestartIntervalMs;
    if (const unsigned count = is_running ? counts[counts[0] < counts[1] ? 1 : 0] : 0; count < count_min) {
      count_min = count;
      victim = &flow;
      victim_tag = &set.tags[way];
    }
  }
  if (victim == nullptr) return nullptr;
  *victim = {};
  *victim_tag = tag;
  return victim;
}

[[gnu::always_inline]] inline Marker select_packet(__sk_buff* buffer, const Settings& keys, Counters& totals) {
  const Datagram datagram = parse_frame(buffer, keys);
  PacketFacts facts;
  if (datagram.protocol == kProtocolTcp ? !parse_tcp(buffer, datagram, facts) : datagram.protocol != kProtocolUdp)
    return {};
  uint16_t ports[2];
  if (!try_load(buffer, datagram.transport_offset, ports)) return {};
  const uint64_t source = datagram.endpoint_hashes[0] + ports[0] * keys.endpoint_factors[4];
  const uint64_t destination = datagram.endpoint_hashes[1] + ports[1] * keys.endpoint_factors[4];
  const uint64_t tag =
      mix_bits(mix_bits(source ^ keys.tag_key) + mix_bits(destination ^ keys.tag_key) + datagram.protocol);
  facts.direction = source < destination ? 1 : 0;
  facts.time_ms = call_helper<BPF_FUNC_ktime_get_coarse_ns, uint64_t>() / 1'000'000;
  facts.random = call_helper<BPF_FUNC_get_prandom_u32, uint32_t>();

  auto* set = find_element<FlowSet>(&flow_sets, (tag >> 32U) * keys.set_count >> 32U);
  FlowState* flow = set == nullptr ? nullptr : find_flow(*set, tag, facts.time_ms);
  if (flow != nullptr) return select_copy(*flow, facts);
  ++totals.uncached_count;
  return {};
}

}  // namespace

extern "C" [[gnu::section("tc"), gnu::flatten]] int seawall_thin(__sk_buff* buffer) {
  const auto* keys = find_element<Settings>(&settings);
  auto* totals = find_element<Counters>(&counters);
  if (keys == nullptr || totals == nullptr) return TC_ACT_UNSPEC;
  ++totals->packet_count;
  const Marker marker = select_packet(buffer, *keys, *totals);
  if (marker.weight == 0) return TC_ACT_STOLEN;
  ++totals->copy_count;
  call_helper<BPF_FUNC_skb_store_bytes, long>(buffer, seawall::thinning::kMarkerOffset, &marker, sizeof(marker), 0UL);
  return TC_ACT_UNSPEC;
}

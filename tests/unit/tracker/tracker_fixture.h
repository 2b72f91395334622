#pragma once

#include <gtest/gtest.h>

#include "packet/builder.h"
#include "rules/formats/parser.h"
#include "tracker/confirmer.h"
#include "tracker/mirror_intake.h"

namespace seawall::tracker {

using namespace std::chrono_literals;

inline const Address kServer = parse_address("203.0.113.10");
inline const Address kRemote = parse_address("198.51.100.7");
inline const Address kServerIpv6 = parse_address("2001:db8:1::10");
inline const Address kRemoteIpv6 = parse_address("2001:db8:2::7");
inline constexpr uint16_t kServerPort = 27015;
inline constexpr uint16_t kRemotePort = 50000;

/// Returns rules that open every port of kServer and kServerIpv6, with `profile`.
inline rules::Spec make_spec(std::string_view profile = "generic", std::string_view mode = "enforce",
                             std::string_view extra_text = "") {
  std::string text = fmt::format("version = 1\n{}\n", extra_text);
  for (const char* prefix : {"203.0.113.0/24", "2001:db8:1::/48"}) {
    text += fmt::format("[[protected]]\nprefix = '{}'\nmode = '{}'\nservices = ['tcp/*:{}', 'udp/*:{}']\n", prefix,
                        mode, profile, profile);
  }
  return rules::parse_rules(text, "test.toml");
}

/// Returns the bytes of `text`, in the syntax of a profile's pattern. Unspecified bits are zero.
inline Bytes parse_payload(std::string_view text) {
  Bytes payload;
  for (const rules::MaskedByte byte : rules::parse_masked_bytes(text)) payload.push_back(byte.value);
  return payload;
}

inline PacketSpec make_packet(const SessionKey& key, bool is_outbound, ByteView payload = {}) {
  PacketSpec spec{key.remote, key.server, static_cast<uint8_t>(key.transport), key.remote_port, key.server_port};
  if (is_outbound) {
    std::swap(spec.source, spec.destination);
    std::swap(spec.source_port, spec.destination_port);
  }
  spec.payload = payload;
  return spec;
}

/// One tracker worker that owns every flow, with a table that stands in for the cluster.
struct TestTracker {
  explicit TestTracker(rules::Spec spec = make_spec(), ConfirmerOptions options = {1U << 14U, 200'000})
      : rule_set(std::move(spec)), confirmer(options, table, address_index, counters) {}

  void mirror_datagrams(std::span<const ByteView> datagrams) {
    const size_t old_count = confirmations.size();
    intake.set_time(now);
    confirmer.add_summaries(intake.process_datagrams(datagrams, &rule_set, {}), rule_set, now, is_late, confirmations);
    if (!establishes) return;
    for (const Confirmation& confirmation : std::span(confirmations).subspan(old_count)) {
      add_session(confirmation.key, confirmation.level);
    }
  }
  void mirror_packet(const PacketSpec& spec) {
    last_datagram = build_datagram(spec);
    mirror_datagrams(std::array{ByteView(last_datagram)});
  }
  void mirror_udp(const SessionKey& key, bool is_outbound, std::string_view payload) {
    mirror_packet(make_packet(key, is_outbound, parse_payload(payload)));
  }
  void mirror_exchange(const SessionKey& key) {
    mirror_udp(key, false, "01");
    mirror_udp(key, true, "02");
    mirror_udp(key, false, "03");
  }

  /// Returns how many hints the last packet leads to, if no other follows within the tolerated reordering.
  size_t count_hints() {
    return intake.get_requests().size() + confirmer.take_requests(now + InitiatorDetector::kReorderingMax).size();
  }

  void add_session(const SessionKey& key, ProofLevel level, Tick active_until = {100}) {
    table.merge(std::array{SessionEntry{key, {active_until, level}}}, true);
  }
  ProofLevel get_level(const SessionKey& key) const {
    const auto session = table.find(key);
    return session ? session->entry.value.proof : ProofLevel::kNone;
  }

  rules::RuleSet rule_set;
  AddressIndex address_index{10'000, {}, true};
  SessionTable table{{.max_sessions = 10'000, .address_index = &address_index}};
  Counters counters;
  MirrorIntake intake{table, address_index, counters};
  Confirmer confirmer;
  std::vector<Confirmation> confirmations;
  Bytes last_datagram;  ///< The ProbeReplyCollector refers to it until take_replies.
  Instant now{100s};
  bool is_late = false;
  bool establishes = true;  ///< False imitates a primary that refuses every insert.
};

}  // namespace seawall::tracker

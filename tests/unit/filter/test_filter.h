#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <string>

#include "filter/filter.h"
#include "packet/builder.h"
#include "rules/formats/parser.h"

namespace seawall::filter {

inline void PrintTo(Reason reason, std::ostream* output) { *output << get_text(reason).name; }

inline const Address kPlayer = parse_address("198.51.100.1");
inline const Address kServer = parse_address("203.0.113.10");
inline constexpr uint16_t kGamePort = 27015;

inline PacketSpec make_udp(const Address& source, uint16_t source_port, const Address& destination = kServer,
                           uint16_t destination_port = kGamePort) {
  return {.source = source,
          .destination = destination,
          .source_port = source_port,
          .destination_port = destination_port,
          .payload = to_byte_view("game data")};
}

inline PacketSpec make_tcp(const Address& source, uint16_t source_port, uint8_t flags,
                           const Address& destination = kServer, uint16_t destination_port = kGamePort) {
  return {source, destination, kProtocolTcp, source_port, destination_port, flags};
}

/// Returns another unprotected address for each `number`.
inline Address make_spoofed_address(uint32_t number) { return Address::from_ipv4(0x0a000000 + number); }

/// One filter with its session table, on a simulated clock.
class TestFilter {
 public:
  /// 203.0.113.0/24 has kGamePort open for TCP and UDP. `more_rules` follows its table.
  explicit TestFilter(const std::string& more_rules = "", size_t flow_cache_line_count = 1 << 16)
      : state(table, address_index, {.flow_cache_line_count = flow_cache_line_count}) {
    table.set_clock({Tick{1000}});
    push_rules(more_rules);
  }

  void push_rules(const std::string& more_rules) {
    rules_ = std::make_unique<rules::RuleSet>(
        rules::parse_rules("version = " + std::to_string(++version_) +
                               "\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['udp/27015', 'tcp/27015']\n" +
                               more_rules,
                           "rules.toml"),
        rules_.get());
    context.rules = rules_.get();
  }

  static SessionKey make_key(const PacketSpec& spec) {
    return {spec.source, spec.destination, spec.source_port, spec.destination_port, Transport{spec.protocol}};
  }

  void add_session(const PacketSpec& spec, ProofLevel proof = ProofLevel::kStrong) {
    table.merge(std::array{SessionEntry{make_key(spec), {Tick{1100}, proof}}}, true);
  }

  Verdict classify_datagram(ByteView datagram) { return filter.classify_batch({&datagram, 1}, context)[0]; }
  Verdict classify_packet(const PacketSpec& spec) { return classify_datagram(build_datagram(spec)); }
  Reason get_reason(const PacketSpec& spec) { return classify_packet(spec).reason; }
  bool is_forwarded(const PacketSpec& spec) { return classify_packet(spec).get_disposition() == Disposition::kForward; }

  /// Classifies `make_packet(number)` at `rate` per second for `duration`. Returns the count of each reason.
  template <typename MakePacket>
  std::map<Reason, int> send_traffic(int rate, Duration duration, MakePacket make_packet) {
    std::map<Reason, int> counts;
    for (const Instant end = context.now + duration; context.now < end; context.now += Duration(1'000'000'000 / rate)) {
      ++counts[get_reason(make_packet(next_number_++))];
    }
    return counts;
  }

  /// Sends new UDP flows at 50,000 per second, which leaves no token for a first attempt.
  std::map<Reason, int> flood_udp(Duration duration) {
    return send_traffic(50'000, duration, [](uint32_t number) { return make_udp(make_spoofed_address(number), 1024); });
  }

  /// The same, but each flow retries after 0.5 s.
  std::map<Reason, int> flood_with_retries(Duration duration) {
    return send_traffic(50'000, duration, [](uint32_t number) {
      return make_udp(make_spoofed_address(number / 2 + number % 2 * 12'500), 1024);
    });
  }

  AddressIndex address_index{1000, HashKey{}, false};
  SessionTable table{{.max_sessions = 1000, .address_index = &address_index}};
  SharedState state;
  Filter filter{state};
  /// Each fragment gets a verdict at once. FragmentSite tests what becomes of its datagram.
  BatchContext context{.now = Instant{std::chrono::hours(1)}, .holds_fragments = false};

 private:
  std::unique_ptr<rules::RuleSet> rules_;
  int version_ = 0;
  uint32_t next_number_ = 0;
};

}  // namespace seawall::filter

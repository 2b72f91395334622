#pragma once

#include <map>
#include <queue>
#include <random>
#include <string>

#include "filter/filter.h"
#include "packet/builder.h"
#include "packet/parser.h"
#include "rules/formats/parser.h"

// Clients join under a flood at one filter of a site, on a simulated clock, with the default limits and every port
// open.
namespace seawall::bench {

/// The session that an address already has.
enum class History : uint8_t { kNone, kWithOtherServer, kWithServer };
enum class Request : uint8_t { kUdp, kSyn, kQuery };

struct JoinConditions {
  double flood_rate = 1e6;  ///< Packets per second, for the site.
  Request request = Request::kUdp;
  bool imitates_retries = false;  ///< Each flow of the flood repeats its packet after 0.5 s.
  uint32_t source_count = 0;      ///< Addresses with a strong session that send the flood; 0 for random ones.
  double pulse_share = 1;         ///< The part of every 20 s in which the flood runs.
  uint32_t server_count = 1;
  uint16_t flood_port = 27015;  ///< Clients use 27015. 0 for random ports.
  History client_history = History::kNone;
  uint32_t filter_count = 16;
  size_t flow_cache_line_count = size_t{1} << 20;
  uint32_t join_count = 600;
  double join_duration = 100;  ///< In seconds, from 10 s after the flood's start.
};

struct JoinResult {
  double joined_percent;
  double forwarded_flood_rate;  ///< Packets per second, for the site.
};

/// Each client makes four attempts, 0.5 to 8 s apart. One random address in a hundred has a session at the site.
class JoinSimulation {
 public:
  JoinSimulation(const JoinConditions& conditions, uint64_t seed) : conditions_(conditions), random_(seed) {
    for (uint32_t index = 0; index < conditions.source_count; ++index) add_session(kFirstSource + index, 0);
    for (uint32_t index = 0; index < kKnownAddressCount; ++index) add_session(kFirstKnownAddress + index, kOtherServer);
    for (uint32_t index = 0; index < conditions.join_count; ++index) {
      const uint32_t server_index = random_() % conditions.server_count;
      if (conditions.client_history != History::kNone) {
        add_session(kFirstClient + index,
                    conditions.client_history == History::kWithServer ? server_index : kOtherServer);
      }
      attempts_.insert(
          {10 + draw_fraction() * conditions.join_duration,
           {make_request(kFirstClient + index, 40'000, server_index, 27015), 0.5 + 7.5 * draw_fraction()}});
    }
  }

  JoinResult run_joins() {
    const double flow_rate = conditions_.flood_rate / conditions_.filter_count / (conditions_.imitates_retries ? 2 : 1);
    uint32_t joined_count = 0;
    uint64_t forwarded_count = 0;
    double time = 0;
    double next_flow_time = 0;
    std::queue<std::pair<double, PacketSpec>> retries;
    for (uint64_t flow_number = 0; !attempts_.empty();) {
      const bool is_retry = !retries.empty() && retries.front().first < next_flow_time;
      const PacketSpec packet = is_retry ? retries.front().second : make_flood_packet(flow_number++);
      time = is_retry ? retries.front().first : next_flow_time;
      while (!attempts_.empty() && attempts_.begin()->first <= time) joined_count += try_next_attempt() ? 1 : 0;
      if (is_retry) {
        retries.pop();
      } else {
        next_flow_time += std::exponential_distribution(flow_rate)(random_);
        if (std::fmod(time / 20, 1) >= conditions_.pulse_share) continue;
        if (conditions_.imitates_retries) retries.emplace(time + 0.5, packet);
      }
      forwarded_count += classify_packet(packet, time).is_forwarded() ? 1 : 0;
    }
    return {100.0 * joined_count / conditions_.join_count,
            static_cast<double>(forwarded_count * conditions_.filter_count) / time};
  }

 private:
  static constexpr uint32_t kFirstClient = 0x0100'0000;
  static constexpr uint32_t kFirstSource = 0x0200'0000;
  static constexpr uint32_t kFirstKnownAddress = 0x0300'0000;
  static constexpr uint32_t kFirstRandomAddress = 0x2000'0000;
  static constexpr uint32_t kKnownAddressCount = 100'000;
  static constexpr uint32_t kOtherServer = 100'000;
  static constexpr size_t kSessionCountMax = 400'000;

  struct Client {
    PacketSpec request;
    double retry_interval;
    int attempt_count = 0;
  };

  static Address get_server(uint32_t index) { return Address::from_ipv4(0xc612'0001 + index); }
  double draw_fraction() { return std::uniform_real_distribution<>()(random_); }

  void add_session(uint32_t remote, uint32_t server_index) {
    const SessionKey key{Address::from_ipv4(remote), get_server(server_index), 1, 25565, Transport::kTcp};
    table_.merge(std::array{SessionEntry{key, {Tick{100}, ProofLevel::kStrong}}}, true);
  }

  PacketSpec make_request(uint32_t source, uint16_t source_port, uint32_t server_index, uint16_t port) const {
    return {
        .source = Address::from_ipv4(source),
        .destination = get_server(server_index),
        .protocol = conditions_.request == Request::kSyn ? kProtocolTcp : kProtocolUdp,
        .source_port = source_port,
        .destination_port = port,
        .tcp_flags = kTcpSyn,
        .payload = to_byte_view(conditions_.request == Request::kQuery ? "\xff\xff\xff\xffTSource Engine Query" : "")};
  }

  PacketSpec make_flood_packet(uint64_t flow_number) const {
    const auto [bits, port_bits] = XXH3_128bits_withSeed(&flow_number, sizeof(flow_number), flood_seed_);
    uint32_t source =
        bits % 100 == 0 ? kFirstKnownAddress + (bits >> 32) % kKnownAddressCount : kFirstRandomAddress + (bits >> 34);
    if (conditions_.source_count != 0) source = kFirstSource + bits % conditions_.source_count;
    return make_request(source, port_bits | 0x8000, (port_bits >> 32) % conditions_.server_count,
                        conditions_.flood_port != 0 ? conditions_.flood_port : port_bits >> 16);
  }

  filter::Verdict classify_packet(PacketSpec spec, double time) {
    spec.has_transport_checksum = false;
    const ByteView datagram(buffer_.data(), write_datagram(spec, {}, buffer_));
    const Instant now{std::chrono::hours(1) + Duration(static_cast<int64_t>(time * 1e9))};
    return filter_->classify_batch({&datagram, 1},
                                   {.now = now, .rules = &rules_, .filters_in_use = conditions_.filter_count})[0];
  }

  /// A TCP client answers a challenge with a RST, and repeats its SYN at once.
  bool try_request(const PacketSpec& request, double time) {
    const filter::Verdict verdict = classify_packet(request, time);
    if (verdict.reason != filter::Reason::kChallenged) return verdict.is_forwarded();
    Packet challenge{};
    parse_datagram(filter_->rewrite_as_challenge(buffer_), challenge);
    PacketSpec answer = request;
    answer.tcp_flags = kTcpRst;
    answer.tcp_sequence = challenge.get_tcp_acknowledgement();
    classify_packet(answer, time);
    return classify_packet(request, time).is_forwarded();
  }

  bool try_next_attempt() {
    auto attempt = attempts_.extract(attempts_.begin());
    if (try_request(attempt.mapped().request, attempt.key())) return true;
    attempt.key() += attempt.mapped().retry_interval;
    if (++attempt.mapped().attempt_count < 4) attempts_.insert(std::move(attempt));
    return false;
  }

  JoinConditions conditions_;
  std::mt19937_64 random_;
  uint64_t flood_seed_ = random_();
  std::multimap<double, Client> attempts_;  ///< By the second of the next attempt.
  std::array<uint8_t, 128> buffer_{};
  rules::RuleSet rules_{rules::parse_rules(
      "version = 1\nprotected = [{prefix = '198.18.0.0/15', services = ['tcp/*', 'udp/*']}]", "simulation")};
  AddressIndex address_index_{kSessionCountMax, HashKey{}, false};
  SessionTable table_{{.max_sessions = kSessionCountMax, .address_index = &address_index_}};
  std::unique_ptr<filter::SharedState> state_ = std::make_unique<filter::SharedState>(
      table_, address_index_, filter::SharedStateOptions{.flow_cache_line_count = conditions_.flow_cache_line_count});
  std::unique_ptr<filter::Filter> filter_ = std::make_unique<filter::Filter>(*state_);
};

}  // namespace seawall::bench

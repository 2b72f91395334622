#include "soft_state/messages.h"

namespace seawall::soft_state {
namespace {

// The first byte of a hint.
constexpr unsigned kKindMask = 0x07;
constexpr unsigned kRankShift = 3;
constexpr unsigned kRankMask = 0x07;
constexpr unsigned kTcpFlag = 0x40;
constexpr unsigned kIpv4Flag = 0x80;

constexpr int kLimitUnitShift = 62;

// The last byte of a fragment notice.
constexpr unsigned kLastFragmentFlag = 1;
constexpr unsigned kReleaseFlag = 2;

/// `flags` may have the bits of kKindMask and of the rank.
void encode_key(const SessionKey& key, unsigned flags, ByteWriter& writer) {
  writer.write(static_cast<uint8_t>(flags | (key.transport == Transport::kTcp ? kTcpFlag : 0) |
                                    (key.is_ipv4() ? kIpv4Flag : 0)));
  if (key.is_ipv4()) {
    writer.write(std::array{key.remote.to_ipv4(), key.server.to_ipv4()});
  } else {
    writer.write(std::array{key.remote, key.server});
  }
  writer.write(std::array{key.remote_port, key.server_port});
}

void encode_body(const HintList& list, ByteWriter& writer) {
  for (const auto& [key, kind, rank] : list.hints) {
    encode_key(key, static_cast<unsigned>(kind) | (rank & kRankMask) << kRankShift, writer);
  }
}

void encode_body(const SourceReport& report, ByteWriter& writer) {
  for (const auto& [key, event] : report.notices) encode_key(key, static_cast<unsigned>(event), writer);
}

void encode_body(const SourceReportTime& time, ByteWriter& writer) {
  writer.write(time.send_time.time_since_epoch().count());
}

void encode_body(const RouteChange& request, ByteWriter& writer) {
  writer.write(request.request_id);
  writer.write(static_cast<uint8_t>(request.is_drain));
}

void encode_body(const RouteChangeReply& reply, ByteWriter& writer) { writer.write(reply.request_id); }

void encode_body(const LimitUsageReport& report, ByteWriter& writer) {
  for (const auto& [key, unit, amount, site_debt] : report.limits) {
    writer.write(key.server);
    writer.write(static_cast<uint64_t>(unit) << kLimitUnitShift |
                 uint64_t{site_debt} << LimitKey::kServiceCodeBitCount | key.service_code);
    writer.write(amount);
  }
}

void encode_body(const FlowUsageReport& report, ByteWriter& writer) {
  writer.write(report.interval_microseconds);
  for (const FlowUsage& usage : report.flows) writer.write(usage);
}

void encode_body(const FragmentReport& report, ByteWriter& writer) {
  for (const auto& [header, is_release] : report.notices) {
    writer.write(std::array{header.key.source, header.key.destination});
    writer.write(header.key.identification);
    writer.write(std::array{header.range.offset, header.range.size});
    writer.write(
        static_cast<uint8_t>((header.range.is_last ? kLastFragmentFlag : 0) | (is_release ? kReleaseFlag : 0)));
  }
}

void encode_body(const FragmentEcho& echo, ByteWriter& writer) {
  writer.write(std::array{echo.send_time.time_since_epoch().count(), echo.echoed_time.time_since_epoch().count()});
}

FragmentNotice decode_fragment_notice(ByteReader& reader) {
  const DatagramKey key{reader.read<Address>(), reader.read<Address>(), reader.read<uint32_t>()};
  const auto [offset, size] = reader.read<std::array<uint16_t, 2>>();
  const unsigned flags = reader.read<uint8_t>();
  if (flags > (kLastFragmentFlag | kReleaseFlag)) throw DecodeError("the flags {} of a fragment are unknown", flags);
  return {{key, {offset, size, (flags & kLastFragmentFlag) != 0}}, (flags & kReleaseFlag) != 0};
}

void encode_body(const ReplacementQuery& query, ByteWriter& writer) { writer.write(query.router_count); }

void encode_body(const ReplacementOffer& /*offer*/, ByteWriter& /*writer*/) {}

void encode_body(const ProbeReplyList& list, ByteWriter& writer) {
  for (const auto& [key, payload, age_milliseconds] : list.replies) {
    writer.write(std::array{key.remote, key.server});
    writer.write(std::array{key.remote_port, key.server_port, age_milliseconds, static_cast<uint16_t>(payload.size())});
    writer.write_raw(payload);
  }
}

ProbeReply decode_probe_reply(ByteReader& reader) {
  const SessionKey key{reader.read<Address>(), reader.read<Address>(), reader.read<uint16_t>(),
                       reader.read<uint16_t>()};
  const auto [age_milliseconds, size] = reader.read<std::array<uint16_t, 2>>();
  if (size > kProbeReplySizeMax) throw DecodeError("a probe's reply has {} bytes, over {}", size, kProbeReplySizeMax);
  const ByteView payload = reader.read_raw(size);
  return {key, {payload.begin(), payload.end()}, age_milliseconds};
}

void encode_amounts(Instant time, const std::vector<BudgetAmount>& amounts, ByteWriter& writer) {
  writer.write(time.time_since_epoch().count());
  for (const auto& [server, port, transport, bucket_index, microseconds] : amounts) {
    writer.write(server);
    writer.write(port);
    writer.write(std::array{static_cast<uint8_t>(transport), bucket_index});
    writer.write(microseconds);
  }
}

void encode_body(const BudgetRequest& request, ByteWriter& writer) {
  encode_amounts(request.send_time, request.debts, writer);
}

void encode_body(const BudgetGrant& grant, ByteWriter& writer) {
  encode_amounts(grant.request_time, grant.amounts, writer);
}

template <typename BudgetMessage>
BudgetMessage decode_amounts(ByteReader& reader) {
  const Instant time(Duration(reader.read<Duration::rep>()));
  std::vector<BudgetAmount> amounts;
  while (reader.get_remaining_size() > 0) {
    const BudgetAmount& amount = amounts.emplace_back(BudgetAmount{reader.read<Address>(), reader.read<uint16_t>(),
                                                                   Transport{reader.read<uint8_t>()},
                                                                   reader.read<uint8_t>(), reader.read<uint32_t>()});
    if (amount.transport != Transport::kUdp && amount.transport != Transport::kTcp) {
      throw DecodeError("the transport {} of a budget is unknown", static_cast<int>(amount.transport));
    }
  }
  return {time, std::move(amounts)};
}

SessionKey decode_key(unsigned flags, ByteReader& reader) {
  const auto read_address = [&] {
    return (flags & kIpv4Flag) != 0 ? Address::from_ipv4(reader.read<uint32_t>()) : reader.read<Address>();
  };
  // A braced list is evaluated from left to right.
  const SessionKey key{read_address(), read_address(), reader.read<uint16_t>(), reader.read<uint16_t>(),
                       (flags & kTcpFlag) != 0 ? Transport::kTcp : Transport::kUdp};
  if (key.remote.is_ipv4() != key.server.is_ipv4()) throw DecodeError("a hint has an IPv4 and an IPv6 address");
  return key;
}

Hint decode_hint(ByteReader& reader) {
  const unsigned flags = reader.read<uint8_t>();
  const auto kind = static_cast<HintKind>(flags & kKindMask);
  if (kind > HintKind::kFirstFragment) throw DecodeError("the hint kind {} is unknown", flags & kKindMask);
  return {decode_key(flags, reader), kind, static_cast<uint8_t>(flags >> kRankShift & kRankMask)};
}

SourceNotice decode_source_notice(ByteReader& reader) {
  const unsigned flags = reader.read<uint8_t>();
  const unsigned event = flags & ~(kTcpFlag | kIpv4Flag);
  if (event > static_cast<unsigned>(SourceEvent::kStatusRequest))
    throw DecodeError("the source event {} is unknown", event);
  return {decode_key(flags, reader), static_cast<SourceEvent>(event)};
}

Message decode_body(uint8_t type, ByteReader& reader) {
  switch (type) {
    case 0: {
      HintList list;
      while (reader.get_remaining_size() > 0) list.hints.push_back(decode_hint(reader));
      return list;
    }
    case 1: {
      const auto request_id = reader.read<uint64_t>();
      const auto drain_flag = reader.read<uint8_t>();
      if (drain_flag > 1) throw DecodeError("the drain flag of a route change is {}, not 0 or 1", drain_flag);
      return RouteChange{request_id, drain_flag == 1};
    }
    case 2:
      return RouteChangeReply{reader.read<uint64_t>()};
    case 3: {
      LimitUsageReport report;
      while (reader.get_remaining_size() > 0) {
        const auto server = reader.read<Address>();
        const auto code = reader.read<uint64_t>();
        const auto unit = static_cast<LimitUnit>(code >> kLimitUnitShift);
        report.limits.push_back({{server, code & LimitKey::kFragmentsCode},
                                 unit,
                                 reader.read<uint16_t>(),
                                 static_cast<uint8_t>(code >> LimitKey::kServiceCodeBitCount)});
      }
      return report;
    }
    case 4: {
      FlowUsageReport report{reader.read<uint32_t>()};
      while (reader.get_remaining_size() > 0) report.flows.push_back(reader.read<FlowUsage>());
      return report;
    }
    case 5: {
      FragmentReport report;
      while (reader.get_remaining_size() > 0) report.notices.push_back(decode_fragment_notice(reader));
      return report;
    }
    case 6:
      return ReplacementQuery{reader.read<uint32_t>()};
    case 7:
      return ReplacementOffer{};
    case 8: {
      ProbeReplyList list;
      while (reader.get_remaining_size() > 0) list.replies.push_back(decode_probe_reply(reader));
      return list;
    }
    case 9: {
      SourceReport report;
      while (reader.get_remaining_size() > 0) report.notices.push_back(decode_source_notice(reader));
      return report;
    }
    case 10:
      return decode_amounts<BudgetRequest>(reader);
    case 11:
      return decode_amounts<BudgetGrant>(reader);
    case 12:
      return SourceReportTime{Instant(Duration(reader.read<Duration::rep>()))};
    case 13: {
      const auto [send_time, echoed_time] = reader.read<std::array<Duration::rep, 2>>();
      return FragmentEcho{Instant(Duration(send_time)), Instant(Duration(echoed_time))};
    }
    default:
      throw DecodeError("the soft-state message type {} is unknown", type);
  }
}

}  // namespace

Bytes encode_message(const Message& message) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.write(static_cast<uint8_t>(message.index()));
  std::visit([&writer](const auto& body) { encode_body(body, writer); }, message);
  return encoded;
}

Message decode_message(ByteView encoded) {
  ByteReader reader(encoded);
  Message message = decode_body(reader.read<uint8_t>(), reader);
  reader.require_end();
  return message;
}

}  // namespace seawall::soft_state

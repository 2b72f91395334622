// A game server's replies to a filter's probes, and the answers that the filter builds from them. The first byte
// selects a shipped query. The rest is datagrams, each after a byte with its length. The server sends all of them for
// each probe, with the probe's nonce in place of the bytes kNonceMarker.
#include "filter/queries/probe_reply_receiver.h"
#include "filter/queries/query_protocol.h"
#include "packet/parser.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr uint8_t kNonceMarker = 0xee;
constexpr int kQueryCount = 100;

std::vector<Bytes> make_replies(ByteView input, ByteView nonce) {
  std::vector<Bytes> replies;
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const size_t size = reader.read<uint8_t>();
    const ByteView text = reader.read_raw(std::min(size, reader.get_remaining_size()));
    size_t nonce_index = 0;
    for (uint8_t& byte : replies.emplace_back(text.begin(), text.end())) {
      if (byte == kNonceMarker && nonce_index < nonce.size()) byte = nonce[nonce_index++];
    }
  }
  return replies;
}

Bytes make_seed(uint8_t query_index, std::initializer_list<std::string_view> patterns) {
  Bytes seed{query_index};
  for (const std::string_view pattern : patterns) {
    const auto bytes = rules::parse_masked_bytes(pattern);
    seed.push_back(bytes.size());
    for (const rules::MaskedByte byte : bytes) seed.push_back(byte.mask == 0 ? kNonceMarker : byte.value);
  }
  return seed;
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  return {make_seed(0, {"ffffffff 'ACOOK'", "ffffffff 'Iname'", "ffffffff 'mold'"}),
          make_seed(0, {"feffffff 01000000 0200 e004 ffffffff 'I'", "feffffff 01000000 0201 e004 'rest'"}),
          make_seed(0, {"feffffff 01000000 02 ffffffff 'I'", "feffffff 01000000 12 'rest'"}),
          make_seed(3, {"ffffffff 'infoResponse' 0a ???????????????? 'name'"}),
          make_seed(5, {"1c ???????????????? 'SERVERID' 00ffff00fefefefefdfdfdfd12345678 'name'"})};
}

bool test_input(ByteView input) {
  static filter::TestFilter test("[limits.default]\nquery_packets_per_second = 1");
  static filter::ProbeReplyReceiver receiver(test.state);
  if (input.empty()) return false;
  const std::vector<rules::CachedQuery>& queries = rules::get_shipped_cached_queries();
  const rules::CachedQuery& query = queries[input[0] % queries.size()];
  for (const Bytes& reply : make_replies(input.subspan(1), {})) {
    filter::parse_server_challenge(query, reply);
    const std::optional<ByteView> copied_bytes = filter::match_query(query, reply);
    SEAWALL_ASSERT(!copied_bytes || copied_bytes->size() <= filter::kCopiedSizeMax);
  }

  const filter::QueryPayload request = filter::build_probe(query, {}, {});
  const uint64_t accepted_count = receiver.get_accepted_count();
  test.context.now += 1min;
  for (int number = 0; number < kQueryCount; ++number) {
    test.context.now += 2ms;
    test.table.set_clock({Tick{static_cast<uint32_t>(test.context.now.time_since_epoch() / kTickDuration)}});
    PacketSpec spec = filter::make_udp(filter::make_spoofed_address(number << 16), 5000);
    spec.payload = {request.data(), request.size()};
    test.classify_packet(spec);
    test.filter.get_query_responder().take_packets([&](const filter::GeneratedPacket& generated) {
      Packet packet;
      SEAWALL_ASSERT(parse_datagram(generated.datagram, packet) == ParseResult::kOk);
      if (!is_probe_address(packet.source)) return;
      const bool has_nonce = packet.get_payload().size() >= size_t{query.nonce_offset} + query.nonce_size;
      const ByteView nonce =
          has_nonce ? packet.get_payload().subspan(query.nonce_offset, query.nonce_size) : ByteView{};
      for (const Bytes& reply : make_replies(input.subspan(1), nonce)) {
        receiver.receive_reply({filter::make_inbound_key(packet), reply}, *test.context.rules, test.context.now);
      }
    });
  }
  receiver.list_recent_replies(test.context.now);
  return receiver.get_accepted_count() > accepted_count;
}

}  // namespace seawall::fuzz

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "filter/queries/probe_reply_receiver.h"
#include "packet/parser.h"
#include "test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;
using namespace std::string_literals;
using testing::Optional;

const std::string kHeader = "\xff\xff\xff\xff";
const std::string kInfoRequest = kHeader + "TSource Engine Query\0"s;
const std::string kMagic = "\x00\xff\xff\x00\xfe\xfe\xfe\xfe\xfd\xfd\xfd\xfd\x12\x34\x56\x78"s;
const std::string kGetInfo = kHeader + "getinfo xyz";
const std::string kHandshake = "\xfe\xfd\x09SESS";

std::string make_ping(const std::string& time) { return "\x01" + time + kMagic + "CLIENTID"; }

std::string encode_cookie(const std::string& decimal_text) {
  std::array<uint8_t, 4> bytes{};
  store_big_endian_32(bytes.data(), std::stoi(decimal_text));
  return {bytes.begin(), bytes.end()};
}

/// A filter, and a server that speaks every shipped query protocol. The mirror has no delay.
class QuerySite : public TestFilter {
 public:
  using TestFilter::TestFilter;

  using Datagrams = std::vector<std::string>;

  /// Returns the last datagram of exchange_datagrams.
  std::optional<std::string> send_query(const Endpoint& client, const std::string& payload) {
    const Datagrams replies = exchange_datagrams(client, payload);
    return replies.empty() ? std::nullopt : std::optional(replies.back());
  }

  /// Returns what `client` receives for `payload`, from the filter or from the server.
  Datagrams exchange_datagrams(const Endpoint& client, const std::string& payload) {
    PacketSpec spec = make_udp(client.address, client.port, server.address, server.port);
    spec.payload = to_byte_view(payload);
    const Bytes datagram = build_datagram(spec);
    const Verdict verdict = classify_datagram(datagram);
    ++reason_counts[verdict.reason];
    Datagrams replies;
    if (verdict.is_forwarded()) replies = deliver_query(payload);
    if (verdict.reason == Reason::kChallenged) {
      Bytes challenge = datagram;
      const size_t size = state.challenge.write_challenge(parse(datagram), table.get_clock().tick, challenge);
      replies.emplace_back(to_string_view(challenge).substr(size - 9, 9));
    }
    filter.get_query_responder().take_packets([&](const GeneratedPacket& generated) {
      const Packet packet = parse(generated.datagram);
      const std::string text(to_string_view(packet.get_payload()));
      if (is_probe_address(packet.source)) {
        deliver_probe(packet);
        return;
      }
      EXPECT_EQ((Endpoint{packet.source, packet.source_port}), server);
      EXPECT_EQ((Endpoint{packet.destination, packet.destination_port}), client);
      reflected_byte_count += packet.ip_length;
      replies.push_back(text);
    });
    return replies;
  }

  void report_reply(const SessionKey& key, const std::string& payload) {
    receiver.receive_reply({key, {payload.begin(), payload.end()}}, *context.rules, context.now, reply_delay);
  }

  /// Sends a query per flood_interval, from `get_source(number)`.
  void send_flood(const std::string& payload, Duration duration,
                  const std::function<Address(uint32_t)>& get_source = make_random_address) {
    reason_counts.clear();
    reflected_byte_count = 0;
    for (const Instant end = context.now + duration; context.now < end; context.now += flood_interval) {
      table.set_clock({Tick{static_cast<uint32_t>(context.now.time_since_epoch() / kTickDuration)}});
      ++packet_number_;
      send_query({get_source(packet_number_), static_cast<uint16_t>(20'000 + packet_number_ % 30'000)}, payload);
    }
  }

  /// Advances the time by `duration` without any packet.
  void run_idle(Duration duration) {
    for (const Instant end = context.now + duration; context.now < end; context.now += 10ms) {
      table.set_clock({Tick{static_cast<uint32_t>(context.now.time_since_epoch() / kTickDuration)}});
      filter.renew_query_replies(context, [this](const Endpoint& /*next_hop*/) {
        filter.get_query_responder().take_packets(
            [this](const GeneratedPacket& generated) { deliver_probe(parse(generated.datagram)); });
      });
    }
  }

  static Address make_random_address(uint32_t number) { return make_spoofed_address(number * 2'654'435'761U >> 8); }

  ProbeReplyReceiver receiver{state};
  Endpoint server{kServer, kGamePort};
  std::string server_name = "first";
  Duration flood_interval = 50us;
  bool is_server_running = true;
  bool has_a2s_challenge = true;
  bool drops_probes = false;     ///< A firewall in front of the server does.
  Duration reply_interval = 0s;  ///< The server drops a getinfo that comes sooner after the last.
  Duration reply_delay = 0s;     ///< Of the replies to probes, between the tracker and the filter.
  /// By the prefix of an A2S request: what the server sends instead of its usual datagram.
  std::map<std::string, Datagrams> a2s_replies;
  std::function<bool()> try_take_server_token = [] { return true; };  ///< The server's own limit on all packets.
  ProbeReply last_probe;
  std::map<Reason, int> reason_counts;
  int64_t reflected_byte_count = 0;

 private:
  static Packet parse(ByteView datagram) {
    Packet packet{};
    EXPECT_EQ(parse_datagram(datagram, packet), ParseResult::kOk);
    return packet;
  }

  void deliver_probe(const Packet& packet) {
    const std::string text(to_string_view(packet.get_payload()));
    last_probe = {{packet.source, packet.destination, packet.source_port, packet.destination_port},
                  {text.begin(), text.end()}};
    if (drops_probes) return;
    for (const std::string& reply : deliver_query(text)) {
      report_reply(last_probe.key, reply.size() > kProbeReplySizeMax ? "" : reply);
    }
  }

  Datagrams deliver_query(const std::string& query) {
    if (!is_server_running || !try_take_server_token()) return {};
    const bool is_info = query.starts_with(kInfoRequest);
    const bool lacks_cookie = (has_a2s_challenge || !is_info) && !query.ends_with("COOK");
    for (const auto& [prefix, replies] : a2s_replies) {
      if (query.starts_with(prefix)) return lacks_cookie ? Datagrams{kHeader + "ACOOK"} : replies;
    }
    const std::optional<std::string> reply = run_server(query);
    return reply ? Datagrams{*reply} : Datagrams{};
  }

  std::optional<std::string> run_server(const std::string& query) {
    if (query == kHeader + "W") return kHeader + "ACOOK";
    if (query == kHeader + "getchallenge") return kHeader + "challengeResponse";
    if (query == kHeader + "getstatus") return kHeader + "statusResponse\n\\hostname\\" + server_name;
    if (query.starts_with(kHeader + "getinfo ")) {
      if (context.now < next_reply_time_) return std::nullopt;
      next_reply_time_ = context.now + reply_interval;
      return kHeader + "infoResponse\n\\challenge\\" + query.substr(12) + "\\hostname\\" + server_name;
    }
    if (query[0] == 1 || query[0] == 2) return "\x1c" + query.substr(1, 8) + "SERVERID" + kMagic + server_name;
    if (query.starts_with("\xfe\xfd\x09")) return "\x09" + query.substr(3, 4) + "-5\0"s;
    if (query.starts_with("\xfe\xfd\x00"s) && query.substr(7, 4) == "\xff\xff\xff\xfb") {
      return "\0"s + query.substr(3, 4) + (query.size() == 15 ? "splitnum\0\x80\0"s : "") + server_name;
    }
    if (!query.starts_with(kInfoRequest) && !query.starts_with(kHeader + "U")) return std::nullopt;
    if (has_a2s_challenge && !query.ends_with("COOK")) return kHeader + "ACOOK";
    return kHeader + (query[4] == 'U' ? "D" : "I") + server_name;
  }

  uint32_t packet_number_ = 0;
  Instant next_reply_time_;
};

const Endpoint kBrowser{kPlayer, 40'000};

TEST(QueryCache, LeavesQueriesWithinTheBudgetToTheServer) {
  QuerySite site("[limits.default]\nquery_packets_per_second = 25_000");
  site.send_flood(make_ping("FLOODING"), 2s);
  site.flood_interval = 11ms;
  site.send_flood(kGetInfo, 11s);
  EXPECT_EQ(site.reason_counts[Reason::kQuery], 1000);
  EXPECT_EQ(site.filter.get_query_responder().get_probe_count(), 0);
}

TEST(QueryCache, AnswersForQuake3BelowTheBudgetAndPausesNoOtherQuery) {
  QuerySite site;
  site.reply_interval = 100ms;
  site.flood_interval = 4ms;
  site.send_flood(kGetInfo, 6s);
  site.send_flood(kGetInfo, 8s);
  EXPECT_EQ(site.reason_counts[Reason::kAnswered], 2000);

  site.is_server_running = false;
  site.send_flood(kGetInfo, ReplyCache::kLifetime);
  for (uint16_t port = 40'000; port < 40'050; ++port) {
    site.send_flood(kGetInfo, 100ms);
    EXPECT_EQ(site.get_reason({.source = kPlayer,
                               .destination = kServer,
                               .source_port = port,
                               .destination_port = kGamePort,
                               .payload = to_byte_view(kInfoRequest)}),
              Reason::kQuery);
  }
}

TEST(QueryCache, CopiesTheQuerysOwnBytesIntoTheReply) {
  QuerySite site;
  site.send_flood(kGetInfo, 500ms);
  site.is_server_running = false;
  const std::string head = kHeader + "infoResponse\n\\challenge\\";
  EXPECT_THAT(site.send_query(kBrowser, kHeader + "getinfo 0123456789ab\n"),
              Optional(head + "0123456789ab\\hostname\\first"));
  EXPECT_THAT(site.send_query(kBrowser, kHeader + "getinfo"), Optional(head + "\\hostname\\first"));
  EXPECT_THAT(site.send_query(kBrowser, make_ping("TIMETIME")), Optional("\x1c"
                                                                         "TIMETIMESERVERID" +
                                                                         kMagic + "first"));
  EXPECT_EQ(site.send_query(kBrowser, kHeader + "getinfoext 1"), std::nullopt);
  EXPECT_EQ(site.send_query(kBrowser, kHeader + "getinfo " + std::string(1000, 'x')), std::nullopt);
}

TEST(QueryCache, AnswersForAnIpv6Server) {
  QuerySite site("[[protected]]\nprefix = '2001:db8:5::/48'\nservices = ['udp/27015:raknet']");
  site.server.address = parse_address("2001:db8:5::1");
  site.send_flood(make_ping("FLOODING"), 500ms,
                  [](uint32_t number) { return Address{0x3fffULL << 48 | uint64_t{number} << 16, 1}; });
  site.is_server_running = false;
  EXPECT_THAT(site.send_query({parse_address("2001:db8:c::7"), 40'000}, make_ping("TIMETIME")),
              Optional(testing::StartsWith("\x1c"
                                           "TIMETIME")));
}

TEST(QueryCache, AnswersA2sAfterOneChallengeAndReflectsNothing) {
  QuerySite site;
  site.send_flood(kInfoRequest, 1s);
  site.send_flood(kInfoRequest, 8s);
  EXPECT_EQ(site.reflected_byte_count, 0);
  const std::string cookie = site.send_query(kBrowser, kInfoRequest).value().substr(5);
  EXPECT_THAT(site.send_query(kBrowser, kInfoRequest + cookie), Optional(kHeader + "Ifirst"));
  EXPECT_THAT(site.send_query(kBrowser, kHeader + "U" + cookie), Optional(kHeader + "Dfirst"));
  EXPECT_THAT(site.send_query({kPlayer, 40'001}, kInfoRequest + cookie), Optional(testing::StartsWith(kHeader + "A")));
}

TEST(QueryCache, AnswersA2sAtOnceIfTheServerDoes) {
  QuerySite site;
  site.has_a2s_challenge = false;
  site.send_flood(kInfoRequest, 500ms);
  site.is_server_running = false;
  EXPECT_THAT(site.send_query(kBrowser, kInfoRequest), Optional(kHeader + "Ifirst"));
}

TEST(QueryCache, AnswersMinecraftOnlyWithItsOwnCookie) {
  QuerySite site;
  site.send_flood(kHandshake, 500ms);
  site.is_server_running = false;
  const std::string challenge = site.send_query(kBrowser, kHandshake).value();
  ASSERT_THAT(challenge, testing::StartsWith("\x09SESS"));
  const std::string request = "\xfe\xfd\x00SESS"s + encode_cookie(challenge.substr(5));
  EXPECT_THAT(site.send_query(kBrowser, request), Optional("\0SESSfirst"s));
  EXPECT_EQ(site.send_query({kPlayer, 40'001}, request), std::nullopt);
  site.context.now += 1500ms;  // The flood has ended, but the server would not accept that cookie.
  EXPECT_THAT(site.send_query(kBrowser, request + "\0\0\0\0"s), Optional("\0SESSsplitnum\0\x80\0first"s));
}

TEST(QueryCache, AcceptsItsCookiesFor30SecondsAfterTheFlood) {
  QuerySite site;
  site.send_flood(kHandshake, 2500ms);
  const std::string request = "\xfe\xfd\x00SESS"s + encode_cookie(site.send_query(kBrowser, kHandshake)->substr(5));
  const std::string a2s_request = kInfoRequest + site.send_query(kBrowser, kInfoRequest).value().substr(5);
  site.server_name = "second";
  site.run_idle(30s);
  EXPECT_THAT(site.send_query(kBrowser, request), Optional("\0SESSsecond"s));
  EXPECT_THAT(site.send_query(kBrowser, a2s_request), Optional(kHeader + "Isecond"));

  site.run_idle(1s);
  const uint64_t probe_count = site.filter.get_query_responder().get_probe_count();
  site.run_idle(10s);
  EXPECT_EQ(site.filter.get_query_responder().get_probe_count(), probe_count);
}

TEST(QueryCache, AcceptsItsCookiesAfterFloodsAtOtherPorts) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015', 'udp/30000-50000:quake3']");
  site.send_flood(kHandshake, 2500ms);
  const std::string request = "\xfe\xfd\x00SESS"s + encode_cookie(site.send_query(kBrowser, kHandshake)->substr(5));
  site.run_idle(2s);
  site.is_server_running = false;
  site.flood_interval = 1us;
  for (site.server.port = 30'000; site.server.port < 50'000; ++site.server.port) site.send_flood(kGetInfo, 12us);
  site.server.port = kGamePort;
  site.is_server_running = true;
  site.server_name = "second";
  site.run_idle(25s);
  EXPECT_THAT(site.send_query(kBrowser, request), Optional("\0SESSsecond"s));
  EXPECT_EQ(site.send_query({kPlayer, 40'001}, request), std::nullopt);
}

/// Starts `returning` beside `running`, which gives it its replies.
void hand_over_replies(const QuerySite& running, QuerySite& returning) {
  returning.context.now = returning.context.share_start = running.context.now;
  returning.table.set_clock(running.table.get_clock());
  for (const ProbeReply& reply : running.receiver.list_recent_replies(running.context.now)) {
    returning.receiver.receive_reply(reply, *returning.context.rules, returning.context.now);
  }
}

TEST(QueryCache, AFilterThatReturnsAfterTheFloodAcceptsTheCookiesOfTheOthers) {
  QuerySite running;
  running.send_flood(kHandshake, 2500ms);
  const std::string request = "\xfe\xfd\x00SESS"s + encode_cookie(running.send_query(kBrowser, kHandshake)->substr(5));
  const std::string a2s_request = kInfoRequest + running.send_query(kBrowser, kInfoRequest).value().substr(5);
  running.run_idle(20s);
  QuerySite returning;
  hand_over_replies(running, returning);
  returning.server_name = "second";
  returning.context.now += 1s;  // Its budgets start empty.
  EXPECT_THAT(returning.send_query(kBrowser, request), Optional("\0SESSfirst"s));
  EXPECT_THAT(returning.send_query(kBrowser, a2s_request), Optional(kHeader + "Ifirst"));
  EXPECT_THAT(returning.send_query(kBrowser, kInfoRequest + "COOK"), Optional(kHeader + "Isecond"));
  EXPECT_THAT(returning.send_query(kBrowser, kGetInfo), Optional(testing::EndsWith("second")));
  EXPECT_EQ(returning.send_query({kPlayer, 40'001}, request), std::nullopt);
  returning.push_rules("[modes]\n'203.0.113.10' = 'observe'");
  EXPECT_EQ(returning.send_query(kBrowser, request), std::nullopt);
}

// A known issue of the README: only a filter that has received the flood renews the replies.
TEST(QueryCache, AcceptsItsCookiesAfterEveryFilterHasRestarted) {
  QuerySite stopped;
  stopped.send_flood(kHandshake, 2500ms);
  const std::string request = "\xfe\xfd\x00SESS"s + encode_cookie(stopped.send_query(kBrowser, kHandshake)->substr(5));
  QuerySite returning;
  hand_over_replies(stopped, returning);
  returning.run_idle(10s);
  const bool is_answered = returning.send_query(kBrowser, request).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
}

TEST(QueryCache, RenewsNoReplyThatTheRulesExclude) {
  for (const std::string rules : {"[site]\nquery_reply_bytes_per_second = 0", "[modes]\n'203.0.113.10' = 'observe'",
                                  "[limits.default]\nquery_packets_per_second = 0",
                                  "[[server]]\naddress = '203.0.113.10'\nservices = ['udp/1']"}) {
    QuerySite site;
    site.send_flood(kHandshake, 500ms);
    site.push_rules(rules);
    const uint64_t probe_count = site.filter.get_query_responder().get_probe_count();
    site.run_idle(5s);
    EXPECT_EQ(site.filter.get_query_responder().get_probe_count(), probe_count) << rules;
  }
}

TEST(QueryCache, FollowsTheServerAndStopsAnsweringForADeadOne) {
  QuerySite site;
  site.reply_interval = 100ms;
  site.push_rules("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:quake3']");
  site.send_flood(kGetInfo, 500ms);
  site.server_name = "second";
  site.send_flood(kGetInfo, 2100ms);
  EXPECT_EQ(site.reason_counts[Reason::kAnswered], 42'000);
  EXPECT_THAT(site.send_query(kBrowser, kGetInfo), Optional(testing::EndsWith("second")));

  site.is_server_running = false;
  site.send_flood(kGetInfo, ReplyCache::kLifetime);
  site.send_flood(kGetInfo, 1s);
  EXPECT_EQ(site.reason_counts[Reason::kAnswered], 0);
  EXPECT_GT(site.reason_counts[Reason::kQuery], 1000);

  site.is_server_running = true;  // The flood takes every reply of this server, except in a pause.
  site.send_flood(kGetInfo, 4500ms);
  site.send_flood(kGetInfo, 1s);
  EXPECT_EQ(site.reason_counts[Reason::kAnswered], 20'000);
}

TEST(QueryCache, AReturningFilterAnswersAtOnceButNoLongerThanTheOthers) {
  QuerySite running;
  running.send_flood(kGetInfo, 1500ms);
  QuerySite returning;
  returning.is_server_running = false;
  hand_over_replies(running, returning);
  returning.send_flood(kGetInfo, 1s);
  EXPECT_GE(returning.reason_counts[Reason::kAnswered], 19'995);
  EXPECT_THAT(returning.send_query(kBrowser, kInfoRequest), Optional(testing::StartsWith(kHeader + "A")));
  returning.send_flood(kGetInfo, 2800ms);
  EXPECT_EQ(returning.send_query(kBrowser, kGetInfo), std::nullopt);
}

TEST(QueryCache, BoundsTheBytesToOneAddressAndToOneNetwork) {
  const Address victim = parse_address("192.0.2.77");
  QuerySite site;
  site.send_flood(kGetInfo, 500ms);
  site.send_flood(kGetInfo, 4s, [&](uint32_t /*number*/) { return victim; });
  EXPECT_LE(site.reflected_byte_count, 8 * 8000 + 100);
  EXPECT_EQ(site.reason_counts[Reason::kAnswered] + site.reason_counts[Reason::kReflectionLimit], 80'000);
  EXPECT_NE(site.send_query({parse_address("192.0.2.78"), 40'000}, kGetInfo), std::nullopt);

  site.send_flood(kGetInfo, 4s, [](uint32_t number) { return Address::from_ipv4(0xc6120000 + number % 256); });
  EXPECT_THAT(site.reflected_byte_count, testing::AllOf(testing::Gt(4 * 128'000), testing::Le(8 * 128'000 + 100)));
  EXPECT_NE(site.send_query(kBrowser, kGetInfo), std::nullopt);
  site.is_server_running = false;
  for (const uint16_t port : {19, 4789}) EXPECT_EQ(site.send_query({kPlayer, port}, kGetInfo), std::nullopt);
}

TEST(QueryCache, RanksQueriesAboveTheSitesLimit) {
  QuerySite site("[site]\nquery_reply_bytes_per_second = 200_000");
  site.context.filters_in_use = 2;
  site.send_flood(kGetInfo, 4s);
  EXPECT_THAT(site.reflected_byte_count, testing::AllOf(testing::Gt(3 * 100'000), testing::Le(5 * 100'000)));
  int answered_count = 0;
  for (uint32_t number = 0; number < 10; ++number) {
    const Endpoint browser{Address::from_ipv4(0xc6120000 + number), 40'000};
    for (int attempt = 0; attempt < 3; ++attempt) {
      const bool is_answered = site.send_query(browser, kGetInfo).has_value();
      answered_count += static_cast<int>(is_answered);
      if (is_answered) break;
      site.send_flood(kGetInfo, 500ms);
    }
  }
  EXPECT_EQ(answered_count, 10);
}

TEST(QueryCache, ALightFloodKeepsItsRepliesBesideAHeavyOne) {
  const KeyedHash hash{HashKey{}};
  ReflectionLimiter limiter(hash);
  TokenBucket heavy_share{};
  TokenBucket light_share{};
  int light_count = 0;
  for (uint32_t number = 0; number < 1'000'000; ++number) {  // 200 MB per second, for 2 s.
    const bool is_light = number % 40 == 0;
    const auto result =
        limiter.charge_reply({QuerySite::make_random_address(number), 400}, is_light ? light_share : heavy_share, {}, 1,
                             number * kBucketSecond / 500'000);
    light_count += static_cast<int>(is_light && result == ReflectionLimiter::Result::kAllowed);
  }
  EXPECT_EQ(light_count, 25'000);
}

TEST(QueryCache, AcceptsOnlyTheReplyToAProbe) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015-27016:raknet']");
  site.is_server_running = false;
  site.send_flood(make_ping("FLOODING"), 500ms);
  const SessionKey key = site.last_probe.key;
  const Bytes probe = site.last_probe.payload;
  const std::string reply = "\x1c" + std::string(&probe[1], &probe[9]) + "SERVERID" + kMagic;
  std::array forged_keys{key, key, key, key};
  forged_keys[0].remote_port ^= 1;
  forged_keys[1].remote.low ^= 8;
  forged_keys[2].server_port ^= 15;
  forged_keys[3].server.low ^= 1;
  for (const SessionKey& forged_key : forged_keys) site.report_reply(forged_key, reply);
  site.report_reply(key,
                    "\x1c"
                    "NO NONCESERVERID" +
                        kMagic);
  EXPECT_EQ(site.receiver.get_accepted_count(), 0);
  site.report_reply(key, reply);
  EXPECT_EQ(site.receiver.get_accepted_count(), 1);

  for (int guess = 0; guess < 20; ++guess) site.report_reply(forged_keys[0], reply);
  site.report_reply(key, reply);
  site.send_flood(make_ping("FLOODING"), 9s);
  site.report_reply(key, reply);  // A replay.
  EXPECT_EQ(site.receiver.get_accepted_count(), 1);
  EXPECT_EQ(site.get_reason(make_udp(key.remote, key.remote_port)), Reason::kForgedSource);
}

TEST(QueryCache, NeverAnswersForTheNextCustomerOfAPort) {
  const auto make_rules = [](const std::string& name) {
    return "[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015']\nname = '" + name + "'";
  };
  QuerySite site(make_rules("alice"));
  site.send_flood(kGetInfo, 500ms);
  site.is_server_running = false;
  for (const std::string name : {"alice", "bob"}) {
    site.push_rules(make_rules(name));
    site.receiver.apply_rules(*site.context.rules);
    EXPECT_EQ(site.send_query(kBrowser, kGetInfo).has_value(), name == "alice");
  }
}

TEST(QueryCache, SendsNothingWhereItIsOff) {
  for (const std::string rules : {"[site]\nquery_reply_bytes_per_second = 0", "[modes]\n'203.0.113.10' = 'observe'",
                                  "[limits.default]\nquery_packets_per_second = 0",
                                  "[profiles.generic]\nexchange = true\nqueries = 'ffffffff'\ncached_queries = []"}) {
    QuerySite site(rules);
    site.send_flood(kGetInfo, 500ms);
    EXPECT_EQ(site.reflected_byte_count, 0) << rules;
    EXPECT_EQ(site.filter.get_query_responder().get_probe_count(), 0) << rules;
  }
}

TEST(QueryCache, CountsTheDelayOfAReplyTowardsItsLifetime) {
  QuerySite site;
  site.reply_delay = 3s;
  site.send_flood(kGetInfo, 500ms);
  site.is_server_running = false;
  EXPECT_NE(site.send_query(kBrowser, kGetInfo), std::nullopt);
  site.send_flood(kGetInfo, 2s);
  EXPECT_EQ(site.send_query(kBrowser, kGetInfo), std::nullopt);
}

using Datagrams = QuerySite::Datagrams;

const std::string kPlayerRequest = kHeader + "U";
const std::string kRulesRequest = kHeader + "V";
const Datagrams kHybridInfo{kHeader + "mold", kHeader + "Inew"};
const Datagrams kSourceParts{"\xfe\xff\xff\xffIDID\x02\x00"s + std::string(1200, 'a'), "\xfe\xff\xff\xffIDID\x02\x01z"};
const Datagrams kGoldSrcParts{"\xfe\xff\xff\xffIDID\x03x", "\xfe\xff\xff\xffIDID\x13y", "\xfe\xff\xff\xffIDID\x23z"};
const Datagrams kLargeRules{kHeader + "E" + std::string(4000, 'a')};

TEST(QueryCache, StoresOnlyCompleteReplies) {
  for (const Datagrams& parts : {Datagrams{kSourceParts[0]},
                                 {kSourceParts[1], kSourceParts[1]},
                                 {kGoldSrcParts[0], kGoldSrcParts[2]},
                                 {kSourceParts[0], "\xfe\xff\xff\xffXXXX\x02\x01z"},
                                 {kHeader + "lYou are banned"},
                                 {kHybridInfo[0], kHeader + "I" + kLargeRules[0]},
                                 {kHeader + "m" + kLargeRules[0], kHybridInfo[1]},
                                 {"\xfe\xff\xff\xff"},
                                 {kHeader}}) {
    QuerySite site;
    site.has_a2s_challenge = false;
    site.a2s_replies[kInfoRequest] = parts;
    site.send_flood(kInfoRequest, 500ms);
    EXPECT_GT(site.filter.get_query_responder().get_probe_count(), 0);
    EXPECT_EQ(site.reflected_byte_count, 0) << testing::PrintToString(parts);
  }
}

TEST(QueryCache, FollowsTheFormOfAReply) {
  QuerySite site;
  site.has_a2s_challenge = false;
  site.flood_interval = 250us;
  const Datagrams reversed_parts(kGoldSrcParts.rbegin(), kGoldSrcParts.rend());
  for (const Datagrams& reply : {kHybridInfo, kSourceParts, reversed_parts, Datagrams{kHybridInfo[0]}}) {
    site.a2s_replies[kInfoRequest] = reply;
    site.is_server_running = true;
    site.send_flood(kInfoRequest, 2100ms);
    site.is_server_running = false;
    EXPECT_EQ(site.exchange_datagrams(kBrowser, kInfoRequest), reply == reversed_parts ? kGoldSrcParts : reply);
  }
}

TEST(QueryCache, AbsorbsAFloodOfReplayedCookies) {
  QuerySite site;
  site.send_flood(kInfoRequest + "COOK", 2s);
  site.send_flood(kInfoRequest + "COOK", 1s);
  EXPECT_EQ(site.reason_counts[Reason::kChallenged], 20'000);
}

TEST(QueryCache, AbsorbsACookieThatOneFlowReplays) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:goldsrc']");
  for (int index = 0; index < 5000; ++index, site.context.now += 2ms) {
    site.table.set_clock({Tick{static_cast<uint32_t>(site.context.now.time_since_epoch() / kTickDuration)}});
    site.send_query(kBrowser, kInfoRequest + "COOK");
  }
  EXPECT_LT(site.reason_counts[Reason::kQuery], 100);
}

TEST(QueryCache, RepeatsAProbeInThePauseIfTheServerDroppedItsCookie) {
  QuerySite site;
  // The flood spends the server's limit until the first challenge of a probe, and for 100 ms after it.
  std::optional<Instant> challenge_time;
  site.try_take_server_token = [&] {
    if (challenge_time) return site.context.now >= *challenge_time + 100ms;
    if (!site.last_probe.payload.empty()) challenge_time = site.context.now;
    return challenge_time.has_value();
  };
  site.send_flood(kInfoRequest, 500ms);
  EXPECT_NE(site.state.query_cache.replies.find_slot({site.server})->get_reply_time(), Instant::min());
}

TEST(QueryCache, RepeatsADroppedProbeWithItsCookie) {
  QuerySite site;
  // The server accepts one probe per 50 ms, and so never the one that follows a challenge at once.
  Instant next_token_time;
  site.try_take_server_token = [&] {
    if (site.last_probe.payload.empty() || site.context.now < next_token_time) return false;
    next_token_time = site.context.now + 50ms;
    return true;
  };
  site.send_flood(kInfoRequest, 500ms);
  EXPECT_NE(site.state.query_cache.replies.find_slot({site.server})->get_reply_time(), Instant::min());
}

TEST(QueryCache, PassesNoFloodFromOneNetworkToTheServer) {
  QuerySite site;
  site.flood_interval = 2ms;
  site.server_name = std::string(1000, 'x');
  const auto get_source = [](uint32_t number) { return Address::from_ipv4(0xc6120000 + number % 256); };
  site.send_flood(kGetInfo, 5s, get_source);
  site.send_flood(kGetInfo, 5s, get_source);
  EXPECT_GT(site.reason_counts[Reason::kReflectionLimit], 1000);
  EXPECT_EQ(site.reason_counts[Reason::kQuery], 0);
}

// A known issue of the README: the cache answers a monitor above one filter's share of the port's rate.
TEST(QueryCache, CountsTheQueriesOfOneFlowOnceForTheSite) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:quake3']");
  site.context.filters_in_use = 16;
  for (int index = 0; index < 100; ++index, site.context.now += 250ms) site.send_query(kBrowser, kGetInfo);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(site.reason_counts[Reason::kQuery], 100), "kQuery");
  EXPECT_EQ(site.reason_counts[Reason::kQuery] + site.reason_counts[Reason::kAnswered], 100);
}

/// One flow sends A2S_INFO for 25 s to a GoldSrc server that does not challenge it. Returns how many get no info reply.
int count_unanswered_monitor_queries(uint32_t filter_count, int rate) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:goldsrc']");
  site.context.filters_in_use = filter_count;
  site.has_a2s_challenge = false;
  site.server_name = std::string(200, 'x');
  int unanswered_count = 0;
  for (int index = 0; index < 25 * rate; ++index, site.context.now += Duration(1s) / rate) {
    site.table.set_clock({Tick{static_cast<uint32_t>(site.context.now.time_since_epoch() / kTickDuration)}});
    unanswered_count += static_cast<int>(site.send_query(kBrowser, kInfoRequest) != kHeader + "I" + site.server_name);
  }
  return unanswered_count;
}

// A known issue of the README: above the limit on reflection, a fixed flow of a flood looks the same.
TEST(QueryCache, SendsAMonitorNoChallengeThatTheServerWouldNotSend) {
  int unanswered_count = 0;
  for (const auto& [filter_count, rate] : {std::pair{3, 15}, {8, 6}, {16, 15}, {64, 6}}) {
    unanswered_count += count_unanswered_monitor_queries(filter_count, rate);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unanswered_count, 0), "unanswered_count");
}

TEST(QueryCache, AcceptsItsCookiesAfterAFloodThatFollowsFloodsAtOtherPorts) {
  QuerySite site("[[protected]]\nprefix = '198.18.0.0/16'\nservices = ['udp/27015:goldsrc']");
  const Duration flood_interval = std::exchange(site.flood_interval, 1us);
  const Address address = site.server.address;
  site.has_a2s_challenge = false;
  for (uint32_t index = 0; index < 5000; ++index) {
    site.server.address = Address::from_ipv4(0xc612'0001 + index);
    for (int burst_index = 0; burst_index < 2; ++burst_index, site.context.now += 2ms) {
      site.send_flood(kInfoRequest, 20us);
    }
  }
  site.server.address = address;
  site.flood_interval = flood_interval;
  site.run_idle(2s);
  site.send_flood(kHandshake, 2500ms);
  const std::string request = "\xfe\xfd\x00SESS"s + encode_cookie(site.send_query(kBrowser, kHandshake)->substr(5));
  site.run_idle(7s);
  EXPECT_THAT(site.send_query(kBrowser, request), Optional("\0SESSfirst"s));
}

// A known issue of the README: at the highest load level, a filter does not record which flows repeat a query.
TEST(QueryCache, AnswersAFastMonitorAtOneOf64Filters) {
  const int unanswered_count = count_unanswered_monitor_queries(64, 15);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unanswered_count, 0), "unanswered_count");
}

TEST(QueryCache, RefusesNoQueryOfOneFlowBelowThePortsRate) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:quake3']");
  site.context.filters_in_use = 16;
  site.server_name = std::string(1300, 'x');
  for (int index = 0; index < 100; ++index, site.context.now += 250ms) {
    site.table.set_clock({Tick{static_cast<uint32_t>(site.context.now.time_since_epoch() / kTickDuration)}});
    EXPECT_NE(site.send_query(kBrowser, kGetInfo), std::nullopt) << index;
  }
}

/// One flow sends `query` to one of three filters for 20 s. Returns how many per second reach the server in the
/// last 10.
int measure_fixed_flow(const std::string& profile, const std::string& query, int rate, size_t name_size = 5) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:" + profile + "']");
  site.context.filters_in_use = 3;
  site.server_name = std::string(name_size, 'x');
  for (int index = 0; index < 20 * rate; ++index, site.context.now += Duration(1s) / rate) {
    if (index == 10 * rate) site.reason_counts.clear();
    site.table.set_clock({Tick{static_cast<uint32_t>(site.context.now.time_since_epoch() / kTickDuration)}});
    EXPECT_NE(site.send_query(kBrowser, query), std::nullopt) << index;
  }
  return site.reason_counts[Reason::kQuery] / 10;
}

TEST(QueryCache, AbsorbsAFixedFlowAboveOneFiltersShare) {
  EXPECT_EQ(measure_fixed_flow("quake3", kGetInfo, 6), 0);
  EXPECT_EQ(measure_fixed_flow("goldsrc", kInfoRequest, 18), 0);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the checks that are expected to fail.
TEST(QueryCache, HoldsAFixedFlowThatItCannotAnswerToOneFiltersShare) {
  const int large_reply_rate = measure_fixed_flow("quake3", kGetInfo, 6, /*name_size=*/1300);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(3 * large_reply_rate, 7), "large_reply_rate");
  const int cookie_rate = measure_fixed_flow("goldsrc", kInfoRequest + "COOK", 18);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(3 * cookie_rate, 20), "cookie_rate");
}

TEST(QueryCache, LeavesTheBrowsersOfAQuietGoldSrcServerToIt) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:goldsrc']");
  site.context.filters_in_use = 16;
  for (int browser = 0; browser < 10; ++browser, site.context.now += 5s)
    site.send_flood(kInfoRequest, 6 * site.flood_interval);
  EXPECT_EQ(site.filter.get_query_responder().get_probe_count(), 0);
}

/// Returns whether the client at an endpoint gets what it asks for. No client retransmits.
using Client = std::function<bool(QuerySite&, const Endpoint&)>;

bool has_reply(const Datagrams& replies, const std::string& prefix) {
  return std::ranges::any_of(replies, [&](const std::string& reply) { return reply.starts_with(prefix); });
}

Client make_single_query(const std::string& request, const std::string& reply_prefix) {
  return [=](QuerySite& site, const Endpoint& client) {
    return has_reply(site.exchange_datagrams(client, request), reply_prefix);
  };
}

/// It gets one cookie with `request`, and uses it after `delay` for the players and the rules.
Client make_one_challenge_client(const std::string& request, const Datagrams& rules, const std::string& flood = "",
                                 Duration delay = 0s) {
  return [=](QuerySite& site, const Endpoint& client) {
    const std::string challenge = site.send_query(client, request).value_or("");
    if (!challenge.starts_with(kHeader + "A")) return false;
    site.send_flood(flood, delay);
    return has_reply(site.exchange_datagrams(client, kPlayerRequest + challenge.substr(5)), kHeader + "D") &&
           site.exchange_datagrams(client, kRulesRequest + challenge.substr(5)) == rules;
  };
}

/// It answers up to two challenges at each request.
bool run_current_a2s_client(QuerySite& site, const Endpoint& client) {
  std::string cookie;
  return std::ranges::all_of(std::array{kInfoRequest, kPlayerRequest, kRulesRequest}, [&](const std::string& request) {
    for (int attempt = 0; attempt < 3; ++attempt) {
      const auto reply =
          site.send_query(client, request + (cookie.empty() && request != kInfoRequest ? kHeader : cookie));
      if (!reply || !reply->starts_with(kHeader + "A")) return reply.has_value();
      cookie = reply->substr(5);
    }
    return false;
  });
}

Client make_minecraft_client(const std::string& padding, Duration delay = 0s) {
  return [=](QuerySite& site, const Endpoint& client) {
    const std::optional<std::string> challenge = site.send_query(client, kHandshake);
    if (!challenge) return false;
    site.send_flood(kHandshake, delay);
    return site.send_query(client, "\xfe\xfd\x00SESS"s + encode_cookie(challenge->substr(5)) + padding).has_value();
  };
}

enum class ServerLimit : uint8_t { kNone, kGoldSrc, kQuake3 };

struct ClientForm {
  std::string name;
  std::string profile;
  std::string flood;
  Client client;
  std::map<std::string, Datagrams> a2s_replies;
  int flood_rate = 4000;
  int client_count = 100;
  ServerLimit server_limit = ServerLimit::kNone;
  bool has_info_challenge = true;
  std::string site_limits;
  bool is_left_to_admission = false;  ///< Otherwise every client is answered.
  bool drops_probes = false;
};

void PrintTo(const ClientForm& form, std::ostream* output) { *output << form.name; }

int count_answered_clients(const ClientForm& form, bool has_cache) {
  QuerySite site("[[server]]\naddress = '203.0.113.10'\nservices = ['udp/27015:" + form.profile + "']\n[site]\n" +
                 (has_cache ? form.site_limits : "query_reply_bytes_per_second = 0"));
  site.a2s_replies = form.a2s_replies;
  site.has_a2s_challenge = form.has_info_challenge;
  site.drops_probes = form.drops_probes;
  site.flood_interval = Duration(1s) / form.flood_rate;
  TokenBucket quake3_bucket{};
  std::map<int64_t, int> counts_by_minute;
  site.try_take_server_token = [&] {
    if (form.server_limit == ServerLimit::kGoldSrc)
      return ++counts_by_minute[site.context.now.time_since_epoch() / 1min] <= 1800;
    return form.server_limit == ServerLimit::kNone ||
           quake3_bucket.try_take(to_bucket_time(site.context.now), kBucketSecond / 10, kBucketSecond * 9 / 10);
  };
  site.send_flood(form.flood, form.flood_rate < 100 ? 50s : 5s);
  const Duration client_interval = form.server_limit == ServerLimit::kNone ? 10ms : 400ms;
  int answered_count = 0;
  for (int index = 0; index < form.client_count; ++index) {
    answered_count += static_cast<int>(form.client(site, {Address::from_ipv4(0xc6120001 + index * 256), 40'000}));
    site.send_flood(form.flood, client_interval + index % 3 * site.flood_interval);
  }
  return answered_count;
}

std::vector<ClientForm> list_client_forms() {
  const std::string player_request = kPlayerRequest + kHeader;
  const auto with_rules = [](const Datagrams& rules) { return std::map{std::pair{kRulesRequest, rules}}; };
  const Client join = make_single_query(kHeader + "getchallenge", kHeader + "challengeResponse");
  const Client old_info_client = make_single_query(kInfoRequest, kHeader + "m");
  const std::string ping = make_ping("TIMETIME");
  // One address polls a port beside another one, at which it has spent its limit on reflection.
  const Client monitor = [ping](QuerySite& site, const Endpoint& client) {
    const Endpoint server = site.server;
    site.server.port = 27'016;
    site.send_flood(ping, 2s, [&](uint32_t /*number*/) { return client.address; });
    site.server = server;
    site.send_flood(ping, 500ms);
    site.server.port = 27'016;
    site.send_flood(ping, 50ms, [&](uint32_t /*number*/) { return client.address; });
    site.server = server;
    return site.send_query(client, ping).has_value();
  };
  return {
      {"CurrentA2sClient", "source", kInfoRequest, run_current_a2s_client, with_rules(kSourceParts)},
      {"CurrentA2sClientOfLargeRules", "source", kInfoRequest, run_current_a2s_client, with_rules(kLargeRules)},
      {.name = "OldInfoOfBothFormats",
       .profile = "goldsrc",
       .flood = kInfoRequest,
       .client = old_info_client,
       .a2s_replies = {{kInfoRequest, kHybridInfo}},
       .has_info_challenge = false},
      {.name = "OldInfoAboveTheSiteLimit",
       .profile = "source",
       .flood = kInfoRequest,
       .client = old_info_client,
       .a2s_replies = {{kInfoRequest, kHybridInfo}},
       .has_info_challenge = false,
       .site_limits = "query_reply_bytes_per_second = 10_000",
       .is_left_to_admission = true},
      {"OneChallengeForSourceParts", "source", kInfoRequest, make_one_challenge_client(player_request, kSourceParts),
       with_rules(kSourceParts)},
      {"OneChallengeForGoldSrcParts", "goldsrc", player_request,
       make_one_challenge_client(player_request, kGoldSrcParts), with_rules(kGoldSrcParts)},
      {"OneChallengeOfInfo", "source", kInfoRequest, make_one_challenge_client(kInfoRequest, kSourceParts),
       with_rules(kSourceParts)},
      {"OneChallengeForLargeRules", "source", kInfoRequest, make_one_challenge_client(player_request, kLargeRules),
       with_rules(kLargeRules)},
      {"OneChallengeAfter25Seconds", "source", kInfoRequest,
       make_one_challenge_client(player_request, kSourceParts, kInfoRequest, 25s), with_rules(kSourceParts), 2500, 1},
      {"ChallengeRequestOfQstat", "source", kInfoRequest, make_one_challenge_client(kHeader + "W", kSourceParts),
       with_rules(kSourceParts)},
      {"ChallengeRequestInAFloodOfCookies", "source", kInfoRequest + "COOK",
       make_one_challenge_client(kHeader + "W", kSourceParts), with_rules(kSourceParts)},
      {"PlayerRequestWithoutPlaceholder", "source", kInfoRequest,
       make_one_challenge_client(kPlayerRequest, kSourceParts), with_rules(kSourceParts)},
      {"CookieFromBeforeTheFlood", "source", kInfoRequest, make_single_query(kPlayerRequest + "COOK", kHeader + "D")},
      {"BrowserOfLimitedGoldSrc", "goldsrc", kInfoRequest, run_current_a2s_client, with_rules(kGoldSrcParts), 40, 20,
       ServerLimit::kGoldSrc},
      {"JoinOfLimitedGoldSrc", "goldsrc", kInfoRequest, join, {}, 500, 20, ServerLimit::kGoldSrc},
      {"GetInfoOfLimitedQuake3",
       "quake3",
       kGetInfo,
       make_single_query(kGetInfo, kHeader + "infoResponse"),
       {},
       90,
       20,
       ServerLimit::kQuake3},
      {"JoinOfLimitedQuake3", "quake3", kGetInfo, join, {}, 45, 20, ServerLimit::kQuake3},
      {"UncachedGetStatus", "quake3", kGetInfo, make_single_query(kHeader + "getstatus", kHeader + "statusResponse")},
      {"RakNetPing", "raknet", ping, make_single_query(ping, "\x1cTIMETIME")},
      {"RakNetPingWithoutGuid", "raknet", ping, make_single_query(ping.substr(0, 25), "\x1cTIMETIME")},
      {"RakNetPingForOpenConnections", "generic", ping, make_single_query("\x02" + ping.substr(1), "\x1cTIMETIME")},
      {"MonitorOfSeveralPorts", "raknet', 'udp/27016:raknet", ping, monitor, {}, 4000, 5},
      {"MinecraftBasicStatistics", "generic", kHandshake, make_minecraft_client("")},
      {"MinecraftPaddedBasicStatistics", "generic", kHandshake, make_minecraft_client("\xff\xff\xff")},
      {"MinecraftFullStatistics", "generic", kHandshake, make_minecraft_client("\0\0\0\0"s)},
      {"MinecraftTokenAfter25Seconds", "generic", kHandshake, make_minecraft_client("", 25s), {}, 2500, 1},
  };
}

class QueryClient : public testing::TestWithParam<ClientForm> {};

TEST_P(QueryClient, IsAnsweredAsOftenAsWithoutTheCache) {
  const ClientForm& form = GetParam();
  const int uncached_count = count_answered_clients(form, /*has_cache=*/false);
  const int cached_count = count_answered_clients(form, /*has_cache=*/true);
  RecordProperty("counts", std::to_string(uncached_count) + " to " + std::to_string(cached_count));
  // Admission picks among equal queries by their timing, so two runs differ by chance.
  EXPECT_GE(cached_count, form.is_left_to_admission ? uncached_count * 9 / 10 : form.client_count)
      << uncached_count << " without the cache";
}

INSTANTIATE_TEST_SUITE_P(, QueryClient, testing::ValuesIn(list_client_forms()), testing::PrintToStringParamName());

/// It gets one cookie, and uses it from another port.
bool run_port_changing_client(QuerySite& site, const Endpoint& client) {
  const std::string challenge = site.send_query(client, kPlayerRequest + kHeader).value_or("");
  site.send_flood(kInfoRequest, 10ms);
  return challenge.starts_with(kHeader + "A") &&
         has_reply(site.exchange_datagrams({client.address, 40'001}, kInfoRequest + challenge.substr(5)),
                   kHeader + "I");
}

class KnownQueryClientIssue : public testing::TestWithParam<ClientForm> {};

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_P(KnownQueryClientIssue, IsAnsweredAsOftenAsWithoutTheCache) {
  const int uncached_count = count_answered_clients(GetParam(), /*has_cache=*/false);
  const int cached_count = count_answered_clients(GetParam(), /*has_cache=*/true);
  RecordProperty("counts", std::to_string(uncached_count) + " to " + std::to_string(cached_count));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(cached_count, uncached_count), "cached_count");
}

INSTANTIATE_TEST_SUITE_P(
    , KnownQueryClientIssue,
    testing::Values(ClientForm{"OneChallengeForTwoPorts", "source", kInfoRequest, run_port_changing_client, {}, 2500},
                    ClientForm{"OneChallengeOfInfoForLargeRules",
                               "source",
                               kInfoRequest,
                               make_one_challenge_client(kInfoRequest, kLargeRules),
                               {{kRulesRequest, kLargeRules}},
                               2500},
                    ClientForm{.name = "FirewallThatDropsProbes",
                               .profile = "generic",
                               .flood = kGetInfo,
                               .client = make_single_query(kGetInfo, kHeader + "infoResponse"),
                               .flood_rate = 250,
                               .client_count = 500,
                               .drops_probes = true}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace seawall::filter

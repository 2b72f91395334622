#include <set>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

Address make_server_address(uint32_t number) { return Address::from_ipv4(kServer.to_ipv4() + 1 + number); }

int count_forwarded(const std::map<Reason, int>& counts) {
  int total = 0;
  for (const auto& [reason, count] : counts) total += get_disposition(reason) == Disposition::kForward ? count : 0;
  return total;
}

TEST(Services, OfOneAddressHaveSeparateBudgets) {
  for (const char* services : {"'udp/27015', 'udp/27016', 'tcp/27015'", "'udp/*', 'tcp/*'"}) {
    TestFilter test(std::string("[[server]]\naddress = '203.0.113.10'\nservices = [") + services + "]");
    EXPECT_LE(count_forwarded(test.flood_with_retries(2s)), 3700);
    for (uint32_t number = 0; number < 200; ++number) {
      test.flood_with_retries(10ms);
      const Address client = Address::from_ipv4(kPlayer.to_ipv4() + number);
      ASSERT_EQ(test.get_reason(make_udp(client, 1, kServer, 27016)), Reason::kAdmitted) << services;
      ASSERT_EQ(test.get_reason(make_tcp(client, 1, kTcpSyn)), Reason::kAdmitted) << services;
    }
  }
}

/// Returns a server entry for kServer with `count` UDP services from `first_port`.
std::string format_server(uint32_t first_port, uint32_t count) {
  std::string services;
  for (uint32_t port = first_port; port < first_port + count; ++port) services += "'udp/" + std::to_string(port) + "',";
  return "[[server]]\nname = 's" + std::to_string(first_port) + "'\naddress = '203.0.113.10'\nservices = [" + services +
         "]\n";
}

TEST(Services, OfOneServerShareItsBudgetsAndEachKeepsItsShare) {
  struct Case {
    const char* limit;
    const char* payload;
    uint32_t flow_count = UINT32_MAX;
  };
  for (const Case& test_case :
       {Case{"flows", "game data"}, Case{"query_packets", "\xff\xff\xff\xffTSource Engine Query"},
        Case{"packets", "game data", 420}}) {
    for (const uint32_t flooded_count : {1, 3, 7}) {
      SCOPED_TRACE(testing::Message() << test_case.limit << ", flooded services: " << flooded_count);
      TestFilter test(format_server(1000, flooded_count + 1) + "[limits.default]\n" + test_case.limit +
                      "_per_second = 2000");
      const auto make_packet = [&](uint32_t number) {
        PacketSpec packet =
            make_udp(make_spoofed_address(number % test_case.flow_count), 1024, kServer, 1001 + number % flooded_count);
        packet.payload = to_byte_view(test_case.payload);
        return packet;
      };
      EXPECT_LE(count_forwarded(test.send_traffic(20'000, 5s, make_packet)), 2000 * (5 + 2));
      int forwarded_count = 0;
      for (uint32_t number = 0; number < 1600; ++number) {
        if (number == 1200) forwarded_count = 0;  // The server's burst is spent by now.
        forwarded_count += count_forwarded(test.send_traffic(20'000, 10ms, make_packet)) + 1;
        PacketSpec request = make_udp(Address::from_ipv4(kPlayer.to_ipv4() + number), 1024, kServer, 1000);
        request.payload = to_byte_view(test_case.payload);
        ASSERT_TRUE(test.is_forwarded(request)) << number;
      }
      EXPECT_NEAR(forwarded_count, 2000 * 4, 160);
    }
  }
}

TEST(Services, ThatShareABudgetKeepTheOrderOfRanksAndTheirBursts) {
  struct Case {
    uint32_t flow_rate;
    uint32_t filter_count;
    uint32_t service_count;
  };
  for (const Case& test_case : {Case{1000, 1, 16}, Case{1000, 16, 16}, Case{64, 4, 6}, Case{64, 16, 3}}) {
    SCOPED_TRACE(testing::Message() << test_case.flow_rate << " flows, " << test_case.filter_count << " filters");
    TestFilter test(format_server(1000, test_case.service_count) +
                    "[limits.default]\nflows_per_second = " + std::to_string(test_case.flow_rate));
    test.context.filters_in_use = test_case.filter_count;
    const auto make_packet = [&](uint32_t number) {
      const uint32_t flow = number / 2 + number % 2 * 1250;
      return make_udp(make_spoofed_address(flow), 1024, kServer, 1001 + flow % (test_case.service_count - 1));
    };
    test.send_traffic(5000, 10s, make_packet);
    for (uint32_t number = 0; number < 60; ++number) {
      const Address client = Address::from_ipv4(kPlayer.to_ipv4() + number);
      test.send_traffic(5000, 2530ms, make_packet);
      for (const uint16_t port : {1024, 1025, 1026}) {
        ASSERT_TRUE(test.is_forwarded(make_udp(client, port, kServer, 1000))) << number;
      }
      test.add_session(make_tcp(client, 1, kTcpAck));
      ASSERT_TRUE(test.is_forwarded(make_udp(client, 1024, kServer, 1001))) << number;
    }
  }
}

TEST(Services, ThatShareABudgetAdmitVerifiedClientsBeyondTheirShare) {
  TestFilter test(format_server(1000, 6) + "[limits.default]\nflows_per_second = 100");
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, kServer, 1000 + number % 6);
  };
  for (uint32_t number = 0; number < 500; ++number) {
    const Address client = Address::from_ipv4(kPlayer.to_ipv4() + number);
    test.add_session(make_tcp(client, 1, kTcpAck));
    test.send_traffic(1000, 20ms, make_packet);
    ASSERT_TRUE(test.is_forwarded(make_udp(client, 1024, kServer, 1000))) << number;
  }
}

TEST(Services, ThatShareABudgetAdmitAVerifiedClientWhileTheFloodBegins) {
  for (const uint32_t filter_count : {1, 2, 4, 8, 16}) {
    for (const uint32_t service_count : {3, 6, 16}) {
      TestFilter test(format_server(1000, service_count) + "[limits.default]\nflows_per_second = 64");
      test.context.filters_in_use = filter_count;
      test.add_session(make_tcp(kPlayer, 1, kTcpAck));
      for (Duration delay = 50ms; delay <= 2s; delay += 50ms) {
        test.send_traffic(125, delay, [](uint32_t number) {
          return make_udp(make_spoofed_address(number), 1024, kServer, 1000 + number % 3);
        });
        ASSERT_TRUE(test.is_forwarded(make_udp(kPlayer, 1024, kServer, 1000)))
            << filter_count << " filters, " << service_count << " services, " << delay / 1ms << " ms";
        test.context.now += 100s;
      }
    }
  }
}

// After a drain, one filter gets the joins of several before it takes over their shares.
TEST(Services, ThatAreQuietKeepTheirWholeBudgetBesideFloods) {
  TestFilter test(format_server(1000, 6) + "[limits.default]\nflows_per_second = 64");
  test.context.filters_in_use = 4;
  for (uint32_t number = 0; number < 200; ++number) {
    test.send_traffic(3000, 100ms, [](uint32_t flow) {
      return make_udp(make_spoofed_address(flow), 1024, kServer, 1001 + flow % 3);
    });
    const Address client = Address::from_ipv4(kPlayer.to_ipv4() + number);
    ASSERT_TRUE(test.is_forwarded(make_udp(client, 1024, kServer, 1000))) << number;
  }
}

TEST(Services, ThatShareAVeryLowBudgetStayWithinIt) {
  TestFilter test(format_server(1000, 16) + "[limits.default]\nflows_per_second = 8");
  test.context.filters_in_use = 16;
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, kServer, 1000 + number % 16);
  };
  test.send_traffic(1000, 100s, make_packet);
  EXPECT_NEAR(count_forwarded(test.send_traffic(1000, 200s, make_packet)), 100, 16);
}

TEST(Services, OfServersThatShareAnAddressShareNoBudget) {
  TestFilter test(format_server(1000, 2) + format_server(1002, 2) + "[limits.default]\nflows_per_second = 1000");
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, kServer, 1000 + number % 4);
  };
  test.send_traffic(20'000, 3s, make_packet);
  EXPECT_NEAR(count_forwarded(test.send_traffic(20'000, 2s, make_packet)), 2 * 1000 * 2, 40);
}

TEST(Services, HaveTheirProfilesBudgetsIfTheLimitsStateNone) {
  TestFilter test(format_server(1000, 4));
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, kServer, 1000 + number % 4);
  };
  test.send_traffic(20'000, 3s, make_packet);
  EXPECT_NEAR(count_forwarded(test.send_traffic(20'000, 2s, make_packet)), 4 * 1000 * 2, 40);
}

TEST(Services, WithManyPortsHaveOneTotal) {
  TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = 'udp/*'");
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, kServer, number);
  };
  test.send_traffic(10'000, 1s, make_packet);
  EXPECT_NEAR(count_forwarded(test.send_traffic(10'000, 3s, make_packet)), 3000, 30);
}

TEST(Services, KeepTheirBudgetsInATableThatIsTooSmallForAll) {
  TestFilter test("[limits.default]\nflows_per_second = 10", 128);
  auto counts = test.send_traffic(20'000, 5s, [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, make_server_address(number % 200));
  });
  EXPECT_LE(count_forwarded(counts), 200 * 10 * 6);
  EXPECT_GE(count_forwarded(counts), 64 * 10 * 5);
}

TEST(SiteBudget, BoundsCarpetBombingAndServesAQuietServiceFirst) {
  const uint32_t packet_size = get_ip_packet_size(make_udp(kPlayer, 1));
  for (const std::string& limit : {std::string("flows_per_second = 5000"), std::string("packets_per_second = 5000"),
                                   "bytes_per_second = " + std::to_string(5000 * packet_size)}) {
    SCOPED_TRACE(limit);
    TestFilter test("[site]\n" + limit);
    const auto make_packet = [](uint32_t number) {
      return make_udp(make_spoofed_address(number), 1024, make_server_address(number % 200));
    };
    EXPECT_LE(count_forwarded(test.send_traffic(50'000, 2s, make_packet)), 15'000);
    int forwarded_count = 0;
    for (uint32_t number = 0; number < 40; ++number) {
      auto counts = test.send_traffic(50'000, 50ms, make_packet);
      EXPECT_EQ(counts[Reason::kSiteBudget] + count_forwarded(counts), 2500);
      forwarded_count += count_forwarded(counts);
      const PacketSpec join = make_udp(Address::from_ipv4(kPlayer.to_ipv4() + number), 1);
      EXPECT_EQ(test.get_reason(join), Reason::kAdmitted);
      EXPECT_EQ(test.get_reason(join), Reason::kProvisional);
    }
    EXPECT_NEAR(forwarded_count, 10'000, 250);
  }
}

TEST(SiteBudget, BlocksJoinsWithinAServersBudgetOnlyOnceAFloodExceedsIt) {
  constexpr uint32_t kClientCount = 40;
  constexpr uint32_t kAttemptCount = 3;
  const auto count_admitted_clients = [&](int site_flow_rate) {
    TestFilter test("[limits.default]\nflows_per_second = 1000\n[site]\nflows_per_second = " +
                    std::to_string(site_flow_rate));
    const auto make_flood_packet = [](uint32_t number) {
      const uint32_t flow = number / 2 + number % 2 * 12'500;  // Each flow retries.
      return make_udp(make_spoofed_address(flow), 1024, Address::from_ipv4(kServer.to_ipv4() + flow % 200));
    };
    test.send_traffic(40'000, 2s, make_flood_packet);
    std::set<uint32_t> admitted_clients;
    for (uint32_t attempt = 0; attempt < kAttemptCount * kClientCount; ++attempt) {
      test.send_traffic(40'000, 1000ms / kClientCount, make_flood_packet);
      const uint32_t client = kPlayer.to_ipv4() + attempt % kClientCount;
      if (test.is_forwarded(make_udp(Address::from_ipv4(client), 1))) admitted_clients.insert(client);
    }
    return admitted_clients.size();
  };
  EXPECT_EQ(count_admitted_clients(500'000), kClientCount);
  EXPECT_LT(count_admitted_clients(5000), kClientCount) << "nothing tells these clients from the flood";
}

TEST(SiteBudget, GivesFlowsThatAreNeverConfirmedAFifth) {
  const uint32_t packet_size = get_ip_packet_size(make_udp(kPlayer, 1));
  for (const std::string& limit :
       {std::string("packets_per_second = 20000"), "bytes_per_second = " + std::to_string(20'000 * packet_size)}) {
    SCOPED_TRACE(limit);
    TestFilter test("[site]\n" + limit);
    const auto make_packet = [](uint32_t number) {
      return make_udp(make_spoofed_address(number % 1000), 1024, make_server_address(number % 20));
    };
    test.send_traffic(50'000, 3s, make_packet);
    int forwarded_count = 0;
    for (int packet_count = 0; packet_count < 100; ++packet_count) {
      forwarded_count += count_forwarded(test.send_traffic(50'000, 20ms, make_packet)) + 1;
      ASSERT_TRUE(test.is_forwarded(make_udp(kPlayer, 1024)));
    }
    EXPECT_NEAR(forwarded_count, 2 * 4000, 80);
  }
}

// The proportions are those of 10 million flows per second at 4 filters with the default cache.
TEST(SiteBudget, AdmitsSlowRetriesUnderCarpetBombingThatExceedsTheFlowCache) {
  TestFilter test("[site]\nflows_per_second = 2000", FlowCache::kDefaultLineCount / 64);
  constexpr uint32_t kClientCount = 200;
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number), 1024, make_server_address(number % kClientCount));
  };
  test.send_traffic(40'000, 10s, make_packet);
  std::set<uint32_t> admitted_clients;
  for (uint32_t attempt = 0; attempt < 4 * kClientCount; ++attempt) {
    test.send_traffic(40'000, 6000ms / kClientCount, make_packet);
    const uint32_t client = attempt % kClientCount;
    if (test.is_forwarded(make_packet(10'000'000 + client))) admitted_clients.insert(client);
  }
  EXPECT_GE(admitted_clients.size(), kClientCount * 95 / 100);
}

TEST(PopularServer, IsLighterThanTheTargetsOfAThinlySpreadFlood) {
  for (const bool is_at_other_servers : {false, true}) {
    TestFilter test("[[server]]\naddress = '203.0.113.10'\nservices = 'udp/*'\n[site]\nflows_per_second = 1500");
    const auto make_packet = [&](uint32_t number) {
      return is_at_other_servers ? make_udp(make_spoofed_address(number), 1024, make_server_address(number % 200))
                                 : make_udp(make_spoofed_address(number), 1024, kServer, number % 20'000);
    };
    int admitted_count = 0;
    for (uint32_t number = 1; number <= 800; ++number) {
      test.send_traffic(5003, 5ms, make_packet);  // Not in phase with the tokens.
      const PacketSpec join = make_udp(Address::from_ipv4(kPlayer.to_ipv4() + number), 1);
      const bool is_admitted = test.is_forwarded(join);
      if (is_admitted) test.add_session(join);
      admitted_count += number > 600 && is_admitted ? 1 : 0;
    }
    EXPECT_EQ(admitted_count, 200) << is_at_other_servers;
  }
}

TEST(Challenges, HaveABudgetForTheServiceAndForTheSite) {
  for (const char* table : {"[limits.default]", "[site]"}) {
    TestFilter test(std::string(table) + "\nchallenges_per_second = 370");
    const auto make_syn = [](uint32_t number) { return make_tcp(make_spoofed_address(number), 1024, kTcpSyn); };
    test.send_traffic(50'000, 1010ms, make_syn);
    test.send_traffic(50'000'000, 1us, make_syn);
    EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 1, kTcpSyn)), Reason::kFlowBudget);
    EXPECT_NEAR(test.send_traffic(50'000, 1s, make_syn)[Reason::kChallenged], 370, 2);
    test.push_rules(std::string(table) + "\nchallenges_per_second = 0");
    EXPECT_EQ(test.send_traffic(50'000, 100ms, make_syn)[Reason::kChallenged], 0);
  }
}

TEST(Handshakes, AreNotEvictedByAFloodAtOtherServers) {
  TestFilter test("", 1024);
  const auto make_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number / 2), 1024, make_server_address(number / 2 % 20));
  };
  test.send_traffic(30'000, 9s, make_packet);
  for (uint16_t port = 1; port <= 50; ++port) ASSERT_TRUE(test.is_forwarded(make_tcp(kPlayer, port, kTcpSyn)));
  EXPECT_GT(test.send_traffic(30'000, 4s, make_packet)[Reason::kAdmitted], 50'000);
  for (uint16_t port = 1; port <= 50; ++port)
    EXPECT_EQ(test.get_reason(make_tcp(kPlayer, port, kTcpAck)), Reason::kProvisional);
}

TEST(Handshakes, FinishWhileAdmittedFlowsExceedThePacketBudget) {
  TestFilter test("[limits.default]\nflows_per_second = 10000");
  const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number / 15), 1024); };
  test.send_traffic(100'000, 1s, make_packet);
  for (uint32_t number = 0; number < 5; ++number) {
    const PacketSpec packet = make_udp(Address::from_ipv4(kPlayer.to_ipv4() + number), 1);
    test.get_reason(packet);
    EXPECT_LT(count_forwarded(test.send_traffic(100'000, 300ms, make_packet)), 7000);
    for (int packet_count = 0; packet_count < 10; ++packet_count) {
      test.send_traffic(100'000, 10ms, make_packet);
      EXPECT_TRUE(test.is_forwarded(packet));
    }
  }
}

}  // namespace
}  // namespace seawall::filter

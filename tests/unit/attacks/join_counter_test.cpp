#include "attacks/join_counter.h"

#include <gtest/gtest.h>

#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"

namespace seawall::attacks {
namespace {

TEST(JoinCounter, CountsOnlySessionsAfterTheDiscardedOnes) {
  const rules::RuleSet rules(
      rules::parse_rules("version = 1\nprotected = [{prefix = '10.1.0.0/24', services = ['udp/27015']}]", "rules"));
  const SessionKey key{Address::from_ipv4(1), Address::from_ipv4(0x0a01'0005), 1, 27015, Transport::kUdp};
  JoinCounter joins;
  for (int index = 0; index < 100'000; ++index) joins.record_session(key);
  joins.discard_counts();
  joins.record_session(key);
  EXPECT_EQ(joins.take_counts(rules).at("10.1.0.5 udp/27015"), 1);
}

}  // namespace
}  // namespace seawall::attacks

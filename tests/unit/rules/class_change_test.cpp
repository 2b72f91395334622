#include "rules/changes/class_change.h"

#include <gtest/gtest.h>

#include "rules/formats/parser.h"

namespace seawall::rules {
namespace {

TimeoutClass get_raised_class(const RuleSet& rules, Transport transport, uint16_t port, TimeoutClass timeout_class) {
  SessionEntry session{{Address::from_ipv4(1), Address::from_ipv4(0x0a01'0005), 1, port, transport},
                       {.timeout_class = static_cast<uint8_t>(timeout_class)}};
  const bool is_raised = raise_timeout_class(rules, session);
  EXPECT_EQ(is_raised, TimeoutClass{session.value.timeout_class} != timeout_class);
  return TimeoutClass{session.value.timeout_class};
}

TEST(ClassChange, RaisesOnlyClassesBelowThatOfTheService) {
  using enum TimeoutClass;
  const RuleSet rules(parse_rules(R"(version = 1
protected = [{prefix = '10.1.0.0/24', services = ['udp/1', 'tcp/1']}]
server = [{address = '10.1.0.5', services = ['udp/1', 'tcp/1', 'udp/2@long']}])",
                                  "rules"));
  EXPECT_EQ(rules.get_longest_timeout(Transport::kUdp), kDefaultTimeouts[static_cast<size_t>(kLong)]);
  EXPECT_EQ(rules.get_longest_timeout(Transport::kTcp), kDefaultTimeouts[static_cast<size_t>(kTcp)]);
  EXPECT_EQ(get_raised_class(rules, Transport::kUdp, 1, kUdp), kUdp);
  EXPECT_EQ(get_raised_class(rules, Transport::kUdp, 2, kUdp), kLong);
  EXPECT_EQ(get_raised_class(rules, Transport::kUdp, 2, kLong), kLong);
  EXPECT_EQ(get_raised_class(rules, Transport::kTcp, 1, kShort), kTcp);
  EXPECT_EQ(get_raised_class(rules, Transport::kTcp, 3, kShort), kTcp) << "a closed port has the default class";
  EXPECT_EQ(get_raised_class(rules, Transport::kTcp, 1, kLong), kLong);
}

}  // namespace
}  // namespace seawall::rules

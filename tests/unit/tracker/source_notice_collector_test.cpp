#include "tracker/source_notice_collector.h"

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

TEST(SourceNoticeCollector, SamplesOnlyLenientServicesAndOnlyInABacklog) {
  const rules::RuleSet rule_set(rules::parse_rules(
      "version = 1\n[[protected]]\nprefix = '203.0.113.0/24'\nservices = ['tcp/80', 'tcp/25565:minecraft']",
      "test.toml"));
  const auto count_notices = [&](uint16_t server_port, bool has_backlog) {
    SourceNoticeCollector collector;
    collector.set_backlog(has_backlog);
    for (uint16_t remote_port = 1; remote_port <= 80; ++remote_port) {
      collector.add_notice({{kRemote, kServer, remote_port, server_port, Transport::kTcp}, SourceEvent::kFlowProved},
                           rule_set);
    }
    return collector.get_notices().size();
  };
  EXPECT_EQ(count_notices(80, false), 80);
  EXPECT_EQ(count_notices(80, true), 80 / SourceNoticeCollector::kBacklogSamplePeriod);
  EXPECT_EQ(count_notices(25565, true), 80);
}

}  // namespace
}  // namespace seawall::tracker

#include "cli/cluster/target_check.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace seawall {
namespace {

TEST(TargetCheck, RefusesOnlyANodeThatAnswersWithoutARuleFormat) {
  nlohmann::json status{{"name", "filter-1"}, {"role", "filter"}, {"state", "unreachable"}, {"release", "0.1.0"}};
  const auto check_node = [&] { require_supported_releases({}, {parse_node_status(status)}); };
  EXPECT_NO_THROW(check_node());
  status["state"] = "ready";
  EXPECT_THAT(check_node, testing::ThrowsMessage<Error>(testing::HasSubstr("filter-1 runs commit 1fad856")));
  status["rule_format"] = 2;
  EXPECT_NO_THROW(check_node());
}

}  // namespace
}  // namespace seawall

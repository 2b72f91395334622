#include "lab/report/report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/report/html.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

/// Four seconds in which the largest node has 100, 200, 300 and 400 bytes.
RunRecord make_record() {
  RunRecord record;
  for (uint64_t second = 0; second <= 4; ++second) {
    record.samples.push_back({.time = Instant(std::chrono::seconds(second)), .node_rss_bytes = second * 100});
  }
  return record;
}

TEST(ReportTest, ComparesWindows) {
  Scenario scenario{.windows = {{"early", 0s, 2s}, {"late", 2s, 2s}}};
  scenario.expectations = {
      {.field = "windows.late.node_rss_bytes.max", .relative_to = "windows.early.node_rss_bytes.max", .maximum = 2}};
  const auto report = build_report(scenario, make_record());
  EXPECT_EQ(report["windows"]["late"]["node_rss_bytes"]["mean"], 350);
  EXPECT_EQ(report["outcome"], "passed");
  scenario.expectations[0].maximum = 1.9;
  EXPECT_EQ(build_report(scenario, make_record())["outcome"], "failed");
}

TEST(ReportTest, AWindowHasThePercentilesOfItsOwnSamples) {
  RunRecord record = make_record();
  record.samples[1].progress.added_delay = {{90'000, 1}};
  record.samples[3].progress.added_delay = {{1000, 60}, {7000, 1}};
  record.samples[4].progress.added_delay = {{1000, 38}, {3000, 1}};
  const auto delay = build_report({.windows = {{"late", 2s, 2s}}}, record)["windows"]["late"]["added_delay_ms"];
  EXPECT_EQ(delay.dump(), R"({"p50":1.0,"p99":3.0,"max":7.0,"samples":100})");
}

TEST(ReportTest, AFieldWithoutSamplesMeetsNoExpectation) {
  const Scenario scenario{.expectations = {{.field = "propagation_ms.max", .maximum = 250}}};
  EXPECT_EQ(build_report(scenario, make_record())["unmet_expectations"][0], "propagation_ms.max was not measured");
}

TEST(ReportTest, AnInvalidRunDoesNotPassAndHidesNoViolation) {
  RunRecord record = make_record();
  record.traffic.invalid_reasons = {"the attack was too slow"};
  EXPECT_EQ(build_report({}, record)["outcome"], "invalid");
  EXPECT_EQ(build_report({}, record)["passed"], false);
  record.traffic.findings[Promise::kP5].violation_count = 2;
  EXPECT_EQ(build_report({}, record)["outcome"], "failed");
  EXPECT_EQ(build_report({}, record)["violations"]["p5"], 2);
}

TEST(ReportTest, ThePageExplainsThePromisesAndGivesLongTimesInSeconds) {
  RunRecord record = make_record();
  record.traffic.added_delay_ms = {.sample_count = 9, .p50 = 0.25, .p99 = 999, .max = 87'100};
  record.traffic.findings[Promise::kP7] = {.sample_count = 40, .violation_count = 2};
  const std::string page = format_html(build_report({}, record));
  EXPECT_THAT(page, HasSubstr("p50 0.25 ms, p99 999 ms, max 87.1 s"));
  EXPECT_THAT(page, HasSubstr("P7 Half-open flows<td>A server's answer to a spoofed packet makes no session.<td>2 "
                              "violations in 40 samples"));
}

TEST(ReportTest, NamesStayTextInThePage) {
  const std::string name = "\"><script>alert(1)</script>";
  RunRecord record = make_record();
  record.log.periods = {{Instant(1s), Instant(2s), "kill", name}};
  record.log.failures = {name};
  const std::string page = format_html(build_report({.name = name}, record));
  EXPECT_THAT(page, Not(HasSubstr("<script")));
  EXPECT_THAT(page, HasSubstr("<title>&quot;&gt;&lt;script&gt;alert(1)&lt;/script&gt;</title></rect>"));
}

}  // namespace
}  // namespace seawall::lab

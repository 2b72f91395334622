#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>
#include <random>

#include "node/traffic/traffic_recorder.h"
#include "node/traffic/traffic_store.h"
#include "packet/builder.h"
#include "rules/changes/server_edit.h"
#include "rules/formats/parser.h"
#include "rules/model/flow_filter.h"
#include "tests/unit/lab/temporary_directory.h"

namespace seawall::traffic {
namespace {

using attacks::Volume;
using filter::Reason;
using testing::ElementsAre;
using testing::Pair;

constexpr int64_t kStartTime = 1'800'000'000;  // The start of an hour.
constexpr uint64_t kPacketSize = 28;

std::shared_ptr<const rules::RuleSet> make_rules(std::string_view first_name) {
  return std::make_shared<rules::RuleSet>(rules::parse_rules(fmt::format(R"(version = 1
[[protected]]
prefix = "10.1.0.0/16"
[[server]]
address = "10.1.0.5"
name = "{}"
services = ["udp/27015"]
[[server]]
address = "10.1.0.5"
name = "second"
services = ["udp/27016-27020"]
[[server]]
address = "10.1.0.6"
name = "alone"
services = ["udp/27015"]
)",
                                                                         first_name),
                                                             "rules.toml"));
}

struct Stream {
  double rate = 0;
  uint8_t last_address_byte = 5;
  uint16_t port = 27015;
  filter::Verdict verdict;
};

/// One worker and its recorder, on a simulated clock.
class TrafficRecorderTest : public testing::Test {
 protected:
  TrafficRecorderTest() { run_traffic(0, {}); }

  /// Sends the streams in random order for `read_count` intervals, and returns the number of packets of each.
  std::vector<uint64_t> run_traffic(int read_count, const std::vector<Stream>& streams) {
    std::vector<double> rates;
    std::vector<Bytes> datagrams;
    for (const Stream& stream : streams) {
      rates.push_back(stream.rate);
      datagrams.push_back(build_datagram({.source = parse_address("192.0.2.1"),
                                          .destination = Address::from_ipv4(0x0a01'0000 + stream.last_address_byte),
                                          .destination_port = stream.port}));
    }
    std::discrete_distribution<size_t> choose_stream(rates.begin(), rates.end());
    const auto count_per_read = static_cast<int64_t>(std::reduce(rates.begin(), rates.end()) / 4);
    std::vector<uint64_t> counts(streams.size());
    for (int read = 0; read < std::max(read_count, 1); ++read) {
      for (int64_t index = 0; index < count_per_read; ++index) {
        const size_t choice = choose_stream(random_);
        ++counts[choice];
        sampler_.sample_batch(std::array{ByteView(datagrams[choice])}, std::array{streams[choice].verdict},
                              rules_.get(),
                              kStart + elapsed_ + Duration(TrafficRecorder::kReadInterval) * index / count_per_read);
      }
      if (read_count > 0) elapsed_ += TrafficRecorder::kReadInterval;
      recorder_.read_samples(rules_, kStart + elapsed_, 1000 * kStartTime + elapsed_.count());
    }
    return counts;
  }

  TrafficRow get_row(std::string_view server_name) const {
    const SeriesKey key = server_name.empty() ? kSiteKey : make_series_key(KeyedHash({}), "", server_name);
    return decode_slice(*recorder_.find_slice(kStartTime, kStartTime)).rows[key];
  }

  std::shared_ptr<const rules::RuleSet> rules_ = make_rules("first");
  attacks::TrafficSampler sampler_;
  TrafficRecorder recorder_{{}, {&sampler_}};

 private:
  static constexpr Instant kStart{std::chrono::hours(1)};
  std::chrono::milliseconds elapsed_{};
  std::mt19937 random_;
};

TEST_F(TrafficRecorderTest, CountsLightTrafficExactlyAndOnlyForTheOwnerOfItsPort) {
  const auto counts = run_traffic(20, {{100},
                                       {200, 5, 27018, {Reason::kFlowBudget}},
                                       {300, 5, 27018, {.reason = Reason::kDenyRule, .is_observed = true}},
                                       {400, 5, 9, {Reason::kClosedPort}},
                                       {500, 6, 9, {Reason::kClosedPort}}});
  EXPECT_EQ(get_row("first").volume, (Volume{counts[0], counts[0] * kPacketSize}));
  EXPECT_EQ(get_row("second").volume, (Volume{counts[2], counts[2] * kPacketSize, counts[1], counts[1] * kPacketSize}));
  EXPECT_THAT(get_row("second").dropped_by_reason, ElementsAre(Pair(get_reason_code(Reason::kFlowBudget), counts[1])));
  EXPECT_EQ(get_row("alone").volume.dropped_packets, counts[4]);
  EXPECT_EQ(get_row("").volume.dropped_packets, counts[1] + counts[3] + counts[4]);
}

TEST_F(TrafficRecorderTest, EstimatesPlayersBesideAFlood) {
  const auto counts = run_traffic(20, {{10'000}, {100'000, 6}, {1'000'000, 5, 27018, {Reason::kFlowBudget}}});
  EXPECT_NEAR(get_row("first").volume.forwarded_packets, counts[0], 0.05 * counts[0]);
  EXPECT_NEAR(get_row("alone").volume.forwarded_packets, counts[1], 0.02 * counts[1]);
  EXPECT_NEAR(get_row("second").volume.dropped_packets, counts[2], 0.02 * counts[2]);
}

TEST_F(TrafficRecorderTest, GivesTheNextServerOfAPortNoPacketOfThePrevious) {
  run_traffic(4, {{400}, {0}});
  rules_ = make_rules("next");
  run_traffic(1, {{400}, {0}});  // The previous rule set may have classified these.
  run_traffic(15, {{40}, {0}});
  EXPECT_EQ(get_row("first").volume.forwarded_packets, 400);
  EXPECT_EQ(get_row("next").volume.forwarded_packets, 150);
  EXPECT_EQ(get_row("").volume.forwarded_packets, 650);
}

TEST_F(TrafficRecorderTest, NextProcessContinuesTheOpenSliceAndServesTheLastCompleteOne) {
  EXPECT_TRUE(recorder_.save_recent_slices().empty());
  run_traffic(22, {{400}, {0}});
  TrafficRecorder next({}, {});
  next.restore_slices(recorder_.save_recent_slices());
  const auto count_forwarded = [&](int64_t time) {
    return decode_slice(*next.find_slice(time, time)).rows[kSiteKey].volume.forwarded_packets;
  };
  next.read_samples(rules_, {}, 1000 * (kStartTime + 6));
  EXPECT_EQ(count_forwarded(kStartTime), 2000);
  EXPECT_EQ(next.find_slice(kStartTime + 5, INT64_MAX), nullptr);
  next.read_samples(rules_, {}, 1000 * (kStartTime + 10));
  EXPECT_EQ(count_forwarded(kStartTime + 5), 200);
}

TEST_F(TrafficRecorderTest, NextProcessServesTheWholeBacklog) {
  run_traffic(4 * 60, {{40}, {0}});
  TrafficRecorder next({}, {});
  next.restore_slices(recorder_.save_recent_slices());
  next.read_samples(rules_, {}, 1000 * (kStartTime + 61));
  ASSERT_NE(next.find_slice(kStartTime, kStartTime), nullptr);
  EXPECT_EQ(decode_slice(*next.find_slice(kStartTime, kStartTime)).rows[kSiteKey].volume.forwarded_packets, 200);
}

TEST_F(TrafficRecorderTest, CountsTheFirstPacketsOfAProcessForTheirServer) {
  const auto rules = std::exchange(rules_, nullptr);
  run_traffic(0, {});
  rules_ = rules;
  run_traffic(20, {{400}, {0}});
  EXPECT_EQ(get_row("first").volume.forwarded_packets, 2000);
}

TEST_F(TrafficRecorderTest, GivesAServerNoPacketToThePortOfARemovedNeighbour) {
  rules::Spec spec = rules_->get_spec();
  spec.customers = {{.server_name = "alone", .had_neighbours = true}};
  rules_ = std::make_shared<rules::RuleSet>(spec);
  run_traffic(0, {});
  const auto counts = run_traffic(20, {{100, 6}, {300, 6, 27016}});
  EXPECT_EQ(get_row("alone").volume.forwarded_packets, counts[0]);
}

TEST_F(TrafficRecorderTest, GivesAServerNoPacketToAClosedPortOfAOnceSharedAddress) {
  rules::Spec spec = rules_->get_spec();
  spec.once_shared_addresses = {std::ranges::find(spec.servers, "alone", &rules::Server::name)->address};
  rules_ = std::make_shared<rules::RuleSet>(spec);
  run_traffic(0, {});
  const auto counts = run_traffic(20, {{100, 6}, {300, 6, 27016}});
  EXPECT_EQ(get_row("alone").volume.forwarded_packets, counts[0]);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(TrafficRecorderTest, GivesAServerWithoutATenantNoPacketToThePortOfARemovedNeighbour) {
  rules_ = std::make_shared<rules::RuleSet>(
      apply_server_edit(rules_->get_spec(), rules::ServerEdit{.removed_servers = {"second"}}));
  run_traffic(0, {});
  const auto counts = run_traffic(20, {{100}, {300, 5, 27016}});
  const uint64_t forwarded_count = get_row("first").volume.forwarded_packets;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(forwarded_count, counts[0]), "forwarded_count");
}

TEST_F(TrafficRecorderTest, RecordsAFormerFlowOnlyForAForwardedPacketAfterTheAssignment) {
  rules::Spec spec = rules_->get_spec();
  spec.customers = {{.server_name = "first", .tenant = "acme", .former_flows = rules::make_full_flow_filter()}};
  const auto count_flows = [&] {
    return recorder_.get_continued_flows().list_flows(make_assignment_key(spec.customers[0])).size();
  };
  rules_ = std::make_shared<rules::RuleSet>(spec);
  run_traffic(1, {{400}, {0}});  // The previous rule set may have classified these.
  run_traffic(1, {{400, 5, 27015, {Reason::kBlockRule}}, {400, 5, 27016}});
  EXPECT_EQ(count_flows(), 0);
  run_traffic(1, {{400}, {0}});
  EXPECT_EQ(count_flows(), 1);
}

TEST_F(TrafficRecorderTest, KeepsABoundedBacklog) {
  run_traffic(4 * 600, {});
  const int64_t oldest_time = kStartTime + 600 - TrafficSlice::kBacklogSeconds;
  EXPECT_EQ(decode_slice(*recorder_.find_slice(0, INT64_MAX)).time, oldest_time);
  EXPECT_EQ(recorder_.find_slice(kStartTime + 600, INT64_MAX), nullptr);
}

TrafficSlice make_report(uint64_t packet_count, size_t series_count = 1) {
  TrafficSlice slice;
  for (SeriesKey key = 1; key <= series_count; ++key) {
    slice.rows[key] = {{packet_count, 100 * packet_count, key, 50 * key}, {{7, key}}};
  }
  return slice;
}

TEST(TrafficSlice, HasOneRowWithoutTheOthersAndIsRefusedWithAnyChangedByte) {
  const Bytes encoded = encode_slice(make_report(1000, 600));
  size_t read_size = 0;
  const auto read_range = [&](size_t offset, size_t size) {
    read_size += size;
    return Bytes(&encoded[offset], &encoded[offset] + size);
  };
  EXPECT_EQ(decode_slice_row(read_range, 300).rows.at(300).volume, (Volume{1000, 100'000, 300, 15'000}));
  EXPECT_LT(read_size, encoded.size() / 10);
  EXPECT_EQ(decode_slice(encoded).rows.size(), 600);
  for (size_t index = 0; index < encoded.size(); index += 13) {
    Bytes damaged = encoded;
    damaged[index] ^= 4;
    EXPECT_THROW(decode_slice(damaged), DecodeError);
    EXPECT_THROW(decode_slice(ByteView(encoded).first(index)), DecodeError);
  }
}

class TrafficStoreTest : public testing::Test {
 protected:
  uint64_t count_forwarded(size_t tier_index, int64_t since = 0) {
    TrafficRow sum;
    for (const StoredPoint& point : store_->read_series(1, tier_index, since, INT32_MAX)) sum += point.row;
    return sum.volume.forwarded_packets;
  }

  lab::TemporaryDirectory directory_;
  std::optional<TrafficStore> store_{directory_.get_path()};
};

TEST_F(TrafficStoreTest, CountsEachFiltersReportOnceAcrossARestart) {
  store_->add_reports(kStartTime, {{3, make_report(1)}, {4, make_report(10)}});
  store_.emplace(directory_.get_path());
  EXPECT_EQ(store_->get_newest_time(), kStartTime);
  store_->add_reports(kStartTime, {{4, make_report(10)}, {127, make_report(100)}});
  const std::vector<StoredPoint> points = store_->read_series(1, 0, kStartTime, kStartTime + 1);
  ASSERT_EQ(points.size(), 1);
  EXPECT_EQ(points[0].row.volume.forwarded_packets, 111);
  EXPECT_EQ(points[0].coverage.report_count, 3);
  EXPECT_EQ(points[0].coverage.measured_seconds, TrafficSlice::kSeconds);
}

TEST_F(TrafficStoreTest, CoarseStepsHaveEverySliceOnceBeforeAndAfterTheyAreAddedUp) {
  for (const int64_t offset : {0, 5, 65, 3595, 3600, 3725})
    store_->add_reports(kStartTime + offset, {{1, make_report(1)}});
  for (const int64_t final_offset : {0, 59, 60, 3599, 3600, 3700, 9000}) {
    store_->compact_slices(kStartTime + final_offset);
    for (size_t index = 0; index < kTiers.size(); ++index) EXPECT_EQ(count_forwarded(index), 6) << final_offset;
    const std::vector<StoredPoint> hours = store_->read_series(1, 2, kStartTime + 10, kStartTime + 3601);
    ASSERT_EQ(hours.size(), 2);
    EXPECT_EQ(hours[0].coverage.measured_seconds, 20);
    EXPECT_THAT(hours[1].row.dropped_by_reason, ElementsAre(Pair(7, 2)));
  }
}

TEST_F(TrafficStoreTest, RemovesTheOldestSlicesOnlyBeyondTheirCount) {
  const int64_t count_max = kTiers[0].retention_seconds / kTiers[0].step_seconds;
  for (int64_t index = 0; index < count_max + 20; ++index) {
    TrafficSlice slice = make_report(1);
    slice.time = kStartTime + index * TrafficSlice::kSeconds;
    std::ofstream(directory_.get_path() / fmt::format("5s-{}", slice.time)) << to_string_view(encode_slice(slice));
  }
  store_.emplace(directory_.get_path());
  store_->compact_slices(kStartTime + 120);
  EXPECT_EQ(count_forwarded(0), count_max);
  EXPECT_EQ(count_forwarded(0, kStartTime + 100), count_max);
  EXPECT_EQ(count_forwarded(1), count_max + 20);
}

TEST_F(TrafficStoreTest, ReplacesADamagedSumFromItsParts) {
  store_->add_reports(kStartTime, {{1, make_report(5)}});
  store_->compact_slices(kStartTime + 60);
  const std::filesystem::path path = directory_.get_path() / fmt::format("60s-{}", kStartTime);
  std::filesystem::resize_file(path, 100);
  EXPECT_EQ(count_forwarded(1), 5);
  EXPECT_EQ(store_->get_error_count(), 1);
  store_->compact_slices(kStartTime + 60);
  EXPECT_GT(std::filesystem::file_size(path), 100);
}

}  // namespace
}  // namespace seawall::traffic

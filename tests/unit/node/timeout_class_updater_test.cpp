#include "node/timeout_class_updater.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "io/clock.h"
#include "replication/model/timing.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using rules::TimeoutClass;

constexpr NodeId kBackup = 2;
constexpr uint16_t kPort = 22;

/// A backup voter that holds one session, which has the class `tcp` of its service.
class TimeoutClassUpdaterTest : public testing::Test, public AdminApi, public WorkerContext {
 protected:
  void SetUp() override {
    cluster_.now = read_clock();
    cluster_.start_all();
    ASSERT_NE(cluster_.get_primary(), kBackup);
    const SessionEntry session{
        key_, {.proof = ProofLevel::kStrong, .timeout_class = static_cast<uint8_t>(TimeoutClass::kTcp)}};
    cluster_.get_node(0).replica.submit_inserts(std::array{session}, replication::InsertKind::kAdopted, cluster_.now);
    cluster_.run_for(100ms);
    updater_.emplace(*this);
    activate_service_class("tcp");
  }
  void restart_updater() { updater_.emplace(*this); }
  void activate_service_class(std::string_view class_name) {
    activate_without_update(class_name);
    updater_->update_sessions();
  }
  void activate_without_update(std::string_view class_name, std::string_view other_class_name = "tcp") {
    activate_rules(fmt::format("protected = [{{prefix = '192.0.2.0/24', services = ['tcp/{}@{}', 'tcp/1@{}']}}]", kPort,
                               class_name, other_class_name));
  }
  void activate_rules(std::string_view settings) {
    const std::string text = fmt::format("version = {}\n{}", ++version_, settings);
    rules_ = std::make_shared<const rules::RuleSet>(rules::parse_rules(text, "test"));
    activation_listener_();
  }
  /// As an import, a late insert or another voter's scan would.
  void set_session_class(TimeoutClass timeout_class) {
    const SessionEntry session{key_,
                               {.proof = ProofLevel::kStrong, .timeout_class = static_cast<uint8_t>(timeout_class)}};
    cluster_.get_node(0).replica.submit_inserts(std::array{session}, replication::InsertKind::kAdopted, cluster_.now);
    cluster_.run_for(100ms);
    ASSERT_EQ(get_session_class(), timeout_class);
  }
  /// Returns the session's class after the scan for the active rule set.
  TimeoutClass complete_scan() {
    EXPECT_TRUE(update_until([this] { return progress.rule_version == version_; }));
    return get_session_class();
  }
  uint64_t count_submissions() { return cluster_.get_node(kBackup).get_status().counters.inserts_submitted; }
  TimeoutClass get_session_class() {
    return static_cast<TimeoutClass>(get_table().find(key_).value().entry.value.timeout_class);
  }
  void advance_time(Duration duration) {
    std::this_thread::sleep_for(duration);
    cluster_.run_for(duration);
    updater_->update_sessions();
  }
  /// The updater schedules its scans by the real clock.
  bool update_until(const std::function<bool()>& condition) {
    for (const Instant deadline = read_clock() + 30s; read_clock() < deadline; std::this_thread::sleep_for(50ms)) {
      updater_->update_sessions();
      cluster_.run_for(50ms);
      if (condition()) return true;
    }
    return false;
  }

  replication::ClassMoveProgress progress;

 private:
  void run_on_replica(const ReplicaTask& task) override {
    cluster_.run_for(replication::kPollInterval);
    task(cluster_.get_node(kBackup).replica, cluster_.now);
  }
  WorkerContext& get_context() override { return *this; }
  SessionTable& get_table() override { return cluster_.get_node(kBackup).table; }
  std::shared_ptr<const rules::RuleSet> get_rules() const override { return rules_; }
  Health get_health(Instant /*now*/) const override { return Health::kReady; }
  void set_class_move_progress(const replication::ClassMoveProgress& reported) override { progress = reported; }
  void set_activation_listener(std::function<void()> listener) override { activation_listener_ = std::move(listener); }
  bool is_stopping() const override { return false; }
  bool is_bypassed() const override { return false; }

  // The updater calls none of these.
  void add_route(std::string /*method*/, std::string /*path*/, RouteAccess /*access*/,
                 HttpHandler /*handler*/) override {
    std::abort();
  }
  void add_monitor_route(std::string /*path*/, HttpHandler /*handler*/) override { std::abort(); }
  std::string run_request(const RequestStarter& /*start*/) override { std::abort(); }
  std::optional<replication::RuleSet> get_active_rules() override { std::abort(); }
  const storage::RuleStore& get_rule_store() const override { std::abort(); }
  nlohmann::json get_status() override { std::abort(); }
  const ClusterDirectory& get_directory() const override { std::abort(); }
  const NodeConfig& get_node() const override { std::abort(); }
  const ClusterConfig& get_cluster() const override { std::abort(); }
  const Secrets& get_secrets() const override { std::abort(); }
  const AddressIndex& get_address_index() const override { std::abort(); }

  SessionKey key_{Address::from_ipv4(0x0a00'0001), Address::from_ipv4(0xc000'0201), 50000, kPort, Transport::kTcp};
  replication::TestCluster cluster_{3, 1};
  uint64_t version_ = 0;
  std::shared_ptr<const rules::RuleSet> rules_;
  std::function<void()> activation_listener_;
  std::optional<TimeoutClassUpdater> updater_;
};

TEST_F(TimeoutClassUpdaterTest, MovesASessionToALongerClassOnce) {
  activate_without_update("long");
  EXPECT_EQ(complete_scan(), TimeoutClass::kLong);
  ASSERT_TRUE(update_until([this] { return !progress.scan_tick; }));
  EXPECT_EQ(count_submissions(), 1) << "each submission refreshes the session, and so delays its expiry";
}

TEST_F(TimeoutClassUpdaterTest, KeepsALongerClassUntilItsTimeoutFallsBelowThatOfTheService) {
  activate_without_update("short");
  ASSERT_TRUE(update_until([this] { return progress.rule_version == 2 && !progress.scan_tick; }));
  EXPECT_EQ(count_submissions(), 0);
  activate_rules(
      "timeouts.short = '1h'\nprotected = [{prefix = '192.0.2.0/24', services = ['tcp/22@short', 'tcp/1@tcp']}]");
  EXPECT_EQ(complete_scan(), TimeoutClass::kShort);
}

// The horizons do not pass `scan_tick`.
TEST_F(TimeoutClassUpdaterTest, RescansWithinHalfOfTheShortestTimeout) {
  activate_rules("timeouts.short = '1s'\nprotected = [{prefix = '192.0.2.0/24', services = 'tcp/22'}]");
  complete_scan();
  const std::optional<Tick> first_scan_tick = progress.scan_tick;
  ASSERT_TRUE(first_scan_tick);
  advance_time(500ms);
  EXPECT_NE(progress.scan_tick, first_scan_tick);
}

TEST_F(TimeoutClassUpdaterTest, ScansAtItsStart) {
  set_session_class(TimeoutClass::kShort);
  restart_updater();
  progress = {};
  EXPECT_EQ(complete_scan(), TimeoutClass::kTcp);
}

TEST_F(TimeoutClassUpdaterTest, UndoesAClassThatWasActiveOnlyBetweenTwoUpdates) {
  activate_without_update("short");
  set_session_class(TimeoutClass::kShort);
  activate_without_update("tcp");
  EXPECT_EQ(complete_scan(), TimeoutClass::kTcp);
}

TEST_F(TimeoutClassUpdaterTest, UndoesAClassThatManyChangesFollowed) {
  activate_without_update("tcp", "long");
  activate_without_update("short");
  set_session_class(TimeoutClass::kShort);
  activate_without_update("tcp");
  for (int index = 0; index < 8; ++index) activate_without_update("tcp", index % 2 == 0 ? "long" : "tcp");
  EXPECT_EQ(complete_scan(), TimeoutClass::kTcp);
}

TEST_F(TimeoutClassUpdaterTest, UndoesAClassThatWasActiveWhileTheQueueWasFull) {
  for (int index = 0; index < 100; ++index) activate_without_update("tcp");
  activate_without_update("short");
  set_session_class(TimeoutClass::kShort);
  activate_without_update("tcp");
  EXPECT_EQ(complete_scan(), TimeoutClass::kTcp);
}

TEST_F(TimeoutClassUpdaterTest, KeepsTheClassOfAnImportThatFollowsTheFirstScan) {
  activate_without_update("short");
  complete_scan();
  set_session_class(TimeoutClass::kLong);
  activate_without_update("short", "long");
  EXPECT_EQ(complete_scan(), TimeoutClass::kLong);
}

TEST_F(TimeoutClassUpdaterTest, KeepsTheClassOfARemovedServerWhosePortStaysOpen) {
  const std::string prefix = "protected = [{prefix = '192.0.2.0/24', services = 'tcp/22'}]\n";
  activate_rules(prefix + "server = [{address = '192.0.2.1', services = 'tcp/22@long'}]");
  ASSERT_EQ(complete_scan(), TimeoutClass::kLong);
  activate_rules(prefix);
  EXPECT_EQ(complete_scan(), TimeoutClass::kLong);
}

TEST_F(TimeoutClassUpdaterTest, KeepsAnImportedClassOfEqualTimeoutThroughManyChanges) {
  activate_without_update("custom1");
  set_session_class(TimeoutClass::kCustom2);
  for (int index = 0; index < 8; ++index) activate_without_update("custom1", index % 2 == 0 ? "long" : "tcp");
  EXPECT_EQ(complete_scan(), TimeoutClass::kCustom2);
}

TEST_F(TimeoutClassUpdaterTest, KeepsTheClassOfAnImportThatPrecedesTheFirstScan) {
  activate_without_update("short");
  set_session_class(TimeoutClass::kTcp);
  EXPECT_EQ(complete_scan(), TimeoutClass::kTcp);
}

}  // namespace
}  // namespace seawall

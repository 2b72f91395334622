#include "node/workers/worker_pool.h"

#include <gtest/gtest.h>

#include <latch>

#include "io/clock.h"
#include "node/workers/real_time_budget.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

/// The worker threads only hand over their handles, so that the test decides when each begins a batch.
class WorkerPoolTest : public testing::Test {
 protected:
  WorkerPoolTest() {
    pool_.start_workers([this](WorkerHandle& worker) {
      workers_.at(worker.get_index()) = &worker;
      started_.count_down();
    });
    started_.wait();
  }

  /// Returns the first worker's time, which is the earliest heartbeat.
  Instant begin_all_batches() {
    const Instant now = workers_[0]->begin_batch(0).now;
    workers_[1]->begin_batch(0);
    return now;
  }

  void publish_lease(Instant ready_until) {
    pool_.publish_state([&](WorkerState& state) { state.lease = {.is_serving = true, .ready_until = ready_until}; });
  }

  Wakeup wakeup_;
  std::latch started_{2};
  std::array<WorkerHandle*, 2> workers_{};
  WorkerPool pool_{{}, {.role = Role::kTracker, .worker_count = 2}, wakeup_};
};

TEST_F(WorkerPoolTest, KeepsAStateUntilEveryWorkerHasReleasedIt) {
  begin_all_batches();
  const std::weak_ptr<const WorkerState> old_state = pool_.get_state();
  const uint64_t generation = pool_.publish_state([](WorkerState& state) { state.rule_version = 2; });

  EXPECT_EQ(workers_[0]->begin_batch(0).rule_version, 2);
  EXPECT_LT(pool_.release_states(), generation);
  EXPECT_FALSE(old_state.expired());

  workers_[1]->begin_batch(0);
  EXPECT_EQ(pool_.release_states(), generation);
  EXPECT_TRUE(old_state.expired());
}

TEST_F(WorkerPoolTest, AnUnprocessedBatchHoldsBackThePassedInstant) {
  const Instant before_receive = begin_all_batches();
  const Instant after_receive = workers_[0]->begin_batch(64).now;
  workers_[1]->begin_batch(0);
  EXPECT_EQ(pool_.get_passed_instant(Instant::max()), before_receive);
  EXPECT_EQ(pool_.get_last_packet_instant(), after_receive);

  workers_[0]->begin_batch(0);
  EXPECT_GE(pool_.get_passed_instant(Instant::max()), after_receive);
}

TEST_F(WorkerPoolTest, OneFillingQueueIsABacklogUntilItsReportsEnd) {
  const Instant now = begin_all_batches();
  workers_[0]->report_backlog_age(5ms);
  EXPECT_FALSE(pool_.has_backlog(now));
  const Instant report_time = workers_[1]->begin_batch(64).now;
  workers_[1]->report_backlog_age(50ms);
  EXPECT_TRUE(pool_.has_backlog(report_time));
  EXPECT_FALSE(pool_.has_backlog(report_time + 100ms));
}

TEST_F(WorkerPoolTest, AWorkerThatSleepsIsBusyOnlyAfterABacklog) {
  for (const bool has_backlog : {false, true, false}) {
    begin_all_batches();
    workers_[1]->report_backlog_age(has_backlog ? 50ms : 0ms);
    std::this_thread::sleep_for(110ms);
    begin_all_batches();
    EXPECT_EQ(pool_.get_highest_load(), has_backlog ? WorkerLoad::kHigh : WorkerLoad::kLow);
  }
}

TEST_F(WorkerPoolTest, StoppedWorkersHavePassedEveryInstant) {
  pool_.stop_workers();
  const Instant future = read_clock() + 1h;
  EXPECT_EQ(pool_.get_passed_instant(future), future);
  const uint64_t generation = pool_.publish_state([](WorkerState&) {});
  EXPECT_EQ(pool_.release_states(), generation);
}

TEST_F(WorkerPoolTest, OneStalledWorkerTakesTheNodeDown) {
  publish_lease(Instant::max());
  const Instant heartbeat = workers_[0]->begin_batch(0).now;
  EXPECT_EQ(pool_.get_health(heartbeat), Health::kDown);  // The second worker has never run.
  workers_[1]->begin_batch(0);
  EXPECT_EQ(pool_.get_health(heartbeat + WorkerPool::kHeartbeatTimeout), Health::kReady);
  EXPECT_EQ(pool_.get_health(heartbeat + WorkerPool::kHeartbeatTimeout + 1ns), Health::kDown);
}

TEST_F(WorkerPoolTest, TheLeaseExpiresWithoutTheReplicationThread) {
  const Instant now = begin_all_batches();
  publish_lease(now + 50ms);
  EXPECT_EQ(pool_.get_health(now + 49ms), Health::kReady);
  EXPECT_EQ(pool_.get_health(now + 50ms), Health::kDegraded);
}

TEST_F(WorkerPoolTest, TheHealthDeadlineIsTheEndOfTheLeaseOrOfTheOldestHeartbeat) {
  const Instant now = begin_all_batches();
  publish_lease(now + 10ms);
  EXPECT_EQ(pool_.get_health_deadline(Health::kReady), now + 10ms);
  EXPECT_EQ(pool_.get_health_deadline(Health::kDegraded), now + WorkerPool::kHeartbeatTimeout);
  publish_lease(now + 1h);
  EXPECT_EQ(pool_.get_health_deadline(Health::kReady), now + WorkerPool::kHeartbeatTimeout);
}

TEST_F(WorkerPoolTest, TheBypassMakesAStartingNodeUsableUnlessItIsWithdrawn) {
  const Instant now = begin_all_batches();
  EXPECT_EQ(pool_.get_health(now), Health::kDown);
  pool_.set_bypassed(true);
  EXPECT_EQ(pool_.get_health(now), Health::kDegraded);
  EXPECT_TRUE(workers_[0]->begin_batch(0).local_bypass);
  pool_.set_withdrawn(true);
  EXPECT_EQ(pool_.get_health(now), Health::kDown);
}

TEST_F(WorkerPoolTest, AFullSessionQueueAcceptsAPrefix) {
  std::vector<ConfirmedSession> sessions(100'000);
  for (size_t index = 0; index < sessions.size(); ++index) sessions[index].key.remote = Address::from_ipv4(index);
  const size_t queued_count = workers_[1]->submit_sessions(sessions);
  ASSERT_LT(queued_count, sessions.size());

  std::vector<ConfirmedSession> taken;
  pool_.take_sessions(taken);
  ASSERT_EQ(taken.size(), queued_count);
  EXPECT_EQ(taken.back().key, sessions[queued_count - 1].key);
  EXPECT_EQ(workers_[1]->submit_sessions(sessions), queued_count);
}

TEST(WorkerPoolStartTest, RefusesAnUnavailableCore) {
  Wakeup wakeup;
  WorkerPool pool({}, {.cores = {1023}}, wakeup);
  EXPECT_THROW(pool.start_workers([](WorkerHandle&) {}), Error);
}

/// Returns for how many of 1,000 ms a worker that uses `cpu_percent` of its core runs in real time.
int count_real_time_milliseconds(int cpu_percent) {
  RealTimeBudget budget;
  int count = 0;
  for (int index = 0; index < 1000; ++index) {
    count += budget.update_budget(Instant(1h + index * 1ms), index * cpu_percent * 10us, false) ? 1 : 0;
  }
  return count;
}

TEST(RealTimeBudget, LeavesAQuarterOfTheCoreToTheOtherThreads) {
  EXPECT_EQ(count_real_time_milliseconds(75), 1000);
  EXPECT_EQ(count_real_time_milliseconds(80), 80);
  EXPECT_EQ(count_real_time_milliseconds(100), 16);
}

TEST(RealTimeBudget, IsSuspendedAfterTheNodeWasBehind) {
  RealTimeBudget budget;
  const Instant now(1h);
  EXPECT_FALSE(budget.update_budget(now, 0ms, /*is_node_behind=*/true));
  EXPECT_FALSE(budget.update_budget(now + 249ms, 0ms, false));
  EXPECT_TRUE(budget.update_budget(now + 250ms, 0ms, false));
}

}  // namespace
}  // namespace seawall

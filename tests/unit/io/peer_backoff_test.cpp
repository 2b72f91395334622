#include "io/peer/peer_backoff.h"

#include <gtest/gtest.h>

#include <set>

namespace seawall {
namespace {

using namespace std::chrono_literals;

TEST(PeerBackoff, RefusalsDoubleTheTimeoutAndTheDelayUpToTheirLimits) {
  PeerBackoff backoff;
  for (const auto& [timeout, delay_min] : {std::pair{4s, 50ms}, {8s, 100ms}, {8s, 200ms}, {8s, 400ms}, {8s, 400ms}}) {
    backoff.record_attempt(true, 1ms);
    EXPECT_EQ(backoff.get_handshake_timeout(), timeout);
    std::set<std::chrono::milliseconds> delays;
    for (int count = 0; count < 100; ++count) delays.insert(backoff.draw_retry_delay());
    EXPECT_GT(delays.size(), 10);
    EXPECT_GE(*delays.begin(), delay_min);
    EXPECT_LT(*delays.rbegin(), 2 * delay_min);
  }
}

/// The peer resumes just after a handshake with it has timed out.
TEST(PeerBackoff, LinkToAResumedPeerReturnsWithin250Milliseconds) {
  PeerBackoff backoff;
  for (const auto timeout : {4s, 8s, 8s, 8s, 8s}) {
    backoff.record_attempt(false, backoff.get_handshake_timeout());
    EXPECT_EQ(backoff.get_handshake_timeout(), timeout);
    std::set<std::chrono::milliseconds> delays;
    for (int count = 0; count < 100; ++count) delays.insert(backoff.draw_retry_delay());
    EXPECT_GT(delays.size(), 10);
    EXPECT_GE(*delays.begin(), 25ms);
    EXPECT_LE(*delays.rbegin(), PeerBackoff::kRetryDelayMin);
  }
}

TEST(PeerBackoff, SuccessOrImmediateFailureEndsTheBackoff) {
  for (const auto duration : {0ms, 5ms}) {
    PeerBackoff backoff;
    backoff.record_attempt(false, 2s);
    backoff.record_attempt(false, duration);
    EXPECT_EQ(backoff.get_handshake_timeout(), 2s);
    EXPECT_EQ(backoff.draw_retry_delay(), 50ms);
  }
}

}  // namespace
}  // namespace seawall

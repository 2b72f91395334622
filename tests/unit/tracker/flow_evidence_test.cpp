#include "tracker/flow_evidence.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace seawall::tracker {
namespace {

TEST(FlowEvidence, ReportsTheRateOfATcpFlowWhoseServerHasJustRestartedTheTimer) {
  const FlowSummary inbound{.key = {.transport = Transport::kTcp}};
  const FlowSummary outbound{.key = inbound.key, .is_outbound = true};
  FlowEvidence evidence;
  evidence.record_confirmation(Proof::kTcp);
  evidence.advance_time({0}, {FlowTime::to_units(std::chrono::seconds(1))});

  EXPECT_EQ(evidence.check_active_flow(outbound), 0);
  evidence.add_summary(outbound, /*is_late=*/false);
  EXPECT_EQ(evidence.check_active_flow(inbound), 1);
}

constexpr uint32_t kWholeHash = 0x1234'5679;
constexpr uint32_t kTruncatedHash = 0x1234'0000;

FlowSummary make_remote_packet(uint32_t payload_hash, uint64_t token = kUnusableToken) {
  return {.key = {.transport = Transport::kUdp},
          .token = token,
          .payload_hash = payload_hash,
          .has_token = token != kUnusableToken};
}

/// Expects `expected_proof` in every order of two remote packets and a server packet with token 7.
void expect_proof(const FlowSummary& first, const FlowSummary& second, Proof expected_proof) {
  const std::array<FlowSummary, 3> summaries{
      first, second, {.key = first.key, .token = 7, .is_outbound = true, .has_token = true}};
  std::array<size_t, 3> order{0, 1, 2};
  do {
    FlowEvidence evidence;
    for (const size_t index : order) evidence.add_summary(summaries[index], /*is_late=*/false);
    EXPECT_EQ(evidence.find_strong_proof(Transport::kUdp), expected_proof) << testing::PrintToString(order);
  } while (std::ranges::next_permutation(order).found);
}

TEST(FlowEvidence, EchoIsAProofAlthoughThePayloadHashesCollide) {
  expect_proof(make_remote_packet(kWholeHash), make_remote_packet(kWholeHash, 7), Proof::kEcho);
  expect_proof(make_remote_packet(kWholeHash), make_remote_packet(kTruncatedHash, 7), Proof::kEcho);
  expect_proof(make_remote_packet(kTruncatedHash, 6), make_remote_packet(kTruncatedHash, 7), Proof::kEcho);
}

TEST(FlowEvidence, TwoCopiesOfOnePacketAreNoEcho) {
  expect_proof(make_remote_packet(kWholeHash, 7), make_remote_packet(kWholeHash, 7), Proof::kNone);
  expect_proof(make_remote_packet(kTruncatedHash), make_remote_packet(kWholeHash, 7), Proof::kNone);
}

TEST(FlowEvidence, TruncatedPacketsDifferInAnyBitOfThePrefixHash) {
  for (unsigned bit = 16; bit < 32; ++bit) {
    expect_proof(make_remote_packet(kTruncatedHash ^ 1U << bit), make_remote_packet(kTruncatedHash, 7), Proof::kEcho);
  }
}

}  // namespace
}  // namespace seawall::tracker

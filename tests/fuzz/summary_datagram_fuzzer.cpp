// The encrypted datagrams between trackers. Each input is tried as a datagram, and as a tick and a block to be sealed,
// so that mutations reach the trailer and the replay check.
#include "tests/fuzz/fuzz_target.h"
#include "tracker/summary_cipher.h"

namespace seawall::fuzz {

std::vector<Bytes> make_seed_inputs() {
  const tracker::FlowSummary summary{.key = {parse_address("192.0.2.1"), parse_address("203.0.113.10"), 5000, 27015}};
  Bytes seed(sizeof(Tick) + tracker::kSummarySizeMax);
  seed.resize(sizeof(Tick) + tracker::encode_summary(summary, &seed[sizeof(Tick)]));
  return {seed};
}

bool test_input(ByteView input) {
  using tracker::SummaryCipher;
  constexpr auto kTimely = SummaryCipher::OpenResult::kTimely;
  SummaryCipher cipher(SecretKey{1}, {});
  std::vector<tracker::FlowSummary> summaries;
  SEAWALL_ASSERT(cipher.open_datagram(input, {}, summaries) < kTimely);
  if (input.size() <= sizeof(Tick) || input.size() > sizeof(Tick) + tracker::SummaryRouter::kBlockSize) return false;

  const ByteView sealed = cipher.seal_blocks(input.subspan(sizeof(Tick)), {}, false, ByteReader(input).read<Tick>())[0];
  const bool is_accepted = cipher.open_datagram(sealed, {}, summaries) >= kTimely;
  const size_t summary_count = is_accepted ? summaries.size() : 0;
  SEAWALL_ASSERT(cipher.open_datagram(sealed, {}, summaries) < kTimely && summaries.size() == summary_count);
  return summary_count > 0;
}

}  // namespace seawall::fuzz

#include "session/low_port_index.h"

#include <gtest/gtest.h>

#include "session/table.h"
#include "tests/unit/session/session_builder.h"

namespace seawall {
namespace {

TEST(LowPortIndex, RulesOutOnlyLowPortsOfAddressesWithoutAnEntry) {
  SessionKey key = make_test_key(1);
  const auto get_cell = [&](uint16_t remote_port) {
    key.remote_port = remote_port;
    return LowPortIndex::get_cell(PackedEntry::pack(key));
  };
  LowPortIndex index;
  EXPECT_FALSE(index.may_contain(get_cell(1023)));
  index.add_entry(get_cell(53));
  index.add_entry(get_cell(123));
  index.remove_entry(get_cell(53));
  EXPECT_TRUE(index.may_contain(get_cell(123)));
  index.remove_entry(get_cell(123));
  EXPECT_FALSE(index.may_contain(get_cell(123)));
  index.remove_entry(get_cell(1024));
  index.add_entry(get_cell(53));
  index.clear();
  EXPECT_FALSE(index.may_contain(get_cell(53)));
  EXPECT_TRUE(index.may_contain(get_cell(1024)));
}

TEST(LowPortIndex, HidesNoSessionOfAnyRemotePort) {
  std::vector<SessionKey> keys;
  SessionTable table({.max_sessions = 65536});
  for (uint32_t port = 0; port <= UINT16_MAX; ++port) {
    keys.push_back(make_test_key(port * 13));
    keys.back().remote_port = static_cast<uint16_t>(port);
    table.merge(std::array{SessionEntry{keys.back(), {Tick{100}, ProofLevel::kWeak}}}, true);
  }
  std::vector<SessionHit> hits(keys.size());
  table.observe(keys, {}, hits);
  EXPECT_EQ(std::ranges::count(hits, ProofLevel::kWeak, &SessionHit::proof), keys.size());
}

}  // namespace
}  // namespace seawall

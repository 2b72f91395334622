// The BGP announcements that trackers store and exchange, with the FlowSpec matches that operators write.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "node/upstream/announcement.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {

using nlohmann::json;

constexpr upstream::WallTime kNow = 1'800'000'000'000;

std::vector<Bytes> make_seed_inputs() {
  const upstream::Announcement announcement{.match = {parse_prefix("203.0.113.10/32"),
                                                      parse_prefix("192.0.2.0/24"),
                                                      17,
                                                      {{53, 53}, {123, 200}},
                                                      {{1024, 2000}},
                                                      256},
                                            .bits_per_second = 1e6,
                                            .start_time = kNow,
                                            .end_time = kNow + 60'000,
                                            .ancestor_ids = {"id"}};
  const upstream::Announcement blackhole{upstream::Kind::kBlackhole, {parse_prefix("2001:db8::1/128")}};
  return make_text_inputs({json(announcement).dump(), json(blackhole).dump()});
}

bool test_input(ByteView input) {
  upstream::Announcement announcement;
  try {
    announcement = json::parse(to_string_view(input));
  } catch (const Error&) {
    return false;
  } catch (const json::exception&) {
    return false;
  }
  SEAWALL_ASSERT(json(announcement).get<upstream::Announcement>().match == announcement.match);
  upstream::AnnouncementSet set;
  describe_announcement(set.merge_announcement(announcement), kNow).dump();
  set.forget_old_entries(kNow);
  return true;
}

}  // namespace seawall::fuzz

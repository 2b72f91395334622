#include "node/feeds/geo_database.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/error.h"
#include "base/file.h"

namespace seawall {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kNestedPath = "tests/fixtures/geo/nested-fields.mmdb";
constexpr const char* kFlatPath = "tests/fixtures/geo/flat-fields.mmdb";

std::vector<Prefix> list_country(const std::string& path, const std::string& country) {
  return list_country_networks(path, std::array{country});
}

TEST(GeoDatabase, ListsEachNetworkOfACountryOnceAndMerged) {
  EXPECT_THAT(list_country(kNestedPath, "DE"),
              ElementsAre(parse_prefix("198.18.0.1"), parse_prefix("203.0.113.0/24"), parse_prefix("2001:db8:c::/48")));
  EXPECT_THAT(list_country(kFlatPath, "FR"), ElementsAre(parse_prefix("192.0.2.0/24")));
}

TEST(GeoDatabase, ListsTheNetworksOfAsns) {
  const std::array<uint32_t, 2> asns{64'501, 64'511};
  EXPECT_THAT(list_asn_networks(kNestedPath, asns),
              ElementsAre(parse_prefix("203.0.113.128/25"), parse_prefix("2001:db8:c::/48")));
  EXPECT_THAT(list_asn_networks(kFlatPath, asns), ElementsAre(parse_prefix("192.0.2.0/24")));
}

TEST(GeoDatabase, NamesAnUnknownCountryAndAnInvalidFile) {
  EXPECT_THAT([] { list_country(kNestedPath, "UK"); }, ThrowsMessage<Error>(HasSubstr("country UK")));
  EXPECT_THAT([] { list_country("README.md", "DE"); }, ThrowsMessage<Error>(HasSubstr("README.md is no valid MMDB")));
}

TEST(GeoDatabase, EndsForEveryDamagedByte) {
  const std::string content = read_file(kNestedPath);
  size_t refusal_count = 0;
  for (size_t index = 0; index < content.size(); ++index) {
    std::string damaged = content;
    damaged[index] = static_cast<char>(damaged[index] / 2);
    const FileDescriptor file(memfd_create("damaged", MFD_CLOEXEC));
    write_all(file, damaged, "damaged");
    try {
      list_country(fmt::format("/proc/self/fd/{}", file.get()), "DE");
    } catch (const Error&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 100);
}

}  // namespace
}  // namespace seawall

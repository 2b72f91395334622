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

/// Returns an IPv4 database in which both children of each of `node_count` nodes are the next node. The last node has
/// AS 1 in its lower half and AS 2 in its upper half, in the layout of DB-IP's ISP files.
FileDescriptor write_shared_database(uint8_t node_count) {
  const auto encode_text = [](const std::string& text) { return static_cast<char>(0x40 + text.size()) + text; };
  const auto encode_field = [&](const std::string& name, const std::string& type, int value) {
    return encode_text(name) + type + static_cast<char>(value);
  };
  const auto encode_record = [&](int asn) {
    return "\xe1" + encode_text("traits") + "\xe1" + encode_field("autonomous_system_number", "\xc1", asn);
  };
  std::string content;
  const auto add_child = [&](size_t value) { content += {0, 0, static_cast<char>(value)}; };
  for (size_t index = 2; index < 2 * size_t{node_count}; ++index) add_child(index / 2);
  add_child(node_count + 16);
  add_child(node_count + 16 + encode_record(1).size());
  content += std::string(16, 0) + encode_record(1) + encode_record(2) + "\xab\xcd\xefMaxMind.com\xe9" +
             encode_field("node_count", "\xc1", node_count) + encode_field("record_size", "\xa1", 24) +
             encode_field("ip_version", "\xa1", 4) + encode_field("binary_format_major_version", "\xa1", 2) +
             encode_field("binary_format_minor_version", "\xa1", 0) + encode_field("build_epoch", "\x01\x02", 1) +
             encode_text("database_type") + encode_text("test") + encode_text("languages") + std::string{0, 4} +
             encode_text("description") + "\xe0";
  FileDescriptor file(memfd_create("shared", MFD_CLOEXEC));
  write_all(file, content, "shared");
  return file;
}

std::vector<Prefix> list_asn(const FileDescriptor& file, uint32_t asn) {
  return list_asn_networks(fmt::format("/proc/self/fd/{}", file.get()), std::array{asn});
}

TEST(GeoDatabase, ListsEveryPositionOfASharedSubtree) {
  EXPECT_THAT(list_asn(write_shared_database(3), 2),
              ElementsAre(parse_prefix("32.0.0.0/3"), parse_prefix("96.0.0.0/3"), parse_prefix("160.0.0.0/3"),
                          parse_prefix("224.0.0.0/3")));
}

TEST(GeoDatabase, BoundsTheTraversalOfSharedSubtrees) {
  const FileDescriptor file = write_shared_database(32);
  EXPECT_THAT(list_asn(file, 3), testing::IsEmpty());
  EXPECT_THAT([&] { list_asn(file, 1); }, ThrowsMessage<Error>(HasSubstr("selected networks")));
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

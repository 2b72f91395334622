// The search tree and the records of the MMDB files from which feeds take networks. The metadata is always valid: only
// libmaxminddb reads it, and MMDB_open of version 1.7.1 leaks memory if it is damaged.
#include "base/error.h"
#include "node/feeds/geo_database.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/memory_file.h"

namespace seawall::fuzz {
namespace {

/// Returns the part of the sample before its metadata, and the metadata.
std::pair<std::string, std::string> split_sample() {
  const std::string content = read_file("tests/fixtures/geo/nested-fields.mmdb");
  const size_t metadata_offset = content.rfind("\xab\xcd\xefMaxMind.com");
  return {content.substr(0, metadata_offset), content.substr(metadata_offset)};
}

}  // namespace

std::vector<Bytes> make_seed_inputs() { return make_text_inputs({split_sample().first}); }

bool test_input(ByteView input) {
  static const std::string metadata = split_sample().second;
  const MemoryFile file(to_byte_view(std::string(to_string_view(input)) + metadata));
  std::vector<Prefix> networks;
  try {
    list_country_networks(file.get_path(), {});
    networks = list_asn_networks(file.get_path(), std::array<uint32_t, 2>{64500, 64501});
  } catch (const Error&) {
    return false;
  }
  for (const Prefix& network : networks) SEAWALL_ASSERT(parse_prefix(to_string(network)) == network);
  return !networks.empty();
}

}  // namespace seawall::fuzz

// cluster.toml. An accepted configuration must survive formatting unchanged.
#include "base/error.h"
#include "config/cluster_config.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/memory_file.h"

namespace seawall::fuzz {

std::vector<Bytes> make_seed_inputs() {
  return make_text_inputs(
      {read_file("tests/fixtures/commit-f719d86/site/cluster.toml"), read_file("tests/fuzz/sample_cluster.toml")});
}

bool test_input(ByteView input) {
  ClusterConfig config;
  try {
    config = load_cluster_config(MemoryFile(input).get_path());
  } catch (const Error&) {
    return false;
  }
  config.upstream = {};  // Only `seawall init` formats a whole file, and it declares no uplink.
  SEAWALL_ASSERT(load_cluster_config(MemoryFile(to_byte_view(format_cluster_config(config))).get_path()) == config);
  return true;
}

}  // namespace seawall::fuzz

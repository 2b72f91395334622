// The pcap and pcapng files that `seawall explain` reads.
#include "base/error.h"
#include "cli/inspect/capture_file.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/memory_file.h"

namespace seawall::fuzz {

/// The padding of a truncated packet is bounded, whatever length the file states.
constexpr size_t kFrameSizeMax = (1U << 18) + 14;

std::vector<Bytes> make_seed_inputs() {
  PcapngWriter writer;
  writer.add_interface("filter-1");
  writer.add_packet(0, {}, Bytes(60, 0x45), 1500, "comment");
  return make_text_inputs(
      {to_string_view(writer.get_content()), read_file("tests/fixtures/generated-captures/gamespy4.pcap")});
}

bool test_input(ByteView input) {
  try {
    read_capture(MemoryFile(input).get_path(),
                 [](Duration, ByteView frame) { SEAWALL_ASSERT(frame.size() <= kFrameSizeMax); });
  } catch (const Error&) {
    return false;
  }
  return true;
}

}  // namespace seawall::fuzz

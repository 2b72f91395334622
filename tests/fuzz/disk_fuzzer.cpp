// A node's files. Each input is tried as a raw file, and as length-prefixed records that get valid checksums, so that
// mutations reach the record decoders and a voter's restore.
#include "storage/roster_store.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"

namespace seawall::fuzz {
namespace {

using simulation::MemoryFileSystem;
using simulation::NodeDisk;
using storage::FileKind;
using namespace std::chrono_literals;

constexpr std::array<std::pair<const char*, FileKind>, 3> kFiles = {
    {{"rules", FileKind::kRules}, {"roster", FileKind::kRoster}, {"image", FileKind::kImage}}};

Bytes frame_records(ByteView input, FileKind kind) {
  Bytes content;
  storage::RecordEncoder encoder(kind, NodeDisk::kClusterId, content);
  for (ByteReader reader(input); reader.get_remaining_size() >= sizeof(uint32_t);) {
    const size_t size = reader.read<uint32_t>();
    encoder.encode_record(reader.read_raw(std::min(size, reader.get_remaining_size())), content);
  }
  return content;
}

/// Returns true if any file was usable.
bool open_files(MemoryFileSystem files) {
  const simulation::Scenario scenario = simulation::make_site(1, 2, 1);
  simulation::World world(scenario, nullptr);
  simulation::Node& voter = world.nodes[0];
  voter.disk.get_files().files["image"] = files.files.at("image");
  try {
    voter.start_process();
    while (world.get_time() < 5ms) world.run_step();
    const NodeDisk::Stores stores(files, NodeDisk::kClusterId, nullptr);
    const bool has_rules = stores.rules.load_rules().has_value();
    return storage::load_roster(stores.directory) || has_rules || voter.get_status().version.is_set();
  } catch (const storage::ForeignFileError&) {
    return false;
  }
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  simulation::Scenario scenario = simulation::make_site(1, 2, 1);
  scenario.sessions.assign(6, {.stop = 500ms, .interval_min = 1s, .interval_max = 1s});
  scenario.timeouts = {1s, 1s};
  simulation::Simulation simulation(scenario);
  simulation.run_scenario();
  MemoryFileSystem& files = simulation.get_world().nodes[0].disk.get_files();
  storage::store_roster(NodeDisk::Stores(files, NodeDisk::kClusterId, nullptr).directory,
                        simulation.get_world().make_roster());

  std::vector<Bytes> seeds;
  for (const auto& [name, kind] : kFiles) {
    seeds.push_back(files.files.at(name).content);
    ByteWriter writer(seeds.emplace_back());
    storage::RecordReader records(files, name, kind, NodeDisk::kClusterId);
    while (const auto record = records.read_record()) writer.write_bytes(*record);
  }
  return seeds;
}

bool test_input(ByteView input) {
  MemoryFileSystem raw_files;
  MemoryFileSystem framed_files;
  for (const auto& [name, kind] : kFiles) {
    raw_files.append_to_file(name, 0, input);
    framed_files.append_to_file(name, 0, frame_records(input, kind));
  }
  const bool is_raw_file_usable = open_files(std::move(raw_files));
  return open_files(std::move(framed_files)) || is_raw_file_usable;
}

}  // namespace seawall::fuzz

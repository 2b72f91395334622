#include "io/mirror/thinner.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sodium.h>

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "io/datagram/network_interface.h"
#include "io/mirror/thinner_maps.h"
#include "replication/model/timing.h"

// The object file of thinner.bpf.cpp.
asm(".pushsection .rodata\n.balign 8\nseawall_thinner_begin:\n.incbin \"" SEAWALL_BPF_OBJECT
    "\"\nseawall_thinner_end:\n.popsection");
extern "C" const char seawall_thinner_begin[];
extern "C" const char seawall_thinner_end[];

namespace seawall {
namespace {

using namespace std::chrono_literals;
using thinning::FlowSet;

/// The kernel's coarse clock advances at least every 10 ms.
static_assert(replication::convert_from_slow_clock(thinning::kFlowIntervalMs * 1ms + 10ms) < replication::kMirrorGapMax,
              "P5: expiry must allow for the last omitted packet");

/// After the filters of deploy/router/tunnels that discard forged copies: no packet may be omitted in favour of one.
constexpr uint32_t kPriority = 1000;
constexpr uint32_t kHandle = 0x5ea;
constexpr uint32_t kOnlyIndex = 0;

// Each `sz` excludes its structure's indeterminate padding, because libbpf returns EINVAL unless that is zero.

bpf_tc_hook find_hook(const std::string& device) {
  const std::optional<NetworkInterface> interface = find_network_interface(device);
  if (!interface) throw Error("there is no interface '{}'; `tunnels create` adds the tunnel `trackers`", device);
  libbpf_set_print(nullptr);  // It would log expected results, such as a missing filter.
  return {.sz = offsetof(bpf_tc_hook, parent) + sizeof(__u32),
          .ifindex = static_cast<int>(interface->index),
          .attach_point = BPF_TC_EGRESS};
}

bpf_tc_opts make_filter_options() {
  return {.sz = offsetof(bpf_tc_opts, priority) + sizeof(__u32), .handle = kHandle, .priority = kPriority};
}

/// Returns nothing if `hook` has no thinner.
std::optional<uint32_t> find_program_id(const bpf_tc_hook& hook, const std::string& device) {
  bpf_tc_opts options = make_filter_options();
  if (bpf_tc_query(&hook, &options) == 0) return options.prog_id;
  if (errno == ENOENT || errno == EINVAL)
    return std::nullopt;  // The latter if the interface has no such qdisc or chain.
  throw_system_error("cannot read the tc filters of {}; run as root", device);
}

template <typename Info>
void read_object_info(const FileDescriptor& object, Info& info) {
  uint32_t size = sizeof(info);
  if (!object || bpf_obj_get_info_by_fd(object.get(), &info, &size) != 0) {
    throw_system_error("cannot read the thinner's counters; run as root");
  }
}

void add_counters(const FileDescriptor& map, ThinnerStatus& status) {
  std::vector<thinning::Counters> cpus(libbpf_num_possible_cpus());
  if (bpf_map_lookup_elem(map.get(), &kOnlyIndex, cpus.data()) != 0) {
    throw_system_error("cannot read the thinner's counters");
  }
  for (const thinning::Counters& cpu : cpus) {
    status.packet_count += cpu.packet_count;
    status.copy_count += cpu.copy_count;
    status.uncached_count += cpu.uncached_count;
  }
}

}  // namespace

void attach_thinner(const std::string& device, uint64_t flow_count_max) {
  bpf_tc_hook hook = find_hook(device);
  if (find_network_interface(device)->driver != "vxlan") {
    throw Error("{} is no VXLAN device; a thinner discards packets, so name the tunnel to the trackers", device);
  }
  const std::unique_ptr<bpf_object, void (*)(bpf_object*)> object(
      bpf_object__open_mem(seawall_thinner_begin, seawall_thinner_end - seawall_thinner_begin, nullptr),
      bpf_object__close);
  if (!object) throw_system_error("cannot open the thinner's BPF object");

  thinning::Settings settings{};
  randombytes_buf(&settings, sizeof(settings));
  settings.set_count = (flow_count_max + FlowSet::kWayCount - 1) / FlowSet::kWayCount;
  bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "flow_sets"), settings.set_count);
  if (bpf_object__load(object.get()) != 0 ||
      bpf_map_update_elem(bpf_object__find_map_fd_by_name(object.get(), "settings"), &kOnlyIndex, &settings, BPF_ANY) !=
          0) {
    throw_system_error("cannot load the thinner; it needs root, Linux 5.11 and {} MiB",
                       settings.set_count * sizeof(FlowSet) >> 20U);
  }

  bpf_tc_opts options = make_filter_options();
  options.prog_fd = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  options.flags = BPF_TC_F_REPLACE;
  if ((bpf_tc_hook_create(&hook) != 0 && errno != EEXIST) || bpf_tc_attach(&hook, &options) != 0) {
    throw_system_error("cannot add a tc filter of priority {} at the egress of {}", kPriority, device);
  }
}

void detach_thinner(const std::string& device) {
  const bpf_tc_hook hook = find_hook(device);
  const bpf_tc_opts options = make_filter_options();
  if (find_program_id(hook, device) && bpf_tc_detach(&hook, &options) != 0) {
    throw_system_error("cannot remove the thinner of {}", device);
  }
}

std::optional<ThinnerStatus> read_thinner_status(const std::string& device) {
  const std::optional<uint32_t> program_id = find_program_id(find_hook(device), device);
  if (!program_id) return std::nullopt;
  std::array<uint32_t, 8> map_ids{};
  bpf_prog_info program{.nr_map_ids = map_ids.size(), .map_ids = reinterpret_cast<uintptr_t>(map_ids.data())};
  read_object_info(FileDescriptor(bpf_prog_get_fd_by_id(*program_id)), program);
  ThinnerStatus status;
  for (const uint32_t map_id : map_ids) {
    if (map_id == 0) break;
    const FileDescriptor map(bpf_map_get_fd_by_id(map_id));
    bpf_map_info info{};
    read_object_info(map, info);
    if (info.name == std::string_view("flow_sets"))
      status.flow_count_max = uint64_t{info.max_entries} * FlowSet::kWayCount;
    if (info.name == std::string_view("counters")) add_counters(map, status);
  }
  return status;
}

}  // namespace seawall

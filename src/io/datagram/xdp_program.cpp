#include "io/datagram/xdp_program.h"

#include <bpf/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <cstddef>
#include <vector>

#include "base/error.h"

namespace seawall {
namespace {

constexpr int16_t kIpOffset = sizeof(ethhdr);
constexpr int16_t kUdpOffset = kIpOffset + sizeof(iphdr);
constexpr int32_t kHeaderSize = kUdpOffset + sizeof(udphdr);

// NOLINTBEGIN(misc-redundant-expression): several opcode fields are zero
/// Assembles the program, whose constants depend on the configuration.
class ProgramAssembler {
 public:
  ProgramAssembler(const NetworkInterface& interface, const XdpSteering& steering, int socket_map) {
    emit(BPF_ALU64 | BPF_MOV | BPF_X, kContext, BPF_REG_1, 0, 0);
    // A bond or another upper device runs the program on its lower devices, whose packets the sockets would refuse.
    load(BPF_W, kValue, kContext, offsetof(xdp_md, ingress_ifindex));
    pass_if(BPF_JMP32 | BPF_JNE | BPF_K, 0, interface.index);
    load(BPF_W, kData, kContext, offsetof(xdp_md, data));
    load(BPF_W, kDataEnd, kContext, offsetof(xdp_md, data_end));
    pass_if_size(BPF_JGT, steering.local_address_map ? kUdpOffset : kHeaderSize);
    pass_if_size(BPF_JLT, XdpProgram::kFrameSizeMax);
    // Nodes share their IP address, and a switch floods the frames for a node that it cannot locate.
    require_field(BPF_W, offsetof(ethhdr, h_dest), htonl(load_big_endian_32(interface.mac_address.data())));
    require_field(BPF_H, offsetof(ethhdr, h_dest) + 4, htons(load_big_endian_16(&interface.mac_address[4])));
    steering.local_address_map ? require_transit_packet(*steering.local_address_map) : require_tunnel_packet(steering);

    // return bpf_redirect_map(socket_map, context->rx_queue_index, ACTION_WITHOUT_SOCKET);
    load(BPF_W, BPF_REG_2, kContext, offsetof(xdp_md, rx_queue_index));
    load_map(socket_map);
    emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_3, 0, 0, steering.local_address_map ? XDP_DROP : XDP_PASS);
    emit(BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map);
    emit(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);

    for (const size_t index : jumps_to_pass_) set_jump_target(index);
    emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_0, 0, 0, XDP_PASS);
    emit(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
  }

  std::vector<bpf_insn> take_program() { return std::move(program_); }

 private:
  static constexpr uint8_t kValue = BPF_REG_0;  ///< Also the result of a call.
  static constexpr uint8_t kData = BPF_REG_2;
  static constexpr uint8_t kDataEnd = BPF_REG_3;
  static constexpr uint8_t kContext = BPF_REG_6;  ///< A call preserves it.

  void require_tunnel_packet(const XdpSteering& steering) {
    require_field(BPF_H, offsetof(ethhdr, h_proto), htons(ETH_P_IP));
    require_field(BPF_B, kIpOffset, 0x45);
    require_field(BPF_W, kIpOffset + offsetof(iphdr, daddr), htonl(steering.endpoint.address.to_ipv4()));
    load(BPF_H, kValue, kData, kIpOffset + offsetof(iphdr, frag_off));
    pass_if(BPF_JMP32 | BPF_JSET | BPF_K, 0, htons(IP_MF | IP_OFFMASK));
    load(BPF_B, kValue, kData, kIpOffset + offsetof(iphdr, protocol));
    const size_t gre_jump = emit(BPF_JMP32 | BPF_JEQ | BPF_K, kValue, 0, 0, IPPROTO_GRE);
    pass_if(BPF_JMP32 | BPF_JNE | BPF_K, 0, IPPROTO_UDP);
    require_field(BPF_H, kUdpOffset + offsetof(udphdr, dest), htons(steering.endpoint.port));
    if (steering.accepts_gre) set_jump_target(gre_jump);
  }

  void require_transit_packet(int local_address_map) {
    constexpr int16_t kKeyOffset = -16;  // On the stack.
    const auto copy_to_key = [&](int key_offset, size_t packet_offset) {
      load(BPF_W, kValue, kData, packet_offset);
      emit(BPF_STX | BPF_MEM | BPF_W, BPF_REG_10, kValue, static_cast<int16_t>(kKeyOffset + key_offset), 0);
    };
    load(BPF_H, kValue, kData, offsetof(ethhdr, h_proto));
    const size_t ipv6_jump = emit(BPF_JMP32 | BPF_JEQ | BPF_K, kValue, 0, 0, htons(ETH_P_IPV6));
    pass_if(BPF_JMP32 | BPF_JNE | BPF_K, 0, htons(ETH_P_IP));
    emit(BPF_ST | BPF_MEM | BPF_DW, BPF_REG_10, 0, kKeyOffset, 0);
    emit(BPF_ST | BPF_MEM | BPF_W, BPF_REG_10, 0, kKeyOffset + 8, htonl(0xffff));
    copy_to_key(12, kIpOffset + offsetof(iphdr, daddr));
    const size_t lookup_jump = emit(BPF_JMP | BPF_JA, 0, 0, 0, 0);
    set_jump_target(ipv6_jump);
    pass_if_size(BPF_JGT, kIpOffset + sizeof(ip6_hdr));
    for (int offset = 0; offset < 16; offset += 4) copy_to_key(offset, kIpOffset + offsetof(ip6_hdr, ip6_dst) + offset);
    set_jump_target(lookup_jump);
    load_map(local_address_map);
    emit(BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_2, BPF_REG_10, 0, 0);
    emit(BPF_ALU64 | BPF_ADD | BPF_K, BPF_REG_2, 0, 0, kKeyOffset);
    emit(BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_map_lookup_elem);
    pass_if(BPF_JMP | BPF_JNE | BPF_K, 0, 0);
  }

  /// Returns the instruction's index.
  size_t emit(uint8_t code, uint8_t target, uint8_t source, int16_t offset, uint32_t constant) {
    program_.push_back({code, target, source, offset, static_cast<int32_t>(constant)});
    return program_.size() - 1;
  }
  /// Makes the jump at `index` continue at the next instruction that is emitted.
  void set_jump_target(size_t index) { program_[index].off = static_cast<int16_t>(program_.size() - index - 1); }
  void load(uint8_t size, uint8_t target, uint8_t base, size_t offset) {
    emit(BPF_LDX | BPF_MEM | size, target, base, static_cast<int16_t>(offset), 0);
  }
  /// Sets the first argument of a call.
  void load_map(int map) {
    emit(BPF_LD | BPF_DW | BPF_IMM, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map);
    emit(0, 0, 0, 0, 0);
  }
  void pass_if(uint8_t code, uint8_t source, uint32_t constant) {
    jumps_to_pass_.push_back(emit(code, kValue, source, 0, constant));
  }
  void pass_if_size(uint8_t comparison, uint32_t size) {
    emit(BPF_ALU64 | BPF_MOV | BPF_X, kValue, kData, 0, 0);
    emit(BPF_ALU64 | BPF_ADD | BPF_K, kValue, 0, 0, size);
    pass_if(BPF_JMP | comparison | BPF_X, kDataEnd, 0);
  }
  void require_field(uint8_t size, size_t offset, uint32_t expected) {
    load(size, kValue, kData, offset);
    pass_if(BPF_JMP32 | BPF_JNE | BPF_K, 0, expected);
  }

  std::vector<bpf_insn> program_;
  std::vector<size_t> jumps_to_pass_;
};
// NOLINTEND(misc-redundant-expression)

}  // namespace

void XdpLink::attach_program(const NetworkInterface& interface, int program_descriptor) {
  if (link_ && interface_index_ == interface.index && bpf_link_update(link_.get(), program_descriptor, nullptr) == 0)
    return;
  link_ = {};
  interface_index_ = interface.index;
  // The kernel's generic mode runs after GRO, and does not tell where the datagrams of a merged packet end.
  const bpf_link_create_opts options{.sz = offsetof(bpf_link_create_opts, flags) + sizeof(__u32),
                                     .flags = XDP_FLAGS_DRV_MODE};
  link_ = FileDescriptor(bpf_link_create(program_descriptor, static_cast<int>(interface.index), BPF_XDP, &options));
  if (!link_ && errno == EOPNOTSUPP) {
    throw XdpUnsupportedError("interface {} has the driver {}, which does not support XDP, or not at MTU {}",
                              interface.name, interface.driver, interface.mtu);
  }
  if (!link_) {
    throw_system_error("cannot attach the XDP program; {} must have no other one, and no jumbo MTU", interface.name);
  }
}

XdpProgram::XdpProgram(XdpLink& link, const NetworkInterface& interface, const XdpSteering& steering)
    : socket_map_(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "seawall_sockets", sizeof(int), sizeof(int),
                                 interface.receive_queue_count, nullptr)) {
  if (!socket_map_) throw_system_error("cannot create the AF_XDP socket map; grant CAP_BPF and CAP_NET_ADMIN");
  const std::vector<bpf_insn> instructions = ProgramAssembler(interface, steering, socket_map_.get()).take_program();
  const FileDescriptor program(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "seawall_steer", "MIT", instructions.data(), instructions.size(), nullptr));
  if (!program) throw_system_error("cannot load the XDP program; grant CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN");
  link.attach_program(interface, program.get());
}

void XdpProgram::add_socket(unsigned queue_index, int socket_descriptor) const {
  if (bpf_map_update_elem(socket_map_.get(), &queue_index, &socket_descriptor, BPF_ANY) != 0) {
    throw_system_error("cannot steer queue {} to its AF_XDP socket", queue_index);
  }
}

void XdpProgram::remove_socket(unsigned queue_index) const { bpf_map_delete_elem(socket_map_.get(), &queue_index); }

}  // namespace seawall

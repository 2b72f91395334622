#include "cli/inspect/capture_file.h"

#include <pcap/pcap.h>

#include <array>
#include <memory>
#include <optional>

#include "packet/wire.h"

namespace seawall {
namespace {

constexpr uint32_t kFrameSizeMax = 1U << 18;

// Block types and option codes of draft-ietf-opsawg-pcapng.
constexpr uint32_t kSectionHeaderBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceDescriptionBlock = 1;
constexpr uint32_t kEnhancedPacketBlock = 6;
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr uint16_t kCommentOption = 1;
constexpr uint16_t kInterfaceNameOption = 2;
constexpr uint16_t kApplicationOption = 4;

/// A link header other than Ethernet's.
struct LinkLayout {
  size_t size = 0;
  std::optional<size_t> ether_type_offset;  ///< Without one, the IP version gives the type.
};

LinkLayout get_link_layout(int link_type, const std::filesystem::path& path) {
  switch (link_type) {
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return {0};
    case DLT_NULL:
    case DLT_LOOP:
      return {4};
    case DLT_LINUX_SLL:
      return {16, 14};
    case DLT_LINUX_SLL2:
      return {20, 0};
    default:
      throw Error("{}: link type {} is not supported; capture Ethernet, raw IP, loopback or Linux cooked packets",
                  path.string(), pcap_datalink_val_to_description_or_dlt(link_type));
  }
}

void replace_link_header(const LinkLayout& layout, Bytes& frame) {
  if (frame.size() <= layout.size) {
    frame.clear();
    return;
  }
  const uint16_t ip_type = frame[layout.size] >> 4 == 4 ? kEtherTypeIpv4 : kEtherTypeIpv6;
  const uint16_t ether_type =
      layout.ether_type_offset ? load_big_endian_16(&frame[*layout.ether_type_offset]) : ip_type;
  frame.erase(frame.begin(), frame.begin() + static_cast<ptrdiff_t>(layout.size));
  frame.insert(frame.begin(), kEthernetHeaderSize, 0);
  store_big_endian_16(&frame[kEthernetHeaderSize - 2], ether_type);
}

/// A host with segmentation offloads captures merged segments whose IP length is 0. The wire carries them with a
/// length, so this fills it in. A merged segment exceeds the smallest MTU; a shorter packet stays malformed.
void restore_offloaded_length(Bytes& frame) {
  constexpr size_t kMtuMin = 1280;
  constexpr size_t kIpv6FixedHeaderSize = 40;
  size_t offset = kEthernetHeaderSize;
  const auto get_ether_type = [&] { return load_big_endian_16(&frame[offset - 2]); };
  while (frame.size() > offset + kMtuMin && (get_ether_type() == 0x8100 || get_ether_type() == 0x88a8)) offset += 4;
  if (frame.size() <= offset + kMtuMin) return;
  const bool is_ipv4 = get_ether_type() == kEtherTypeIpv4;
  uint8_t* length = &frame[offset + (is_ipv4 ? 2 : 4)];
  if ((!is_ipv4 && get_ether_type() != kEtherTypeIpv6) || load_big_endian_16(length) != 0) return;
  const size_t ip_size = std::min<size_t>(frame.size() - offset, UINT16_MAX);
  store_big_endian_16(length, ip_size - (is_ipv4 ? 0 : kIpv6FixedHeaderSize));
  frame.resize(offset + ip_size);
}

void pad_to_word(Bytes& bytes) { bytes.resize((bytes.size() + 3) / 4 * 4); }

}  // namespace

void read_capture(const std::filesystem::path& path, const std::function<void(Duration, ByteView)>& visit) {
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(pcap_open_offline(path.c_str(), message.data()),
                                                               pcap_close);
  if (!capture) throw Error("cannot read {} as a pcap or pcapng file: {}", path.string(), message.data());
  const int link_type = pcap_datalink(capture.get());
  const bool is_ethernet = link_type == DLT_EN10MB;
  const LinkLayout layout = is_ethernet ? LinkLayout{} : get_link_layout(link_type, path);
  Bytes frame;
  for (size_t number = 1;; ++number) {
    pcap_pkthdr* header = nullptr;
    const uint8_t* data = nullptr;
    const int result = pcap_next_ex(capture.get(), &header, &data);
    if (result == PCAP_ERROR_BREAK) return;
    if (result != 1) throw Error("{}: packet {}: {}", path.string(), number, pcap_geterr(capture.get()));
    frame.assign(data, data + header->caplen);
    frame.resize(std::max(header->caplen, std::min(header->len, kFrameSizeMax)));
    if (!is_ethernet) replace_link_header(layout, frame);
    restore_offloaded_length(frame);
    visit(
        std::chrono::seconds(static_cast<uint32_t>(header->ts.tv_sec)) + std::chrono::microseconds(header->ts.tv_usec),
        frame);
  }
}

PcapngWriter::PcapngWriter() {
  Bytes body;
  ByteWriter writer(body);
  writer.write(kByteOrderMagic);
  writer.write(std::array<uint16_t, 2>{1, 0});  // The format version.
  writer.write(int64_t{-1});                    // The section's length is not stated.
  append_block(kSectionHeaderBlock, std::move(body), kApplicationOption, "seawall capture");
}

void PcapngWriter::add_interface(std::string_view name) {
  Bytes body;
  ByteWriter(body).write(std::array<uint32_t, 2>{DLT_EN10MB, kFrameSizeMax});
  append_block(kInterfaceDescriptionBlock, std::move(body), kInterfaceNameOption, name);
}

void PcapngWriter::add_packet(uint32_t interface_index, std::chrono::system_clock::time_point time, ByteView frame,
                              uint32_t original_length, std::string_view comment) {
  const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
  Bytes body;
  ByteWriter writer(body);
  writer.write(std::array{interface_index, static_cast<uint32_t>(microseconds >> 32),
                          static_cast<uint32_t>(microseconds), static_cast<uint32_t>(frame.size()), original_length});
  writer.write_raw(frame);
  append_block(kEnhancedPacketBlock, std::move(body), kCommentOption, comment);
}

void PcapngWriter::append_block(uint32_t type, Bytes body, uint16_t option_code, std::string_view option_value) {
  ByteWriter body_writer(body);
  pad_to_word(body);
  body_writer.write(std::array{option_code, static_cast<uint16_t>(option_value.size())});
  body_writer.write_raw(to_byte_view(option_value));
  pad_to_word(body);
  body_writer.write(uint32_t{0});  // The end of the options.
  const auto length = static_cast<uint32_t>(body.size() + 3 * sizeof(uint32_t));
  ByteWriter writer(content_);
  writer.write(std::array{type, length});
  writer.write_raw(body);
  writer.write(length);
}

}  // namespace seawall

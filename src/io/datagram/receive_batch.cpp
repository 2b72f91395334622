#include "io/datagram/receive_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>

namespace seawall {

ReceiveBatch::ReceiveBatch(size_t reader_index) : reader_index_(reader_index) {
  buffers_.prefault();
  for (size_t index = 0; index < kMessageCountMax; ++index) {
    slots_[index].vector = {&buffers_[index * kBufferStride + kHeadroom], kBufferStride - kHeadroom};
    headers_[index].msg_hdr = slots_[index].make_header();
  }
}

void ReceiveBatch::clear() {
  if (message_byte_count_ > 0) {
    const size_t target = std::min(kByteCountTarget * message_count_ / message_byte_count_,
                                   kDatagramCountTarget * message_count_ / (datagram_count_ - frame_count_));
    message_limit_ = std::clamp(target, size_t{2}, kMessageCountMax);
  }
  message_count_ = message_byte_count_ = frame_count_ = datagram_count_ = 0;
}

bool ReceiveBatch::read_socket(int socket, MirrorFormat format) {
  const auto room = static_cast<int>(message_limit_ - message_count_);
  const int count = recvmmsg(socket, &headers_[message_count_], room, MSG_DONTWAIT, nullptr);
  for (int index = 0; index < count; ++index) {
    Slot& slot = slots_[message_count_];
    mmsghdr& header = headers_[message_count_++];
    const std::span message(static_cast<uint8_t*>(slot.vector.iov_base), header.msg_len);
    message_byte_count_ += message.size();
    slot.source = slot.address.to_endpoint();
    slot.parse_control(header.msg_hdr);
    header.msg_hdr = slot.make_header();
    if (format == MirrorFormat::kVxlan) {
      split_message(slot, message);
    } else {
      datagrams_[datagram_count_++] = {convert_to_vxlan(message, format),
                                       format == MirrorFormat::kEthernet ? &kTapSource : &slot.source};
    }
  }
  return count < room;
}

void ReceiveBatch::Slot::parse_control(msghdr& header) {
  int size = 0;
  timespec time{};
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO) {
      std::memcpy(&size, CMSG_DATA(item), sizeof(size));
    } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPNS) {
      std::memcpy(&time, CMSG_DATA(item), sizeof(time));
    }
  }
  segment_size = size;
  arrival_time = ArrivalTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

void ReceiveBatch::split_message(const Slot& slot, std::span<uint8_t> message) {
  const size_t segment_size = slot.segment_size;
  const size_t full_count = segment_size == 0 || message.empty() ? 0 : (message.size() - 1) / segment_size;
  const size_t size_min = datagram_count_ + full_count + kMessageCountMax + kFrameCountMax;
  if (size_min > datagrams_.size()) datagrams_.resize(2 * size_min);
  Datagram* output = &datagrams_[datagram_count_];
  uint8_t* data = message.data();
  for (size_t segment = 0; segment < full_count; ++segment, data += segment_size) {
    *output++ = {{data, segment_size}, &slot.source};
  }
  *output = {message.subspan(full_count * segment_size), &slot.source};
  datagram_count_ += full_count + 1;
}

ReceiveBatch::ArrivalTime ReceiveBatch::get_arrival_time(const Datagram& datagram) const {
  const size_t index =
      (std::bit_cast<uintptr_t>(datagram.payload.data()) - std::bit_cast<uintptr_t>(buffers_.data())) / kBufferStride;
  return index < message_count_ ? slots_[index].arrival_time : ArrivalTime{};
}

std::optional<ReceiveBatch::ArrivalTime> ReceiveBatch::peek_arrival_time(int socket) {
  Slot slot;
  msghdr header = slot.make_header();
  if (recvmsg(socket, &header, MSG_DONTWAIT | MSG_PEEK) < 0) return std::nullopt;
  slot.parse_control(header);
  return slot.arrival_time;
}

}  // namespace seawall

#include "io/datagram/datagram_udp_sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cerrno>

namespace seawall {

UdpSender::UdpSender(bool use_segmentation, bool preserve_order, DatagramCounters& counters)
    : preserve_order_(preserve_order),
      segment_count_max_(use_segmentation ? kSegmentCountMax : 1),
      counters_(counters) {
  messages_.prefault();
}

void UdpSender::send(int descriptor, std::span<const ByteView> payloads, std::span<const uint32_t> flow_hashes,
                     const Endpoint& destination) {
  descriptor_ = descriptor;
  destination_ = SocketAddress::from_endpoint(destination);
  for (size_t offset = 0; offset < payloads.size(); flush_messages()) {
    const auto remaining = payloads.subspan(offset, std::min(kPayloadCountMax, payloads.size() - offset));
    offset += preserve_order_ || flow_hashes.empty() ? queue_payloads(remaining)
                                                     : queue_flows(remaining, &flow_hashes[offset]);
  }
}

size_t UdpSender::queue_payloads(std::span<const ByteView> payloads) {
  size_t index = 0;
  for (; index < payloads.size() && message_count_ < kMessageCountMax; ++index) {
    const ByteView payload = payloads[index];
    append_payload(messages_[select_message(payload.size(), preserve_order_ ? message_count_ - 1 : 0)], payload);
  }
  return index;
}

size_t UdpSender::queue_flows(std::span<const ByteView> payloads, const uint32_t* flow_hashes) {
  const size_t slot_mask = std::bit_ceil(kFlowSlotsPerPayload * payloads.size()) - 1;
  uint32_t* const slots = flow_slots_.data();
  std::fill_n(slots, slot_mask + 1, 0);
  size_t index = 0;
  for (; index < payloads.size() && message_count_ < kMessageCountMax; ++index) {
    // Two flows with one tag count as one, which costs at most a message.
    const uint32_t tag = flow_hashes[index] * 0x9e3779b1U & ~kMessageIndexMask;
    size_t slot_index = tag >> 16 & slot_mask;
    while (slots[slot_index] != 0 && (slots[slot_index] ^ tag) > kMessageIndexMask)
      slot_index = (slot_index + 1) & slot_mask;
    const ByteView payload = payloads[index];
    const size_t message_index = select_message(payload.size(), slots[slot_index] & kMessageIndexMask);
    slots[slot_index] = tag | message_index;
    append_payload(messages_[message_index], payload);
  }
  return index;
}

inline size_t UdpSender::select_message(size_t size, size_t index_min) {
  uint8_t& index = message_index_by_size_[size % message_index_by_size_.size()];
  const Message& open = messages_[index];
  if (index < message_count_ && index >= index_min && open.segment_size == size &&
      open.segment_count < open.segment_capacity) {
    return index;
  }
  index = static_cast<uint8_t>(message_count_++);
  Message& message = messages_[index];
  message.segment_size = size;
  message.segment_count = 0;
  message.segment_capacity =
      size == 0 || size > segment_size_max_ ? 1 : std::min(segment_count_max_, kMessageSizeMax / size);
  message.is_copied = size <= kCopySizeMax && message.segment_capacity > 1;
  message.vector_count = 0;
  return index;
}

inline void UdpSender::append_payload(Message& message, ByteView payload) {
  const size_t position = message.segment_count++;
  if (message.is_copied) {
    std::memcpy(&message.copies[position * payload.size()], payload.data(), payload.size());
    return;
  }
  auto* data = const_cast<uint8_t*>(payload.data());  // sendmmsg only reads it.
  if (message.vector_count > 0) {
    iovec& last = message.vectors[message.vector_count - 1];
    if (static_cast<uint8_t*>(last.iov_base) + last.iov_len == data) {
      last.iov_len += payload.size();
      return;
    }
  }
  message.vectors[message.vector_count++] = {data, payload.size()};
}

mmsghdr UdpSender::make_header(Message& message) {
  if (message.is_copied) {
    message.vectors[0] = {message.copies.data(), message.segment_count * message.segment_size};
    message.vector_count = 1;
  }
  msghdr header{&destination_, destination_.get_size(), message.vectors.data(), message.vector_count};
  if (message.segment_count > 1) {
    header.msg_control = message.control.data();
    header.msg_controllen = message.control.size();
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    control->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    const auto segment_size = static_cast<uint16_t>(message.segment_size);
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
  }
  return {header, 0};
}

void UdpSender::flush_messages() {
  std::array<mmsghdr, kMessageCountMax> headers;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t index = 0; index < message_count_; ++index) headers[index] = make_header(messages_[index]);

  size_t index = 0;
  while (index < message_count_) {
    const int sent_count = sendmmsg(descriptor_, &headers[index], static_cast<unsigned>(message_count_ - index), 0);
    if (sent_count > 0) {
      for (int sent = 0; sent < sent_count; ++sent) counters_.sent_count += messages_[index++].segment_count;
    } else if (errno == EAGAIN) {  // The send timeout passed; waiting again for each message would stall the worker.
      while (index < message_count_) counters_.send_failure_count += messages_[index++].segment_count;
    } else if (messages_[index].segment_count > 1 && (errno == EINVAL || errno == EMSGSIZE || errno == EIO)) {
      send_unsegmented(messages_[index++]);
    } else if (errno != EINTR) {
      counters_.send_failure_count += messages_[index++].segment_count;
    }
  }
  message_count_ = 0;
  if (++flush_count_ % kFlushesPerSizeRetry == 0) segment_size_max_ = kMessageSizeMax;
}

void UdpSender::send_unsegmented(const Message& message) {
  if (message.segment_count > kOldKernelSegmentCountMax) {
    segment_count_max_ = kOldKernelSegmentCountMax;
  } else {
    segment_size_max_ = std::min(segment_size_max_, message.segment_size - 1);
  }
  for (const iovec& vector : std::span(message.vectors).first(message.vector_count)) {
    for (size_t offset = 0; offset < vector.iov_len; offset += message.segment_size) {
      const ssize_t result = sendto(descriptor_, static_cast<const uint8_t*>(vector.iov_base) + offset,
                                    message.segment_size, 0, &destination_.generic, destination_.get_size());
      ++(result < 0 ? counters_.send_failure_count : counters_.sent_count);
    }
  }
}

}  // namespace seawall

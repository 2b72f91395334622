#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "lab/traffic/network/node_sender.h"
#include "lab/traffic/site/site.h"

namespace seawall::lab {

/// Sends one thread's datagrams to the nodes, and keeps a record of each one that must be accounted for.
///
/// UDP_SEGMENT needs datagrams of one size, so they are padded to a few size classes and batched by node and class.
class Uplink {
 public:
  /// Kernel packets per system call, at most.
  static constexpr size_t kBurstLength = 4;

  explicit Uplink(ShardContext& context);
  /// Call on the sending thread's core: a socket keeps the route entry of the core that connected it, and cores that
  /// share an entry contend for its reference count.
  void connect_to_nodes();

  /// Returns the datagram, whose head the caller may change until its next call.
  uint8_t* send(NodeId node, const Frame& frame, bool truncates = false);
  /// Stores `record`, and sets `frame.tag` to lead back to it. The reference is valid until the record is retired.
  PacketRecord& add_record(Frame& frame, PacketRecord record);
  /// Sends `frame` to the filter of its stored `record`, padded to at least `datagram_size_min`.
  void send_stored(const Frame& frame, PacketRecord& record, size_t datagram_size_min = 0);
  void send_recorded(Frame& frame, const PacketRecord& record) { send_stored(frame, add_record(frame, record)); }
  /// Sends a copy of a datagram that write_frame() wrote.
  void send_copy(NodeId node, ByteView datagram);
  void flush_batches();
  void flush_node(NodeId node);

  /// Sends datagrams that the caller has padded to `datagram_size`, without batching them with others, and sets the
  /// send time of `records`. `flow_hash` is that of NodeSender::send_datagrams().
  void send_datagrams(NodeId node, ByteView datagrams, size_t datagram_size, std::span<PacketRecord* const> records,
                      std::optional<uint64_t> flow_hash = {});
  /// Returns the size to which a datagram of `size` bytes is padded.
  static size_t get_padded_size(size_t size) { return kSizeClasses[get_size_class(size)]; }
  /// Returns how many datagrams share a kernel packet.
  static size_t get_segment_count(const TrafficSettings& settings, size_t datagram_size);

  /// Returns null if the record has been retired.
  PacketRecord* find_record(uint64_t sequence) {
    return sequence - first_sequence_ < records_.size() ? &records_[sequence - first_sequence_] : nullptr;
  }
  uint64_t encode_tag(uint64_t sequence) const {
    return context_.site.tags.encode({.source = static_cast<uint8_t>(context_.index), .number = sequence});
  }
  bool has_records() const { return !records_.empty(); }
  /// Removes the records sent before `limit`, and passes each to `handle`. No batch may hold a record.
  template <typename Handle>
  void retire_records(Instant limit, const Handle& handle) {
    for (; !records_.empty() && records_.front().get_send_interval().end < limit; ++first_sequence_) {
      handle(records_.front());
      records_.pop_front();
    }
  }

 private:
  static constexpr std::array<size_t, 5> kSizeClasses{kFrameHeadSize, 256, 576, 1088, 1452};

  struct Batch {
    size_t used_size = 0;
    size_t datagram_size = 0;
    Bytes buffer;
    std::vector<PacketRecord*> records;
    NodeId node = 0;
  };

  static size_t get_size_class(size_t size) {
    size_t size_class = 0;
    while (kSizeClasses[size_class] < size) ++size_class;
    return size_class;
  }
  /// Returns the batch for `datagram_size`, with room for one more datagram.
  Batch& select_batch(NodeId node, size_t datagram_size);
  void allocate_batch(Batch& batch, size_t size);
  static std::span<uint8_t> append_frame(Batch& batch, const Frame& frame);
  void flush_batch(Batch& batch);

  ShardContext& context_;
  std::array<std::unique_ptr<DatagramSender>, kNodeCountMax> senders_;
  std::array<std::array<Batch, kSizeClasses.size()>, kNodeCountMax> batches_;
  std::vector<Batch*> allocated_batches_;
  std::deque<PacketRecord> records_;
  uint64_t first_sequence_ = 0;
};

}  // namespace seawall::lab

#include "lab/traffic/network/uplink.h"

#include "base/prefetch.h"
#include "lab/traffic/network/veth_sender.h"

namespace seawall::lab {
namespace {

constexpr size_t kKernelPacketSizeMax = 65'000;
/// Over all threads and nodes, so that the ephemeral ports suffice.
constexpr size_t kPortCountMax = 8192;

}  // namespace

Uplink::Uplink(ShardContext& context) : context_(context) {
  for (const NodeConfig& node : context.site.cluster.nodes) {
    for (Batch& batch : batches_[node.id]) batch.node = node.id;
  }
}

void Uplink::connect_to_nodes() {
  const ClusterConfig& cluster = context_.site.cluster;
  const size_t port_count_max =
      std::max<size_t>(kPortCountMax / context_.settings.thread_count / cluster.nodes.size(), 1);
  for (const NodeConfig& node : cluster.nodes) {
    if (context_.site.agents) {
      senders_[node.id] = context_.site.agents->make_sender(node.id);
      continue;
    }
    if (context_.settings.link_type != LinkType::kLoopback) {
      senders_[node.id] = std::make_unique<VethSender>(cluster.routers.front().address, node);
      continue;
    }
    const size_t port_count = std::clamp<size_t>(size_t{32} * (node.worker_count - 1), 1, port_count_max);
    senders_[node.id] =
        std::make_unique<NodeSender>(get_router(cluster, node).address, node.packet_address, port_count);
  }
}

size_t Uplink::get_segment_count(const TrafficSettings& settings, size_t datagram_size) {
  if (!settings.use_offloads) return 1;
  return std::min<size_t>(settings.segments_per_batch, kKernelPacketSizeMax / datagram_size);
}

inline Uplink::Batch& Uplink::select_batch(NodeId node, size_t datagram_size) {
  const size_t size_class = get_size_class(datagram_size);
  Batch& batch = batches_[node][size_class];
  if (batch.used_size < batch.buffer.size()) [[likely]] {
    return batch;
  }
  if (batch.used_size > 0) {
    flush_batch(batch);
  } else {
    allocate_batch(batch, kSizeClasses[size_class]);
  }
  return batch;
}

void Uplink::allocate_batch(Batch& batch, size_t size) {
  batch.buffer.resize(size * (context_.settings.use_offloads ? kBurstLength * get_segment_count(context_.settings, size)
                                                             : context_.settings.segments_per_batch));
  batch.datagram_size = size;
  allocated_batches_.push_back(&batch);
}

inline std::span<uint8_t> Uplink::append_frame(Batch& batch, const Frame& frame) {
  uint8_t* datagram = &batch.buffer[batch.used_size];
  batch.used_size += batch.datagram_size;
  // The kernel's work on a batch evicts the other batches from the cache.
  prefetch_memory(datagram + batch.datagram_size);
  prefetch_memory(datagram + batch.datagram_size + kFrameHeadSize / 2);
  write_frame(frame, datagram);
  return {datagram, batch.datagram_size};
}

uint8_t* Uplink::send(NodeId node, const Frame& frame, bool truncates) {
  return append_frame(select_batch(node, truncates ? kFrameHeadSize : get_datagram_size(frame)), frame).data();
}

PacketRecord& Uplink::add_record(Frame& frame, PacketRecord record) {
  frame.tag = encode_tag(first_sequence_ + records_.size());
  record.sent = context_.now;
  record.message = static_cast<uint8_t>(frame.message);
  if (record.filter != kNoRoute) context_.count(Counter::kFilterPackets);
  return records_.emplace_back(record);
}

void Uplink::send_stored(const Frame& frame, PacketRecord& record, size_t datagram_size_min) {
  if (record.filter == kNoRoute) return;
  Batch& batch = select_batch(record.filter, std::max(get_datagram_size(frame), datagram_size_min));
  record.content_hash = hash_ip_packet(append_frame(batch, frame));
  batch.records.push_back(&record);
}

void Uplink::send_copy(NodeId node, ByteView datagram) {
  Batch& batch = select_batch(node, datagram.size());
  std::ranges::copy(datagram.first(kFrameHeadSize), &batch.buffer[batch.used_size]);
  batch.used_size += batch.datagram_size;
}

void Uplink::send_datagrams(NodeId node, ByteView datagrams, size_t datagram_size,
                            std::span<PacketRecord* const> records, std::optional<uint64_t> flow_hash) {
  const Instant begin = records.empty() ? Instant() : read_clock();
  context_.count(Counter::kSendFailures,
                 senders_[node]->send_datagrams(datagrams, datagram_size,
                                                get_segment_count(context_.settings, datagram_size), flow_hash));
  if (records.empty()) return;
  const int64_t lag_ms = (read_clock() - begin) / std::chrono::milliseconds(1);
  for (PacketRecord* record : records) {
    record->sent = begin;
    record->send_lag_ms = static_cast<uint16_t>(std::min<int64_t>(lag_ms, 60'000));
  }
}

void Uplink::flush_batch(Batch& batch) {
  send_datagrams(batch.node, ByteView(batch.buffer).first(batch.used_size), batch.datagram_size, batch.records);
  batch.records.clear();
  batch.used_size = 0;
}

void Uplink::flush_node(NodeId node) {
  for (Batch& batch : batches_[node]) {
    if (batch.used_size > 0) flush_batch(batch);
  }
}

void Uplink::flush_batches() {
  for (Batch* batch : allocated_batches_) {
    if (batch->used_size > 0) flush_batch(*batch);
  }
}

}  // namespace seawall::lab

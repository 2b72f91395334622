#include "tracker/summary_transport.h"

#include <algorithm>

namespace seawall::tracker {

SummaryTransport::SummaryTransport(RotatingKey key, const Endpoint& local_endpoint, Sender sender, Counters& counters)
    : cipher_(std::move(key), local_endpoint),
      local_endpoint_(local_endpoint),
      sender_(std::move(sender)),
      counters_(counters) {}

void SummaryTransport::set_cluster(const ClusterConfig& cluster) {
  auto previous_links = std::exchange(links_, {});
  for (const NodeConfig& node : cluster.nodes) {
    for (size_t index = 0; node.role == Role::kTracker && index < node.worker_count; ++index) {
      const Endpoint destination = get_summary_endpoint(node, index);
      if (destination == local_endpoint_) continue;
      const uint32_t hash = SummaryCipher::hash_endpoint(destination);
      Link& link = links_[hash];
      if (auto previous = previous_links.extract(hash)) link = std::move(previous.mapped());
      link.destination = destination;
    }
  }
}

void SummaryTransport::send_outbox(SummaryRouter::Outbox& outbox, bool is_late, Tick tick, Instant now) {
  ByteView blocks = outbox.take_blocks();
  if (blocks.empty()) return;
  uint64_t number = cipher_.get_last_number();
  sender_(cipher_.seal_blocks(blocks, outbox.destination, is_late, tick), outbox.destination);
  const auto position = links_.find(SummaryCipher::hash_endpoint(outbox.destination));
  if (position == links_.end()) return;  // A previous owner that has left the cluster.
  Link& link = position->second;
  link.send_time = now;
  while (!blocks.empty()) {
    const ByteView block = blocks.first(std::min(SummaryRouter::kBlockSize, blocks.size()));
    link.sent_blocks.push_back({++number, now, Bytes(block.begin(), block.end())});
    blocks = blocks.subspan(block.size());
  }
  while (link.sent_blocks.size() + link.lost_blocks.size() > kBlockCountMax / links_.size()) {
    (link.lost_blocks.empty() ? link.sent_blocks : link.lost_blocks).pop_front();
    ++counters_[Counter::kSummaryDatagramsUnacknowledged];
  }
  update_deadline(link);
}

SummaryCipher::OpenResult SummaryTransport::open_datagram(ByteView datagram, Tick tick, Instant now,
                                                          std::vector<FlowSummary>& summaries) {
  const SummaryCipher::OpenResult result = cipher_.open_datagram(datagram, tick, summaries);
  const SummaryCipher::Envelope& envelope = cipher_.get_envelope();
  if (result < SummaryCipher::OpenResult::kTimely || !envelope.source_hash) return result;
  const auto position = links_.find(*envelope.source_hash);
  if (position == links_.end()) return result;
  Link& link = position->second;
  if (envelope.barrier_message) {
    if (barrier_ != nullptr) barrier_->handle_message(*envelope.barrier_message, link.destination);
    return result;
  }
  for (const uint64_t number : envelope.acknowledged_numbers) handle_acknowledgement(link, number, now);
  if (envelope.acknowledged_numbers.empty()) {
    if (link.received_numbers.empty()) link.acknowledgement_time = now + kAcknowledgementDelay;
    link.received_numbers.push_back(envelope.number);
  }
  update_deadline(link);
  return result;
}

void SummaryTransport::handle_acknowledgement(Link& link, uint64_t number, Instant now) {
  // Numbers start at a random value and may wrap. One outside the used range belongs to an earlier process.
  const uint64_t offset = number - initial_number_;
  if (offset > cipher_.get_last_number() - initial_number_) return;
  std::deque<Block>& blocks = link.sent_blocks;
  for (; !blocks.empty() && blocks.front().number - initial_number_ <= offset; blocks.pop_front()) {
    if (blocks.front().number == number) {
      link.has_backlog = now - blocks.front().send_time >= kBacklogDelay;
      delays_.record_delay(now - blocks.front().first_send_time);
    } else {
      link.lost_blocks.push_back(std::move(blocks.front()));
    }
  }
}

void SummaryTransport::run_timers(Tick tick, Instant now, Instant first_send_time_min) {
  if (now < deadline_) return;
  deadline_ = Instant::max();
  for (auto& [hash, link] : links_) {
    if (now >= link.acknowledgement_time) send_acknowledgements(link, tick);
    drop_old_blocks(link.sent_blocks, first_send_time_min);
    if (now >= link.retransmission_time) retransmit_blocks(link, tick, now, first_send_time_min);
    if (!link.sent_blocks.empty() && now >= link.send_time + kProbeInterval) send_block(link, {}, tick, now);
    update_deadline(link);
  }
}

void SummaryTransport::drop_old_blocks(std::deque<Block>& blocks, Instant first_send_time_min) {
  for (; !blocks.empty() && blocks.front().first_send_time < first_send_time_min; blocks.pop_front()) {
    ++counters_[Counter::kSummaryDatagramsUnacknowledged];
  }
}

void SummaryTransport::send_acknowledgements(Link& link, Tick tick) {
  std::ranges::sort(link.received_numbers);  // So that reordering does not look like loss.
  for (std::span<const uint64_t> remaining = link.received_numbers; !remaining.empty();) {
    const auto numbers = remaining.first(std::min(SummaryCipher::kAcknowledgementCountMax, remaining.size()));
    sender_(cipher_.seal_acknowledgements(numbers, link.destination, tick), link.destination);
    remaining = remaining.subspan(numbers.size());
  }
  link.received_numbers.clear();
}

void SummaryTransport::retransmit_blocks(Link& link, Tick tick, Instant now, Instant first_send_time_min) {
  for (size_t count = 0; count < (link.has_backlog ? 1 : kRetransmissionCountMax); ++count) {
    drop_old_blocks(link.lost_blocks, first_send_time_min);
    if (link.lost_blocks.empty()) return;
    Block& block = link.sent_blocks.emplace_back(std::move(link.lost_blocks.front()));
    link.lost_blocks.pop_front();
    send_block(link, block.bytes, tick, now);
    block.number = cipher_.get_last_number();
    link.retransmission_time = now + (link.has_backlog ? kProbeInterval : kRetransmissionInterval);
    block.send_time = now;
    ++counters_[Counter::kSummaryDatagramsRetransmitted];
  }
}

void SummaryTransport::send_block(Link& link, ByteView block, Tick tick, Instant now) {
  sender_(cipher_.seal_blocks(block, link.destination, /*is_late=*/true, tick), link.destination);
  link.send_time = now;
}

void SummaryTransport::update_deadline(const Link& link) {
  if (!link.received_numbers.empty()) deadline_ = std::min(deadline_, link.acknowledgement_time);
  if (!link.lost_blocks.empty()) deadline_ = std::min(deadline_, link.retransmission_time);
  if (!link.sent_blocks.empty()) deadline_ = std::min(deadline_, link.send_time + kProbeInterval);
}

}  // namespace seawall::tracker

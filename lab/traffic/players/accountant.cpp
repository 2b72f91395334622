#include "lab/traffic/players/accountant.h"

#include "base/prefetch.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

/// A session sends or repeats a packet within this time, unless it is silent. Losses further apart are separate gaps.
constexpr Duration kLossSpacingMax = kLossTimeout * 3 / 2;
/// After a gap, a player's next packet follows within its interval, but at the latest after this time.
constexpr Duration kResendInterval = 100ms;

constexpr size_t kPrefetchDistance = 8;

}  // namespace

void Accountant::handle_deliveries() {
  received_until_ = context_.site.get_received_until();  // Before the inbox is taken, so that it is complete.
  {
    ShardExchange& exchange = context_.site.exchanges[context_.index];
    const std::scoped_lock lock(exchange.mutex);
    std::swap(deliveries_, exchange.inbox);
  }
  for (size_t index = 0; index < deliveries_.arrivals.size(); ++index) {
    prefetch_state(index);
    handle_arrival(deliveries_.arrivals[index]);
  }
  for (const SessionChallenge& challenge : deliveries_.challenges) joins_.handle_challenge(challenge);
  deliveries_.arrivals.clear();
  deliveries_.challenges.clear();
}

void Accountant::prefetch_state(size_t index) {
  const std::vector<Arrival>& arrivals = deliveries_.arrivals;
  if (index + 2 * kPrefetchDistance >= arrivals.size()) return;
  prefetch_memory(uplink_.find_record(arrivals[index + 2 * kPrefetchDistance].sequence));
  if (const PacketRecord* record = uplink_.find_record(arrivals[index + kPrefetchDistance].sequence)) {
    prefetch_memory(&population_.get_session(record->get_session()));
  }
}

void Accountant::handle_arrival(const Arrival& arrival) {
  PacketRecord* record = uplink_.find_record(arrival.sequence);
  if (record == nullptr) return;
  record->is_changed = record->is_changed || record->content_hash != arrival.content_hash;
  record->arrival_count = std::min(record->arrival_count + 1, 2);
  if (record->arrival_count > 1) return;

  backlogs_.record_arrival(record->filter, {record->sent, arrival.time});
  const Purpose purpose = record->purpose;
  if (purpose == Purpose::kRuleProbe) record->reference = context_.history->to_timestamp(arrival.time) + 1;
  // A random source can be a player's address, whose UDP flows the player's server adopts as weak sessions.
  if (purpose == Purpose::kHalfOpenProbe && record->detail != 0 &&
      context_.site.flows.is_player_address(record->detail, record->reference)) {
    record->purpose = Purpose::kDiscoveryProbe;
  }
  if (purpose >= Purpose::kExpiredProbe) return;
  if (Session* session = population_.find_session(record->get_session())) {
    session->last_seen = std::max(session->last_seen, context_.history->to_timestamp(record->sent));
  }
  if (purpose == Purpose::kData) {
    context_.count(Counter::kPlayerDelivered);
    record_delay(*record, arrival.time);
    mirror_forwarded_packet(*record, arrival.sequence);
  } else if (purpose == Purpose::kEarlyData) {
    mirror_forwarded_packet(*record, arrival.sequence);
  } else if (purpose == Purpose::kHandshake) {
    joins_.handle_arrival(*record, mirror_forwarded_packet(*record, arrival.sequence));
  } else if (purpose == Purpose::kDeadlineProbe || purpose == Purpose::kDiscoveryProbe) {
    joins_.handle_passed_probe(*record, arrival.time);
  } else if (purpose == Purpose::kPropagationProbe) {
    meter_.handle_passed_probe(*record, arrival.time);
  }
}

bool Accountant::mirror_forwarded_packet(const PacketRecord& record, uint64_t sequence) {
  if (context_.settings.mirror.position != MirrorPosition::kAfterFilters) return true;
  Frame frame = population_.make_frame(record.get_session(), Direction::kInbound, static_cast<Message>(record.message));
  frame.tag = uplink_.encode_tag(sequence);
  return mirror_.copy_packet(frame, population_.find_thinning_state(record.get_session()));
}

void Accountant::record_delay(const PacketRecord& record, Instant arrival) {
  // The time of a slow system call is the lab's own.
  if (context_.is_timeline) context_.statistics.added_delay.add(arrival - record.get_send_interval().end);
}

void Accountant::retire_records() {
  uplink_.retire_records(received_until_ - kLossTimeout, [&](PacketRecord record) {
    if (record.purpose == Purpose::kRuleProbe)
      record.has_backlog = backlogs_.has_backlog(record.filter, record.get_send_interval());
    const Loss loss = evaluate_packet(record, *context_.history, context_.statistics.findings);
    if (loss != Loss::kNone) record_loss(record, loss);
    if (record.purpose == Purpose::kEarlyData) record_delivery(record, record.arrival_count == 0);
    if (record.purpose == Purpose::kData && loss != Loss::kUnattributed) record_delivery(record, loss != Loss::kNone);
  });
  if (!gaps_.empty() && received_until_ > last_loss_ + kLossTimeout + kLossSpacingMax) gaps_.clear();
}

void Accountant::record_loss(const PacketRecord& record, Loss loss) {
  if (loss == Loss::kDropped || loss == Loss::kFailover) context_.statistics.add_loss(record.sent);
  if (loss == Loss::kUnattributed) {
    context_.count(Counter::kUnattributedLost);
  } else if (record.purpose == Purpose::kData) {
    context_.count(loss == Loss::kDropped    ? Counter::kPlayerDropped
                   : loss == Loss::kFailover ? Counter::kPlayerFailoverLost
                                             : Counter::kPlayerMisrouted);
  } else if (loss == Loss::kDropped) {
    mark_disconnected(record.get_session());
  }
}

void Accountant::record_delivery(const PacketRecord& record, bool is_lost) {
  ClassCounts& counts = context_.statistics.classes[record.class_index].counts;
  const bool has_session = record.purpose == Purpose::kData;
  Delivery& delivery = has_session ? counts.in_session : counts.before_session;
  const uint64_t key = uint64_t{record.session_index} << 16 | uint64_t{record.class_index} << 8 | record.generation;
  ++delivery.sent_count;
  if (!is_lost) {
    if (!gaps_.empty()) gaps_.erase(key);
    return;
  }
  ++delivery.lost_count;
  const SessionClass& session_class = population_.get_class(record.class_index);
  const double bursts_per_second = session_class.inbound.packets_per_second / session_class.inbound.burst_length;
  if (has_session && bursts_per_second < 1) resending_sessions_.push_back(record.get_session());

  Interval& gap = gaps_.try_emplace(key, Interval{record.sent, record.sent}).first->second;
  if (record.sent - gap.end > kLossSpacingMax) gap.begin = record.sent;
  gap.end = last_loss_ = record.sent;
  const Duration interval(static_cast<int64_t>(1e9 / std::max(bursts_per_second, 1.0)));
  const Duration length = gap.end - gap.begin + std::min(interval, kResendInterval);
  delivery.longest_gap = std::max(delivery.longest_gap, length);
  if (has_session && length >= session_class.disconnect_timeout) mark_disconnected(record.get_session());
}

void Accountant::resend_lost_packets() {
  for (const SessionId id : std::exchange(resending_sessions_, {})) {
    const Session* session = population_.find_session(id);
    if (session == nullptr || session->is_disconnected || !population_.has_propagated(*session)) continue;
    if (context_.timestamp < population_.get_expiry_time(id, session->last_seen)) {
      population_.send_inbound(id, Message::kData, Purpose::kData);
    }
  }
}

void Accountant::mark_disconnected(SessionId id) {
  Session* session = population_.find_session(id);
  if (session != nullptr && !std::exchange(session->is_disconnected, true)) {
    context_.count(Counter::kSessionsDisconnected);
  }
}

}  // namespace seawall::lab

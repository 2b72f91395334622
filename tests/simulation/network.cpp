#include "tests/simulation/network.h"

#include <algorithm>
#include <tuple>

namespace seawall::simulation {
namespace {

constexpr auto kArrivesLater = [](const Message& left, const Message& right) {
  return std::tie(left.arrival_time, left.sequence) > std::tie(right.arrival_time, right.sequence);
};

}  // namespace

void Network::send_message(NodeId source, NodeId target, replication::Channel channel, replication::SharedBytes bytes,
                           Duration now) {
  Link& link = links_[source][target];
  const std::optional<Duration> fault_delay = now < link.fault_end ? apply_faults(source, target, now) : 0ms;
  if (!fault_delay) return;

  Connection& connection = link.connections[static_cast<size_t>(channel)];
  const Duration delay =
      *fault_delay + scenario_.get_site_delay(source, target) + random_.draw_between(1ms, scenario_.link_delay_max);
  const Duration spacing = channel == replication::Channel::kBulk ? scenario_.bulk_message_duration : 0ms;
  connection.last_arrival_time = std::max(now + delay, connection.last_arrival_time + spacing);
  connection.in_flight_bytes += bytes->size();
  inboxes_[target].push_back({connection.last_arrival_time, sent_count_++, source, channel, std::move(bytes)});
  std::ranges::push_heap(inboxes_[target], kArrivesLater);
}

Message Network::take_message(NodeId target) {
  std::ranges::pop_heap(inboxes_[target], kArrivesLater);
  Message message = std::move(inboxes_[target].back());
  inboxes_[target].pop_back();
  links_[message.source][target].connections[size_t(message.channel)].in_flight_bytes -= message.bytes->size();
  return message;
}

void Network::clear_inbox(NodeId target) {
  inboxes_[target].clear();
  for (auto& links : links_) links[target].connections = {};
}

size_t Network::get_queued_bytes(NodeId source, NodeId target, replication::Channel channel) const {
  const size_t in_flight_bytes = links_[source][target].connections[static_cast<size_t>(channel)].in_flight_bytes;
  return in_flight_bytes - std::min(in_flight_bytes, scenario_.socket_buffer_bytes);
}

void Network::add_fault(const LinkFault& fault) {
  faults_.push_back(fault);
  for_each_index(fault.sources, [&](size_t source) {
    for_each_index(fault.targets, [&](size_t target) {
      Link& link = links_[source][target];
      link.fault_end = std::max(link.fault_end, fault.end);
      if (fault.loss_percent == 100 || fault.holds_messages) link.cut_end = std::max(link.cut_end, fault.end);
    });
  });
}

Duration Network::get_fault_end(NodeId first, NodeId second) const {
  return std::max(links_[first][second].fault_end, links_[second][first].fault_end);
}

std::optional<Duration> Network::apply_faults(NodeId source, NodeId target, Duration now) {
  Duration delay{};
  for (const LinkFault& fault : faults_) {
    if (now >= fault.end || !fault.sources[source] || !fault.targets[target]) continue;
    const bool is_lost = random_.draw_percent(fault.loss_percent);
    *fault.has_effect |= is_lost || fault.loss_percent == 0;
    if (is_lost) return std::nullopt;
    delay = std::max(delay, fault.holds_messages ? fault.end - now : std::min(fault.extra_delay, fault.end - now));
  }
  return delay;
}

}  // namespace seawall::simulation

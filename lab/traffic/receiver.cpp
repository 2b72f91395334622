#include "lab/traffic/receiver.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/error.h"
#include "io/datagram/datagram_udp.h"
#include "packet/parser.h"
#include "session/query_probe.h"

namespace seawall::lab {
namespace {

/// Holds a second of a large run, so that a late thread loses nothing. Memory is used only while packets wait.
constexpr size_t kSocketBufferSize = size_t{256} << 20;
/// A thread that cannot empty its socket must still send.
constexpr Duration kReceiveTimeMax = std::chrono::milliseconds(20);

template <typename Item>
void move_items(std::vector<Item>& source, std::vector<Item>& destination) {
  destination.insert(destination.end(), source.begin(), source.end());
  source.clear();
}

/// The simulated servers answer no probe, so query floods meet only the budgets.
bool is_query_probe(ByteView datagram) {
  Packet packet{};
  return parse_datagram(datagram, packet) == ParseResult::kOk && is_probe_address(packet.source);
}

}  // namespace

std::vector<std::unique_ptr<DatagramPort>> open_next_hop(const Site& site) {
  const unsigned count = site.settings.thread_count;
  const Endpoint local = site.agents ? Endpoint{Address::from_ipv4(INADDR_LOOPBACK), 0} : site.cluster.next_hop;
  auto ports = open_udp_port_group(
      {.local = local, .offloads = site.settings.use_offloads, .timestamps = true, .buffer_bytes = kSocketBufferSize},
      count);
  if (count == 1) return ports;  // A single socket has no SO_REUSEPORT group.
  // The default hash of the outer addresses would divide a few filters unevenly.
  std::array<sock_filter, 3> instructions{
      {{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
       {BPF_ALU | BPF_MOD | BPF_K, 0, 0, count},
       {BPF_RET | BPF_A, 0, 0, 0}}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(ports[0]->get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) != 0) {
    throw_system_error("cannot set SO_ATTACH_REUSEPORT_CBPF on the next hop {}", to_string(local));
  }
  return ports;
}

Receiver::Receiver(ShardContext& context, Attacker& attacker, std::unique_ptr<DatagramPort> port)
    : context_(context),
      attacker_(attacker),
      port_(std::move(port)),
      outboxes_(context.settings.thread_count),
      last_drop_check_(read_clock()) {}

void Receiver::receive_packets() {
  Instant received_until;
  while (true) {
    const Instant begin = read_clock();
    const std::span<const Datagram> datagrams = port_->receive(Duration::zero());
    if (datagrams.empty()) {
      received_until = begin;
      break;
    }
    // The kernel stamps packets on the wall clock. Reading that clock first can only make an arrival seem later.
    const auto wall_time = std::chrono::system_clock::now();
    const Instant now = read_clock();
    const Endpoint* source = nullptr;
    for (const Datagram& datagram : datagrams) {
      if (std::exchange(source, datagram.source) != datagram.source) {
        received_until = now - std::max<Duration>(wall_time - port_->get_arrival_time(datagram), Duration::zero());
      }
      handle_datagram(datagram.payload, received_until);
    }
    if (now > context_.now + kReceiveTimeMax) break;
  }
  attacker_.count_arrivals();
  hand_over_deliveries();
  context_.site.exchanges[context_.index].received_until = received_until;
}

void Receiver::handle_datagram(ByteView datagram, Instant arrival) {
  if (const std::optional<Challenge> challenge = read_challenge(datagram)) {
    handle_challenge(*challenge);
    return;
  }
  const std::optional<uint64_t> encoded = read_tag(datagram);
  const std::optional<Tag> tag = encoded ? context_.site.tags.decode(*encoded) : std::nullopt;
  if (!tag && is_query_probe(datagram)) return;
  if (!tag || tag->source >= (tag->is_attack ? context_.settings.attacks.size() : outboxes_.size())) {
    context_.statistics.findings.add_violation(Promise::kP6, [&] {
      return context_.history->describe(arrival) + ": the next hop received a packet that the lab did not send";
    });
  } else if (tag->is_attack) {
    attacker_.handle_arrival(*tag);
  } else {
    outboxes_[tag->source].arrivals.push_back({tag->number, arrival, hash_ip_packet(datagram)});
  }
}

void Receiver::handle_challenge(const Challenge& challenge) {
  // A spoofed source never sees its challenge.
  if (const auto owner = context_.site.flows.find_player(challenge.remote, challenge.remote_port)) {
    outboxes_[owner->shard].challenges.push_back({owner->session, challenge.acknowledgement});
  } else {
    attacker_.handle_challenge(challenge);
  }
}

void Receiver::hand_over_deliveries() {
  for (size_t shard = 0; shard < outboxes_.size(); ++shard) {
    Deliveries& outbox = outboxes_[shard];
    if (outbox.arrivals.empty() && outbox.challenges.empty()) continue;
    ShardExchange& exchange = context_.site.exchanges[shard];
    const std::scoped_lock lock(exchange.mutex);
    move_items(outbox.arrivals, exchange.inbox.arrivals);
    move_items(outbox.challenges, exchange.inbox.challenges);
  }
}

void Receiver::check_socket_drops() {
  Counters& counters = context_.statistics.counters;
  const Instant begin = std::exchange(last_drop_check_, read_clock());
  counters[Counter::kSocketDrops] = port_->read_drop_count();
  const uint64_t drop_count = counters[Counter::kSocketDrops] + counters[Counter::kSendFailures];
  if (std::exchange(known_drop_count_, drop_count) == drop_count) return;
  context_.site.checker.update_history([&](History& history) { history.socket_drops.add({begin, read_clock()}); });
}

}  // namespace seawall::lab

#include "io/bfd/bfd_transport.h"

#include <poll.h>
#include <pthread.h>
#include <sodium.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/error.h"
#include "bfd/withdrawal_deferral.h"
#include "io/bfd/bfd_socket.h"
#include "io/clock.h"
#include "io/thread/poll_timer.h"
#include "io/thread/thread_priority.h"

namespace seawall {
namespace {

constexpr Duration kHealthCheckInterval = std::chrono::milliseconds(2);
/// Bounds the work per wake-up, so that a flood at the BFD port cannot delay transmissions.
constexpr size_t kReceiveCountMax = 1024;

/// Returns a random, nonzero value that no other session of this process has (RFC 5880 section 6.8.1).
uint32_t allocate_discriminator(std::set<uint32_t>& allocated) {
  while (true) {
    const uint32_t discriminator = 1 + randombytes_uniform(UINT32_MAX);
    if (allocated.insert(discriminator).second) return discriminator;
  }
}

struct Peer {
  size_t index;
  BfdSender sender;
  bfd::Session session;
  bool is_up = false;
};

/// The sessions of one BfdEndpoint.
class EndpointSessions {
 public:
  EndpointSessions(BfdEndpoint endpoint, bfd::Timing timing, std::set<uint32_t>& discriminators)
      : endpoint_(std::move(endpoint)), receiver_(endpoint_.local_address) {
    for (size_t index = 0; index < endpoint_.peer_addresses.size(); ++index) {
      const Endpoint& address = endpoint_.peer_addresses[index];
      Peer peer{index, BfdSender(receiver_, address), bfd::Session(timing, allocate_discriminator(discriminators))};
      if (!peers_.emplace(address, std::move(peer)).second) {
        throw Error("two BFD peers have the address {}; give each its own address or port", to_string(address));
      }
    }
  }

  void receive_packets() {
    for (size_t count = 0; count < kReceiveCountMax; ++count) {
      const std::optional<BfdReceiver::Datagram> datagram = receiver_.receive_datagram();
      if (!datagram) return;
      if (!datagram->packet) continue;
      // RFC 5880 section 6.8.6: the source address selects the session only until the peer echoes a discriminator.
      const uint32_t discriminator = datagram->packet->your_discriminator;
      Peer* peer =
          discriminator != 0 ? find_peer_by_discriminator(discriminator) : find_peer_by_address(datagram->source);
      if (peer == nullptr) continue;
      if (is_held(*peer)) peer->session.set_enabled(false, read_clock());
      peer->session.receive_packet(*datagram->packet, read_clock());
      hold_if_failed(*peer);
      report_change(*peer);
    }
  }

  /// Evaluates the health callback, sends what is due and returns when it must be called again.
  Instant send_packets(bool is_stopping) {
    using Action = bfd::WithdrawalDeferral::Action;
    const Instant now = read_clock();
    const bool reports_health = !is_stopping && (!endpoint_.is_healthy || endpoint_.is_healthy());
    const Instant poll_time = now + kHealthCheckInterval;
    if (due_time_ < now) {
      if (endpoint_.defers_withdrawal) deferral_.record_stall(due_time_, now);
      for (auto& [address, peer] : peers_) peer.session.exclude_stall(due_time_, now);
    }
    const Action action = is_stopping ? Action::kSendDown
                                      : deferral_.choose_action(reports_health, [this] { return may_recover(); }, now);
    if (action == Action::kStaySilent) return due_time_ = std::min(poll_time, deferral_.get_deadline());
    const bool is_healthy = action == Action::kSendUp;
    Instant deadline = is_healthy && endpoint_.get_health_deadline ? endpoint_.get_health_deadline() : poll_time;
    for (auto& [address, peer] : peers_) {
      const bool is_peer_held = is_held(peer);
      const bool is_healthy_for_peer =
          is_healthy && (!endpoint_.is_healthy_for_peer || endpoint_.is_healthy_for_peer(peer.index));
      peer.session.set_enabled(is_healthy_for_peer && !is_peer_held, now);
      while (const auto packet = peer.session.take_due_packet(now)) peer.sender.send_packet(*packet);
      if (is_healthy_for_peer) hold_if_failed(peer);
      if (!is_stopping) report_change(peer);
      deadline = std::min(deadline, peer.session.get_next_deadline());
      if (is_peer_held) deadline = std::min(deadline, poll_time);
    }
    publish_state(now);
    due_time_ = std::max(deadline, now);
    return deadline;
  }

  bool is_withdrawal_seen(Instant now) const {
    return std::ranges::all_of(peers_, [now](const auto& peer) { return peer.second.session.is_withdrawal_seen(now); });
  }
  /// Any thread may call it.
  BfdEndpointState get_state() const { return {up_peers_, detection_time_, may_have_stale_peer_}; }
  int get_descriptor() const { return receiver_.get_descriptor(); }

 private:
  Peer* find_peer_by_discriminator(uint32_t discriminator) {
    for (auto& [address, peer] : peers_) {
      if (peer.session.get_local_discriminator() == discriminator) return &peer;
    }
    return nullptr;
  }

  /// Returns the peer at `source`, or else the only peer with its IP address.
  Peer* find_peer_by_address(const Endpoint& source) {
    if (const auto exact = peers_.find(source); exact != peers_.end()) return &exact->second;
    const auto first = peers_.lower_bound({source.address, 0});
    return std::distance(first, peers_.upper_bound({source.address, UINT16_MAX})) == 1 ? &first->second : nullptr;
  }

  bool may_recover() const { return !endpoint_.may_recover || endpoint_.may_recover(failure_time_); }
  bool is_held(const Peer& peer) const { return !peer.is_up && !may_recover(); }

  void hold_if_failed(Peer& peer) {
    if (!endpoint_.may_recover || !peer.is_up || peer.session.get_state() == bfd::State::kUp) return;
    failure_time_ = read_clock();
    peer.session.set_enabled(false, failure_time_);
  }

  void publish_state(Instant now) {
    BfdEndpointState state{.may_have_stale_peer = false};
    for (const auto& [address, peer] : peers_) {
      state.may_have_stale_peer |= peer.session.may_have_stale_peer(now);
      if (!peer.is_up) continue;
      if (peer.index < 64) state.up_peers |= uint64_t{1} << peer.index;
      state.detection_time = std::max(state.detection_time, peer.session.get_peer_detection_time());
    }
    up_peers_ = state.up_peers;
    detection_time_ = state.detection_time;
    may_have_stale_peer_ = state.may_have_stale_peer;
  }

  void report_change(Peer& peer) {
    const bool is_up = peer.session.get_state() == bfd::State::kUp;
    if (std::exchange(peer.is_up, is_up) == is_up) return;
    if (endpoint_.on_session_change) endpoint_.on_session_change(peer.index, is_up);
  }

  BfdEndpoint endpoint_;
  BfdReceiver receiver_;
  std::map<Endpoint, Peer> peers_;
  bfd::WithdrawalDeferral deferral_;
  /// Of any session: a router whose session was already down cannot notice a pause of this node.
  Instant failure_time_ = Instant::min();
  Instant due_time_ = Instant::max();  ///< When the next call of send_packets is due.
  std::atomic<uint64_t> up_peers_ = 0;
  std::atomic<Duration> detection_time_{};
  std::atomic<bool> may_have_stale_peer_ = true;
};

}  // namespace

class BfdTransport::Implementation {
 public:
  Implementation(std::vector<BfdEndpoint> endpoints, bfd::Timing timing) : wake_event_(eventfd(0, EFD_CLOEXEC)) {
    if (!wake_event_) throw_system_error("cannot create the BFD wake-up event");
    std::set<uint32_t> discriminators;
    for (BfdEndpoint& endpoint : endpoints) {
      endpoints_.emplace_back(std::move(endpoint), timing, discriminators);
      descriptors_.push_back({.fd = endpoints_.back().get_descriptor(), .events = POLLIN});
    }
    descriptors_.push_back({.fd = wake_event_.get(), .events = POLLIN});
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
  }

  void wake_thread() const { eventfd_write(wake_event_.get(), 1); }

  bool is_withdrawal_seen() const {
    const std::scoped_lock lock(mutex_);
    const Instant now = read_clock();
    return std::ranges::all_of(endpoints_, [now](const auto& endpoint) { return endpoint.is_withdrawal_seen(now); });
  }

  BfdEndpointState get_state(size_t endpoint_index) const { return endpoints_.at(endpoint_index).get_state(); }

 private:
  void run_loop(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "bfd");
    // Real-time priority keeps busy cores from delaying the thread. Without the privilege it keeps normal priority.
    if (!set_real_time_priority(RealTimePriority::kBfd)) set_real_time_priority(RealTimePriority::kPacket);

    const std::stop_callback wake_on_stop(stop_token, [this] { wake_thread(); });
    while (!stop_token.stop_requested()) wait_for_input(exchange_packets(false));
    exchange_packets(true);
  }

  Instant exchange_packets(bool is_stopping) {
    const std::scoped_lock lock(mutex_);
    Instant deadline = Instant::max();
    for (EndpointSessions& endpoint : endpoints_) {
      // Receiving comes first, so that a delay of this thread is not mistaken for the peer's silence.
      if (!is_stopping) endpoint.receive_packets();
      deadline = std::min(deadline, endpoint.send_packets(is_stopping));
    }
    return deadline;
  }

  void wait_for_input(Instant deadline) {
    const Instant now = read_clock();
    descriptors_.front() = timer_.start_timeout(std::max(deadline, now) - now);  // `deadline` may be Instant::min().
    if (poll(descriptors_.data(), descriptors_.size(), -1) > 0 && descriptors_.back().revents != 0) {
      eventfd_t wake_count = 0;
      eventfd_read(wake_event_.get(), &wake_count);
    }
  }

  FileDescriptor wake_event_;
  PollTimer timer_;
  std::vector<pollfd> descriptors_ = std::vector<pollfd>(1);  ///< The timer, the sockets, and the wake-up event.
  /// Held across the health callback and the transmission, so a query never sees one without the other.
  mutable std::mutex mutex_;
  std::deque<EndpointSessions> endpoints_;
  std::jthread thread_;
};

BfdTransport::BfdTransport(std::vector<BfdEndpoint> endpoints, bfd::Timing timing)
    : implementation_(std::make_unique<Implementation>(std::move(endpoints), timing)) {}

BfdTransport::~BfdTransport() = default;

void BfdTransport::notify_health_change() { implementation_->wake_thread(); }

bool BfdTransport::is_withdrawal_seen() const { return implementation_->is_withdrawal_seen(); }

BfdEndpointState BfdTransport::get_state(size_t endpoint_index) const {
  return implementation_->get_state(endpoint_index);
}

}  // namespace seawall

#include "node/bgp/speaker.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "node/bgp/bird_config.h"
#include "node/bgp/bird_process.h"
#include "node/bgp/relay.h"
#include "node/bgp/session_plan.h"

namespace seawall::bgp {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kRetryInterval{100};
/// A router may accept the connection and then stay silent, for which BIRD would wait four minutes.
constexpr std::chrono::seconds kOpenTimeout{5};
constexpr unsigned kFailureCountToWarn = 20;
constexpr milliseconds kRestartInterval{500};
/// Applies while a session is connected and not yet established.
constexpr milliseconds kStatusInterval{10};
/// BIRD listens on 127.179.NODE_ID.1, and the relays connect from the following addresses.
constexpr uint32_t kRelayNetwork = 0x7fb3'0000;

struct Session {
  BirdSession settings;  ///< Without routes.
  Endpoint router_address;
  Endpoint bfd_local_address;
  Endpoint bfd_router_address;
  std::vector<UnicastRoute> health_routes;  ///< Empty unless the session is tied to BFD.
  bool carries_routes = false;

  std::atomic<bool> is_established = false;
  std::atomic<bool> is_bfd_up = false;
  std::atomic<bool> has_bfd_fallen = false;  ///< The router has then ended the session, or is about to.
  std::optional<Relay> relay;
  Instant retry_time{};
  Instant open_deadline{};
  unsigned failure_count = 0;
};

std::vector<UnicastRoute> make_health_routes(const NodeConfig& node, uint32_t preference) {
  const Address& address = node.packet_address.address;
  std::vector<UnicastRoute> routes{
      {{address, static_cast<uint8_t>(address.is_ipv4() ? 32 : 128)}, {}, preference, {kHealth}}};
  if (node.ipv6_address) routes.push_back({{map_to_ipv6(address), 128}, node.ipv6_address, preference, {kHealth}});
  return routes;
}

/// BGP carries one route per prefix.
std::vector<UnicastRoute> merge_routes(const std::vector<UnicastRoute>& routes) {
  std::vector<UnicastRoute> merged;
  std::map<Prefix, size_t> indices;
  for (const UnicastRoute& route : routes) {
    const auto [position, is_new] = indices.emplace(route.prefix, merged.size());
    if (is_new)
      merged.push_back(route);
    else
      std::ranges::copy(route.communities, std::back_inserter(merged[position->second].communities));
  }
  return merged;
}

}  // namespace

class Speaker::Implementation {
 public:
  Implementation(const ClusterConfig& cluster, const NodeConfig& node)
      : listen_address_{Address::from_ipv4(kRelayNetwork | node.id << 8 | 1), node.peer_address.port} {
    if (!wake_event_) throw_system_error("cannot create the BGP wake-up event");
    for (const RouterConfig& router : cluster.routers) {
      for (const SessionPlan& plan : plan_sessions(node, router)) add_session(node, router, plan);
    }
    for (const NodeConfig& filter : cluster.nodes) {
      const Address& address = filter.packet_address.address;
      if (filter.role == Role::kFilter && filter.site == node.site && address.is_ipv4()) filter_address_ = address;
    }
    if (!sessions_.empty()) BirdProcess::require_program();
  }

  void start(std::function<void()> on_change) {
    on_change_ = std::move(on_change);
    if (!sessions_.empty()) thread_ = std::jthread([this](const std::stop_token& token) { supervise_bird(token); });
  }
  void stop() { thread_ = {}; }

  void set_routes(RouteSet routes) {
    validate_routes(routes);
    routes.unicast_routes = merge_routes(routes.unicast_routes);
    for (UnicastRoute& route : routes.unicast_routes) {
      if (route.next_hop || !filter_address_ || std::ranges::count(route.communities, kDiversion) == 0) continue;
      route.next_hop = route.prefix.address.is_ipv4() ? *filter_address_ : map_to_ipv6(*filter_address_);
    }
    const std::scoped_lock lock(mutex_);
    if (routes == routes_) return;
    routes_ = std::move(routes);
    request_configuration();
  }

  const std::deque<Session>& get_sessions() const { return sessions_; }

  Session* find_health_session(const Endpoint& local_address, const Endpoint& router_address) {
    for (Session& session : sessions_) {
      if (session.bfd_local_address == local_address && session.bfd_router_address == router_address) {
        return session.health_routes.empty() ? nullptr : &session;
      }
    }
    return nullptr;
  }

  void request_configuration() {
    is_config_stale_ = true;
    eventfd_write(wake_event_.get(), 1);
  }

 private:
  void add_session(const NodeConfig& node, const RouterConfig& router, const SessionPlan& plan) {
    Session& session = sessions_.emplace_back();
    session.settings = {.name = fmt::format("session_{}", sessions_.size()),
                        .local_address = plan.bfd_address.address,
                        .relay_address = Address::from_ipv4(listen_address_.address.to_ipv4() + sessions_.size()),
                        .local_asn = router.bgp.node_asn,
                        .router_asn = router.bgp.asn};
    session.router_address = router.bgp.address;
    session.bfd_local_address = plan.bfd_address;
    session.bfd_router_address = router.bfd_address;
    session.carries_routes = plan.carries_routes;
    if (plan.health_preference) session.health_routes = make_health_routes(node, *plan.health_preference);
  }

  void supervise_bird(const std::stop_token& stop_token) {
    configure_thread("bgp", ThreadPriority::kControl);
    const std::stop_callback wake_on_stop(stop_token, [this] { eventfd_write(wake_event_.get(), 1); });
    while (!stop_token.stop_requested()) {
      try {
        BirdProcess bird(build_config());
        while (!stop_token.stop_requested()) serve_sessions(bird);
      } catch (const std::runtime_error& error) {
        spdlog::warn("restarting the BGP speaker: {}", error.what());
      }
      for (Session& session : sessions_) close_session(session);
      if (!stop_token.stop_requested()) std::this_thread::sleep_for(kRestartInterval);
    }
  }

  std::string build_config() {
    std::vector<BirdSession> settings;
    const std::scoped_lock lock(mutex_);
    for (const Session& session : sessions_) {
      RouteSet& routes = settings.emplace_back(session.settings).routes;
      if (session.carries_routes) routes = routes_;
      if (session.is_established && session.is_bfd_up) {
        std::ranges::copy(session.health_routes, std::back_inserter(routes.unicast_routes));
      }
    }
    return format_bird_config(listen_address_, settings);
  }

  /// The configuration precedes the relays, so a session that has ended has no health route when it connects again.
  void serve_sessions(BirdProcess& bird) {
    if (is_config_stale_.exchange(false)) bird.apply_config(build_config());
    for (Session& session : sessions_) run_relay(session);
    const auto is_opening = [](const Session& session) {
      return session.relay && session.relay->is_connected() && !session.is_established;
    };
    if (std::ranges::any_of(sessions_, is_opening)) mark_established_sessions(bird.list_established_sessions());

    std::vector<pollfd> events{{wake_event_.get(), POLLIN}, {bird.get_output_descriptor(), POLLIN}};
    for (const Session& session : sessions_) {
      if (session.relay) std::ranges::copy(session.relay->list_events(), std::back_inserter(events));
    }
    poll(events.data(), events.size(),
         (std::ranges::any_of(sessions_, is_opening) ? kStatusInterval : kRetryInterval).count());
    if (eventfd_t count = 0; events[0].revents != 0) eventfd_read(wake_event_.get(), &count);
    if (events[1].revents != 0) bird.log_output();
  }

  void run_relay(Session& session) {
    const Instant now = read_clock();
    if (session.has_bfd_fallen.exchange(false)) close_session(session);
    try {
      // After a pause of the process, the BFD state is stale until it has been Down.
      if (!session.relay && now >= session.retry_time && !session.is_bfd_up) {
        session.relay.emplace(Relay::Connection{session.settings.local_address, session.router_address},
                              Relay::Connection{session.settings.relay_address, listen_address_}, now);
        session.open_deadline = now + kOpenTimeout;
      }
      if (!session.relay) return;
      if (!session.is_established && now >= session.open_deadline)
        throw Error("the session has not opened within {} s", kOpenTimeout.count());
      session.relay->transfer_bytes(now);
    } catch (const Error& error) {
      // A router ends the session whenever BFD goes down, and may refuse the next attempts.
      if (++session.failure_count == kFailureCountToWarn) {
        spdlog::warn("no BGP session from {} to {}: {}", to_string(session.settings.local_address),
                     to_string(session.router_address), error.what());
      }
      close_session(session);
    }
  }

  void mark_established_sessions(const std::set<std::string>& names) {
    for (Session& session : sessions_) {
      if (!session.relay || !session.relay->is_connected() || !names.contains(session.settings.name)) continue;
      if (session.is_established.exchange(true)) continue;
      spdlog::info("the BGP session from {} to {} is established", to_string(session.settings.local_address),
                   to_string(session.router_address));
      session.failure_count = 0;
      if (session.is_bfd_up) request_configuration();
      on_change_();
    }
  }

  void close_session(Session& session) {
    session.relay.reset();
    session.retry_time = read_clock() + kRetryInterval;
    if (!session.is_established.exchange(false)) return;
    request_configuration();
    on_change_();
  }

  const Endpoint listen_address_;
  std::optional<Address> filter_address_;
  std::deque<Session> sessions_;
  FileDescriptor wake_event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::function<void()> on_change_;
  std::atomic<bool> is_config_stale_ = false;
  std::mutex mutex_;
  RouteSet routes_;  ///< Guarded by mutex_.
  std::jthread thread_;
};

Speaker::Speaker(const ClusterConfig& cluster, const NodeConfig& node)
    : implementation_(std::make_unique<Implementation>(cluster, node)) {}

Speaker::~Speaker() = default;

void Speaker::start(std::function<void()> on_change) { implementation_->start(std::move(on_change)); }

void Speaker::stop() { implementation_->stop(); }

void Speaker::set_routes(RouteSet routes) { implementation_->set_routes(std::move(routes)); }

std::vector<SessionStatus> Speaker::list_sessions() const {
  std::vector<SessionStatus> statuses;
  for (const Session& session : implementation_->get_sessions()) {
    statuses.push_back(
        {session.router_address, session.settings.local_address, session.carries_routes, session.is_established});
  }
  return statuses;
}

bool Speaker::may_raise_bfd(const Endpoint& local_address, const Endpoint& router_address) const {
  const Session* session = implementation_->find_health_session(local_address, router_address);
  return session == nullptr || session->is_established;
}

void Speaker::set_bfd_state(const Endpoint& local_address, const Endpoint& router_address, bool is_up) {
  Session* session = implementation_->find_health_session(local_address, router_address);
  if (session == nullptr) return;
  if (!is_up) session->has_bfd_fallen = true;
  session->is_bfd_up = is_up;
  implementation_->request_configuration();
}

}  // namespace seawall::bgp

#include "io/peer/peer_handshake.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "io/asio_endpoint.h"
#include "io/peer/peer_backoff.h"

namespace seawall {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using boost::system::error_code;

/// A new attempt replaces the kernel's retransmission of the SYN after 1 s. No usable link has a longer round trip.
constexpr std::chrono::milliseconds kConnectTimeout{100};
constexpr std::chrono::milliseconds kPreambleTimeout{2000};
constexpr int kKeepaliveSeconds = 5;
/// Keeps the backlog in the process, where Environment::get_queued_bytes can pace its sender.
constexpr int kUnsentBytesMax = 512 << 10;

void set_tcp_option(asio::ip::tcp::socket& socket, int name, int value) {
  if (setsockopt(socket.native_handle(), IPPROTO_TCP, name, &value, sizeof(value)) != 0) {
    throw_system_error("cannot set TCP option {}", name);
  }
}

void configure_socket(asio::ip::tcp::socket& socket) {
  socket.non_blocking(true);
  socket.set_option(asio::ip::tcp::no_delay(true));
  socket.set_option(asio::socket_base::keep_alive(true));
  for (const auto& [name, value] : {std::pair{TCP_USER_TIMEOUT, static_cast<int>(kUnacknowledgedTimeout.count())},
                                    {TCP_KEEPIDLE, kKeepaliveSeconds},
                                    {TCP_KEEPINTVL, kKeepaliveSeconds},
                                    {TCP_NOTSENT_LOWAT, kUnsentBytesMax}}) {
    set_tcp_option(socket, name, value);
  }
}

/// Repeats `step`, which reads from the session, until it returns true.
asio::awaitable<void> repeat_step(PeerConnection& connection, std::function<bool()> step) {
  while (true) {
    if (!connection.is_open()) throw Error("the handshake timed out");
    std::exception_ptr failure;
    try {
      if (step()) co_return;
    } catch (const PeerRefusal&) {
      failure = std::current_exception();
    }
    co_await connection.send_output();  // After a failure, the alert that tells the peer why.
    if (failure) std::rethrow_exception(failure);
    co_await connection.get_socket().async_wait(asio::socket_base::wait_read, use_awaitable);
  }
}

bool is_closed_by_peer(asio::ip::tcp::socket& socket) {
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLRDHUP};
  return poll(&descriptor, 1, 0) > 0;
}

/// Runs the TLS handshake, and checks that both ends saw the same `preamble`.
asio::awaitable<void> authenticate(PeerConnection& connection, PeerPreamble preamble) {
  PeerSession& session = connection.get_session();
  co_await repeat_step(connection, [&session] { return session.continue_handshake(); });
  session.write({reinterpret_cast<const uint8_t*>(&preamble), sizeof(preamble)});
  co_await connection.send_output();
  PeerPreamble echo;
  std::span<uint8_t> unread_part(reinterpret_cast<uint8_t*>(&echo), sizeof(echo));
  co_await repeat_step(connection, [&] { return session.read(unread_part); });
  if (echo != preamble) throw PeerRefusal("the preamble was altered in transit");
  connection.cancel_timeout();
}

}  // namespace

asio::awaitable<void> PeerConnection::connect(Endpoint address) {
  close_after(kConnectTimeout);
  co_await socket_.async_connect(to_tcp_endpoint(address), use_awaitable);
  configure_socket(socket_);
}

void PeerConnection::start_session(SSL_CTX* context, const RotatingKey& key, PeerSession::Side side) {
  session_ = std::make_unique<PeerSession>(context, key, socket_.native_handle(), side);
}

asio::awaitable<void> PeerConnection::send_output() {
  Bytes& output = session_->get_output();
  if (output.empty()) co_return;
  co_await asio::async_write(socket_, asio::buffer(output), use_awaitable);
  output.clear();
}

bool PeerConnection::try_send_output() {
  Bytes& output = session_->get_output();
  const ssize_t size = ::send(socket_.native_handle(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size > 0) output.erase(output.begin(), output.begin() + size);
  return output.empty();
}

PeerReceiver::Connection PeerConnection::release() { return {FileDescriptor(socket_.release()), std::move(session_)}; }

void PeerConnection::close() {
  error_code ignored;
  std::ignore = socket_.close(ignored);
}

void PeerConnection::close_after(std::chrono::milliseconds timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait([weak = weak_from_this(), expiry = timer_.expiry()](const error_code& error) {
    // A wait that has already completed cannot be cancelled, so `error` alone does not show a cancellation.
    const auto connection = weak.lock();
    if (connection && !error && connection->timer_.expiry() == expiry) connection->close();
  });
}

PeerHandshake::PeerHandshake(const PeerOptions& options) : options_(options), tls_context_(asio::ssl::context::tlsv13) {
  PeerSession::configure_context(tls_context_.native_handle());
}

asio::awaitable<void> PeerHandshake::wait_for_start(PeerConnection& connection, replication::Channel channel) {
  std::deque<asio::steady_timer*>& queue = start_queues_.at(static_cast<size_t>(channel));
  asio::steady_timer signal(connection.get_socket().get_executor(), asio::steady_timer::time_point::max());
  queue.push_back(&signal);
  if (queue.size() == 1) {
    co_await asio::post(signal.get_executor(), use_awaitable);
  } else {
    error_code cancellation;
    co_await signal.async_wait(asio::redirect_error(use_awaitable, cancellation));
  }
  queue.pop_front();
  if (!queue.empty()) queue.front()->cancel();
  if (!connection.is_open()) throw Error("the handshake timed out");
}

asio::awaitable<void> PeerHandshake::initiate(PeerConnection& connection, NodeId target, replication::Channel channel,
                                              std::chrono::milliseconds timeout) {
  const bool is_soft_state = channel == replication::Channel::kSoftState;
  const PeerPreamble preamble{.channel = is_soft_state ? replication::Channel::kBulk : channel,
                              .source = options_.id,
                              .target = target,
                              .cluster_id = options_.cluster_id,
                              .source_address = options_.address.address,
                              .source_port = options_.address.port,
                              .is_soft_state = is_soft_state ? 1U : 0U};
  connection.close_after(timeout);
  co_await asio::async_write(connection.get_socket(), asio::buffer(&preamble, sizeof(preamble)), use_awaitable);
  co_await wait_for_start(connection, channel);
  connection.start_session(tls_context_.native_handle(), options_.key, PeerSession::Side::kClient);
  co_await authenticate(connection, preamble);
}

asio::awaitable<PeerPreamble> PeerHandshake::read_preamble(PeerConnection& connection) const {
  PeerPreamble preamble;
  connection.close_after(kPreambleTimeout);
  co_await asio::async_read(connection.get_socket(), asio::buffer(&preamble, sizeof(preamble)), use_awaitable);
  if (preamble.magic != PeerPreamble::kMagic) throw PeerRefusal("the peer is not a Seawall node");
  if (preamble.format_version != PeerPreamble::kFormatVersion) {
    throw PeerRefusal("the peer uses link format {}, and this build supports {}", preamble.format_version,
                      PeerPreamble::kFormatVersion);
  }
  if (preamble.cluster_id != options_.cluster_id) {
    throw PeerRefusal("the peer belongs to another cluster; compare the cluster.toml files");
  }
  if (preamble.target != options_.id || preamble.source == options_.id || preamble.source >= kNodeCountMax ||
      preamble.channel > replication::Channel::kBulk) {
    throw PeerRefusal("node id {} expects node id {} here, but this is {}; compare the cluster.toml files",
                      preamble.source, preamble.target, options_.id);
  }
  co_return preamble;
}

asio::awaitable<void> PeerHandshake::accept(PeerConnection& connection, PeerPreamble preamble) {
  // After a pause, the key exchanges of all attempts that have timed out would delay the current ones.
  if (is_closed_by_peer(connection.get_socket())) throw Error("the peer has abandoned the handshake");
  configure_socket(connection.get_socket());
  connection.close_after(PeerBackoff::kHandshakeTimeoutMax);
  co_await wait_for_start(connection, preamble.get_channel());
  connection.start_session(tls_context_.native_handle(), options_.key, PeerSession::Side::kServer);
  co_await authenticate(connection, preamble);
}

}  // namespace seawall

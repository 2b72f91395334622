#pragma once

#include <array>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>

#include "io/peer/peer_receiver.h"
#include "io/peer/response_monitor.h"

namespace seawall {

/// One TLS connection between two nodes.
class PeerConnection : public std::enable_shared_from_this<PeerConnection> {
 public:
  explicit PeerConnection(boost::asio::ip::tcp::socket socket)
      : socket_(std::move(socket)), timer_(socket_.get_executor()) {}

  boost::asio::ip::tcp::socket& get_socket() { return socket_; }
  bool is_open() const { return socket_.is_open(); }
  boost::asio::awaitable<void> connect(Endpoint address);
  void start_session(SSL_CTX* context, const RotatingKey& key, PeerSession::Side side);
  PeerSession& get_session() { return *session_; }
  /// Sends and clears the session's output.
  boost::asio::awaitable<void> send_output();
  /// Sends what the socket accepts without blocking, outside the event loop. Returns true if no output remains.
  bool try_send_output();
  bool detect_unresponsive_peer(Instant now, bool has_deadline) {
    return monitor_.detect_unresponsive_peer(socket_.native_handle(), now, has_deadline);
  }
  /// Takes the socket and the session out of this event loop.
  PeerReceiver::Connection release();
  /// Makes the pending operations fail.
  void close();
  void close_after(std::chrono::milliseconds timeout);
  void cancel_timeout() { timer_.expires_at(boost::asio::steady_timer::time_point::max()); }

 private:
  boost::asio::ip::tcp::socket socket_;
  std::unique_ptr<PeerSession> session_;
  boost::asio::steady_timer timer_;
  ResponseMonitor monitor_;
};

/// The first bytes of a connection, in plain text. They select the channel's thread before TLS starts and explain a
/// refusal. Nothing in them is trusted until the same bytes have arrived again inside TLS.
struct PeerPreamble {
  static constexpr std::array<char, 4> kMagic{'S', 'W', 'P', 'L'};
  static constexpr uint8_t kFormatVersion = 1;

  std::array<char, 4> magic = kMagic;
  uint8_t format_version = kFormatVersion;
  replication::Channel channel = replication::Channel::kLive;
  NodeId source = 0;
  NodeId target = 0;
  uint64_t cluster_id = 0;
  /// The source's own peer address, which tells a replaced machine from its replacement.
  Address source_address;
  uint32_t source_port = 0;
  /// 1 turns the bulk channel into Channel::kSoftState.
  uint32_t is_soft_state = 0;

  replication::Channel get_channel() const { return is_soft_state != 0 ? replication::Channel::kSoftState : channel; }

  bool operator==(const PeerPreamble&) const = default;
};

/// Authenticates both ends of a connection. The pre-shared key needs no certificate, and so no wall clock.
class PeerHandshake {
 public:
  explicit PeerHandshake(const PeerOptions& options);

  // The coroutines throw PeerRefusal, or another exception if the connection fails or times out.

  boost::asio::awaitable<void> initiate(PeerConnection& connection, NodeId target, replication::Channel channel,
                                        std::chrono::milliseconds timeout);
  boost::asio::awaitable<PeerPreamble> read_preamble(PeerConnection& connection) const;
  boost::asio::awaitable<void> accept(PeerConnection& connection, PeerPreamble preamble);

 private:
  /// Starts one key exchange per iteration of the event loop of `channel`. If all started together, as after a pause,
  /// none would finish before the others, and the time until the first link would grow with the number of peers.
  boost::asio::awaitable<void> wait_for_start(PeerConnection& connection, replication::Channel channel);

  PeerOptions options_;
  boost::asio::ssl::context tls_context_;
  /// The signals of the calls of wait_for_start. Only a channel's own thread uses its queue.
  std::array<std::deque<boost::asio::steady_timer*>, 3> start_queues_;
};

}  // namespace seawall

#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "io/peer/peer_backoff.h"
#include "io/peer/peer_handshake.h"

namespace seawall {

/// The outgoing connection to one node on one channel: connects on demand, and writes queued messages in order.
class PeerSender {
 public:
  /// `on_failure` is called when an attempt to connect fails or the connection ends.
  PeerSender(const boost::asio::any_io_executor& executor, PeerHandshake& handshake, NodeId target,
             replication::Channel channel, std::function<void()> on_failure);

  // ---- Any thread ----

  /// Drops `message` if the backlog is at its limit. One of the next two methods must follow.
  void queue_message(replication::SharedBytes message);
  /// Makes the executor's thread write the queue.
  void post_write();
  /// Writes the queue on the calling thread, without blocking, if the connection is idle. Posts whatever remains.
  void write_directly();
  /// Relaxed ordering: the value only paces the caller.
  size_t get_queued_bytes() const { return queued_bytes_.load(std::memory_order_relaxed); }

  // ---- The executor's thread ----

  const std::vector<Endpoint>& get_addresses() const { return addresses_; }
  /// The target is at one of `addresses`, which is not empty. Each failed attempt to connect selects the next.
  void set_addresses(std::vector<Endpoint> addresses);
  void select_address(const Endpoint& address);
  /// The target has just connected to this node, so it is up: ends the wait between two attempts.
  void skip_retry_delay() { retry_timer_.cancel(); }

 private:
  boost::asio::awaitable<void> run_connection();
  boost::asio::awaitable<void> write_messages(PeerConnection& connection);
  /// Removes the messages for one write from the queue. The caller holds mutex_.
  std::vector<replication::SharedBytes> take_messages();
  /// Returns true if nothing remains to be written.
  bool try_write_queue();
  bool must_reconnect();  ///< The caller holds mutex_.
  void end_idle_state();
  void finish_write();
  void drop_queue();
  void read_receiver_proofs();
  void close_connection();
  void start_if_needed();

  boost::asio::any_io_executor executor_;
  PeerHandshake& handshake_;
  NodeId target_;
  replication::Channel channel_;
  std::function<void()> on_failure_;
  std::vector<Endpoint> addresses_;
  std::optional<Endpoint> address_;
  std::shared_ptr<PeerConnection> connection_;  ///< Not null while run_connection is running.
  std::mutex mutex_;  ///< Guards the next two members. The executor's thread neither encrypts nor writes under it.
  std::deque<replication::SharedBytes> queue_;
  /// While it is set, the holder of mutex_ owns the session, the socket's sending side and writing_bytes_.
  bool is_idle_ = false;
  /// Limits post_write to one pending handler, so that the replies to a backlog of polls delay no handshake.
  std::atomic<bool> is_write_posted_ = false;
  std::atomic<size_t> queued_bytes_ = 0;
  size_t writing_bytes_ = 0;                  ///< The part of queued_bytes_ that has left queue_.
  boost::asio::steady_timer message_signal_;  ///< Never expires; cancelled to wake write_messages.
  boost::asio::steady_timer retry_timer_;
  PeerBackoff backoff_;
  bool has_logged_refusal_ = false;
  SecretKey receiver_proof_{};
};

}  // namespace seawall

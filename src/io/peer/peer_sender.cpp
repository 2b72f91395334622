#include "io/peer/peer_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "io/clock.h"
#include "replication/model/messages.h"

namespace seawall {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kQueuedBytesMax = size_t{64} << 20;
constexpr size_t kWriteSize = size_t{256} << 10;

void encrypt_messages(const std::vector<replication::SharedBytes>& messages, replication::Channel channel,
                      PeerSession& session) {
  const uint8_t wire_version = session.get_wire_version();
  for (const replication::SharedBytes& message : messages) {
    // Soft state has an encoding of its own, whose unknown types are ignored.
    if (wire_version == replication::kWireFormatVersion || channel == replication::Channel::kSoftState) {
      session.write_message(*message);
    } else if (const replication::SharedBytes downgraded = replication::downgrade_message(message, wire_version)) {
      session.write_message(*downgraded);
    }
  }
  session.flush_messages();
}

}  // namespace

PeerSender::PeerSender(const asio::any_io_executor& executor, PeerHandshake& handshake, NodeId target,
                       replication::Channel channel, std::function<void()> on_failure)
    : executor_(executor),
      handshake_(handshake),
      target_(target),
      channel_(channel),
      on_failure_(std::move(on_failure)),
      message_signal_(executor, asio::steady_timer::time_point::max()),
      retry_timer_(executor) {}

void PeerSender::queue_message(replication::SharedBytes message) {
  SEAWALL_ASSERT(message->size() <= replication::kMessageSizeMax);
  if (get_queued_bytes() > kQueuedBytesMax) return;
  queued_bytes_.fetch_add(message->size(), std::memory_order_relaxed);
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(message));
}

void PeerSender::post_write() {
  end_idle_state();
  if (is_write_posted_.exchange(true)) return;
  asio::post(executor_, [this] {
    is_write_posted_ = false;
    if (std::unique_lock lock(mutex_); connection_ && must_reconnect()) {
      lock.unlock();
      close_connection();
    }
    message_signal_.cancel();
    start_if_needed();
  });
}

void PeerSender::write_directly() {
  if (!try_write_queue()) post_write();
}

bool PeerSender::try_write_queue() {
  const std::scoped_lock lock(mutex_);
  if (queue_.empty()) return true;
  if (!is_idle_ || connection_->get_session().is_receiver_proof_overdue() || must_reconnect()) return false;
  encrypt_messages(take_messages(), channel_, connection_->get_session());
  // The executor's thread repeats a failed write, and handles the error.
  is_idle_ = connection_->try_send_output();
  if (is_idle_) finish_write();
  return is_idle_ && queue_.empty();
}

/// TCP's exponential back-off must not prolong a partition that has ended. Only the bulk channel has no deadline.
bool PeerSender::must_reconnect() {
  return connection_->detect_unresponsive_peer(read_clock(), channel_ != replication::Channel::kBulk);
}

void PeerSender::end_idle_state() {
  const std::scoped_lock lock(mutex_);
  is_idle_ = false;
}

void PeerSender::set_addresses(std::vector<Endpoint> addresses) {
  addresses_ = std::move(addresses);
  if (!address_ || std::ranges::count(addresses_, *address_) == 0) select_address(addresses_.front());
}

void PeerSender::select_address(const Endpoint& address) {
  if (std::exchange(address_, address) != address && connection_) close_connection();
}

void PeerSender::start_if_needed() {
  if (const std::scoped_lock lock(mutex_); connection_ || queue_.empty()) return;
  connection_ = std::make_shared<PeerConnection>(asio::ip::tcp::socket(executor_));
  asio::co_spawn(executor_, run_connection(), asio::detached);
}

asio::awaitable<void> PeerSender::run_connection() {
  std::optional<Instant> handshake_start;
  std::optional<Endpoint> failed_address = address_;
  bool is_refused = false;
  try {
    if (address_) {
      co_await connection_->connect(*address_);
      handshake_start = read_clock();
      co_await handshake_.initiate(*connection_, target_, channel_, backoff_.get_handshake_timeout());
      handshake_start.reset();
      failed_address.reset();
      has_logged_refusal_ = false;
      read_receiver_proofs();
      co_await write_messages(*connection_);
    }
  } catch (const PeerRefusal& refusal) {
    is_refused = true;
    if (!std::exchange(has_logged_refusal_, true))
      spdlog::warn("cannot talk to node id {}: {}", target_, refusal.what());
  } catch (const std::exception& error) {
    spdlog::debug("the connection to node id {} failed: {}", target_, error.what());
  }
  close_connection();
  drop_queue();
  on_failure_();
  if (failed_address && failed_address == address_ && addresses_.size() > 1) {
    const auto index = static_cast<size_t>(std::ranges::find(addresses_, *failed_address) - addresses_.begin());
    address_ = addresses_[(index + 1) % addresses_.size()];
  }
  backoff_.record_attempt(is_refused, handshake_start ? read_clock() - *handshake_start : Duration::zero());
  retry_timer_.expires_after(backoff_.draw_retry_delay());
  error_code cancellation;
  co_await retry_timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  connection_.reset();
  start_if_needed();
}

asio::awaitable<void> PeerSender::write_messages(PeerConnection& connection) {
  error_code error;
  while (connection.is_open()) {
    if (connection.get_session().is_receiver_proof_overdue()) throw Error("the peer has not proved the new key");
    std::unique_lock lock(mutex_);
    const std::vector<replication::SharedBytes> messages = take_messages();
    const bool is_idle = is_idle_ = messages.empty() && connection.get_session().get_output().empty();
    lock.unlock();
    if (is_idle) {
      co_await message_signal_.async_wait(asio::redirect_error(asio::use_awaitable, error));
      continue;
    }
    encrypt_messages(messages, channel_, connection.get_session());
    co_await connection.send_output();
    finish_write();
  }
}

std::vector<replication::SharedBytes> PeerSender::take_messages() {
  std::vector<replication::SharedBytes> messages;
  for (; !queue_.empty() && writing_bytes_ < kWriteSize; queue_.pop_front()) {
    writing_bytes_ += queue_.front()->size();
    messages.push_back(std::move(queue_.front()));
  }
  return messages;
}

void PeerSender::finish_write() {
  queued_bytes_.fetch_sub(std::exchange(writing_bytes_, 0), std::memory_order_relaxed);
}

void PeerSender::drop_queue() {
  finish_write();
  std::unique_lock lock(mutex_);
  const std::deque<replication::SharedBytes> messages = std::exchange(queue_, {});
  lock.unlock();
  for (const auto& message : messages) queued_bytes_.fetch_sub(message->size(), std::memory_order_relaxed);
}

/// The receiver writes nothing else. A failed read means that it has closed the connection or died.
void PeerSender::read_receiver_proofs() {
  const std::function handle_read = [this, connection = connection_](const error_code& error, size_t /*size*/) {
    if (connection != connection_) return;
    if (error) return close_connection();
    connection->get_session().verify_receiver_proof(receiver_proof_);
    read_receiver_proofs();
  };
  asio::async_read(connection_->get_socket(), asio::buffer(receiver_proof_), handle_read);
}

void PeerSender::close_connection() {
  end_idle_state();
  connection_->close();
  message_signal_.cancel();
}

}  // namespace seawall

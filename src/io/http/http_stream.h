#pragma once

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <chrono>
#include <optional>

namespace seawall {

/// A TCP socket whose blocking calls fail at a deadline, which Asio's own do not.
class DeadlineSocket : public boost::asio::ip::tcp::socket {
 public:
  using ErrorCode = boost::system::error_code;

  explicit DeadlineSocket(boost::asio::ip::tcp::socket socket) : boost::asio::ip::tcp::socket(std::move(socket)) {
    non_blocking(true);
    set_option(boost::asio::ip::tcp::no_delay(true));
  }

  /// Sets the deadline of all following calls to `timeout` from now.
  void set_timeout(std::chrono::milliseconds timeout) { deadline_ = std::chrono::steady_clock::now() + timeout; }

  template <typename Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    return retry_until_deadline(POLLIN, error, [&] { return receive(buffers, 0, error); });
  }
  template <typename Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    return retry_until_deadline(POLLOUT, error, [&] { return send(buffers, 0, error); });
  }

  /// Returns whether the next byte begins a TLS handshake, without consuming it.
  bool peek_tls_handshake() {
    constexpr uint8_t kHandshakeContentType = 22;
    uint8_t byte = 0;
    ErrorCode error;
    retry_until_deadline(POLLIN, error, [&] { return receive(boost::asio::buffer(&byte, 1), message_peek, error); });
    return byte == kHandshakeContentType;
  }

 private:
  template <typename Operation>
  size_t retry_until_deadline(int16_t events, ErrorCode& error, const Operation& operation) {
    while (true) {
      const size_t size = operation();
      if (error != boost::asio::error::would_block) return size;
      const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - std::chrono::steady_clock::now());
      if (remaining.count() <= 0) {
        error = boost::asio::error::timed_out;
        return 0;
      }
      pollfd descriptor{.fd = native_handle(), .events = events};
      poll(&descriptor, 1, static_cast<int>(remaining.count()));
    }
  }

  std::chrono::steady_clock::time_point deadline_;
};

/// A server's blocking stream for Beast, with or without TLS.
class HttpStream {
 public:
  using ErrorCode = boost::system::error_code;

  explicit HttpStream(boost::asio::ip::tcp::socket socket) : socket_(std::move(socket)) {}

  DeadlineSocket& get_socket() { return socket_; }
  void accept_tls(boost::asio::ssl::context& context) {
    tls_.emplace(socket_, context).handshake(boost::asio::ssl::stream_base::server);
  }

  template <typename Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    return tls_ ? tls_->read_some(buffers, error) : socket_.read_some(buffers, error);
  }
  template <typename Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    return tls_ ? tls_->write_some(buffers, error) : socket_.write_some(buffers, error);
  }
  // Beast's stream concept requires the throwing forms, but only calls the ones above.
  template <typename Buffers>
  size_t read_some(const Buffers& buffers);
  template <typename Buffers>
  size_t write_some(const Buffers& buffers);

 private:
  DeadlineSocket socket_;
  std::optional<boost::asio::ssl::stream<DeadlineSocket&>> tls_;
};

}  // namespace seawall

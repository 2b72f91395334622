#include "lab/agent/relay_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "io/clock.h"

namespace seawall::lab {
namespace {

/// Of the unsent data, and of one message.
constexpr size_t kBufferSizeMax = size_t{16} << 20;

}  // namespace

RelayConnection::RelayConnection(FileDescriptor socket) : socket_(std::move(socket)), receive_time_(read_clock()) {
  const int is_enabled = 1;
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  if (setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled)) != 0 ||
      setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close)) != 0) {
    throw_system_error("cannot configure a TCP socket");
  }
}

void RelayConnection::send_messages() {
  if (output_.empty()) return;
  const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) throw_system_error("cannot send");
  output_.erase(output_.begin(), output_.begin() + std::max<ssize_t>(size, 0));
  if (output_.size() > kBufferSizeMax) throw Error("the link is too slow for the scenario's traffic");
}

void RelayConnection::receive_messages(const std::function<void(RelayMessage, ByteReader&)>& handle) {
  const Instant now = read_clock();
  if (now > receive_time_ + kRelayTimeout)
    throw Error("no message for {} ms", kRelayTimeout / std::chrono::milliseconds(1));
  std::array<uint8_t, 1 << 18> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): recv fills it.
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size == 0) throw Error("the connection was closed");
  if (size < 0 && errno == EAGAIN) return;
  if (size < 0) throw_system_error("cannot receive");
  receive_time_ = now;
  input_.insert(input_.end(), buffer.begin(), buffer.begin() + size);
  ByteView remainder = input_;
  while (remainder.size() >= sizeof(uint32_t)) {
    ByteReader reader(remainder);
    const size_t message_size = reader.read<uint32_t>();
    if (message_size > kBufferSizeMax) throw DecodeError("a message has {} bytes", message_size);
    if (message_size > reader.get_remaining_size()) break;
    ByteReader message(reader.read_raw(message_size));
    handle(message.read_enum(RelayMessage::kSession), message);
    message.require_end();
    remainder = remainder.last(reader.get_remaining_size());
  }
  input_.erase(input_.begin(), input_.end() - std::ssize(remainder));
}

}  // namespace seawall::lab

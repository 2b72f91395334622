#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "lab/agent/relay_protocol.h"

namespace seawall::lab {

/// One end of the TCP connection between the lab and an agent. It never blocks, and is not thread-safe. Destroying it
/// discards what the peer has not yet received.
class RelayConnection {
 public:
  /// `socket` may still be connecting.
  explicit RelayConnection(FileDescriptor socket);

  /// Queues a message whose content `write` produces.
  template <typename Write>
  void add_message(RelayMessage kind, const Write& write) {
    ByteWriter writer(output_);
    const size_t offset = output_.size();
    writer.write(uint32_t{0});
    writer.write(kind);
    write(writer);
    const auto size = static_cast<uint32_t>(output_.size() - offset - sizeof(uint32_t));
    std::memcpy(&output_[offset], &size, sizeof(size));
  }

  // These throw an Error when the connection has failed.

  void send_messages();
  /// Passes each message that has arrived to `handle`. Silence for kRelayTimeout is a failure, and so is a pause of the
  /// caller, after which the messages would be stale.
  void receive_messages(const std::function<void(RelayMessage, ByteReader&)>& handle);

  int get_descriptor() const { return socket_.get(); }

  DatagramPacker output_packer;
  DatagramPacker input_packer;

 private:
  FileDescriptor socket_;
  Bytes output_;
  Bytes input_;
  Instant receive_time_;
};

}  // namespace seawall::lab

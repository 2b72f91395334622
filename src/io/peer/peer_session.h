#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"
#include "config/rotating_key.h"

namespace seawall {

/// The peer is reachable, but is not the expected node of this cluster.
class PeerRefusal : public Error {
 public:
  using Error::Error;
};

/// The TLS state and the message framing of one connection. No call blocks, and the object belongs to no event loop,
/// so that another thread can take it over. It reads from the socket itself; its owner sends what it writes.
///
/// A connection outlives a key rotation: before its next message, the sender proves that it has the new key. The
/// receiver accepts messages only while it accepts the key that was proved last. It answers with a proof of its own,
/// outside TLS, so that the sender can verify it while another thread writes.
class PeerSession {
 public:
  enum class Side : uint8_t { kClient, kServer };

  /// Makes the sessions of `context` authenticate with their pre-shared key.
  static void configure_context(SSL_CTX* context);

  /// `socket` must be non-blocking and outlive every call that reads.
  PeerSession(SSL_CTX* context, RotatingKey key, int socket, Side side);
  PeerSession(const PeerSession&) = delete;
  PeerSession& operator=(const PeerSession&) = delete;

  // The calls that read throw a PeerRefusal on invalid input, and another Error when the connection ends.

  /// Returns false if it needs more input. Throws a PeerRefusal unless the peer has the pre-shared key and a
  /// common wire version.
  bool continue_handshake();
  /// Fills the front of `buffer` and removes that part from it. Returns false if the rest has not arrived.
  bool read(std::span<uint8_t>& buffer);
  /// Returns the next message once all of it has arrived.
  std::optional<Bytes> read_message();

  /// After the handshake: returns the highest wire version that both sides read. The negotiation is TLS ALPN (RFC
  /// 7301).
  uint8_t get_wire_version() const;

  void write(ByteView plaintext);
  /// Small messages share a TLS record, so they reach the output only with flush_messages.
  void write_message(ByteView message);
  void flush_messages();
  /// The bytes for the socket. The owner clears them once they are sent.
  Bytes& get_output() { return output_; }

  /// Takes the receiver's answer to a key proof. It may run concurrently with the calls that write.
  void verify_receiver_proof(const SecretKey& proof);
  /// Returns true if the receiver has not proved the sender's key in time. It must then get no further message.
  bool is_receiver_proof_overdue() const;

 private:
  /// Every message is preceded by its size.
  using FrameHeader = uint32_t;
  /// In place of a size: the frame is the result of compute_key_proof.
  static constexpr FrameHeader kKeyProofHeader = UINT32_MAX;

  /// Copies the accepted key that has `identity`, or else the current key, to `output`. Returns its size, or 0.
  unsigned select_key(std::string_view identity, std::span<uint8_t> output);
  /// Returns a MAC under `key` that is valid only from `prover` on this connection.
  SecretKey compute_key_proof(const SecretKey& key, Side prover) const;
  void verify_key_proof(ByteView proof);
  std::optional<Bytes> read_frame();

  /// Returns if `result` only asks for more input.
  void check_result(int result) const;

  RotatingKey key_;
  SecretKey proven_key_{};
  std::array<uint8_t, 2 * sizeof(SecretKey)> binding_{};  ///< From the TLS exporter: one half for each Side.
  std::atomic<Instant> receiver_proof_deadline_ = Instant::max();
  Bytes output_;
  Bytes unflushed_frames_;
  FrameHeader header_ = 0;
  std::optional<Bytes> message_;  ///< Has a value from the arrival of its header.
  std::span<uint8_t> unread_part_{reinterpret_cast<uint8_t*>(&header_), sizeof(header_)};
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
};

}  // namespace seawall

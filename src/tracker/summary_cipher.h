#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "config/secrets.h"
#include "tracker/replay_guard.h"
#include "tracker/summary_barrier.h"
#include "tracker/summary_router.h"

namespace seawall::tracker {

/// Authenticates and encrypts blocks of summaries with AES-256-GCM: a forged summary would make a session, and a
/// readable one would reveal a server's token. One thread uses an instance.
///
/// A datagram is: format version (1 byte), Kind (1), nonce (12), the encrypted body, tag (16).
/// The nonce is a sequence number (4) and the sender's id (8); its first 8 bytes are the datagram's number.
/// The body is a block of summaries, a link trailer and a trailer.
/// - The link trailer is: zero (1), acknowledged numbers (8 each), a hash of the source (4), their count (1), version
///   (1). A receiver of wire version 2 takes it for padding, and such a sender omits it.
/// - The trailer is: zero (1), trailer version (1), the sender's tick (4), a hash of the destination (4).
class SummaryCipher {
 public:
  static constexpr uint8_t kFormatVersion = 1;
  static constexpr size_t kNonceSize = 12;
  static constexpr size_t kHeaderSize = 2 + kNonceSize;
  static constexpr size_t kTagSize = 16;
  static constexpr uint8_t kTrailerVersion = 1;
  static constexpr size_t kTrailerSize = 10;
  static constexpr uint8_t kLinkTrailerVersion = 1;
  static constexpr size_t kLinkTrailerSizeMin = 7;
  static constexpr size_t kAcknowledgementCountMax = SummaryRouter::kBlockSize / sizeof(uint64_t);

  /// What an opened datagram says about its delivery.
  struct Envelope {
    uint64_t number = 0;
    std::optional<uint32_t> source_hash;  ///< Absent without a link trailer.
    std::vector<uint64_t> acknowledged_numbers;
    std::optional<BarrierMessage> barrier_message;
  };

  static uint32_t hash_endpoint(const Endpoint& endpoint);

  /// `local_endpoint` is this worker's own summary address.
  SummaryCipher(RotatingKey key, const Endpoint& local_endpoint);

  /// Returns one datagram for each SummaryRouter::kBlockSize bytes of `blocks`, and one for an empty `blocks`. They
  /// have consecutive numbers and are valid until the next call. See FlowEvidence::add_summary for `is_late`.
  std::span<const ByteView> seal_blocks(ByteView blocks, const Endpoint& destination, bool is_late, Tick tick);
  /// Returns a datagram that acknowledges at most kAcknowledgementCountMax `numbers`, valid until the next call.
  std::span<const ByteView> seal_acknowledgements(std::span<const uint64_t> numbers, const Endpoint& destination,
                                                  Tick tick);
  /// Returns a datagram that holds `message`, valid until the next call.
  std::span<const ByteView> seal_barrier_message(BarrierMessage message, const Endpoint& destination, Tick tick);
  /// Returns the number of the last sealed datagram.
  uint64_t get_last_number() const { return nonce_[0]; }

  enum class OpenResult : uint8_t {
    kRejected,  ///< Another format version, another key, or an altered datagram.
    kReplayed,  ///< Received before, sealed too long ago, or sealed for another worker.
    kTimely,
    kLate,
  };

  /// See ReplayGuard::set_start_tick.
  void set_start_tick(Tick tick) { replay_guard_.set_start_tick(tick); }

  /// Appends the summaries of `datagram`, unless it is rejected or replayed.
  OpenResult open_datagram(ByteView datagram, Tick tick, std::vector<FlowSummary>& summaries);
  /// Returns that of the last datagram, if it was kTimely or kLate.
  const Envelope& get_envelope() const { return envelope_; }

 private:
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

  /// A barrier message has no summaries, and its round number takes the position of one acknowledged number. A receiver
  /// of wire version 2 takes every kind but the first for kLate.
  enum class Kind : uint8_t { kTimely, kLate, kBarrierRequest, kBarrierReply };

  static Context create_context(const SecretKey& key, bool encrypts);
  /// Creates the contexts again if the keys have been rotated.
  void update_contexts();
  void begin_sealing(size_t datagram_count);
  void seal_datagram(ByteView block, std::span<const uint64_t> numbers, const Endpoint& destination, Kind kind,
                     Tick tick);
  /// `padding` is what follows the summaries of the authenticated `datagram`.
  OpenResult check_freshness(ByteView datagram, ByteView padding, Tick tick);
  void read_envelope(ByteView datagram, ByteView padding);

  uint32_t local_endpoint_hash_;
  ReplayGuard replay_guard_;
  RotatingKey key_;
  const AcceptedKeys* context_keys_ = nullptr;
  Context encryption_{nullptr, nullptr};
  Context decryption_{nullptr, nullptr};
  Context alternate_decryption_{nullptr, nullptr};  ///< Null except during a rotation.
  Envelope envelope_;
  Bytes sealed_bytes_;
  std::vector<ByteView> sealed_datagrams_;
  /// Starts at a random value and counts, so that workers and restarts that share the key do not repeat a nonce.
  std::array<uint64_t, 2> nonce_{};
};

}  // namespace seawall::tracker

#include "tracker/summary_cipher.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>

namespace seawall::tracker {
namespace {

/// Processes `size` bytes under the nonce and with the authenticated `header`. `tag` is written when encrypting and
/// checked when decrypting.
bool run_cipher(EVP_CIPHER_CTX* context, const uint8_t* header, const uint8_t* input, uint8_t* output, size_t size,
                uint8_t* tag) {
  const bool encrypts = EVP_CIPHER_CTX_is_encrypting(context) == 1;
  int length = 0;
  return EVP_CipherInit_ex2(context, nullptr, nullptr, header + 2, -1, nullptr) == 1 &&
         EVP_CipherUpdate(context, nullptr, &length, header, SummaryCipher::kHeaderSize) == 1 &&
         EVP_CipherUpdate(context, output, &length, input, static_cast<int>(size)) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, SummaryCipher::kTagSize, tag) == 1) &&
         EVP_CipherFinal_ex(context, output + size, &length) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, SummaryCipher::kTagSize, tag) == 1);
}

/// Appends the summaries that start `input`, and returns the bytes that follow them.
ByteView decode_summaries(ByteView input, std::vector<FlowSummary>& summaries) {
  while (decode_summary(input, summaries.emplace_back())) {
  }
  summaries.pop_back();
  return input;
}

struct [[gnu::packed]] Trailer {
  uint8_t terminator;
  uint8_t version;
  uint32_t tick;
  uint32_t destination_hash;
};

static_assert(sizeof(Trailer) == SummaryCipher::kTrailerSize);

/// The end of the link trailer.
struct [[gnu::packed]] LinkTrailer {
  uint32_t source_hash;
  uint8_t acknowledgement_count;
  uint8_t version;
};

static_assert(1 + sizeof(LinkTrailer) == SummaryCipher::kLinkTrailerSizeMin);

constexpr size_t kBodySizeMax = SummaryRouter::kBlockSize + SummaryCipher::kLinkTrailerSizeMin + sizeof(Trailer);
static_assert(kBodySizeMax == 1360, "the limit of wire version 2");
constexpr size_t kDatagramSizeMax = SummaryCipher::kHeaderSize + kBodySizeMax + SummaryCipher::kTagSize;

}  // namespace

uint32_t SummaryCipher::hash_endpoint(const Endpoint& endpoint) {
  const std::array<uint64_t, 3> words{endpoint.address.high, endpoint.address.low, endpoint.port};
  return static_cast<uint32_t>(XXH3_64bits(words.data(), sizeof(words)));
}

SummaryCipher::SummaryCipher(RotatingKey key, const Endpoint& local_endpoint)
    : local_endpoint_hash_(hash_endpoint(local_endpoint)), key_(std::move(key)) {
  update_contexts();
  if (RAND_bytes(reinterpret_cast<uint8_t*>(nonce_.data()), sizeof(nonce_)) != 1) {
    throw Error("OpenSSL cannot generate random bytes");
  }
}

SummaryCipher::Context SummaryCipher::create_context(const SecretKey& key, bool encrypts) {
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  if (!context || EVP_CipherInit_ex2(context.get(), EVP_aes_256_gcm(), key.data(), nullptr, encrypts, nullptr) != 1) {
    throw Error("OpenSSL does not provide AES-256-GCM");
  }
  return context;
}

void SummaryCipher::update_contexts() {
  const AcceptedKeys& keys = key_.get_keys();
  if (std::exchange(context_keys_, &keys) == &keys) return;
  encryption_ = create_context(keys.current, true);
  decryption_ = create_context(keys.current, false);
  alternate_decryption_.reset();
  if (keys.alternate) alternate_decryption_ = create_context(*keys.alternate, false);
}

void SummaryCipher::begin_sealing(size_t datagram_count) {
  update_contexts();
  sealed_bytes_.resize(std::max(sealed_bytes_.size(), datagram_count * kDatagramSizeMax));
  sealed_datagrams_.clear();
}

void SummaryCipher::seal_datagram(ByteView block, std::span<const uint64_t> numbers, const Endpoint& destination,
                                  Kind kind, Tick tick) {
  using codec_detail::store_value;
  SEAWALL_ASSERT(block.size() + numbers.size_bytes() <= SummaryRouter::kBlockSize);
  uint8_t* const header = &sealed_bytes_[sealed_datagrams_.size() * kDatagramSizeMax];
  ++nonce_[0];
  header[0] = kFormatVersion;
  header[1] = static_cast<uint8_t>(kind);
  std::memcpy(header + 2, nonce_.data(), kNonceSize);
  uint8_t* const body = header + kHeaderSize;
  // GCC 12 compiles std::ranges::copy from constant bytes to a loop over single bytes.
  uint8_t* end = store_value(std::copy_n(block.data(), block.size(), body), uint8_t{0});
  for (const uint64_t number : numbers) end = store_value(end, number);
  end = store_value(end, LinkTrailer{local_endpoint_hash_, static_cast<uint8_t>(numbers.size()), kLinkTrailerVersion});
  end = store_value(end, Trailer{0, kTrailerVersion, tick.value, hash_endpoint(destination)});
  const bool is_sealed = run_cipher(encryption_.get(), header, body, body, end - body, end);
  SEAWALL_ASSERT(is_sealed);
  sealed_datagrams_.emplace_back(header, end + kTagSize);
}

std::span<const ByteView> SummaryCipher::seal_blocks(ByteView blocks, const Endpoint& destination, bool is_late,
                                                     Tick tick) {
  begin_sealing(blocks.size() / SummaryRouter::kBlockSize + 1);
  do {
    const ByteView block = blocks.first(std::min(SummaryRouter::kBlockSize, blocks.size()));
    seal_datagram(block, {}, destination, is_late ? Kind::kLate : Kind::kTimely, tick);
    blocks = blocks.subspan(block.size());
  } while (!blocks.empty());
  return sealed_datagrams_;
}

std::span<const ByteView> SummaryCipher::seal_acknowledgements(std::span<const uint64_t> numbers,
                                                               const Endpoint& destination, Tick tick) {
  begin_sealing(1);
  seal_datagram({}, numbers, destination, Kind::kTimely, tick);
  return sealed_datagrams_;
}

std::span<const ByteView> SummaryCipher::seal_barrier_message(BarrierMessage message, const Endpoint& destination,
                                                              Tick tick) {
  begin_sealing(1);
  const Kind kind = message.is_reply ? Kind::kBarrierReply : Kind::kBarrierRequest;
  seal_datagram({}, {&message.round_number, 1}, destination, kind, tick);
  return sealed_datagrams_;
}

SummaryCipher::OpenResult SummaryCipher::open_datagram(ByteView datagram, Tick tick,
                                                       std::vector<FlowSummary>& summaries) {
  constexpr size_t kOverhead = kHeaderSize + kTagSize;
  std::array<uint8_t, kBodySizeMax> block;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  if (datagram.size() <= kOverhead || datagram.size() > kOverhead + block.size() || datagram[0] != kFormatVersion) {
    return OpenResult::kRejected;
  }
  const size_t size = datagram.size() - kOverhead;
  std::array<uint8_t, kTagSize> tag{};
  std::ranges::copy(datagram.last(kTagSize), tag.begin());
  const auto try_decrypt = [&](const Context& context) {
    return context &&
           run_cipher(context.get(), datagram.data(), &datagram[kHeaderSize], block.data(), size, tag.data());
  };
  update_contexts();
  if (!try_decrypt(decryption_) && !try_decrypt(alternate_decryption_)) return OpenResult::kRejected;
  const size_t old_count = summaries.size();
  const ByteView padding = decode_summaries({block.data(), size}, summaries);
  const OpenResult result = check_freshness(datagram, padding, tick);
  if (result < OpenResult::kTimely) {
    summaries.resize(old_count);
  } else {
    read_envelope(datagram, padding.first(padding.size() - kTrailerSize));
  }
  return result;
}

void SummaryCipher::read_envelope(ByteView datagram, ByteView padding) {
  envelope_.number = ByteReader(datagram.subspan(2)).read<uint64_t>();
  envelope_.source_hash.reset();
  envelope_.barrier_message.reset();
  envelope_.acknowledged_numbers.clear();
  if (padding.size() < kLinkTrailerSizeMin) return;
  const auto trailer = codec_detail::load_value<LinkTrailer>(padding.last(sizeof(LinkTrailer)).data());
  const size_t size = trailer.acknowledgement_count * sizeof(uint64_t) + sizeof(LinkTrailer);
  if (trailer.version != kLinkTrailerVersion || size >= padding.size()) return;
  envelope_.source_hash = uint32_t{trailer.source_hash};
  ByteReader reader(padding.last(size));
  if (const Kind kind{datagram[1]}; kind == Kind::kBarrierRequest || kind == Kind::kBarrierReply) {
    if (trailer.acknowledgement_count != 1) return;
    envelope_.barrier_message = {reader.read<uint64_t>(), kind == Kind::kBarrierReply};
    return;
  }
  for (size_t count = 0; count < trailer.acknowledgement_count; ++count) {
    envelope_.acknowledged_numbers.push_back(reader.read<uint64_t>());
  }
}

SummaryCipher::OpenResult SummaryCipher::check_freshness(ByteView datagram, ByteView padding, Tick tick) {
  constexpr int32_t kTimelyTickCountMax = 2;
  Trailer trailer{};
  if (padding.size() >= kTrailerSize) std::memcpy(&trailer, padding.last(kTrailerSize).data(), kTrailerSize);
  if (trailer.version != kTrailerVersion) return OpenResult::kRejected;
  if (trailer.destination_hash != local_endpoint_hash_) return OpenResult::kReplayed;
  const Tick sealed_tick{trailer.tick};
  ByteReader nonce(datagram.subspan(2, kNonceSize));
  const auto sequence_number = nonce.read<uint32_t>();
  if (!replay_guard_.try_accept(nonce.read<uint64_t>(), sequence_number, sealed_tick, tick))
    return OpenResult::kReplayed;
  const bool is_late = Kind{datagram[1]} == Kind::kLate || tick - sealed_tick > kTimelyTickCountMax;
  return is_late ? OpenResult::kLate : OpenResult::kTimely;
}

}  // namespace seawall::tracker

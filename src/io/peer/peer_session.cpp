#include "io/peer/peer_session.h"

#include <openssl/err.h>
#include <sodium/crypto_auth.h>

#include <algorithm>
#include <utility>

#include "config/credentials.h"
#include "io/clock.h"
#include "replication/model/environment.h"

namespace seawall {
namespace {

/// Three records. OpenSSL moves what it has read ahead once for each record, so a larger buffer costs more than it
/// saves.
constexpr size_t kReadAheadSize = size_t{3} * (SSL3_RT_MAX_PLAIN_LENGTH + 32);
/// Below the time for which a rotation still accepts the previous key.
constexpr Duration kReceiverProofTimeout = std::chrono::seconds(2);

/// A BIO that appends to the Bytes that are its data, so that many records leave in one system call.
const BIO_METHOD* get_output_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "output");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      Bytes& output = *static_cast<Bytes*>(BIO_get_data(bio));
      const auto* bytes = reinterpret_cast<const uint8_t*>(data);
      output.insert(output.end(), bytes, bytes + size);
      return size;
    });
    // NOLINTNEXTLINE(google-runtime-int): the library's signature
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
    return method;
  }();
  return kMethod;
}

}  // namespace

static void configure_negotiation(SSL_CTX* context) {
  static const ByteView kProtocols = to_byte_view("\x09seawall/4\x09seawall/3\x09seawall/2");
  SSL_CTX_set_alpn_protos(context, kProtocols.data(), kProtocols.size());
  const auto select_protocol = [](SSL*, const uint8_t** selected, uint8_t* selected_size, const uint8_t* offered,
                                  unsigned offered_size, void*) {
    const int result = SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, kProtocols.data(),
                                             kProtocols.size(), offered, offered_size);
    return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
  };
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
}

static std::string_view get_selected_protocol(const SSL* tls) {
  const uint8_t* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(tls, &protocol, &protocol_size);
  return to_string_view({protocol, protocol_size});
}

uint8_t PeerSession::get_wire_version() const {
  return static_cast<uint8_t>(get_selected_protocol(tls_.get()).back() - '0');
}

void PeerSession::configure_context(SSL_CTX* context) {
  // These callbacks imply SHA-256 in TLS 1.3. The key exchange still adds ECDHE, for forward secrecy.
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // A resumed node runs two key exchanges per peer. A system's default may be P-384, which takes 12 times as long.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384:P-521");
  SSL_CTX_set_psk_client_callback(context, [](SSL* tls, const char* /*hint*/, char* identity, unsigned identity_size,
                                              unsigned char* output, unsigned output_size) {
    auto& session = *static_cast<PeerSession*>(SSL_get_app_data(tls));
    const unsigned key_size = session.select_key("", {output, output_size});
    OPENSSL_strlcpy(identity, compute_key_fingerprint(session.proven_key_).c_str(), identity_size);
    return key_size;
  });
  SSL_CTX_set_psk_server_callback(context, [](SSL* tls, const char* identity, unsigned char* output, unsigned size) {
    return static_cast<PeerSession*>(SSL_get_app_data(tls))->select_key(identity, {output, size});
  });
  SSL_CTX_set_num_tickets(context, 0);
  configure_negotiation(context);
}

unsigned PeerSession::select_key(std::string_view identity, std::span<uint8_t> output) {
  if (output.size() < proven_key_.size()) return 0;
  const AcceptedKeys& keys = key_.get_keys();
  const bool is_alternate = keys.alternate && identity == compute_key_fingerprint(*keys.alternate);
  proven_key_ = is_alternate ? *keys.alternate : keys.current;
  std::ranges::copy(proven_key_, output.begin());
  return proven_key_.size();
}

SecretKey PeerSession::compute_key_proof(const SecretKey& key, Side prover) const {
  static_assert(crypto_auth_BYTES == sizeof(SecretKey) && crypto_auth_KEYBYTES == sizeof(key));
  const ByteView binding = ByteView(binding_).subspan(prover == Side::kClient ? 0 : sizeof(key), sizeof(key));
  SecretKey proof{};
  crypto_auth(proof.data(), binding.data(), binding.size(), key.data());
  return proof;
}

void PeerSession::verify_key_proof(ByteView proof) {
  const AcceptedKeys& keys = key_.get_keys();
  for (const SecretKey& key : {keys.current, keys.alternate.value_or(keys.current)}) {
    if (CRYPTO_memcmp(compute_key_proof(key, Side::kClient).data(), proof.data(), proof.size()) != 0) continue;
    proven_key_ = key;
    ByteWriter(output_).write_raw(compute_key_proof(key, Side::kServer));
    return;
  }
  throw PeerRefusal("the peer has changed to an unknown cluster key; copy the secrets directory from a working node");
}

void PeerSession::verify_receiver_proof(const SecretKey& proof) {
  const SecretKey expected = compute_key_proof(key_.get_keys().current, Side::kServer);
  if (CRYPTO_memcmp(expected.data(), proof.data(), proof.size()) == 0) receiver_proof_deadline_ = Instant::max();
}

bool PeerSession::is_receiver_proof_overdue() const {
  const Instant deadline = receiver_proof_deadline_;
  return deadline != Instant::max() && read_clock() > deadline;
}

PeerSession::PeerSession(SSL_CTX* context, RotatingKey key, int socket, Side side)
    : key_(std::move(key)), tls_(SSL_new(context), SSL_free) {
  BIO* output = tls_ ? BIO_new(get_output_method()) : nullptr;
  if (output == nullptr) throw std::bad_alloc();
  SSL_set_app_data(tls_.get(), this);
  BIO_set_data(output, &output_);
  BIO_set_init(output, 1);
  SSL_set_bio(tls_.get(), BIO_new_socket(socket, BIO_NOCLOSE), output);
  if (side == Side::kClient) {
    SSL_set_connect_state(tls_.get());
    return;
  }
  SSL_set_accept_state(tls_.get());
  SSL_set_read_ahead(tls_.get(), 1);
  SSL_set_default_read_buffer_len(tls_.get(), kReadAheadSize);
}

void PeerSession::check_result(int result) const {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  const bool is_invalid =
      error == SSL_ERROR_SSL && ERR_GET_REASON(ERR_peek_error()) != SSL_R_UNEXPECTED_EOF_WHILE_READING;
  ERR_clear_error();  // The queue belongs to the thread, and must be empty before the next call on any session.
  if (!is_invalid) throw Error("the connection has ended");
  if (SSL_is_init_finished(tls_.get()) == 1) throw PeerRefusal("a TLS record is invalid");
  throw PeerRefusal("the peer has another cluster key; copy the secrets directory from a working node");
}

bool PeerSession::continue_handshake() {
  const int result = SSL_do_handshake(tls_.get());
  if (result != 1) {
    check_result(result);
    return false;
  }
  if (SSL_session_reused(tls_.get()) != 1) throw PeerRefusal("the peer did not use the cluster key");
  if (get_selected_protocol(tls_.get()).empty())
    throw PeerRefusal("the peer runs commit 1fad856 or an earlier one; upgrade the cluster to commit 6a3d1eb first");
  constexpr std::string_view kLabel = "EXPERIMENTAL seawall key proof";
  if (SSL_export_keying_material(tls_.get(), binding_.data(), binding_.size(), kLabel.data(), kLabel.size(), nullptr, 0,
                                 0) != 1) {
    ERR_clear_error();
    throw Error("the connection has ended");
  }
  return true;
}

bool PeerSession::read(std::span<uint8_t>& buffer) {
  for (size_t size = 0; !buffer.empty(); buffer = buffer.subspan(size)) {
    if (SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &size) == 1) continue;
    check_result(0);
    return false;
  }
  return true;
}

std::optional<Bytes> PeerSession::read_message() {
  std::optional<Bytes> frame = read_frame();
  for (; frame && header_ == kKeyProofHeader; frame = read_frame()) verify_key_proof(*frame);
  if (frame && !key_.get_keys().contains(proven_key_)) throw PeerRefusal("the peer uses a retired cluster key");
  return frame;
}

std::optional<Bytes> PeerSession::read_frame() {
  if (!message_) {
    if (!read(unread_part_)) return std::nullopt;
    const size_t size = header_ == kKeyProofHeader ? sizeof(SecretKey) : header_;
    if (size > replication::kMessageSizeMax) throw PeerRefusal("a message of {} bytes exceeds the limit", size);
    unread_part_ = message_.emplace(size);
  }
  if (!read(unread_part_)) return std::nullopt;
  unread_part_ = {reinterpret_cast<uint8_t*>(&header_), sizeof(header_)};
  return std::exchange(message_, std::nullopt);
}

void PeerSession::write(ByteView plaintext) {
  size_t size = 0;
  if (plaintext.empty() || SSL_write_ex(tls_.get(), plaintext.data(), plaintext.size(), &size) == 1) return;
  ERR_clear_error();
  throw Error("the connection has ended");
}

void PeerSession::write_message(ByteView message) {
  ByteWriter writer(unflushed_frames_);
  if (const SecretKey& key = key_.get_keys().current; key != proven_key_) {
    proven_key_ = key;
    writer.write(kKeyProofHeader);
    writer.write_raw(compute_key_proof(key, Side::kClient));
    receiver_proof_deadline_ = read_clock() + kReceiverProofTimeout;
  }
  writer.write(static_cast<FrameHeader>(message.size()));
  const size_t free_size =
      SSL3_RT_MAX_PLAIN_LENGTH - std::min<size_t>(unflushed_frames_.size(), SSL3_RT_MAX_PLAIN_LENGTH);
  writer.write_raw(message.first(std::min(message.size(), free_size)));
  if (message.size() < free_size) return;
  flush_messages();
  write(message.subspan(free_size));
}

void PeerSession::flush_messages() {
  write(unflushed_frames_);
  unflushed_frames_.clear();
}

}  // namespace seawall

#include "io/peer/peer_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <boost/asio/ssl/context.hpp>

#include "base/file_descriptor.h"

namespace seawall {
namespace {

/// Runs a handshake in which the client offers the ALPN list `protocols`. Returns the server's wire version.
int negotiate_wire_version(std::string_view protocols, void (*on_step)(const SSL*, int, int) = nullptr) {
  std::array<int, 2> descriptors{};
  SEAWALL_ASSERT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  const std::array sockets{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
  boost::asio::ssl::context context(boost::asio::ssl::context::tlsv13);
  PeerSession::configure_context(context.native_handle());
  SSL_CTX_set_info_callback(context.native_handle(), on_step);
  SSL_CTX_set_alpn_protos(context.native_handle(), to_byte_view(protocols).data(), protocols.size());
  PeerSession client(context.native_handle(), SecretKey{1}, sockets[0].get(), PeerSession::Side::kClient);
  PeerSession server(context.native_handle(), SecretKey{1}, sockets[1].get(), PeerSession::Side::kServer);
  const auto run_step = [](PeerSession& session, const FileDescriptor& socket) {
    const bool is_complete = session.continue_handshake();
    const Bytes output = std::exchange(session.get_output(), {});
    send(socket.get(), output.data(), output.size(), 0);
    return is_complete;
  };
  while (!run_step(server, sockets[1])) run_step(client, sockets[0]);
  return server.get_wire_version();
}

TEST(PeerSession, SelectsTheHighestCommonWireVersion) {
  EXPECT_EQ(negotiate_wire_version("\x09seawall/2"), 2);
  EXPECT_EQ(negotiate_wire_version("\x09seawall/5\x09seawall/2\x09seawall/3"), 3);
  EXPECT_EQ(negotiate_wire_version("\x09seawall/3\x09seawall/4\x09seawall/2"), 4);
  EXPECT_THROW(negotiate_wire_version("\x09seawall/5"), PeerRefusal);
}

TEST(PeerSession, ExchangesKeysWithX25519WhateverTheSystemPrefers) {
  static int group = 0;
  negotiate_wire_version("\x09seawall/3", [](const SSL* tls, int step, int /*result*/) {
    if (step == SSL_CB_HANDSHAKE_DONE) group = static_cast<int>(SSL_get_negotiated_group(const_cast<SSL*>(tls)));
  });
  EXPECT_EQ(group, NID_X25519);
}

TEST(PeerSession, RefusesAClientWithoutAlpn) {
  EXPECT_THAT([] { negotiate_wire_version(""); }, testing::ThrowsMessage<PeerRefusal>(testing::HasSubstr("1fad856")));
}

}  // namespace
}  // namespace seawall

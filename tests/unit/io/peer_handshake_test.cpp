#include "io/peer/peer_handshake.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>

namespace seawall {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

asio::awaitable<void> accept_handshake(PeerHandshake& handshake, PeerConnection& connection) {
  const PeerPreamble preamble = co_await handshake.read_preamble(connection);
  co_await handshake.accept(connection, preamble);
}

TEST(PeerHandshake, FirstLinkDoesNotWaitForTheKeyExchangesOfAllPeers) {
  constexpr int kPeerCount = 100;
  PeerHandshake client({.id = 0});
  PeerHandshake server({.id = 1});
  asio::io_context context{1};
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  std::vector<std::shared_ptr<PeerConnection>> outgoing;
  std::vector<std::shared_ptr<PeerConnection>> incoming;
  for (int index = 0; index < kPeerCount; ++index) {
    tcp::socket socket(context);
    socket.connect(acceptor.local_endpoint());
    socket.non_blocking(true);
    socket.set_option(tcp::no_delay(true));
    outgoing.push_back(std::make_shared<PeerConnection>(std::move(socket)));
    incoming.push_back(std::make_shared<PeerConnection>(acceptor.accept()));
    asio::co_spawn(context, client.initiate(*outgoing.back(), 1, replication::Channel::kLive, std::chrono::seconds(60)),
                   asio::detached);
  }
  asio::co_spawn(context, accept_handshake(server, *incoming.front()), [&](const std::exception_ptr& failure) {
    EXPECT_FALSE(failure);
    context.stop();
  });
  context.run();
  const auto has_client_hello = [](const auto& connection) {
    return connection->get_socket().available() > sizeof(PeerPreamble);
  };
  EXPECT_LT(std::ranges::count_if(incoming, has_client_hello), kPeerCount / 2);
}

}  // namespace
}  // namespace seawall

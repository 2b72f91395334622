#include "io/peer/peer_network.h"

#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <deque>
#include <future>
#include <thread>

#include "io/asio_endpoint.h"
#include "io/clock.h"
#include "io/http/http_server.h"
#include "io/peer/peer_handshake.h"
#include "io/peer/pending_handshakes.h"
#include "io/thread/wakeup.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using replication::Channel;

constexpr Duration kTestTimeout = 20s;

/// The kernel can return a released port again, so each call uses another loopback address.
Endpoint find_free_address() {
  static uint32_t address = 0x7f40'0000;
  return HttpServer({.address = {Address::from_ipv4(++address), 0}}).get_address();
}

replication::SharedBytes make_message(size_t size, uint8_t value) { return std::make_shared<Bytes>(size, value); }

/// A network with a blocking receive call.
class TestPeer {
 public:
  explicit TestPeer(PeerOptions options) : network(add_callback(std::move(options))) {}

  PeerEvent wait_for_event(Channel channel) {
    std::deque<PeerEvent>& events = events_[channel];
    for (const Instant deadline = read_clock() + kTestTimeout; events.empty();) {
      if (read_clock() > deadline) throw Error("no event arrived");
      std::ranges::move(network.take_events(channel), std::back_inserter(events));
      if (events.empty()) wakeup_.wait(kTestTimeout, channel == Channel::kLive ? network.get_live_descriptor() : -1);
    }
    PeerEvent event = std::move(events.front());
    events.pop_front();
    return event;
  }

 private:
  PeerOptions add_callback(PeerOptions options) {
    options.on_events = [this] { wakeup_.notify(); };
    return options;
  }

  Wakeup wakeup_;
  std::map<Channel, std::deque<PeerEvent>> events_;

 public:
  PeerNetwork network;
};

class PeerNetworkTest : public testing::Test {
 protected:
  void start_peers() {
    receiver_.emplace(receiver_options_).network.set_peers({{1, registered_sender_address_}});
    sender_.emplace(sender_options_).network.set_peers({{2, receiver_options_.address}});
  }

  void send_message(Channel channel, replication::SharedBytes message) {
    sender_->network.send(2, channel, std::move(message));
    sender_->network.flush_messages();
  }

  void expect_refusal() {
    start_peers();
    send_message(Channel::kLive, make_message(10, 1));
    EXPECT_TRUE(sender_->wait_for_event(Channel::kLive).is_disconnection);
    const Instant deadline = read_clock() + kTestTimeout;
    while (receiver_->network.get_refusal_count() == 0 && read_clock() < deadline) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(receiver_->network.get_refusal_count(), 1);
    EXPECT_TRUE(receiver_->network.take_events(Channel::kLive).empty());
  }

  Endpoint registered_sender_address_ = find_free_address();
  PeerOptions sender_options_{.cluster_id = 7, .id = 1, .address = registered_sender_address_, .key = SecretKey{1}};
  PeerOptions receiver_options_{.cluster_id = 7, .id = 2, .address = find_free_address(), .key = SecretKey{1}};
  std::optional<TestPeer> sender_;
  std::optional<TestPeer> receiver_;
};

TEST_F(PeerNetworkTest, LiveLinkDoesNotWaitForRetransmissionBackoffAfterAPartition) {
  // Only this thread, and those that it starts, are in the new network namespace.
  std::jthread([this] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need CAP_SYS_ADMIN";
    ASSERT_EQ(std::system("ip link set lo up"), 0);
    start_peers();
    const auto measure_time_to_event = [this](TestPeer& peer) {
      const Instant start = read_clock();
      while (peer.network.take_events(Channel::kLive).empty() && read_clock() < start + kTestTimeout) {
        send_message(Channel::kLive, make_message(10, 1));
        std::this_thread::sleep_for(20ms);
      }
      return read_clock() - start;
    };
    send_message(Channel::kLive, make_message(10, 1));
    receiver_->wait_for_event(Channel::kLive);
    ASSERT_EQ(std::system("nft 'table ip cut { chain input { type filter hook input priority 0; policy drop; }; }'"),
              0);
    // TCP itself gives up after 2 s, and repeats a SYN after 1 s.
    EXPECT_LT(measure_time_to_event(*sender_), 1s);
    Duration attempt_interval = kTestTimeout;  // The minimum is the one that a busy machine has not lengthened.
    for (int attempt = 0; attempt < 5; ++attempt) {
      attempt_interval = std::min(attempt_interval, measure_time_to_event(*sender_));
    }
    EXPECT_LT(attempt_interval, 200ms);
    EXPECT_TRUE(receiver_->network.take_events(Channel::kLive).empty());
    ASSERT_EQ(std::system("nft delete table ip cut"), 0);
    EXPECT_LT(measure_time_to_event(*receiver_), kTestTimeout);
  }).join();
}

TEST_F(PeerNetworkTest, NoLinkWaitsForALongRetransmissionTimeout) {
  std::jthread([this] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need CAP_SYS_ADMIN";
    // rto_min has the effect of the round trips that TCP measures on a slow link with a deep queue.
    ASSERT_EQ(std::system("ip link set lo up && ip route add local 127.64.0.0/16 dev lo table local rto_min 60s"), 0);
    start_peers();
    for (const Channel channel : {Channel::kLive, Channel::kBulk}) {
      send_message(channel, make_message(10, 1));
      receiver_->wait_for_event(channel);
      ASSERT_EQ(std::system("nft 'table ip cut { chain input { type filter hook input priority 0; policy drop; }; }'"),
                0);
      bool is_disconnected = false;
      for (const Instant deadline = read_clock() + 10s; !is_disconnected && read_clock() < deadline;) {
        send_message(channel, make_message(10, 2));
        std::this_thread::sleep_for(20ms);
        is_disconnected = !sender_->network.take_events(channel).empty();
      }
      EXPECT_TRUE(is_disconnected) << "channel " << static_cast<int>(channel);
      ASSERT_EQ(std::system("nft delete table ip cut"), 0);
    }
  }).join();
}

TEST_F(PeerNetworkTest, AbandonedHandshakeCostsNoKeyExchange) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  Bytes request(4096);
  {
    tcp::acceptor paused_peer(context, to_tcp_endpoint(receiver_options_.address));
    PeerOptions options = sender_options_;
    options.key = SecretKey{2};  // Each key exchange then counts as a refusal.
    sender_.emplace(options).network.set_peers({{2, receiver_options_.address}});
    send_message(Channel::kLive, make_message(10, 1));
    tcp::socket connection = paused_peer.accept();
    request.resize(boost::asio::read(connection, boost::asio::buffer(request),
                                     boost::asio::transfer_at_least(sizeof(PeerPreamble) + 1)));
    sender_.reset();
  }
  start_peers();
  const auto repeat_request = [&](bool is_abandoned) {
    tcp::socket connection(context);
    connection.connect(to_tcp_endpoint(receiver_options_.address));
    // With MSG_MORE, the request and the FIN arrive in one segment.
    connection.send(boost::asio::buffer(request), is_abandoned ? MSG_MORE : 0);
    if (is_abandoned) connection.shutdown(tcp::socket::shutdown_send);
    Bytes answer;
    boost::system::error_code end_of_stream;
    boost::asio::read(connection, boost::asio::dynamic_buffer(answer), end_of_stream);
  };
  repeat_request(true);
  repeat_request(false);
  // The thread that accepts this connection has then counted the earlier ones.
  send_message(Channel::kLive, make_message(10, 1));
  receiver_->wait_for_event(Channel::kLive);
  EXPECT_EQ(receiver_->network.get_refusal_count(), 1);
}

TEST(PendingHandshakes, ClosesTheOldestConnectionOfTheBusiestAddress) {
  boost::asio::io_context context;
  PendingHandshakes handshakes;
  std::vector<std::shared_ptr<PeerConnection>> connections;
  for (size_t index = 0; index < PendingHandshakes::kCountMax + 2; ++index) {
    connections.push_back(
        std::make_shared<PeerConnection>(boost::asio::ip::tcp::socket(context, boost::asio::ip::tcp::v4())));
    handshakes.add_connection(connections.back(), boost::asio::ip::address_v4(index == 0 ? 1 : 2));
  }
  for (size_t index = 0; index < connections.size(); ++index) {
    EXPECT_EQ(connections[index]->is_open(), index != 1 && index != 2) << index;
  }
}

TEST_F(PeerNetworkTest, DeliversMessagesWholeAndInOrder) {
  start_peers();
  const std::vector<size_t> sizes{1, 0, 16380, 16384, 70'000, replication::kMessageSizeMax, 5};
  for (const Channel channel : {Channel::kLive, Channel::kBulk}) {
    for (size_t index = 0; index < sizes.size(); ++index) {
      send_message(channel, make_message(sizes[index], index));
    }
    for (size_t index = 0; index < sizes.size(); ++index) {
      const PeerEvent event = receiver_->wait_for_event(channel);
      EXPECT_EQ(event.source, 1);
      EXPECT_TRUE(event.message == *make_message(sizes[index], index)) << "message " << index;
    }
  }
}

TEST_F(PeerNetworkTest, KeepsItsConnectionsAndOpensNewOnesAtEveryStepOfAKeyRotation) {
  start_peers();
  const SecretKey old_key{1};
  const SecretKey new_key{2};
  NodeId joiner_id = 3;
  for (const AcceptedKeys& keys : {AcceptedKeys{old_key, new_key}, {new_key, old_key}, {new_key}}) {
    for (PeerOptions* options : {&sender_options_, &receiver_options_}) {
      options->key.replace_keys(keys);
      send_message(Channel::kLive, make_message(joiner_id, 1));
      EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message, *make_message(joiner_id, 1));

      TestPeer joiner({.cluster_id = 7, .id = joiner_id, .address = find_free_address(), .key = sender_options_.key});
      joiner.network.set_peers({{2, receiver_options_.address}});
      joiner.network.send(2, Channel::kBulk, make_message(1, 1));
      EXPECT_EQ(receiver_->wait_for_event(Channel::kBulk).source, joiner_id++);
    }
  }
  EXPECT_TRUE(sender_->network.take_events(Channel::kLive).empty());
}

TEST_F(PeerNetworkTest, ClosesAnOpenConnectionWhoseKeyWasRetired) {
  start_peers();
  send_message(Channel::kBulk, make_message(10, 1));
  receiver_->wait_for_event(Channel::kBulk);
  receiver_options_.key.replace_keys({SecretKey{2}});
  send_message(Channel::kBulk, make_message(10, 1));
  EXPECT_TRUE(sender_->wait_for_event(Channel::kBulk).is_disconnection);
  EXPECT_TRUE(receiver_->network.take_events(Channel::kBulk).empty());
}

TEST_F(PeerNetworkTest, KeepsSendingAfterARotationOnlyToAReceiverThatProvesTheNewKey) {
  // This peer never reads, so it does not close the connection when the sender changes its key.
  const PeerOptions skipped_options{.cluster_id = 7, .id = 3, .address = find_free_address(), .key = SecretKey{1}};
  TestPeer skipped(skipped_options);
  start_peers();
  sender_->network.set_peers({{3, skipped_options.address}});
  const auto send_to_both = [this] {
    sender_->network.send(3, Channel::kLive, make_message(10, 1));
    send_message(Channel::kLive, make_message(10, 1));
    EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message.size(), 10);
  };
  send_to_both();
  skipped.wait_for_event(Channel::kLive);
  for (PeerOptions* options : {&receiver_options_, &sender_options_}) options->key.replace_keys({SecretKey{2}});

  std::vector<PeerEvent> events;
  for (Instant deadline = read_clock() + kTestTimeout; read_clock() < deadline; std::this_thread::sleep_for(50ms)) {
    send_to_both();
    std::ranges::move(sender_->network.take_events(Channel::kLive), std::back_inserter(events));
    if (!events.empty()) deadline = std::min(deadline, read_clock() + 300ms);
  }
  ASSERT_FALSE(events.empty());
  for (const PeerEvent& event : events) EXPECT_TRUE(event.is_disconnection && event.source == 3);
}

TEST_F(PeerNetworkTest, DeliversABurstThatOneCallDoesNotFinish) {
  start_peers();
  constexpr size_t kMessageCount = 20'000;
  for (const Channel channel : {Channel::kLive, Channel::kBulk}) {
    for (size_t index = 0; index < kMessageCount; ++index) send_message(channel, make_message(index % 97, index));
    for (size_t index = 0; index < kMessageCount; ++index) {
      ASSERT_EQ(receiver_->wait_for_event(channel).message, *make_message(index % 97, index));
    }
  }
}

TEST_F(PeerNetworkTest, KeepsTheConnectionOfAReceiverThatStallsWithAZeroWindow) {
  start_peers();
  constexpr size_t kMessageCount = 40;
  constexpr size_t kMessageSize = 500'000;
  for (size_t index = 0; index < kMessageCount; ++index, std::this_thread::sleep_for(20ms)) {
    send_message(Channel::kLive, make_message(kMessageSize, index));
  }
  ASSERT_TRUE(sender_->network.take_events(Channel::kLive).empty());
  for (size_t index = 0; index < kMessageCount; ++index) {
    ASSERT_TRUE(receiver_->wait_for_event(Channel::kLive).message == *make_message(kMessageSize, index)) << index;
  }
}

TEST_F(PeerNetworkTest, KeepsTheOrderWhenDirectWritesFillTheSocket) {
  start_peers();
  send_message(Channel::kLive, make_message(1, 0));
  receiver_->wait_for_event(Channel::kLive);
  // Each message waits for an idle connection, until a write is partial.
  constexpr size_t kMessageSize = 16'000;
  const auto has_backlog = [this] { return sender_->network.get_queued_bytes(2, Channel::kLive) != 0; };
  size_t message_count = 0;
  do {
    send_message(Channel::kLive, make_message(kMessageSize, message_count++));
    if (has_backlog()) std::this_thread::sleep_for(100ms);
  } while (!has_backlog());
  send_message(Channel::kLive, make_message(kMessageSize, message_count++));
  for (size_t index = 0; index < message_count; ++index) {
    ASSERT_TRUE(receiver_->wait_for_event(Channel::kLive).message == *make_message(kMessageSize, index)) << index;
  }
}

TEST_F(PeerNetworkTest, WritesSmallLiveMessagesWithoutTheChannelThread) {
  std::promise<void> blocked;
  std::promise<void> released;
  sender_options_.on_events = [&] {
    blocked.set_value();
    released.get_future().wait();
  };
  receiver_.emplace(receiver_options_);
  PeerNetwork network(sender_options_);
  network.set_peers({{2, receiver_options_.address}, {3, find_free_address()}});
  network.send(2, Channel::kLive, make_message(1, 1));
  network.flush_messages();
  receiver_->wait_for_event(Channel::kLive);
  network.send(3, Channel::kLive, make_message(1, 1));  // The failure blocks the thread in on_events.
  network.flush_messages();
  blocked.get_future().wait();

  network.send(2, Channel::kLive, make_message(1, 2));
  network.flush_messages();
  EXPECT_EQ(network.get_queued_bytes(2, Channel::kLive), 0);
  network.send(2, Channel::kLive, make_message(20'000, 3));
  network.flush_messages();
  EXPECT_EQ(network.get_queued_bytes(2, Channel::kLive), 20'000);
  released.set_value();
  EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message, Bytes{2});
  EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message.size(), 20'000);
}

TEST_F(PeerNetworkTest, UntakenBulkMessagesSlowTheSenderButNotTheLiveChannel) {
  start_peers();
  constexpr size_t kMessageCount = 60;
  for (size_t index = 0; index < kMessageCount; ++index) {
    send_message(Channel::kBulk, make_message(size_t{1} << 20, index));
  }
  send_message(Channel::kLive, make_message(1, 9));
  EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message, Bytes{9});
  std::this_thread::sleep_for(200ms);
  EXPECT_GT(sender_->network.get_queued_bytes(2, Channel::kBulk), 0);
  for (size_t index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(receiver_->wait_for_event(Channel::kBulk).message.at(0), index);
  }
}

TEST_F(PeerNetworkTest, ReportsAClosedPeerAndReconnectsToItsSuccessor) {
  start_peers();
  send_message(Channel::kLive, make_message(1, 1));
  EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message, Bytes{1});
  receiver_.reset();
  const PeerEvent event = sender_->wait_for_event(Channel::kLive);
  EXPECT_TRUE(event.is_disconnection);
  EXPECT_EQ(event.source, 2);

  receiver_options_.address = find_free_address();
  receiver_.emplace(receiver_options_);
  sender_->network.set_peers({{2, receiver_options_.address}});
  send_message(Channel::kLive, make_message(1, 2));
  EXPECT_EQ(receiver_->wait_for_event(Channel::kLive).message, Bytes{2});
}

TEST_F(PeerNetworkTest, DropsTheQueueOfAnUnreachablePeer) {
  start_peers();
  receiver_.reset();
  send_message(Channel::kBulk, make_message(1000, 1));
  EXPECT_TRUE(sender_->wait_for_event(Channel::kBulk).is_disconnection);
  EXPECT_EQ(sender_->network.get_queued_bytes(2, Channel::kBulk), 0);
}

TEST_F(PeerNetworkTest, RefusesAnotherKey) {
  sender_options_.key = SecretKey{4};
  expect_refusal();
}

TEST_F(PeerNetworkTest, BacksOffAfterFailedHandshakes) {
  sender_options_.key = SecretKey{4};
  start_peers();
  const Instant start = read_clock();
  for (int attempt = 0; attempt < 5; ++attempt) {
    send_message(Channel::kLive, make_message(1, 1));
    ASSERT_TRUE(sender_->wait_for_event(Channel::kLive).is_disconnection);
  }
  EXPECT_GE(read_clock() - start, 50ms + 100ms + 200ms + 400ms);
}

TEST_F(PeerNetworkTest, RefusesAnotherCluster) {
  sender_options_.cluster_id = 8;
  expect_refusal();
}

TEST_F(PeerNetworkTest, RefusesAConnectionMeantForAnotherNode) {
  receiver_options_.id = 3;
  expect_refusal();
}

TEST_F(PeerNetworkTest, RefusesAReplacedMachine) {
  sender_options_.address = find_free_address();
  expect_refusal();
}

}  // namespace
}  // namespace seawall

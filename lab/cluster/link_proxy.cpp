#include "lab/cluster/link_proxy.h"

#include <sys/resource.h>

#include <utility>

#include <boost/asio.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/experimental/channel.hpp>

#include <string>

#include "io/thread/thread_heap.h"
#include "io/thread/thread_priority.h"

namespace seawall::lab {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using asio::ip::udp;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kChunkSizeMax = 16384;
constexpr std::size_t kQueuedChunkCountMax = 256;
constexpr std::size_t kQueuedDatagramCountMax = 65536;
constexpr std::size_t kDatagramSizeMax = 65536;
constexpr int kDatagramBufferSize = 32 << 20;
constexpr auto kCutPollInterval = std::chrono::milliseconds(5);

/// Bytes in transit; no bytes mean that the sender closed the connection.
struct Chunk {
  Clock::time_point arrival;
  std::string bytes;
};

struct ChunkQueue {
  explicit ChunkQueue(const asio::any_io_executor& executor, std::size_t capacity = kQueuedChunkCountMax)
      : channel(executor, capacity) {}

  asio::experimental::channel<void(boost::system::error_code, Chunk)> channel;
  std::size_t unsent_count = 0;  ///< Includes the chunk that has left the channel.
};

asio::awaitable<void> sleep_until(Clock::time_point deadline) {
  if (deadline <= Clock::now()) co_return;
  asio::steady_timer timer(co_await asio::this_coro::executor, deadline);
  co_await timer.async_wait(use_awaitable);
}

asio::awaitable<void> wait_until_healed(const LinkCondition& link) {
  while (link.cut_count > 0) co_await sleep_until(Clock::now() + kCutPollInterval);
}

/// Writes what is already due to `destination`, which must be non-blocking, and queues the rest.
asio::awaitable<void> receive_chunks(tcp::socket& source, LinkCondition& link, ChunkQueue& queue,
                                     tcp::socket& destination) {
  std::string buffer(kChunkSizeMax, '\0');
  for (boost::system::error_code error; !error;) {
    const std::size_t size =
        co_await source.async_read_some(asio::buffer(buffer), asio::redirect_error(use_awaitable, error));
    const std::chrono::nanoseconds transmission(static_cast<std::int64_t>(size) * link.picoseconds_per_byte / 1000);
    const Clock::time_point now = Clock::now();
    const Clock::time_point departure = std::max(link.busy_until, now);
    link.busy_until = departure + transmission;
    const Clock::time_point arrival = link.busy_until + link.base_delay + std::chrono::nanoseconds(link.delay_ns);
    if (arrival > now + link.base_delay || link.cut_count > 0) ++link.delayed_count;
    std::size_t sent_size = 0;
    if (size != 0 && arrival <= now && link.cut_count == 0 && queue.unsent_count == 0) {
      boost::system::error_code write_error;  // send_chunks repeats the write, and handles the error.
      sent_size = destination.write_some(asio::buffer(buffer, size), write_error);
      if (sent_size == size) continue;
    }
    Chunk chunk{arrival, buffer.substr(sent_size, size - sent_size)};
    ++queue.unsent_count;
    co_await queue.channel.async_send(boost::system::error_code(), std::move(chunk), use_awaitable);
    co_await sleep_until(departure);
  }
}

asio::awaitable<void> send_chunks(ChunkQueue& queue, const LinkCondition& link, tcp::socket& destination) {
  while (true) {
    const Chunk chunk = co_await queue.channel.async_receive(use_awaitable);
    co_await sleep_until(chunk.arrival);
    co_await wait_until_healed(link);
    if (chunk.bytes.empty()) break;
    co_await asio::async_write(destination, asio::buffer(chunk.bytes), use_awaitable);
    --queue.unsent_count;
  }
  destination.shutdown(tcp::socket::shutdown_send);
}

/// Ends when both directions are closed, or at the first error.
asio::awaitable<void> relay_connection(tcp::socket client, tcp::endpoint target, LinkCondition& to_target,
                                       LinkCondition& from_target) {
  using asio::experimental::awaitable_operators::operator&&;
  for (LinkCondition* link : {&to_target, &from_target}) {
    if (link->cut_count > 0) ++link->delayed_count;
  }
  co_await wait_until_healed(to_target);
  co_await wait_until_healed(from_target);
  co_await sleep_until(Clock::now() + to_target.base_delay + from_target.base_delay);  // TCP's handshake.
  tcp::socket server(client.get_executor());
  co_await server.async_connect(target, use_awaitable);
  for (tcp::socket* socket : {&client, &server}) {
    socket->set_option(tcp::no_delay(true));
    socket->non_blocking(true);
  }
  ChunkQueue requests(client.get_executor());
  ChunkQueue replies(client.get_executor());
  co_await (receive_chunks(client, to_target, requests, server) && send_chunks(requests, to_target, server) &&
            receive_chunks(server, from_target, replies, client) && send_chunks(replies, from_target, client));
}

asio::awaitable<void> accept_connections(tcp::acceptor acceptor, tcp::endpoint target, LinkCondition& to_target,
                                         LinkCondition& from_target) {
  while (true) {
    tcp::socket client = co_await acceptor.async_accept(use_awaitable);
    asio::co_spawn(acceptor.get_executor(), relay_connection(std::move(client), target, to_target, from_target),
                   asio::detached);
  }
}

asio::awaitable<void> receive_datagrams(udp::socket& socket, Clock::duration delay, ChunkQueue& queue) {
  std::string buffer(kDatagramSizeMax, '\0');
  while (true) {
    const std::size_t size = co_await socket.async_receive(asio::buffer(buffer), use_awaitable);
    queue.channel.try_send(boost::system::error_code(), Chunk{Clock::now() + delay, buffer.substr(0, size)});
  }
}

asio::awaitable<void> send_datagrams(ChunkQueue& queue, udp::socket& socket) {
  const udp::endpoint target(asio::ip::address_v4::loopback(), socket.local_endpoint().port());
  while (true) {
    const Chunk chunk = co_await queue.channel.async_receive(use_awaitable);
    co_await sleep_until(chunk.arrival);
    socket.send_to(asio::buffer(chunk.bytes), target);
  }
}

asio::awaitable<void> relay_datagrams(udp::socket socket, Clock::duration delay) {
  using asio::experimental::awaitable_operators::operator&&;
  ChunkQueue queue(socket.get_executor(), kQueuedDatagramCountMax);
  co_await (receive_datagrams(socket, delay, queue) && send_datagrams(queue, socket));
}

}  // namespace

struct LinkProxy::EventLoop {
  asio::thread_pool pool{1};
};

LinkProxy::LinkProxy() : event_loop_(std::make_unique<EventLoop>()) {
  // This thread is the network between the nodes, so their background work must not delay it.
  asio::post(event_loop_->pool, [] {
    configure_thread("lab-links", ThreadPriority::kControl);
    // It serves every link, so on saturated cores it needs a larger share than one of the nodes' control threads.
    setpriority(PRIO_PROCESS, 0, PRIO_MIN);
    thread_local const HeapReservation kHeap(size_t{64} << 20);
  });
}

LinkProxy::~LinkProxy() = default;

std::uint16_t LinkProxy::add_listener(std::uint16_t target_port, LinkCondition& to_target, LinkCondition& from_target) {
  const asio::ip::address loopback = asio::ip::address_v4::loopback();
  tcp::acceptor acceptor(event_loop_->pool, {loopback, 0});
  const std::uint16_t port = acceptor.local_endpoint().port();
  asio::co_spawn(event_loop_->pool,
                 accept_connections(std::move(acceptor), {loopback, target_port}, to_target, from_target),
                 [](const std::exception_ptr& failure) { std::rethrow_exception(failure); });
  return port;
}

void LinkProxy::add_datagram_relay(std::uint32_t address, std::uint16_t port, std::chrono::nanoseconds delay) {
  udp::socket socket(event_loop_->pool, {asio::ip::address_v4(address), port});
  socket.set_option(udp::socket::receive_buffer_size(kDatagramBufferSize));
  asio::co_spawn(event_loop_->pool, relay_datagrams(std::move(socket), delay),
                 [](const std::exception_ptr& failure) { std::rethrow_exception(failure); });
}

}  // namespace seawall::lab

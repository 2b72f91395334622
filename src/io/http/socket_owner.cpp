#include "io/http/socket_owner.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <span>

#include "base/file.h"

namespace seawall {
namespace {

void copy_address(const Address& address, std::span<uint32_t, 4> words) {
  inet_pton(address.is_ipv4() ? AF_INET : AF_INET6, to_string(address).c_str(), words.data());
}

/// Returns the socket that would receive a segment from `client` to `server`: a connection, or else a listener. See
/// sock_diag(7).
std::optional<inet_diag_msg> find_socket(const Endpoint& server, const Endpoint& client) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body = {.sdiag_family = static_cast<uint8_t>(server.address.is_ipv4() ? AF_INET : AF_INET6),
                  .sdiag_protocol = IPPROTO_TCP,
                  .idiag_states = UINT32_MAX,
                  .id = {.idiag_sport = htons(server.port),
                         .idiag_dport = htons(client.port),
                         .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  copy_address(server.address, request.body.id.idiag_src);
  copy_address(client.address, request.body.id.idiag_dst);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // The kernel queues the reply during send().
  if (!netlink || send(netlink.get(), &request, sizeof(request), 0) != sizeof(request) ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) != sizeof(reply) ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return reply.body;
}

}  // namespace

std::optional<uid_t> find_server_user_id(const Endpoint& server, const Endpoint& client) {
  // A connection has an inode and an owner only once it is accepted. Closing a listener resets those in its queue, so
  // one that is still queued at the second look-up belongs to the listener of the first.
  const std::optional<inet_diag_msg> listener = find_socket(server, {client.address, 0});
  const std::optional<inet_diag_msg> connection = find_socket(server, client);
  if (!connection) return std::nullopt;
  if (connection->idiag_inode != 0) return connection->idiag_uid;
  return listener ? std::optional<uid_t>(listener->idiag_uid) : std::nullopt;
}

}  // namespace seawall

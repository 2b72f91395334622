#include "io/datagram/neighbour_monitor.h"

#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace seawall {
namespace {

/// The start of RTM_NEWNEIGH and RTM_DELNEIGH. The kernel writes NDA_DST as the first attribute.
struct NotificationPrefix {
  nlmsghdr header;
  ndmsg neighbour;
  rtattr attribute;
  uint32_t address;

  bool may_concern(const Address& other) const {
    return neighbour.ndm_family == AF_INET && (attribute.rta_type != NDA_DST || ntohl(address) == other.to_ipv4());
  }
};

}  // namespace

NeighbourMonitor::NeighbourMonitor() : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_NEIGH};
  if (socket_ && bind(socket_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof(groups)) == 0) return;
  spdlog::warn("cannot subscribe to the neighbour table by netlink: {}; sending by UDP sockets",
               std::system_category().message(errno));
  socket_ = {};
}

bool NeighbourMonitor::check_for_change(const Address& address) {
  constexpr int kReadCountMax = 64;
  bool has_changed = std::exchange(has_backlog_, false);
  for (int read_count = 0; read_count < kReadCountMax; ++read_count) {
    NotificationPrefix notification{};
    const ssize_t size = recv(socket_.get(), &notification, sizeof(notification), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return has_changed;
    has_changed = has_changed || size < 0 || notification.may_concern(address);  // ENOBUFS reports lost notifications.
  }
  has_backlog_ = true;
  return true;
}

}  // namespace seawall

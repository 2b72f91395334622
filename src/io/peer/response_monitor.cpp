#include "io/peer/response_monitor.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>

namespace seawall {
namespace {

/// For the acknowledgement of a retransmission.
constexpr Duration kResponseTimeout = std::chrono::milliseconds(80);
constexpr Duration kCheckInterval = std::chrono::milliseconds(10);

}  // namespace

bool ResponseMonitor::detect_unresponsive_peer(int socket, Instant now, bool has_deadline) {
  if (now < next_check_time_) return false;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;  // The write reports the error.
  const bool has_progress = std::exchange(acknowledged_bytes_, info.tcpi_bytes_acked) != info.tcpi_bytes_acked;
  if (info.tcpi_snd_wnd == 0 || (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0)) {
    unacknowledged_since_.reset();
  } else if (has_progress || !unacknowledged_since_) {
    unacknowledged_since_ = now;
  } else if (now - *unacknowledged_since_ >= kUnacknowledgedTimeout) {
    return true;
  }
  // Data that could not leave this machine is retried by the probe timer.
  if (!has_deadline || info.tcpi_snd_wnd == 0 || (info.tcpi_retransmits == 0 && info.tcpi_probes == 0)) {
    response_deadline_.reset();
  } else if (!response_deadline_) {
    response_deadline_ = now + kResponseTimeout;
  } else if (now >= *response_deadline_) {
    return true;
  }
  next_check_time_ = now + kCheckInterval;
  return false;
}

}  // namespace seawall

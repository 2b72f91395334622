#include "io/datagram/output_monitor.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <system_error>
#include <utility>

namespace seawall {
namespace {

/// Sends an empty datagram. Returns why the kernel refuses it, or an empty string.
std::string find_send_failure(int descriptor, const Endpoint& destination) {
  const auto address = SocketAddress::from_endpoint(destination);
  const int error = sendto(descriptor, nullptr, 0, MSG_DONTWAIT, &address.generic, address.get_size()) == 0 ? 0 : errno;
  // A full queue is congestion, which a withdrawal would move to the other filters.
  if (error == 0 || error == EAGAIN || error == ENOBUFS) return {};
  return fmt::format("cannot send to the next hop {}: {}", to_string(destination),
                     std::generic_category().message(error));
}

}  // namespace

OutputMonitor::OutputMonitor(const Address& source, std::vector<Endpoint> destinations, FailureFinder find_failure)
    : socket_(bind_udp_socket({.local = {source}, .buffer_bytes = 4096})),
      destinations_(std::move(destinations)),
      find_failure_(std::move(find_failure)) {
  check_output(0);
}

bool OutputMonitor::check_output(uint64_t send_failure_count) {
  const bool has_new_failures = std::exchange(send_failure_count_, send_failure_count) != send_failure_count;
  if (!has_new_failures && refused_bits_ == 0 && !find_failure_) return false;
  uint64_t refused_bits = 0;
  std::string failure;
  for (size_t index = 0; index < destinations_.size(); ++index) {
    failure = find_failure_ ? find_failure_(destinations_[index])
                            : find_send_failure(socket_->get_descriptor(), destinations_[index]);
    refused_bits |= uint64_t{!failure.empty()} << index;
    if (!failure.empty() && !is_refused(index)) spdlog::error("withdrawing from a router: {}", failure);
    if (failure.empty() && is_refused(index)) {
      spdlog::info("the next hop {} is reachable again", to_string(destinations_[index]));
    }
  }
  const std::scoped_lock lock(mutex_);
  failure_ = std::cmp_equal(std::popcount(refused_bits), destinations_.size()) ? failure : "";
  return refused_bits_.exchange(refused_bits) != refused_bits;
}

std::string OutputMonitor::describe_failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

}  // namespace seawall

#pragma once

#include <optional>
#include <string_view>

#include "session/service_selector.h"

namespace seawall {

/// Selects one end of a session by prefix and, optionally, port. The default selects any.
struct EndpointSelector {
  Address first_address;
  Address last_address{UINT64_MAX, UINT64_MAX};
  std::optional<uint16_t> port;
  /// IPv4 addresses are stored within the IPv6 range, but no IPv6 prefix selects them.
  bool is_ipv6_only = false;

  /// Accepts an address, a prefix, IPV4:PORT or [IPV6]:PORT. Throws an Error that names `text`.
  static EndpointSelector parse_text(std::string_view text) {
    const size_t colon = text.find(':');
    const bool has_one_colon = colon != std::string_view::npos && colon == text.rfind(':');
    if (has_one_colon || text.find('[') != std::string_view::npos) {
      const Endpoint endpoint = parse_endpoint(text);
      return {endpoint.address, endpoint.address, endpoint.port};
    }
    const Prefix prefix = parse_prefix(text);
    return {prefix.address, prefix.get_last_address(), std::nullopt, !prefix.address.is_ipv4()};
  }

  bool matches(const Address& address, uint16_t other_port) const {
    return first_address <= address && address <= last_address && port.value_or(other_port) == other_port &&
           !(is_ipv6_only && address.is_ipv4());
  }
};

/// Selects the sessions that an operator asks about.
struct SessionSelector {
  EndpointSelector remote;
  EndpointSelector server;
  std::optional<Transport> transport;
  std::optional<ServiceSelector> services;  ///< Narrows `server`.

  void select_services(ServiceSelector selector) {
    server = {selector.items.front().address, selector.items.back().address};
    services = std::move(selector);
  }

  bool matches(const SessionKey& key) const {
    return remote.matches(key.remote, key.remote_port) && server.matches(key.server, key.server_port) &&
           transport.value_or(key.transport) == key.transport &&
           (!services || services->matches(key.server, key.transport, key.server_port));
  }
};

}  // namespace seawall

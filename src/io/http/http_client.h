#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/error.h"

namespace seawall {

/// The server's certificate is not trusted, or the server does not speak TLS. It has not received the request.
class CertificateError : public Error {
 public:
  using Error::Error;
};

/// One HTTP or HTTPS request, on a connection of its own.
struct HttpCall {
  std::string url;
  std::string method = "GET";
  std::vector<std::string> headers;  ///< Each is "NAME: VALUE".
  std::string_view body;
  /// The longest time without progress: in resolving and connecting, in sending, and between parts of the reply.
  std::chrono::milliseconds idle_timeout{5000};
  std::optional<std::chrono::milliseconds> total_timeout;
  std::stop_token stop_token;
  /// Whether the environment variables `http_proxy`, `https_proxy` and `no_proxy` apply.
  bool may_use_proxy = false;
  /// Accepts a compressed reply, and follows up to 5 redirects, but none from HTTPS to HTTP.
  bool is_download = false;
  /// In PEM. If set, only this certificate is trusted, whatever its name and the wall clock say. Otherwise the system's
  /// authorities are.
  std::optional<std::string_view> pinned_certificate;
  /// Runs before the request is sent. Its exception ends the call.
  std::function<void(const Endpoint& server, const Endpoint& client)> check_connection;
  /// Gets the body of a reply whose status is below 400, in parts of any size. Its exception ends the call.
  std::function<void(std::string_view)> consume_body;
};

struct HttpReply {
  unsigned status = 0;
  std::string error_body;            ///< The first MiB of the body, if `status` is 400 or more.
  std::chrono::seconds retry_after;  ///< From the field Retry-After, or zero.
};

/// Blocks until the reply is complete. Otherwise throws a CertificateError or an Error, whose text omits the URL's path
/// and credentials.
HttpReply send_http_call(const HttpCall& call);

}  // namespace seawall

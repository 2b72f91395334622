#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "config/scope.h"

namespace seawall {

inline constexpr unsigned kHttpBadRequest = 400;
inline constexpr unsigned kHttpUnauthorized = 401;
inline constexpr unsigned kHttpForbidden = 403;
inline constexpr unsigned kHttpNotFound = 404;
inline constexpr unsigned kHttpMethodNotAllowed = 405;
inline constexpr unsigned kHttpConflict = 409;
inline constexpr unsigned kHttpContentTooLarge = 413;
inline constexpr unsigned kHttpTooManyRequests = 429;
inline constexpr unsigned kHttpInternalError = 500;
inline constexpr unsigned kHttpUnavailable = 503;

/// The header field in which a client names the `cluster_id` that it means, as 16 hexadecimal digits.
inline constexpr const char* kClusterIdField = "Seawall-Cluster-Id";

/// A failure with an HTTP status. A handler throws it to choose the status; AdminClient throws it for a refusal.
class HttpError : public Error {
 public:
  HttpError(unsigned status, const std::string& message) : Error("{}", message), status_(status) {}
  unsigned get_status() const { return status_; }

 private:
  unsigned status_;
};

/// Query parameters, without percent-encoding.
using HttpQuery = std::map<std::string, std::string, std::less<>>;

class MemoryReservation;

/// The sender of a request. The default has no permission.
struct Principal {
  std::string name;    ///< Of its token. Empty for the token in the secrets directory.
  std::string tenant;  ///< Unless it is empty, the principal may see and change only this tenant's servers.
  ScopeSet scopes = 0;
  std::optional<int64_t> expiry_time;  ///< In seconds since 1970.

  bool has_scope(Scope scope) const { return (scopes & (get_scope_bit(scope) | get_scope_bit(Scope::kAdmin))) != 0; }
  /// Returns whether the principal may see the data of a server that has `server_tenant`.
  bool may_see(std::string_view server_tenant) const { return tenant.empty() || tenant == server_tenant; }
};

/// Who may use a route. A plain Scope refuses the tokens of tenants.
struct RouteAccess {
  RouteAccess(Scope required_scope) : scope(required_scope) {}

  Scope scope;
  bool is_open_to_tenants = false;
};

/// For a route whose handler limits its reply and its effect to Principal::tenant.
inline RouteAccess open_to_tenants(Scope scope) {
  RouteAccess access(scope);
  access.is_open_to_tenants = true;
  return access;
}

struct HttpRequest {
  std::string method;
  std::string path;
  HttpQuery query;
  std::string body;
  MemoryReservation* memory = nullptr;  ///< Set by the server, which releases it when the handler returns.
  Principal principal;
  std::vector<std::string> path_segments;  ///< Decoded one by one, so that each may contain a slash.
  HttpQuery path_parameters;

  /// Returns the segment at `{name}` in the path of the route.
  const std::string& get_path_parameter(const std::string& name) const { return path_parameters.at(name); }
  std::optional<std::string> find_parameter(std::string_view name) const;
  /// Throws Error if the parameter is missing.
  std::string get_parameter(std::string_view name) const;
  /// Returns `default_value` if the parameter is missing. Throws Error if it is not an unsigned integer.
  uint64_t get_integer(std::string_view name, uint64_t default_value) const;
  /// Throws Error for a parameter outside `names`, so that a mistyped one cannot widen a query or a change.
  void refuse_unknown_parameters(const std::vector<std::string_view>& names) const;
  /// Throws Error if the body is not JSON, or is over a limit of size, nesting or value count. Reserves `memory`
  /// for the result.
  nlohmann::json parse_json() const;
};

/// The reply to one request: either one send(), or begin_stream() and any number of write() calls.
class HttpResponse {
 public:
  virtual ~HttpResponse() = default;
  virtual void send(unsigned status, std::string_view content_type, std::string_view body) = 0;
  virtual void begin_stream(std::string_view content_type) = 0;
  /// Sends one chunk, unless it is empty. Throws Error when the client has disconnected or the server is stopping.
  virtual void write(std::string_view chunk) = 0;
  /// Returns whether the client can no longer receive the reply, which must not have begun. If the client has closed
  /// its sending side, waits up to `timeout` to learn whether it still receives.
  virtual bool has_client_disconnected(std::chrono::milliseconds timeout) = 0;

  void send_json(const nlohmann::json& body, unsigned status = 200);
};

/// Runs on the connection's own thread, so it may block. An exception becomes `{"error": MESSAGE}`, with the status
/// of an HttpError, 400 for another Error or a JSON exception, and 500 otherwise.
using HttpHandler = std::function<void(const HttpRequest&, HttpResponse&)>;

}  // namespace seawall

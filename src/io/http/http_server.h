#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "io/http/http_router.h"

namespace seawall {

/// An HTTP/1.1 server with a bounded number of connections, each on its own thread, so that a slow request delays
/// neither another request nor replication. A connection without an authenticated request never keeps out a new one.
class HttpServer {
 public:
  /// Authenticated requests that run at once. A further one gets status 503.
  static constexpr size_t kRequestCountMax = 128;
  /// Connections without such a request. A further one closes the oldest of the address that has the most.
  static constexpr size_t kIdleConnectionCountMax = 256;

  /// Of those requests, the ones of one tenant and of all tenants. A further one gets status 429.
  static constexpr size_t kTenantRequestCountMax = 8;
  static constexpr size_t kAllTenantsRequestCountMax = 64;
  static constexpr size_t kTenantBodyBytesMax = size_t{256} << 10;

  /// In PEM.
  struct Certificate {
    std::string chain;
    std::string private_key;
  };

  struct Access {
    /// Each has every scope as `Authorization: Bearer TOKEN`. If there is none, no request needs a token.
    std::vector<std::string> bearer_tokens;
    /// If set, the server speaks HTTPS.
    std::optional<Certificate> certificate;
    /// The port also speaks plain HTTP, and only that if the certificate is unusable.
    bool is_tls_optional = false;
  };

  struct Options {
    Endpoint address;
    Access access;
    /// The limit of one body. All running requests together may hold twice as much.
    size_t body_bytes_max = size_t{256} << 20;
    /// Unless it is 0, a request that names another one in kClusterIdField gets status 409.
    uint64_t cluster_id = 0;
    /// Returns the principal of a token outside Access::bearer_tokens, if it is valid. May throw HttpError.
    std::function<std::optional<Principal>(std::string_view token)> find_principal;
  };

  /// Binds the address. Throws Error if that fails.
  explicit HttpServer(const Options& options);
  ~HttpServer();

  /// A segment `{NAME}` of `path` matches any. A GET route also answers HEAD. All routes are added before start().
  void add_route(std::string method, std::string path, RouteAccess access, HttpHandler handler);
  const HttpRouter& get_router() const;
  void start();
  /// Throws Error if the certificate of `access` is unusable.
  static void validate_access(const Access& access);
  /// Applies to the requests that have not yet been authenticated. Any thread may call it.
  void replace_access(const Access& access);
  /// Closes every connection and waits for the running handlers.
  void stop();
  Endpoint get_address() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall

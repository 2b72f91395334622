#pragma once

#include <string>
#include <vector>

#include "io/http/http_message.h"

namespace seawall {

struct HttpRoute {
  std::string method;
  std::string path;  ///< A segment `{NAME}` matches any but an empty one.
  RouteAccess access;
  HttpHandler handler;
};

/// Finds the route of a request. A literal segment takes precedence over a parameter.
class HttpRouter {
 public:
  struct Match {
    const HttpRoute* route = nullptr;
    std::string allowed_methods;  ///< Of the request's path. Empty if no route has that path.
  };

  void add_route(HttpRoute route);
  /// Sets the `path_parameters` of `request`.
  Match match_request(HttpRequest& request) const;
  const std::vector<HttpRoute>& get_routes() const { return routes_; }

 private:
  std::vector<HttpRoute> routes_;  ///< In the order of their paths, in which "{" follows every letter, and methods.
};

/// Throws HttpError 403 unless `principal` may use `route`.
void require_access(const HttpRoute& route, const Principal& principal);

}  // namespace seawall

#include "io/http/http_router.h"

#include <algorithm>
#include <tuple>

namespace seawall {
namespace {

std::optional<HttpQuery> match_path(std::string_view pattern, const std::vector<std::string>& segments) {
  const std::vector<std::string_view> expected = split_words(pattern, "/");
  if (expected.size() + (pattern.size() > 1 && pattern.ends_with('/') ? 1 : 0) != segments.size()) return std::nullopt;
  HttpQuery parameters;
  for (size_t index = 0; index < segments.size(); ++index) {
    const std::string_view word = index < expected.size() ? expected[index] : "";
    if (word.starts_with('{') && !segments[index].empty()) {
      parameters.emplace(word.substr(1, word.size() - 2), segments[index]);
    } else if (word != segments[index]) {
      return std::nullopt;
    }
  }
  return parameters;
}

}  // namespace

void HttpRouter::add_route(HttpRoute route) {
  const auto get_key = [](const HttpRoute& other) { return std::tie(other.path, other.method); };
  const auto position = std::ranges::lower_bound(routes_, get_key(route), {}, get_key);
  SEAWALL_ASSERT(position == routes_.end() || get_key(*position) != get_key(route));
  routes_.insert(position, std::move(route));
}

HttpRouter::Match HttpRouter::match_request(HttpRequest& request) const {
  Match match;
  for (auto route = routes_.begin(); route != routes_.end(); ++route) {
    std::optional<HttpQuery> parameters = match_path(route->path, request.path_segments);
    if (!parameters) continue;
    request.path_parameters = std::move(*parameters);
    for (auto method = route; method != routes_.end() && method->path == route->path; ++method) {
      match.allowed_methods += (method == route ? "" : ", ") + method->method;
      if (method->method == request.method) match.route = &*method;
    }
    break;
  }
  return match;
}

void require_access(const HttpRoute& route, const Principal& principal) {
  const Scope scope = route.access.scope;
  if (scope == Scope::kPublic || scope == Scope::kAnyToken) return;
  if (!principal.tenant.empty() && !route.access.is_open_to_tenants)
    throw HttpError(kHttpForbidden, fmt::format("a tenant's token cannot use {} {}", route.method, route.path));
  if (!principal.has_scope(scope)) {
    throw HttpError(kHttpForbidden, fmt::format("{} {} needs the scope {}, which the token {} lacks", route.method,
                                                route.path, format_enum(scope, kScopeNames), principal.name));
  }
}

}  // namespace seawall

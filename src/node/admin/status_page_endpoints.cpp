#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>

#include "filter/verdict.h"
#include "io/clock.h"
#include "io/http/cluster_status.h"
#include "node/admin/endpoints.h"
#include "node/admin/node_report.h"
#include "node/admin/protection.h"
#include "node/attacks/attack_endpoints.h"

namespace seawall {
namespace {

constexpr std::string_view kPage =
#include "node/admin/status_page/index.html.inc"
    ;
constexpr std::string_view kScript =
#include "node/admin/status_page/status.js.inc"
    ;
constexpr std::string_view kStyle =
#include "node/admin/status_page/status.css.inc"
    ;

/// The status of all nodes. The monitor port has no authentication, so viewers share one round of requests.
class SiteStatusCache {
 public:
  std::string get_body(AdminApi& api) {
    const std::lock_guard lock(mutex_);
    if (read_clock() >= expiry_) {
      const ClusterConfig cluster = get_current_cluster(api);
      nlohmann::json site = fetch_cluster_status(cluster, api.get_context().get_secrets());
      site.update(list_public_attacks(cluster, api.get_context().get_secrets()));
      site["protection"] = assess_protection(site.at("nodes"));
      for (nlohmann::json& status : site.at("nodes")) remove_block_counters(status);
      for (const auto& [name, description] : filter::kReasons) site["reasons"][name] = description;
      body_ = site.dump();
      expiry_ = read_clock() + kLifetime;
    }
    return body_;
  }

 private:
  static constexpr std::chrono::milliseconds kLifetime{500};

  std::mutex mutex_;
  std::string body_;
  Instant expiry_;
};

}  // namespace

void add_status_page_endpoints(AdminApi& api) {
  api.add_monitor_route(
      "/", [](const HttpRequest&, HttpResponse& response) { response.send(200, "text/html; charset=utf-8", kPage); });
  api.add_monitor_route("/status.js", [](const HttpRequest&, HttpResponse& response) {
    response.send(200, "text/javascript; charset=utf-8", kScript);
  });
  api.add_monitor_route("/status.css", [](const HttpRequest&, HttpResponse& response) {
    response.send(200, "text/css; charset=utf-8", kStyle);
  });
  api.add_monitor_route(
      "/v1/site", [&api, cache = std::make_shared<SiteStatusCache>()](const HttpRequest&, HttpResponse& response) {
        response.send(200, "application/json", cache->get_body(api));
      });
}

}  // namespace seawall

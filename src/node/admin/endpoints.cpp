#include "node/admin/endpoints.h"

#include "node/attacks/attack_endpoints.h"
#include "node/console/console_endpoints.h"
#include "node/traffic/traffic_endpoints.h"

namespace seawall {

void add_endpoints(AdminApi& api) {
  add_cluster_endpoints(api);
  add_session_endpoints(api);
  add_rules_endpoints(api);
  add_attack_endpoints(api);
  traffic::add_traffic_endpoints(api);
  add_player_endpoints(api);
  add_console_endpoints(api);
  add_status_page_endpoints(api);
}

}  // namespace seawall

#include "node/upstream/upstream_commands.h"

#include <ranges>

#include "node/admin/endpoints.h"
#include "node/admin/rules_endpoints.h"
#include "node/attacks/attack_client.h"
#include "node/upstream/controller.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;

constexpr Duration kManualDurationMax = std::chrono::days(7);
constexpr size_t kListedRuleDiversionCountMax = 256;

void refuse_unknown_keys(const json& body, const std::vector<std::string_view>& keys) {
  if (!body.is_object()) throw Error("the request must be a JSON object");
  for (const auto& item : body.items()) {
    if (std::ranges::count(keys, item.key()) == 0)
      throw Error("the request has the unknown key {}; {}", quote_value(item.key()), suggest_word(item.key(), keys));
  }
}

WallTime read_duration(const json& body, const char* default_text, Duration minimum) {
  const std::string text = body.value("for", default_text);
  const Duration duration = parse_long_duration(text, kManualDurationMax / std::chrono::days(1));
  if (duration < minimum || duration > kManualDurationMax) {
    throw Error("the duration {} is not between {} and {}", quote_value(text), format_duration(minimum),
                format_duration(kManualDurationMax));
  }
  return duration / std::chrono::milliseconds(1);
}

json describe_announcements(const std::vector<Announcement>& announcements) {
  json descriptions = json::array();
  for (const Announcement& announcement : announcements)
    descriptions.push_back(describe_announcement(announcement, read_wall_time()));
  return descriptions;
}

/// The current traffic of all sites, and the active attacks in it.
struct Flood {
  SiteTraffic traffic;
  std::vector<attacks::AttackedTarget> targets;
};

/// With an `attack_id`, only that attack is a target.
Flood fetch_flood(AdminApi& api, const Controller& controller, const std::string& attack_id) {
  const auto events =
      fetch_attacks(get_current_cluster(api), api.get_context().get_secrets(),
                    {.count_max = 256, .is_active_only = true, .id = attack_id}, std::chrono::seconds(1));
  Flood flood;
  for (const attacks::Event& event : events.value_or(std::vector<attacks::Event>{}))
    flood.targets.push_back({event.parse_target_prefix(), event.id});
  if (!attack_id.empty() && flood.targets.empty())
    throw Error("no active attack has the id {}; see `seawall attacks --active`", quote_value(attack_id));
  for (const auto& [name, site] : controller.fetch_observation(/*is_forced=*/true).sites) {
    flood.traffic.bits_per_second += site.bits_per_second;
    std::ranges::copy(site.samples, std::back_inserter(flood.traffic.samples));
  }
  return flood;
}

json describe_state(AdminApi& api, Controller& controller) {
  json state{{"records", controller.get_replica().get_set()->list_all()},
             {"session_count", controller.count_established_sessions()},
             {"is_ready", controller.is_node_ready()}};
  if (const auto diversions = controller.get_rule_diversions()) {
    json& listed = state["rule_diversions"] = {{"count", diversions->get_entries().size()}, {"first", json::array()}};
    for (const auto& [prefix, cause] : diversions->get_entries() | std::views::take(kListedRuleDiversionCountMax))
      listed["first"].push_back({{"destination", to_string(prefix)}, {"cause", cause}});
  }
  const auto findings = controller.get_findings();
  if (findings == nullptr) return state;
  state["obstacles"] = findings->obstacles;
  state["uplinks"] = json::array();
  for (const UplinkLoad& load : findings->loads) {
    state["uplinks"].push_back(
        {{"names", load.names},
         {"site", load.site},
         {"capacity", std::llround(load.capacity)},
         {"bits_per_second", std::llround(load.bits_per_second)},
         {"is_saturated", load.percent_max >= api.get_context().get_cluster().upstream.saturation_percent}});
  }
  return state;
}

json propose_announcements(AdminApi& api, Controller& controller) {
  const Flood flood = fetch_flood(api, controller, "");
  json reply;
  const auto propose = [&](Planner& planner) {
    std::vector<Announcement> proposals = planner.propose_flow_rules(flood.traffic, flood.targets);
    std::ranges::move(planner.propose_blackholes(flood.traffic, flood.targets), std::back_inserter(proposals));
    reply = {{"proposals", describe_announcements(proposals)}, {"obstacles", planner.get_obstacles()}};
  };
  controller.run_command(propose, /*is_dry_run=*/true);
  return reply;
}

/// Runs `change`, which returns the announcements that it has changed, and returns the reply.
json apply_command(Controller& controller, const json& body,
                   const std::function<std::vector<Announcement>(Planner&)>& change) {
  const bool is_dry_run = body.value("dry_run", false);
  std::vector<Announcement> changed;
  const size_t missing_count = controller.run_command([&](Planner& planner) { changed = change(planner); }, is_dry_run);
  return {{"announcements", describe_announcements(changed)},
          {"dry_run", is_dry_run},
          {"missing_voter_count", missing_count}};
}

json run_announce(AdminApi& api, Controller& controller, const json& body) {
  refuse_unknown_keys(body, {"kind", "match", "attack", "rate", "for", "dry_run"});
  if (!body.contains("kind")) throw Error("the request needs a kind: flowspec, blackhole or diversion");
  Announcement requested{.kind = parse_enum(body.at("kind").get<std::string>(), kKindNames)};
  const WallTime duration = read_duration(body, "1h", std::chrono::seconds(1));
  if (body.contains("match") == body.contains("attack")) throw Error("give either a destination or an attack");
  std::optional<Flood> flood;
  if (body.contains("match")) requested.match = body["match"];
  if (requested.kind != Kind::kFlowSpec &&
      (body.contains("attack") || body.contains("rate") || requested.match != FlowMatch{requested.match.destination})) {
    throw Error("a {} has only a destination", format_enum(requested.kind, kKindNames));
  }
  if (body.contains("attack")) {
    if (body["attack"].get<std::string>().empty()) throw Error("the id of the attack is empty");
    flood = fetch_flood(api, controller, body["attack"]);
  }
  return apply_command(controller, body, [&](Planner& planner) {
    if (requested.kind != Kind::kDiversion && !body.value("dry_run", false) && !controller.get_replica().is_current()) {
      throw HttpError(kHttpUnavailable,
                      fmt::format("{} reaches too few nodes to announce a {}; see `seawall status`",
                                  api.get_context().get_node().name, format_enum(requested.kind, kKindNames)));
    }
    std::vector announcements =
        flood ? planner.propose_flow_rules(flood->traffic, flood->targets) : std::vector{requested};
    if (announcements.empty()) {
      throw Error("no new rule follows from the attack: {}", planner.get_obstacles().empty()
                                                                 ? "no header field tells its packets from players'"
                                                                 : planner.get_obstacles().front());
    }
    for (Announcement& announcement : announcements) {
      if (announcement.kind == Kind::kFlowSpec) {
        const std::string rate = body.value("rate", "");
        announcement.bits_per_second = !body.contains("rate") ? planner.get_flow_rule_rate()
                                       : rate == "0"          ? 0
                                                              : parse_bit_rate(rate);
      }
      announcement = planner.start_manually(announcement, duration);
    }
    return announcements;
  });
}

json run_withdraw(Controller& controller, const json& body) {
  refuse_unknown_keys(body, {"ids", "all", "for", "dry_run"});
  const WallTime suspension = read_duration(body, "10m", Duration::zero());
  std::vector<std::string> ids = body.value("ids", std::vector<std::string>{});
  const bool is_for_all = body.value("all", false);
  if (ids.empty() != is_for_all) throw Error("give either ids or all");
  return apply_command(controller, body, [&](Planner& planner) {
    for (const Announcement& announcement : planner.get_set().list_all()) {
      if (is_for_all && announcement.is_active(read_wall_time())) ids.push_back(announcement.get_id());
    }
    std::vector<Announcement> withdrawn;
    for (const std::string& id : ids)
      std::ranges::move(planner.withdraw_manually(id, suspension), std::back_inserter(withdrawn));
    return withdrawn;
  });
}

}  // namespace

void add_command_routes(AdminApi& api, Controller& controller) {
  const auto add_route = [&](const char* method, const std::string& name, std::function<json(const HttpRequest&)> run) {
    api.add_route(method, "/v1/upstream/voter/" + name, Scope::kAdmin,
                  [run = std::move(run)](const HttpRequest& request, HttpResponse& response) {
                    response.send_json(run(request));
                  });
  };
  add_route("GET", "state", [&](const HttpRequest&) { return describe_state(api, controller); });
  add_route("POST", "propose", [&](const HttpRequest&) { return propose_announcements(api, controller); });
  add_route("POST", "announce",
            [&](const HttpRequest& request) { return run_announce(api, controller, request.parse_json()); });
  add_route("POST", "withdraw",
            [&](const HttpRequest& request) { return run_withdraw(controller, request.parse_json()); });
}

}  // namespace seawall::upstream

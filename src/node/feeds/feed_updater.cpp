#include "node/feeds/feed_updater.h"

#include <ctime>
#include <nlohmann/json.hpp>

#include "io/http/memory_budget.h"
#include "io/thread/periodic_thread.h"
#include "io/thread/thread_heap.h"
#include "node/admin/rule_history.h"
#include "node/admin/rules_endpoints.h"
#include "node/feeds/feed_fetcher.h"
#include "rules/changes/feed_changes.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kCheckInterval = 250ms;
constexpr auto kRefreshFetchTimeout = 120s;
/// A new primary does not know the time of the last attempt. It waits this long, so that a series of failovers, as in
/// an upgrade, does not exceed the rate that a publisher allows.
constexpr auto kTakeoverDelay = 60s;

Instant get_due_time(const rules::Feed& feed, std::chrono::seconds delay_max = std::chrono::seconds::max()) {
  return read_clock() + std::min(std::chrono::seconds(feed.refresh_seconds), delay_max);
}

rules::ChangeLog load_change_log(AdminApi& api) {
  const replication::RuleSet stored = load_rule_version(api);
  return rules::decode_change_log(stored.change_log ? ByteView(*stored.change_log) : ByteView(), stored.id.version);
}

/// Returns the remaining time of the Retry-After that `log` has recorded, or zero.
std::chrono::seconds get_retry_delay(const rules::ChangeLog& log, const std::string& name, const rules::Feed& feed) {
  const auto time =
      static_cast<int64_t>(log.find_annotation(rules::make_feed_retry_key(name, feed.source)).value_or(0));
  return std::clamp<std::chrono::seconds>(std::chrono::seconds(time - std::time(nullptr)), 0s,
                                          FeedBackoff::kRetryAfterMax);
}

}  // namespace

FeedUpdater::FeedUpdater(AdminApi& api) : api_(api) {
  api.add_route("GET", "/v1/rules/lists", Scope::kRulesRead, std::bind_front(&FeedUpdater::send_lists, this));
  api.add_route("POST", "/v1/rules/lists/update", Scope::kRulesWrite,
                std::bind_front(&FeedUpdater::handle_update, this));
}

void FeedUpdater::start() {
  thread_ = start_periodic_thread("feeds", kCheckInterval, std::bind_front(&FeedUpdater::refresh_due_feed, this));
}

std::vector<NamedValue> FeedUpdater::get_counters() const {
  const std::lock_guard lock(mutex_);
  std::vector<NamedValue> counters;
  counters.reserve(schedules_.size());
  for (const auto& [name, schedule] : schedules_) {
    counters.push_back({"list_update_failed", "Whether the primary's last attempt to update a list failed.",
                        schedule.error.empty() ? 0U : 1U, "list", name, /*is_gauge=*/true});
  }
  return counters;
}

void FeedUpdater::refresh_due_feed(const std::stop_token& stop_token) {
  const std::string name = stop_token.stop_requested() ? "" : update_schedules();
  if (name.empty()) return;
  MemoryBudget budget(SIZE_MAX, {});  // This thread makes one update at a time.
  MemoryReservation memory(budget);
  try {
    update_feed(name, {.author = "seawall"}, memory, nullptr, stop_token);
  } catch (const std::exception& error) {
    if (!stop_token.stop_requested()) {
      replicate_retry_time(name, memory);
      record_attempt(name, error.what());
    }
  }
  release_thread_free_memory();
}

std::string FeedUpdater::update_schedules() {
  const auto active = api_.get_context().get_rules();
  if (!active) return "";
  const rules::Spec& spec = active->get_spec();
  bool is_primary = false;
  if (!spec.feeds.empty()) {
    api_.run_on_replica([&](replication::Replica& replica, Instant now) {
      is_primary = replica.get_status(now).primary == api_.get_context().get_node().id;
    });
  }
  const rules::ChangeLog log = is_primary && !was_primary_ ? load_change_log(api_) : rules::ChangeLog{};
  const bool is_takeover = !std::exchange(was_primary_, is_primary);
  const std::lock_guard lock(mutex_);
  std::erase_if(schedules_, [&](const auto& entry) {
    return !is_primary || !rules::has_feed_source(spec, entry.first, entry.second.feed.source);
  });
  if (!is_primary) return "";
  for (const auto& [name, feed] : spec.feeds) {
    const Instant due_time = is_takeover ? get_due_time(feed, kTakeoverDelay) : get_due_time(feed);
    Schedule& schedule =
        schedules_.try_emplace(name, Schedule{feed, spec.lists.at(name).empty() ? Instant{} : due_time}).first->second;
    if (const auto delay = get_retry_delay(log, name, feed); delay > 0s) {
      schedule.due_time = std::max(schedule.due_time, read_clock() + delay);
      schedule.error = "the publisher sent Retry-After to the previous primary";
    }
    // New options may allow the update that has failed.
    if (std::exchange(schedule.feed, feed) != feed)
      schedule.due_time = schedule.error.empty() ? std::min(schedule.due_time, due_time) : Instant{};
  }
  const auto next = std::ranges::min_element(schedules_, {}, [](const auto& entry) { return entry.second.due_time; });
  return next != schedules_.end() && next->second.due_time <= read_clock() ? next->first : "";
}

rules::ChangeResult FeedUpdater::update_feed(const std::string& name, rules::ChangeRequest request,
                                             MemoryReservation& memory, HttpResponse* response,
                                             const std::stop_token& stop_token) {
  const auto get_spec = [this] {
    const auto active = api_.get_context().get_rules();
    if (!active) throw_missing_rules();
    return std::shared_ptr<const rules::Spec>(active, &active->get_spec());
  };
  auto spec = get_spec();
  if (!spec->feeds.contains(name))
    throw HttpError(kHttpNotFound, "no list with url, countries or asns is named " + quote_value(name));
  const rules::Feed feed = spec->feeds.at(name);
  rules::FeedUpdate update{
      .name = name, .source = feed.source, .expected_hash = rules::hash_feed_prefixes(spec->lists.at(name))};
  std::vector<Prefix> listed_prefixes = spec->lists.at(name);
  spec.reset();  // The next activation frees it.
  const Instant start_time = read_clock();
  const auto reserve_memory = [&] { memory.reserve_bytes(estimate_rule_set_bytes(api_) + kFetchBytesMax); };
  const rules::ChangeLog log = load_change_log(api_);
  FetchedFeed fetched = fetch_feed(name, feed,
                                   {.is_confirmed = request.is_confirmed,
                                    .listed_prefixes = std::move(listed_prefixes),
                                    .listed_part_sizes = rules::load_part_sizes(log, name, feed.source),
                                    .timeout = response != nullptr ? kCommandFetchTimeout : kRefreshFetchTimeout,
                                    .stop_token = stop_token,
                                    .reserve_memory = reserve_memory,
                                    .record_reply = std::bind_front(&FeedUpdater::record_reply, this, name)});
  update.prefixes = std::move(fetched.prefixes);
  update.part_sizes = std::move(fetched.part_sizes);
  spec = get_spec();
  rules::ChangeResult result{.version = spec->version};
  const auto list = spec->lists.find(name);
  const bool is_listed = list != spec->lists.end();
  // A refresh yields to a command that has overtaken it, even to one that changed nothing.
  const bool is_overtaken =
      response == nullptr && is_listed &&
      (has_later_success(name, start_time) || rules::hash_feed_prefixes(list->second) != update.expected_hash);
  if (!is_overtaken && (!is_listed || list->second != update.prefixes || get_retry_delay(log, name, feed) > 0s)) {
    spec.reset();
    request.id = rules::draw_request_id();
    request.operation = std::move(update);
    result = changer_.submit_request(std::move(request), /*may_be_repeated=*/false, memory, response);
  }
  record_attempt(name, "");
  return result;
}

bool FeedUpdater::has_later_success(const std::string& name, Instant time) const {
  const std::lock_guard lock(mutex_);
  const auto entry = schedules_.find(name);
  return entry != schedules_.end() && entry->second.success_time > time;
}

void FeedUpdater::record_reply(const std::string& name, const HttpReply& reply) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = schedules_.find(name); entry != schedules_.end()) {
    entry->second.backoff.record_reply(reply, read_clock());
  }
}

void FeedUpdater::replicate_retry_time(const std::string& name, MemoryReservation& memory) {
  rules::FeedUpdate update{.name = name};
  {
    const std::lock_guard lock(mutex_);
    const auto entry = schedules_.find(name);
    if (entry == schedules_.end()) return;
    const Instant permitted_time = entry->second.backoff.get_permitted_time();
    if (permitted_time <= get_due_time(entry->second.feed, kTakeoverDelay)) return;
    update.source = entry->second.feed.source;
    update.retry_time = static_cast<uint64_t>(
        std::time(nullptr) + std::chrono::ceil<std::chrono::seconds>(permitted_time - read_clock()).count());
  }
  try {
    changer_.submit_request(
        {.id = rules::draw_request_id(), .author = "seawall", .is_confirmed = true, .operation = std::move(update)},
        /*may_be_repeated=*/false, memory, nullptr);
  } catch (const std::exception& error) {
    spdlog::warn("another primary would ignore the Retry-After of the list {}: {}", name, error.what());
  }
}

void FeedUpdater::record_attempt(const std::string& name, const std::string& error) {
  const std::lock_guard lock(mutex_);
  const auto entry = schedules_.find(name);
  if (entry == schedules_.end()) return;
  Schedule& schedule = entry->second;
  if (error.empty()) {
    schedule.due_time = get_due_time(schedule.feed);
    schedule.success_time = read_clock();
    schedule.backoff = {};
  } else {
    schedule.due_time =
        schedule.backoff.schedule_retry(std::chrono::seconds(schedule.feed.refresh_seconds), read_clock());
  }
  if (std::exchange(schedule.error, error) != error && !error.empty())
    spdlog::warn("the list {} keeps its prefixes; see `seawall rules lists`: {}", name, error);
}

void FeedUpdater::send_lists(const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({});
  wait_for_current_rules(api_);
  const auto active = api_.get_context().get_rules();
  if (!active) throw_missing_rules();
  const rules::Spec& spec = active->get_spec();
  json lists = json::array();
  for (const auto& [name, prefixes] : spec.lists) {
    json& list = lists.emplace_back(
        json{{"name", name}, {"prefix_count", prefixes.size()}, {"is_feed", spec.feeds.contains(name)}});
    const std::lock_guard lock(mutex_);
    if (const auto entry = schedules_.find(name); entry != schedules_.end()) {
      const Duration delay = std::max(entry->second.due_time - read_clock(), Duration::zero());
      list["next_update_seconds"] = std::chrono::ceil<std::chrono::seconds>(delay).count();
      list["error"] = entry->second.error.empty() ? json() : json(entry->second.error);
    }
  }
  response.send_json({{"version", spec.version}, {"lists", std::move(lists)}});
}

void FeedUpdater::handle_update(const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"name", "author", "confirm", "request_id"});  // A repetition changes nothing.
  wait_for_current_rules(api_);
  const rules::ChangeResult result =
      update_feed(request.get_parameter("name"),
                  {.author = read_author(request), .is_confirmed = request.get_integer("confirm", 0) != 0},
                  *request.memory, &response, {});
  response.send_json({{"version", result.version}, {"changed", result.status == rules::ChangeStatus::kApplied}});
}

}  // namespace seawall

#pragma once

#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "node/admin/rule_changer.h"
#include "node/feeds/feed_backoff.h"
#include "node/workers/packet_plane.h"

namespace seawall {

/// Refreshes the feeds while this node is the primary, and serves the routes below /v1/rules/lists.
class FeedUpdater {
 public:
  explicit FeedUpdater(AdminApi& api);

  /// Only a voter needs the thread.
  void start();
  /// The thread may wait for the replica, so call this before the replica stops, and join() afterwards.
  void request_stop() { thread_.request_stop(); }
  void join() { thread_ = {}; }

  /// Returns a gauge for each feed that this node refreshes.
  std::vector<NamedValue> get_counters() const;

 private:
  struct Schedule {
    rules::Feed feed;
    Instant due_time;
    std::string error;  ///< Of the last attempt.
    Instant success_time;
    FeedBackoff backoff;
  };

  void refresh_due_feed(const std::stop_token& stop_token);
  /// Makes `schedules_` follow the active rules. Returns the name of a feed that is due, or an empty string.
  std::string update_schedules();
  /// `response` is null for a refresh.
  rules::ChangeResult update_feed(const std::string& name, rules::ChangeRequest request, MemoryReservation& memory,
                                  HttpResponse* response, const std::stop_token& stop_token);
  bool has_later_success(const std::string& name, Instant time) const;
  void record_reply(const std::string& name, const HttpReply& reply);
  /// Records in the rule set a Retry-After of the feed `name` that outlasts the delay of a new primary.
  void replicate_retry_time(const std::string& name, MemoryReservation& memory);
  void record_attempt(const std::string& name, const std::string& error);
  void send_lists(const HttpRequest& request, HttpResponse& response);
  void handle_update(const HttpRequest& request, HttpResponse& response);

  AdminApi& api_;
  RuleChanger changer_{api_};
  mutable std::mutex mutex_;
  std::map<std::string, Schedule> schedules_;  ///< Empty unless this node is the primary.
  bool was_primary_ = false;
  std::jthread thread_;
};

}  // namespace seawall

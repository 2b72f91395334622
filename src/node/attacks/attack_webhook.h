#pragma once

#include <atomic>
#include <filesystem>
#include <stop_token>

#include "attacks/event_log.h"
#include "base/time.h"

namespace seawall {

/// Posts the start and the end of each attack, at least once. What is still to be posted is part of the events, so
/// retries continue after a restart and on another tracker.
class AttackWebhook {
 public:
  /// What this voter does with the notifications that are due.
  enum class Duty : uint8_t { kNone, kPost, kDiscard };

  /// The receiver's files in `secrets_directory` are read before each call.
  AttackWebhook(std::filesystem::path secrets_directory, attacks::EventLog& log)
      : secrets_directory_(std::move(secrets_directory)), log_(log) {}

  /// Posts or discards what is due, as `get_duty` says before each notification. Throws an Error at the first failure,
  /// and then delays further attempts by 1 to 60 s, or by up to an hour if the receiver asks for that.
  void send_notifications(attacks::WallTime wall_time, const std::function<Duty()>& get_duty,
                          const std::stop_token& stop_token);

  /// Returns false if the URL's file does not exist. Any thread may call it.
  bool has_url() const;

  /// Any thread may call it.
  uint64_t get_failure_count() const { return failure_count_; }

 private:
  void post_notification(const attacks::Event& event, attacks::Stage stage, const std::stop_token& stop_token);

  std::filesystem::path secrets_directory_;
  attacks::EventLog& log_;
  Duration retry_delay_{};
  Instant next_call_time_;
  std::string failed_id_;  ///< The next attempt starts after it, so that one rejected event blocks no other.
  std::atomic<uint64_t> failure_count_ = 0;
};

}  // namespace seawall

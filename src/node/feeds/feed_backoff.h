#pragma once

#include <algorithm>
#include <chrono>

#include "io/clock.h"
#include "io/http/http_client.h"

namespace seawall {

/// Times the retries of a feed within its publishers' rate limits. A successful update replaces it.
class FeedBackoff {
 public:
  static constexpr std::chrono::seconds kInitialDelay{300};
  /// Publishers such as Spamhaus block an address that downloads a list more often.
  static constexpr std::chrono::hours kDownloadInterval{1};
  static constexpr std::chrono::hours kRetryAfterMax{24};

  void record_reply(const HttpReply& reply, Instant now) {
    if (reply.status == 200) delay_ = std::max<std::chrono::seconds>(delay_, kDownloadInterval);
    permitted_time_ =
        std::max(permitted_time_, now + std::min<std::chrono::seconds>(reply.retry_after, kRetryAfterMax));
  }

  /// Returns the end of the publishers' Retry-After.
  Instant get_permitted_time() const { return permitted_time_; }

  /// Call it after a failed attempt. The delay doubles up to `refresh_interval`, which only Retry-After can exceed.
  Instant schedule_retry(std::chrono::seconds refresh_interval, Instant now) {
    const std::chrono::seconds delay = std::min(delay_, refresh_interval);
    delay_ = 2 * delay;
    return std::max(now + delay, permitted_time_);
  }

 private:
  std::chrono::seconds delay_ = kInitialDelay;
  Instant permitted_time_;
};

}  // namespace seawall

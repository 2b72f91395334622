#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <string>

#include "base/error.h"

namespace seawall {

/// The receiver has answered with a status other than 2xx.
class WebhookRefusal : public Error {
 public:
  WebhookRefusal(const std::string& message, std::chrono::seconds retry_after)
      : Error("{}", message), retry_after_(retry_after) {}
  /// Returns the delay that the receiver asks for, or zero.
  std::chrono::seconds get_retry_after() const { return retry_after_; }

 private:
  std::chrono::seconds retry_after_;
};

/// A receiver of notifications.
struct Webhook {
  enum class Format : uint8_t { kSeawall, kDiscord, kSlack };

  static constexpr const char* kUrlFileName = "webhook.url";
  static constexpr const char* kFormatFileName = "webhook.format";

  std::string url;
  Format format = Format::kSeawall;

  /// Throws an Error if the URL's file is missing, or if either file is invalid.
  static Webhook load_from(const std::filesystem::path& secrets_directory);

  /// Posts `notification`, or only its "text" in the format of a chat service. Throws a WebhookRefusal or an Error,
  /// whose text omits the path of `url`, which is often a secret.
  void post_notification(const nlohmann::json& notification, const std::stop_token& stop_token = {}) const;
  /// Returns the shortest time between two calls that the receiver accepts.
  std::chrono::seconds get_call_interval() const;
};

}  // namespace seawall

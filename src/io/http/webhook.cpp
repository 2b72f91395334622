#include "io/http/webhook.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

#include "config/text_input.h"
#include "io/http/http_client.h"

namespace seawall {
namespace {

using nlohmann::json;
using Format = Webhook::Format;

/// Leaves time for a second name server, which the resolver asks after 5 s, and for a second address.
constexpr std::chrono::seconds kCallTimeout{15};
constexpr std::array<EnumName<Format>, 4> kFormatNames{{{"seawall", Format::kSeawall},
                                                        {"discord", Format::kDiscord},
                                                        {"slack", Format::kSlack},
                                                        {"mattermost", Format::kSlack}}};

std::string read_value(const std::filesystem::path& path) {
  return std::string(absl::StripAsciiWhitespace(read_text_file(path)));
}

json format_body(Format format, const json& notification) {
  if (format == Format::kSeawall) return notification;
  return {{format == Format::kDiscord ? "content" : "text", notification.at("text")}};
}

}  // namespace

Webhook Webhook::load_from(const std::filesystem::path& secrets_directory) {
  const std::filesystem::path url_path = secrets_directory / kUrlFileName;
  const std::filesystem::path format_path = secrets_directory / kFormatFileName;
  Webhook webhook{read_value(url_path)};
  const bool has_scheme =
      absl::StartsWithIgnoreCase(webhook.url, "http://") || absl::StartsWithIgnoreCase(webhook.url, "https://");
  if (!has_scheme || std::ranges::any_of(webhook.url, absl::ascii_isspace)) {
    throw Error("{}: expected one URL that starts with http:// or https://", url_path.string());
  }
  if (std::error_code error; !std::filesystem::exists(format_path, error) && !error) return webhook;
  const std::string format_name = read_value(format_path);
  try {
    webhook.format = parse_enum(format_name, kFormatNames);
  } catch (const Error& error) {
    throw Error("{}: {}", format_path.string(), error.what());
  }
  return webhook;
}

void Webhook::post_notification(const json& notification, const std::stop_token& stop_token) const {
  const std::string body = format_body(format, notification).dump();
  const HttpReply reply = send_http_call({.url = url,
                                          .method = "POST",
                                          .headers = {"Content-Type: application/json"},
                                          .body = body,
                                          .idle_timeout = kCallTimeout,
                                          .total_timeout = kCallTimeout,
                                          .stop_token = stop_token,
                                          .may_use_proxy = true});
  if (reply.status / 100 == 2) return;
  std::string message = fmt::format("the receiver answered with HTTP status {}", reply.status);
  if (reply.status == 400) message += fmt::format("; check that secrets/{} names its format", kFormatFileName);
  throw WebhookRefusal(message, reply.retry_after);
}

std::chrono::seconds Webhook::get_call_interval() const {
  return std::chrono::seconds(format == Format::kSeawall ? 0 : 1);
}

}  // namespace seawall

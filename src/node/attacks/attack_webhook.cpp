#include "node/attacks/attack_webhook.h"

#include "base/error.h"
#include "io/clock.h"
#include "io/http/webhook.h"

namespace seawall {
namespace {

using attacks::Event;
using attacks::Stage;

constexpr std::chrono::seconds kRetryAfterMax = std::chrono::hours(1);
constexpr Duration kRetryDelayMin = std::chrono::seconds(1);
constexpr Duration kRetryDelayMax = std::chrono::seconds(60);
constexpr std::chrono::milliseconds kNotificationLifetime = std::chrono::hours(24);

/// The first measurement covers only a part of a second, so it understates the size.
bool needs_notification(const Event& event) { return event.notified_stage < event.stage && event.revision > 1; }

}  // namespace

void AttackWebhook::send_notifications(attacks::WallTime wall_time, const std::function<Duty()>& get_duty,
                                       const std::stop_token& stop_token) {
  if (read_clock() < next_call_time_ || get_duty() == Duty::kNone) return;
  std::vector<Event> events = log_.list_events(needs_notification);
  std::ranges::sort(events, {}, [this](const Event& event) { return std::pair(event.id <= failed_id_, event.id); });
  for (Event& event : events) {
    const bool is_expired = wall_time - event.last_seen_time > kNotificationLifetime.count();
    while (needs_notification(event)) {
      const Duty duty = get_duty();
      // The file may have been written or removed since the duty was assigned.
      if (duty != (has_url() ? Duty::kPost : Duty::kDiscard) || read_clock() < next_call_time_) return;
      event.notified_stage = event.notified_stage == Stage::kNone ? Stage::kStarted : Stage::kEnded;
      if (duty == Duty::kPost && !is_expired) post_notification(event, event.notified_stage, stop_token);
      log_.merge_event(event);
    }
  }
}

bool AttackWebhook::has_url() const {
  std::error_code error;
  return std::filesystem::exists(secrets_directory_ / Webhook::kUrlFileName, error) || error;
}

void AttackWebhook::post_notification(const Event& event, Stage stage, const std::stop_token& stop_token) {
  Event announced_event = event;  // A start may be posted after the end.
  announced_event.stage = stage;
  const nlohmann::json body{{"type", stage == Stage::kStarted ? "attack_started" : "attack_ended"},
                            {"text", summarize_event(announced_event)},
                            {"attack", describe_event(event)}};
  try {
    const Webhook webhook = Webhook::load_from(secrets_directory_);
    webhook.post_notification(body, stop_token);
    retry_delay_ = {};
    next_call_time_ = read_clock() + webhook.get_call_interval();
  } catch (const Error& error) {
    ++failure_count_;
    failed_id_ = event.id;
    retry_delay_ = std::clamp(2 * retry_delay_, kRetryDelayMin, kRetryDelayMax);
    const auto* refusal = dynamic_cast<const WebhookRefusal*>(&error);
    const Duration retry_after = refusal == nullptr ? Duration{} : std::min(refusal->get_retry_after(), kRetryAfterMax);
    next_call_time_ = read_clock() + std::max(retry_delay_, retry_after);
    throw Error("the call to the URL in {} failed and will be repeated: {}",
                (secrets_directory_ / Webhook::kUrlFileName).string(), error.what());
  }
}

}  // namespace seawall

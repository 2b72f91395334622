#pragma once

#include <optional>

#include "attacks/series.h"
#include "attacks/traffic.h"
#include "base/address.h"

namespace seawall::attacks {

/// Milliseconds since 1970.
using WallTime = int64_t;

/// An event omits vectors with a smaller share: those are the handshakes of players, and background noise.
inline constexpr double kVectorShareMin = 0.02;

enum class Stage : uint8_t { kNone, kStarted, kEnded };

/// One attack on a service or on a protected prefix, as all filters together saw it.
struct Event {
  std::string id;         ///< The start time and a hash of the target, so ids sort by time.
  uint64_t revision = 0;  ///< Counts the measurements and the end. Of two copies, the higher one is newer.
  std::string target;     ///< A result of format_service_key, or `prefix`.
  std::string prefix;
  std::string server_name;
  Stage stage = Stage::kStarted;
  Stage notified_stage = Stage::kNone;  ///< The webhook needs no call up to this one.
  WallTime start_time = 0;
  WallTime last_seen_time = 0;
  double packets_per_second = 0;  ///< This and the next two are of the latest second.
  double bits_per_second = 0;
  double stopped_per_second = 0;
  double peak_packets_per_second = 0;
  double peak_bits_per_second = 0;
  double session_count = 0;  ///< Established at the target during the attack.
  /// Those among them whose proof a blind attacker cannot forge. Events of builds before 0.2.0 lack it.
  std::optional<double> strong_session_count;
  Traffic totals;
  std::string tenant;        ///< Of the server during the attack. Only that tenant's tokens see the event.
  EventSeries series;        ///< Empty in events of builds before 0.2.0.
  bool is_bypassed = false;  ///< The target has the mode `bypass`, so the event is active and not measured.

  bool is_active() const { return stage == Stage::kStarted; }
  bool is_on_prefix() const { return target == prefix; }
  /// Returns the address of the service, or the prefix.
  Prefix parse_target_prefix() const;
};

// The form on disk and between trackers. from_json throws an Error or a JSON exception.
void to_json(nlohmann::json& encoded, const Event& event);
void from_json(const nlohmann::json& encoded, Event& event);

/// Returns the address or the prefix in the name of a target.
Prefix parse_target_prefix(std::string_view target);
std::string make_event_id(WallTime start_time, std::string_view target);

/// Returns the form that the admin API, `seawall attacks --json` and the webhook show.
nlohmann::json describe_event(const Event& event);
nlohmann::json describe_events(const std::vector<Event>& events);
/// Returns one line for a log or a chat. It has no text that a customer chose.
std::string summarize_event(const Event& event);
/// Returns a text such as "1.2M".
std::string format_quantity(double value);

}  // namespace seawall::attacks

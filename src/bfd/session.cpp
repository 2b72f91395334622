#include "bfd/session.h"

#include <algorithm>
#include <utility>

namespace seawall::bfd {
namespace {

/// Lower bound of the transmit interval while the session is not Up (RFC 5880 section 6.8.3).
constexpr std::chrono::microseconds kIdleInterval = std::chrono::seconds(1);
/// An unanswered Poll is repeated after this fraction of its age, which bounds how much a link failure is prolonged.
constexpr int kPollAgeDivisor = 16;

}  // namespace

Session::Session(Timing timing, uint32_t local_discriminator)
    : timing_(timing), local_discriminator_(local_discriminator), jitter_generator_(local_discriminator) {}

void Session::set_enabled(bool is_enabled, Instant now) {
  if (std::exchange(is_enabled_, is_enabled) == is_enabled) return;
  apply_detection_timeout(now);
  // Init would bring the peer Up at once, although its packets may no longer arrive. Its answer to the Poll proves that
  // they do.
  change_state(State::kDown, is_enabled ? diagnostic_ : Diagnostic::kPathDown);
}

void Session::receive_packet(const ControlPacket& packet, Instant now) {
  if (packet.your_discriminator != 0 && packet.your_discriminator != local_discriminator_) return;
  remote_ = packet;
  stale_peer_deadline_ = Instant::min();
  remote_min_rx_interval_ = packet.required_min_rx_interval;
  last_receive_time_ = now;
  detection_time_ = packet.detect_multiplier * std::max(timing_.interval, packet.desired_min_tx_interval);
  detection_deadline_ = now + detection_time_;
  if (packet.final) is_polling_ = false;
  if (packet.poll) is_final_due_ = true;
  // Only a packet sent after the peer received our Down proves the withdrawal. A Final is such a packet, and so is one
  // that reports Init or names our signal as its reason.
  const bool answers_down =
      packet.final || packet.state == State::kInit || packet.diagnostic == Diagnostic::kNeighborSignaledDown;
  if (state_ == State::kDown && !is_change_due_ && packet.state != State::kUp && answers_down) peer_up_deadline_ = now;
  if (is_enabled_) follow_remote_state();
}

void Session::exclude_stall(Instant begin, Instant end) {
  const Duration deferral_max = end - std::max(begin, last_receive_time_);
  const Instant deadline = std::min(end + timing_.interval, last_receive_time_ + detection_time_ + deferral_max);
  detection_deadline_ = std::max(detection_deadline_, deadline);
}

std::optional<ControlPacket> Session::take_due_packet(Instant now) {
  apply_detection_timeout(now);
  if (std::exchange(is_final_due_, false)) {
    ControlPacket packet = build_packet(now);
    packet.final = true;
    return packet;
  }
  const std::optional<Instant> periodic_deadline = get_periodic_deadline();
  if (!is_change_due_ && (!periodic_deadline || now < *periodic_deadline)) return std::nullopt;
  if (std::exchange(is_change_due_, false)) change_transmit_time_ = now;

  // RFC 5880 section 6.8.7: 75 to 100% of the interval, or at most 90% if a single lost packet ends the session.
  const int maximum_percent = timing_.detect_multiplier == 1 ? 90 : 100;
  interval_percent_ = std::uniform_int_distribution(75, maximum_percent)(jitter_generator_);
  last_transmit_time_ = now;
  ControlPacket packet = build_packet(now);
  packet.poll = is_polling_;
  return packet;
}

Instant Session::get_next_deadline() const {
  if (is_final_due_ || is_change_due_) return last_transmit_time_;
  return std::min(get_periodic_deadline().value_or(Instant::max()), remote_ ? detection_deadline_ : Instant::max());
}

bool Session::is_withdrawal_seen(Instant now) const { return state_ == State::kDown && now >= peer_up_deadline_; }

void Session::change_state(State state, Diagnostic diagnostic) {
  state_ = state;
  diagnostic_ = diagnostic;
  is_change_due_ = true;
  is_polling_ = true;
}

void Session::follow_remote_state() {
  const State remote_state = remote_->state;
  if (state_ == State::kDown) {
    if (remote_state == State::kDown) change_state(State::kInit, diagnostic_);
    if (remote_state == State::kInit) change_state(State::kUp, Diagnostic::kNone);
  } else if (remote_state == State::kAdminDown || (state_ == State::kUp && remote_state == State::kDown)) {
    change_state(State::kDown, Diagnostic::kNeighborSignaledDown);
  } else if (state_ == State::kInit && remote_state != State::kDown) {
    change_state(State::kUp, Diagnostic::kNone);
  }
}

void Session::apply_detection_timeout(Instant now) {
  if (!remote_ || now < detection_deadline_) return;
  remote_.reset();
  remote_min_rx_interval_ = std::chrono::microseconds(1);  // RFC 5880 section 6.8.18.
  if (state_ != State::kDown) change_state(State::kDown, Diagnostic::kDetectionTimeExpired);
}

std::chrono::microseconds Session::get_desired_tx_interval() const {
  return state_ == State::kUp ? timing_.interval : std::max(timing_.interval, kIdleInterval);
}

std::chrono::microseconds Session::get_tx_interval() const {
  return std::max(get_desired_tx_interval(), remote_min_rx_interval_);
}

std::optional<Instant> Session::get_periodic_deadline() const {
  const bool is_demand_active = remote_ && remote_->demand && state_ == State::kUp && remote_->state == State::kUp;
  if (remote_min_rx_interval_.count() == 0 || (is_demand_active && !is_polling_)) return std::nullopt;
  const Duration poll_interval = std::max<Duration>(std::max(timing_.interval, remote_min_rx_interval_),
                                                    (last_transmit_time_ - change_transmit_time_) / kPollAgeDivisor);
  const Duration interval = std::min<Duration>(get_tx_interval(), is_polling_ ? poll_interval : Duration::max());
  return last_transmit_time_ + interval * interval_percent_ / 100;
}

ControlPacket Session::build_packet(Instant now) {
  if (state_ != State::kDown) peer_up_deadline_ = now + get_peer_detection_time();
  stale_peer_deadline_ = std::min(stale_peer_deadline_, now + get_peer_detection_time());
  return {.diagnostic = diagnostic_,
          .state = state_,
          .detect_multiplier = timing_.detect_multiplier,
          .my_discriminator = local_discriminator_,
          .your_discriminator = remote_ ? remote_->my_discriminator : 0,
          .desired_min_tx_interval = get_desired_tx_interval(),
          .required_min_rx_interval = timing_.interval};
}

}  // namespace seawall::bfd

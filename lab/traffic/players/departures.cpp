#include "lab/traffic/players/departures.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

/// By then the join's own probes are over.
constexpr Duration kLifetimeMin = 1500ms;
constexpr int kDrawCountMax = 64;
/// The end of a fault gives all waiting sessions one deadline, and probing them at once would flood the lab's own link.
/// A probe that this makes late can still prove a violation, but it does not count as a sample.
constexpr Duration kExpiryProbeInterval = 125us;
constexpr Duration kExpiryProbeBurst = 400 * kExpiryProbeInterval;

}  // namespace

Departures::Departures(ShardContext& context, Population& population)
    : context_(context), population_(population), departures_(population.get_class_count()) {
  for (const MirrorImpairment& impairment : context.settings.mirror.impairments) {
    mirror_delay_max_ += impairment.delay + impairment.reorder_delay;
  }
}

void Departures::send_packets() {
  if (!context_.is_timeline) return;
  limiter_.add_credit(context_.get_share(context_.settings.checker.idle_samples_per_second));
  for (size_t class_index = 0; class_index < departures_.size(); ++class_index) {
    const SessionClass& session_class = population_.get_class(class_index);
    double share = context_.get_share(session_class.departures_per_second) +
                   context_.get_event_share(PopulationEventKind::kDepart, class_index);
    if (session_class.mean_lifetime > Duration::zero()) {
      share += static_cast<double>(population_.get_established_count(class_index)) * to_seconds(context_.step) /
               to_seconds(session_class.mean_lifetime);
    }
    for (uint64_t count = departures_[class_index].add(share); count > 0; --count) {
      if (const std::optional<SessionId> id = draw_departing_session(class_index)) end_session(*id);
    }
  }
  watches_.run_due(context_.now, [&](const Watch& watch) { probe_watched_session(watch); });
}

std::optional<SessionId> Departures::draw_departing_session(size_t class_index) {
  if (population_.get_established_count(class_index) == 0) return std::nullopt;
  for (int draw_count = 0; draw_count < kDrawCountMax; ++draw_count) {
    const SessionId id =
        population_.get_id(class_index, context_.random.draw_below(population_.get_slot_count(class_index)));
    const Session& session = population_.get_session(id);
    if (session.state == SessionState::kEstablished &&
        context_.history->to_instant(session.established) + kLifetimeMin < context_.now) {
      return id;
    }
  }
  return std::nullopt;
}

void Departures::end_session(SessionId id) {
  const SessionClass& session_class = population_.get_class(id.class_index);
  context_.count(Counter::kDepartures);
  const bool is_live = context_.timestamp < population_.get_expiry_time(id, population_.get_session(id).last_seen);
  if (is_live && session_class.handshake == Handshake::kTcp && session_class.close != Close::kSilent) {
    const bool is_fin = session_class.close == Close::kFin;
    population_.send_inbound(id, is_fin ? Message::kFin : Message::kReset, Purpose::kData);
    if (is_fin) population_.send_outbound(id, Message::kFin);
  }
  if (!is_live || !limiter_.try_take_sample()) {
    population_.set_state(id, SessionState::kFree);
    return;
  }
  population_.set_state(id, SessionState::kDeparted);
  Watch watch{id};
  const bool can_expire_in_run = context_.time + 2 * session_class.idle_timeout + 3s < context_.settings.duration;
  if (can_expire_in_run && context_.random.draw_chance(0.5))
    watch.last_packet = context_.now + mirror_delay_max_ + 100ms;
  watches_.schedule(get_due_time(watch), watch);
}

Instant Departures::get_due_time(const Watch& watch) const {
  const History& history = *context_.history;
  const Duration idle_timeout = population_.get_class(watch.session.class_index).idle_timeout;
  if (watch.last_packet) {
    // A fault that holds expiry may end, so look again later.
    const Instant deadline = history.get_expiry_deadline(*watch.last_packet, idle_timeout, context_.now);
    if (deadline == kNever) return context_.now + idle_timeout;
    // Of the sessions that share a deadline, those that departed last expire last, so they are probed first.
    return deadline + (deadline - *watch.last_packet) / 1'000'000;
  }
  // A short run cannot wait for a long timeout.
  return history.to_instant(population_.get_session(watch.session).last_seen) +
         std::min(idle_timeout * 97 / 100, context_.settings.duration / 3);
}

void Departures::probe_watched_session(Watch watch) {
  Instant due = get_due_time(watch);
  watch.is_paced = watch.last_packet && due <= context_.now && !watch.is_paced;
  if (watch.is_paced) {
    expiry_probe_time_ = std::max(expiry_probe_time_, context_.now - kExpiryProbeBurst) +
                         kExpiryProbeInterval * std::ssize(context_.routes->filters);
    due = expiry_probe_time_;
  }
  if (due > context_.now) {
    watches_.schedule(due, watch);
    return;
  }
  for (const NodeId filter : context_.routes->filters) {
    PacketRecord record = population_.make_record(watch.session, Purpose::kIdleProbe, filter);
    if (watch.last_packet) {
      if (!context_.routes->health.ready[filter]) continue;
      record.purpose = Purpose::kExpiredProbe;
      record.reference = context_.history->to_timestamp(*watch.last_packet);
      record.detail = static_cast<uint32_t>(population_.get_class(watch.session.class_index).idle_timeout / 1ms);
    }
    population_.send_probe(record);
  }
  population_.set_state(watch.session, SessionState::kFree);
}

}  // namespace seawall::lab

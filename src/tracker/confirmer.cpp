#include "tracker/confirmer.h"

namespace seawall::tracker {
namespace {

using namespace std::chrono_literals;

Counter get_proof_counter(Proof proof) {
  return Counter(static_cast<int>(Counter::kExchangeProofs) + static_cast<int>(proof) -
                 static_cast<int>(Proof::kExchange));
}

/// Returns an event if `proof` completes a remote's handshake that no spoofed packets can. Anyone can add a companion
/// flow.
std::optional<SourceEvent> find_source_event(Proof proof, const FlowEvidence& evidence) {
  if (evidence.is_confirmed()) return std::nullopt;
  if (proof == Proof::kEcho || proof == Proof::kVerdict) return SourceEvent::kFlowProved;
  if (proof != Proof::kTcp || !evidence.is_new_inbound_connection()) return std::nullopt;
  return evidence.is_status_request() ? SourceEvent::kStatusRequest : SourceEvent::kFlowProved;
}

}  // namespace

ConfirmerOptions ConfirmerOptions::for_worker(size_t max_sessions, size_t worker_count, const HashKey& hash_key) {
  constexpr uint32_t kTrackerAdoptionsPerSecond = 200'000;
  const size_t capacity = std::clamp<size_t>(max_sessions / 6, size_t{1} << 20U, size_t{15} << 18U) / worker_count;
  return {capacity, static_cast<uint32_t>(kTrackerAdoptionsPerSecond / worker_count), hash_key, worker_count};
}

Confirmer::Confirmer(const ConfirmerOptions& options, const SessionTable& table, const AddressIndex& address_index,
                     Counters& counters)
    : address_index_(address_index),
      counters_(counters),
      flows_(options.answered_capacity, options.hash_key, counters),
      initiators_(options.worker_count, counters),
      companions_(table),
      adoption_interval_(Duration(1s) / options.adoptions_per_second) {}

void Confirmer::add_summaries(std::span<const FlowSummary> summaries, const rules::RuleSet& rules, Instant now,
                              bool is_late, std::vector<Confirmation>& confirmations) {
  active_flows_.clear();
  source_notices_.clear();
  const auto add_summary = [&](const FlowSummary& summary, FlowEvidence& evidence, uint32_t silence) {
    initiators_.add_summary(summary, evidence, silence, {rules, now, is_late});
    if (const uint32_t packet_rate = evidence.check_active_flow(summary); packet_rate != 0) {
      active_flows_.push_back({summary.key, packet_rate});
    }
    evidence.add_summary(summary, is_late);
    const Proof proof = find_proof(summary, evidence, now);
    if (proof == Proof::kNone) return;
    // The time of a late handshake is unknown, and a backlog of them would look like a burst.
    if (const auto event = find_source_event(proof, evidence); event && !is_late) {
      source_notices_.add_notice({summary.key, *event}, rules);
    }
    if (auto confirmation = confirm_flow(summary, proof, evidence, rules, now)) {
      evidence.record_confirmation(proof);
      confirmation->is_late = is_late;
      confirmations.push_back(*confirmation);
      ++counters_[get_proof_counter(proof)];
    }
  };
  // An overload loses handshakes, and every later packet of those flows looks up its address.
  const auto prefetch_address = [this](const FlowSummary& summary) {
    address_index_.prefetch(address_index_.hash_pair(summary.key.remote, summary.key.server));
  };
  flows_.visit_flows(summaries, FlowTime::from_instant(now), add_summary, prefetch_address);
}

inline Proof Confirmer::find_proof(const FlowSummary& summary, const FlowEvidence& evidence, Instant now) {
  const SessionKey& key = summary.key;
  if (const Proof proof = evidence.find_strong_proof(key.transport); proof != Proof::kNone) return proof;
  if (summary.is_companion && !are_companions_pending_ && evidence.has_both_directions() &&
      companions_.try_add_session(address_index_.hash_pair(key.remote, key.server), key, now)) {
    return Proof::kCompanion;
  }
  return evidence.has_exchange() && !summary.is_upgrade ? Proof::kExchange : Proof::kNone;
}

std::optional<Confirmation> Confirmer::confirm_flow(const FlowSummary& summary, Proof proof, FlowEvidence& evidence,
                                                    const rules::RuleSet& rules, Instant now) {
  const SessionKey& key = summary.key;
  const rules::CompiledPrefix* prefix = rules.find_prefix(key.server);
  if (prefix == nullptr || prefix->mode == rules::Mode::kBypass) return std::nullopt;
  const auto& service = rules.find_server(*prefix, key.server).policy->find_service(key.transport, key.server_port);
  Confirmation confirmation{key, ProofLevel::kStrong, static_cast<uint8_t>(service.timeout_class), false, proof};

  if (proof == Proof::kTcp && evidence.awaits_tcp_client() && service.profile->checks_tcp_handshake())
    return std::nullopt;

  const bool is_observed = prefix->mode == rules::Mode::kObserve;
  if (proof == Proof::kExchange && !service.profile->exchange && !service.profile->has_strong_proof()) {
    return std::nullopt;
  }
  if (is_observed && (proof == Proof::kExchange || (proof == Proof::kTcp && !evidence.has_tcp_handshake()))) {
    if (!try_pace_adoption(now)) return std::nullopt;  // The evidence stays, so the flow's next packet tries again.
  }
  // In mid-stream, a connection that a quota refused looks like one that predates the trackers, so neither is exempt.
  if (proof != Proof::kExchange) return confirmation;
  confirmation.is_adopted = is_observed;

  if (!is_observed && !service.profile->exchange && address_index_.find(key.remote, key.server) < PairLevel::kStrong) {
    const bool is_repaired = (service.profile->rotating_tokens && evidence.has_accepted_other_token(summary)) ||
                             (service.profile->needs_repair() && evidence.try_repair(summary));
    ++counters_[is_repaired ? Counter::kRepairedJoins : Counter::kUnprovenExchanges];
    if (!is_repaired) return std::nullopt;
  }
  confirmation.level = is_observed || evidence.is_mature() ? ProofLevel::kMature : ProofLevel::kWeak;
  return confirmation;
}

bool Confirmer::try_pace_adoption(Instant now) {
  constexpr Duration kBurst = 100ms;
  const bool is_allowed = next_adoption_ <= now;
  if (is_allowed) next_adoption_ = std::max(next_adoption_, now - kBurst) + adoption_interval_;
  ++counters_[is_allowed ? Counter::kAdoptedSessions : Counter::kAdoptionsDeferred];
  return is_allowed;
}

}  // namespace seawall::tracker

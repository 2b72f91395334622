#include "lab/traffic/packets/flow_space.h"

#include "base/error.h"
#include "lab/traffic/model/address_plan.h"
#include "lab/traffic/model/pacing.h"

namespace seawall::lab {
namespace {

/// Returns a generous bound on the slots that a class occupies at once: joining, established and watched for expiry.
double estimate_slot_count(const TrafficSettings& settings, size_t class_index) {
  const SessionClass& session_class = settings.population.classes[class_index];
  const double run_seconds = 2 * to_seconds(settings.duration) + 60;
  const double net_arrivals = std::max(0.0, session_class.arrivals_per_second - session_class.departures_per_second);
  double growth = net_arrivals * run_seconds;
  if (session_class.mean_lifetime > Duration::zero()) {
    growth = std::min(growth, net_arrivals * (2 * to_seconds(session_class.mean_lifetime) + 10));
  }
  auto count = static_cast<double>(session_class.session_count) + growth;
  count += session_class.arrivals_per_second * (to_seconds(session_class.join_timeout) + 10);
  count += settings.checker.idle_samples_per_second * run_seconds;
  for (const PopulationEvent& event : settings.population.events) {
    if (event.class_index == class_index && event.kind == PopulationEventKind::kJoin) {
      count += static_cast<double>(event.session_count);
    }
  }
  return count;
}

}  // namespace

FlowSpace::FlowSpace(const TrafficSettings& settings)
    : shard_count_(settings.thread_count),
      tuples_(mix_bits(settings.seed)),
      addresses_(mix_bits(settings.seed) >> 32),
      secrets_(mix_bits(mix_bits(settings.seed))) {
  while (classes_.size() < settings.population.classes.size()) add_class(settings);
}

void FlowSpace::add_class(const TrafficSettings& settings) {
  const SessionClass& session_class = settings.population.classes[classes_.size()];
  const uint32_t first_slot =
      classes_.empty() ? 0 : classes_.back().first_slot + classes_.back().slots_per_shard * shard_count_;
  const double slots_per_shard = estimate_slot_count(settings, classes_.size()) / shard_count_ + 64;
  if (first_slot + slots_per_shard * shard_count_ >= kFirstHost) {
    throw Error("session class '{}' takes the population above the lab's limit of {} sessions", session_class.name,
                kFirstHost);
  }
  ClassRange range{
      .first_slot = first_slot,
      .slots_per_shard = static_cast<uint32_t>(slots_per_shard),
      .sessions_per_address = session_class.sessions_per_address,
      .first_server = session_class.servers.first,
      .ipv6_fraction = session_class.ipv6_fraction,
      .handshake = session_class.handshake,
      .popularity = ZipfSampler(session_class.servers.count, settings.population.zipf_exponent),
      .server_ports = session_class.server_ports,
      .is_dns = session_class.handshake == Handshake::kQuery && session_class.initiator == Initiator::kServer,
      .has_shared_addresses = session_class.sessions_per_address > 1,
      .initial_count = static_cast<uint32_t>(session_class.session_count / shard_count_),
      .address_class_index = session_class.address_class_index};
  if (range.address_class_index) {
    constexpr size_t kBorrowerCountMax = (1U << (kPortBits - kBorrowerShift)) - 1;
    ClassRange& owner = classes_.at(*range.address_class_index);
    if (owner.initial_count == 0 || owner.sessions_per_address > 1 || range.sessions_per_address > 1 ||
        owner.address_class_index || owner.borrower_indexes.size() == kBorrowerCountMax) {
      throw Error(
          "session class '{}': addresses_of needs a class with addresses of its own, at least {} sessions and at "
          "most {} such users, and sessions_per_address = 1 in both",
          session_class.name, shard_count_, kBorrowerCountMax);
    }
    owner.borrower_indexes.push_back(static_cast<uint8_t>(classes_.size()));
    owner.has_shared_addresses = range.has_shared_addresses = true;
    range.borrower_number = static_cast<uint32_t>(owner.borrower_indexes.size());
    range.ipv6_fraction = owner.ipv6_fraction;
    range.slots_per_shard = static_cast<uint32_t>(std::min<uint64_t>(
        range.slots_per_shard, uint64_t{owner.initial_count} << (kBorrowerShift - kSharedGenerationBits)));
  }
  classes_.push_back(std::move(range));
}

uint64_t FlowSpace::get_tuple(unsigned shard, SessionId session) const {
  const ClassRange& range = classes_[session.class_index];
  const uint32_t offset = shard * range.slots_per_shard + session.index;
  if (!range.has_shared_addresses)
    return tuples_.apply(uint64_t{session.generation} << 32 | (range.first_slot + offset));
  uint32_t group = range.first_slot + offset / range.sessions_per_address;
  uint32_t member = offset % range.sessions_per_address << kSharedGenerationBits;
  if (range.address_class_index) {
    const ClassRange& owner = classes_[*range.address_class_index];
    group = owner.first_slot + shard * owner.slots_per_shard + session.index % owner.initial_count;
    member = range.borrower_number << kBorrowerShift | session.index / owner.initial_count << kSharedGenerationBits;
  }
  return uint64_t{kSharedAddressFlag | group} << kPortBits |
         (((member | session.generation) ^ mix_bits(group)) & kPortMask);
}

Flow FlowSpace::get_player_flow(unsigned shard, SessionId session) const {
  const ClassRange& range = classes_[session.class_index];
  const uint64_t tuple = get_tuple(shard, session);
  Flow flow = make_flow(tuple);
  flow.server = range.first_server + range.popularity.get_rank(mix_bits(tuple));
  flow.server_port = select_port(range.server_ports, flow.secret);
  flow.is_tcp = range.handshake == Handshake::kTcp;
  flow.is_ipv6 = to_fraction(mix_bits(tuple >> kPortBits)) < range.ipv6_fraction;
  if (range.is_dns) flow.remote_port = kDnsPort;
  return flow;
}

std::optional<uint64_t> FlowSpace::find_host_flow(uint32_t remote, uint16_t remote_port, uint32_t host_count) const {
  const uint64_t host = addresses_.invert(remote ^ kFirstRemoteAddress) - (kSharedAddressFlag | kFirstHost);
  if (host >= host_count || remote_port <= kPortMask) return std::nullopt;
  return uint64_t{remote_port & kPortMask} * host_count + host;
}

const FlowSpace::ClassRange* FlowSpace::find_class(uint32_t slot) const {
  const auto range = std::ranges::find_if(classes_, [&](const ClassRange& candidate) {
    return slot - candidate.first_slot < candidate.slots_per_shard * shard_count_;
  });
  return range == classes_.end() ? nullptr : &*range;
}

std::optional<FlowSpace::Owner> FlowSpace::find_player(uint32_t remote, uint16_t remote_port) const {
  if (remote_port <= kPortMask) return std::nullopt;
  const auto address_number = static_cast<uint32_t>(addresses_.invert(remote ^ kFirstRemoteAddress));
  const bool is_shared = (address_number & kSharedAddressFlag) != 0;
  const uint64_t number = is_shared ? address_number ^ kSharedAddressFlag
                                    : tuples_.invert(uint64_t{address_number} << kPortBits | (remote_port & kPortMask));
  const ClassRange* range = number < kControlBase ? find_class(static_cast<uint32_t>(number)) : nullptr;
  if (range == nullptr) return std::nullopt;

  uint64_t offset = static_cast<uint32_t>(number) - range->first_slot;
  auto generation = static_cast<uint8_t>(number >> 32);
  if (is_shared) {
    const uint32_t member = (remote_port ^ static_cast<uint32_t>(mix_bits(number))) & kPortMask;
    generation = member & ((1U << kSharedGenerationBits) - 1);
    if (const uint32_t position = (member >> kBorrowerShift) - 1; position < range->borrower_indexes.size()) {
      const uint32_t round = member % (1U << kBorrowerShift) >> kSharedGenerationBits;
      const auto index = static_cast<uint32_t>(round * range->initial_count + offset % range->slots_per_shard);
      return Owner{static_cast<unsigned>(offset / range->slots_per_shard),
                   {index, range->borrower_indexes[position], generation}};
    }
    offset = offset * range->sessions_per_address + (member >> kSharedGenerationBits);
  }
  if (offset / range->slots_per_shard >= shard_count_) return std::nullopt;
  return Owner{static_cast<unsigned>(offset / range->slots_per_shard),
               {static_cast<uint32_t>(offset % range->slots_per_shard), static_cast<uint8_t>(range - classes_.data()),
                generation}};
}

bool FlowSpace::is_player_address(uint32_t remote, uint32_t server) const {
  for (uint32_t port = kPortMask + 1; port <= UINT16_MAX; ++port) {
    const std::optional<Owner> owner = find_player(remote, static_cast<uint16_t>(port));
    if (owner && get_player_flow(owner->shard, owner->session).server == server) return true;
  }
  return false;
}

}  // namespace seawall::lab

#include "node/upstream/rule_diversions.h"

#include "node/bgp/routes.h"
#include "rules/changes/overrides.h"
#include "rules/formats/customer_format.h"

namespace seawall::upstream {

RuleDiversions::RuleDiversions(const rules::Spec& spec) : rule_version_(spec.version) {
  if (std::ranges::none_of(spec.protected_prefixes, &rules::ProtectedPrefix::is_on_demand)) return;
  for (const rules::Rule& rule : spec.rules) {
    if (!rules::can_drop_packets(rule)) continue;
    const std::string cause = "the rule " + rule.name;
    for (const Prefix& prefix : rule.match.destination.prefixes) add_destination(spec, prefix, cause);
    for (const std::string& name : rule.match.destination.list_names) {
      for (const Prefix& prefix : spec.lists.at(name)) add_destination(spec, prefix, cause);
    }
  }
  for (const rules::Server& server : spec.servers) {
    const rules::Customer* customer = rules::find_customer(spec, server.name);
    if (customer != nullptr && rules::count_customer_rules(*customer) > 0)
      add_destination(spec, rules::make_host_prefix(server.address), "the customer rules of " + server.name);
  }
  std::ranges::stable_sort(entries_, {}, &Entry::prefix);  // A prefix precedes those within it.
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entries_.empty() || !entries_.back().prefix.contains(entry.prefix.address))
      entries_.push_back(std::move(entry));
  }
}

void RuleDiversions::add_destination(const rules::Spec& spec, const Prefix& destination, const std::string& cause) {
  const rules::ProtectedPrefix* outer = rules::find_protected_prefix(spec, destination);
  if (outer != nullptr && outer->is_on_demand) return entries_.push_back({destination, cause});
  auto inner = std::ranges::upper_bound(spec.protected_prefixes, destination, {}, &rules::ProtectedPrefix::prefix);
  for (; inner != spec.protected_prefixes.end() && inner->prefix.address <= destination.get_last_address(); ++inner) {
    if (inner->is_on_demand && rules::contains_prefix(destination, inner->prefix))
      entries_.push_back({inner->prefix, cause});
  }
}

bool RuleDiversions::contains(const Address& address) const {
  const auto next =
      std::ranges::upper_bound(entries_, address, {}, [](const Entry& entry) { return entry.prefix.address; });
  return next != entries_.begin() && std::prev(next)->prefix.contains(address);
}

std::vector<Prefix> list_diversion_routes(const Prefix& destination, const rules::Spec& spec) {
  constexpr unsigned kAddedLengthMax = 8;
  const unsigned unrouted_length = destination.address.is_ipv4() ? 25 : 49;
  const unsigned length_min =
      destination.length + kAddedLengthMax >= unrouted_length ? unrouted_length : destination.length + 1U;
  std::vector<Prefix> routes;
  for (std::vector pending{destination}; !pending.empty();) {
    const Prefix part = pending.back();
    pending.pop_back();
    const auto next = std::ranges::upper_bound(spec.protected_prefixes, part, {}, &rules::ProtectedPrefix::prefix);
    if (part.length < length_min ||
        (next != spec.protected_prefixes.end() && rules::contains_prefix(part, next->prefix))) {
      std::ranges::reverse_copy(bgp::split_prefix(part), std::back_inserter(pending));
    } else {
      routes.push_back(part);
    }
  }
  return routes;
}

}  // namespace seawall::upstream

#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "rules/lookup/block_matcher.h"
#include "rules/lookup/header_screen.h"
#include "rules/lookup/server_map.h"
#include "rules/model/spec.h"

namespace seawall::rules {

class CustomerMatcher;

/// A compiled rule set. It is immutable, so any number of threads may query it; no query allocates or writes.
///
/// For an inbound packet:
///   1. find_prefix(destination) gives the mode; find_prefix(source) reveals a forged source.
///   2. find_block_rule, before the session table.
///   3. On a table miss, visit_rules.
///   4. If no rule decided, find_server(...).find_service gives the service and its limits.
class RuleSet {
 public:
  /// `spec` must be valid, as decode, load_rules and parse_rules return it.
  /// If `previous` has the same rules and lists, its matchers are copied, which is faster than compiling them.
  /// Servers keep their ServerRef::index from `previous`.
  explicit RuleSet(Spec spec, const RuleSet* previous = nullptr);

  uint64_t get_version() const { return spec_.version; }
  const Spec& get_spec() const { return spec_; }

  /// Returns the longest protected prefix that contains `address`, or null.
  const CompiledPrefix* find_prefix(const Address& address) const { return servers_.find_prefix(address); }
  /// Returns addresses around `address` for which find_prefix returns the same; none for IPv6.
  Ipv4Range find_ipv4_range(const Address& address) const { return servers_.find_ipv4_range(address); }
  bool is_protected(const Address& address) const { return servers_.is_protected(address); }
  /// A quick test: if it is false, so is is_protected.
  bool may_be_protected(const Address& address) const {
    return servers_.get_protected_addresses().may_contain(address);
  }
  /// Returns false only if no address of the /8 of the IPv4 `source` is protected or is a source of any rule.
  bool may_be_special_source(uint32_t source) const { return are_special_networks_[source >> 24]; }

  /// Returns whether every protected prefix has Mode::kEnforce.
  bool is_enforced_everywhere() const { return is_enforced_everywhere_; }

  /// `prefix` must be the result of find_prefix(address).
  ServerRef find_server(const CompiledPrefix& prefix, const Address& address) const {
    return servers_.find_server(prefix, address);
  }
  void prefetch_server(const CompiledPrefix& prefix, const Address& address) const {
    servers_.prefetch_server(prefix, address);
  }
  void prefetch_server(const Address& address) const {
    if (const CompiledPrefix* prefix = find_prefix(address)) prefetch_server(*prefix, address);
  }
  /// The policy is null if `address` is not protected.
  ServerRef find_server(const Address& address) const {
    const CompiledPrefix* prefix = find_prefix(address);
    return prefix == nullptr ? ServerRef{} : find_server(*prefix, address);
  }

  /// Returns the service of a flow's protected end. It is null if that address is not protected.
  ServiceRef find_service(const SessionKey& key) const {
    const ServerRef server = find_server(key.server);
    return server.policy == nullptr ? ServiceRef{} : server.find_service(key.transport, key.server_port);
  }

  /// Returns the longest idle timeout that any port of `transport` has, at any protected address.
  Duration get_longest_timeout(Transport transport) const { return servers_.get_longest_timeout(transport); }

  /// All rules, in file order.
  std::span<const Rule> get_rules() const { return spec_.rules; }
  /// Selects the state of a rule's rate limit, if it has one, below kRuleCountMax. It follows the rule's name from
  /// `previous`.
  uint32_t get_budget_index(uint32_t rule_index) const { return budget_indexes_[rule_index]; }

  const HeaderScreen& get_header_screen() const { return header_screen_; }
  /// For the address conditions that the HeaderScreen leaves.
  const BlockMatcher& get_block_rules() const { return block_rules_; }
  const Matcher& get_other_rules() const { return other_rules_; }

  /// Returns null if no server has customer rules.
  const CustomerMatcher* get_customer_rules() const { return customer_rules_.get(); }

  bool has_block_rules() const { return !block_rules_.is_empty(); }
  /// Returns the index of the first matching rule whose action is kBlock.
  std::optional<uint32_t> find_block_rule(const Packet& packet) const {
    Screening screening{};
    screen_for_block_rules(std::array{&packet}, &screening);
    return find_block_rule(packet, screening);
  }

  /// Calls `visit(rule_index)` for each matching rule with another action, in order, until it returns true. Returns
  /// whether it did.
  template <typename Visit>
  bool visit_rules(const Packet& packet, Visit&& visit) const {
    return other_rules_.visit_matches(packet, visit);
  }

  /// Returns whether an allow rule matches the addresses, ports and protocol of `packet`, whatever its other
  /// conditions.
  bool may_allow_flow(const Packet& packet) const;
  /// For a later fragment: returns the first such rule that has a condition on the source. Its ports count as 0.
  std::optional<uint32_t> find_source_allow_rule(const Packet& packet) const;

  /// find_block_rule and visit_rules in two steps, which is faster for a batch: screen all packets, then finish each
  /// with its screening.
  void screen_for_block_rules(std::span<const Packet* const> packets, Screening* screenings) const {
    block_rules_.screen_packets(packets, screenings);
  }
  std::optional<uint32_t> find_block_rule(const Packet& packet, Screening screening) const {
    std::optional<uint32_t> found;
    block_rules_.visit_matches(packet, screening,
                               [&](uint32_t rule_index) { return (found = rule_index).has_value(); });
    return found;
  }
  void screen_for_rules(std::span<const Packet* const> packets, Screening* screenings) const {
    other_rules_.screen_packets(packets, screenings);
  }
  template <typename Visit>
  bool visit_rules(const Packet& packet, Screening screening, Visit&& visit) const {
    return other_rules_.visit_matches(packet, screening, visit);
  }
  bool is_certain_first_match(Screening screening, uint32_t rule_index) const {
    return other_rules_.is_certain_first_match(screening, rule_index);
  }

 private:
  Spec spec_;
  ServerMap servers_;
  std::vector<uint32_t> budget_indexes_;
  bool is_enforced_everywhere_;
  BlockMatcher block_rules_;
  Matcher other_rules_;
  HeaderScreen header_screen_;
  std::shared_ptr<const CustomerMatcher> customer_rules_;
  std::array<bool, 256> are_special_networks_{};
};

}  // namespace seawall::rules

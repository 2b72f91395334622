#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/address.h"
#include "rules/model/customer.h"
#include "rules/model/feed.h"
#include "rules/model/limits.h"
#include "rules/model/profile.h"
#include "rules/model/rule.h"
#include "rules/model/timeout_class.h"
#include "session/key.h"

namespace seawall::rules {

inline constexpr uint64_t kVersionMax = INT64_MAX;
inline constexpr uint64_t kFormat1VersionMax = (uint64_t{1} << 53) - 1;  ///< Exact in every JSON parser.
inline constexpr size_t kProtectedPrefixCountMax = 65'535;
inline constexpr size_t kServerCountMax = 450'000;
inline constexpr size_t kServiceCountMax = 1024;  ///< Per address.
/// A rule file of kRuleFileBytesMax has 64 bytes for each.
inline constexpr size_t kServiceTotalMax = kRuleFileBytesMax / 64;
inline constexpr size_t kFormat1ServiceTotalMax = 8'000'000;
inline constexpr size_t kPrefixCountMax = 2'000'000;
inline constexpr size_t kRuleCountMax = 4096;  ///< Without the timed blocks.
inline constexpr size_t kTimedBlockCountMax = 16'384;
inline constexpr size_t kNamedItemCountMax = 65'535;  ///< Of limit sets, of prefix lists and of profiles.
inline constexpr size_t kNameLengthMax = 64;
inline constexpr size_t kTextLengthMax = 256;
inline constexpr size_t kPayloadPatternLengthMax = 64;
inline constexpr int64_t kExpiryTimeMax = 253'402'300'799;  ///< The end of the year 9999.
inline constexpr const char* kDefaultLimitsName = "default";

enum class Mode : uint8_t {
  kEnforce,
  kObserve,  ///< Forward everything, learn sessions and count what would drop.
  kBypass,   ///< Forward everything.
};

inline constexpr std::array<EnumName<Mode>, 3> kModeNames{
    {{"enforce", Mode::kEnforce}, {"observe", Mode::kObserve}, {"bypass", Mode::kBypass}}};

/// Ports that admit new flows. Where services overlap, the one with the fewest ports applies.
struct Service {
  Transport transport = Transport::kUdp;
  Range ports;
  std::string profile_name = kDefaultProfileName;
  std::optional<TimeoutClass> timeout_class;  ///< Default: kTcp for TCP, and the profile's class for UDP.

  auto operator<=>(const Service&) const = default;
};

/// What a server admits, and within which limits.
struct Policy {
  std::string limits_name = kDefaultLimitsName;
  std::vector<Service> services;

  auto operator<=>(const Policy&) const = default;
};

/// An immutable policy whose copies share one object, so that a server costs no allocation of its own.
class SharedPolicy {
 public:
  SharedPolicy();
  SharedPolicy(Policy policy) : policy_(std::make_shared<const Policy>(std::move(policy))) {}

  operator const Policy&() const { return *policy_; }
  const Policy* operator->() const { return policy_.get(); }
  bool operator==(const SharedPolicy& other) const { return policy_ == other.policy_ || *policy_ == *other.policy_; }

 private:
  std::shared_ptr<const Policy> policy_;
};

/// Where protected prefixes nest, the longest applies.
struct ProtectedPrefix {
  Prefix prefix;
  Mode mode = Mode::kEnforce;
  Policy policy;                  ///< Of each address that is not a listed server.
  bool is_on_demand = false;      ///< Routers send only its attacked addresses through the filters.
  bool allows_blackhole = false;  ///< An address may be announced as a blackhole, which disconnects its players.

  bool operator==(const ProtectedPrefix&) const = default;
};

/// Several servers may share an address, if their names differ and no port belongs to two of them.
struct Server {
  Address address;
  std::string name;  ///< Optional free text.
  SharedPolicy policy;
  Origin origin;

  /// Identifies the server across versions, and orders Spec::servers.
  auto get_key() const { return std::tie(address, name); }
  bool can_share_address() const { return !name.empty() && !policy->services.empty(); }
  bool operator==(const Server&) const = default;
};

/// Overrides the mode of the protected prefix for one address, which need not be a listed server.
struct ServerMode {
  Address address;
  Mode mode = Mode::kEnforce;
  Origin origin;

  bool operator==(const ServerMode&) const = default;
};

/// Two results of hash_identity for one server.
struct ServerRename {
  uint64_t former_identity = 0;
  uint64_t latest_identity = 0;

  bool operator==(const ServerRename&) const = default;
};

/// Carries ChangeLog::replaced_file_items through a backup. Like an Origin, it is no part of the content.
struct ReplacedItems {
  std::vector<uint64_t> hashes;
  bool is_incomplete = false;       ///< See ChangeLog::has_unknown_origins.
  uint64_t unrecorded_version = 0;  ///< See ChangeLog::unrecorded_version. 0 if the file states none.
  std::vector<ServerRename> renames;

  bool operator==(const ReplacedItems& /*other*/) const { return true; }
};

/// The plain, editable model of a rule set. docs/rules.md describes its TOML form.
struct Spec {
  uint64_t version = 1;
  Timeouts timeouts = kDefaultTimeouts;
  SiteLimits site;
  std::map<std::string, ServerLimits> limits{{kDefaultLimitsName, {}}};
  std::map<std::string, Profile> profiles;
  std::map<std::string, std::vector<Prefix>> lists;
  std::vector<ProtectedPrefix> protected_prefixes;
  std::vector<Server> servers;
  std::vector<Rule> rules;
  std::vector<ServerMode> modes;
  ReplacedItems replaced_items;
  std::map<std::string, Feed> feeds;  ///< Each has the name of one of `lists`.
  std::vector<Customer> customers;    ///< In the order of their server names.
  std::vector<ApiToken> tokens;       ///< In the order of their names.
  /// In ascending order, the addresses that several servers have shared. A closed port of one may have been another
  /// tenant's. Empty without customers and tokens, so that earlier releases can read such a set.
  std::vector<Address> once_shared_addresses;

  bool operator==(const Spec&) const = default;
};

/// Brings `spec` to its canonical form: sorts everything whose order has no meaning, merges ranges, removes repeated
/// prefixes and copies in the shipped profiles that it uses, so that it means the same to every build.
void normalize_spec(Spec& spec);

inline Prefix make_host_prefix(const Address& address) {
  return {address, static_cast<uint8_t>(address.is_ipv4() ? 32 : 128)};
}
/// Returns the prefix that is one bit shorter.
std::optional<Prefix> find_parent_prefix(Prefix prefix);
bool contains_prefix(const Prefix& outer, const Prefix& inner);
/// Returns the longest protected prefix that contains all of `prefix`, or null.
const ProtectedPrefix* find_protected_prefix(const Spec& spec, const Prefix& prefix);
/// Returns the mode of the longest protected prefix that contains all of `prefix`.
std::optional<Mode> find_prefix_mode(const Spec& spec, const Prefix& prefix);

/// Returns the listed servers at `address`, in the order of their names.
std::span<const Server> find_servers(const Spec& spec, const Address& address);
/// Returns the number of services of all servers and protected prefixes.
size_t count_all_services(const Spec& spec);
/// Returns the address, followed by the name if there is one.
std::string describe_server(const Server& server);
/// Returns a service of `policy` that has a port in common with a service of `other`, or null.
const Service* find_overlapping_service(const Policy& policy, const Policy& other);

/// Adds the shipped profiles that `policy` uses and `spec` lacks.
void copy_shipped_profiles(Spec& spec, const Policy& policy);
[[nodiscard]] Policy normalize_policy(Policy policy);
void normalize_match(Match& match);

template <typename Element>
void sort_unique(std::vector<Element>& elements) {
  if (!std::ranges::is_sorted(elements)) std::ranges::sort(elements);
  elements.erase(std::unique(elements.begin(), elements.end()), elements.end());
}

}  // namespace seawall::rules

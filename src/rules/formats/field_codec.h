/// Encodes the values of a rule set. One function template per type names its fields for both directions, so the
/// encoder and the decoder cannot disagree.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <type_traits>
#include <variant>

#include "rules/model/added_fields.h"
#include "rules/model/policy_table.h"

namespace seawall::rules {

/// Added to the length of an IPv6 prefix, to tell the families apart.
inline constexpr uint8_t kIpv6LengthBase = 64;

template <typename Value, typename Type>
concept Is = std::is_same_v<std::remove_const_t<Value>, Type>;

// These lists are format 1, and never change. rules/added_fields.h has the fields of format 2.
void visit_fields(auto& codec, Is<SiteLimits> auto& limits) {
  for (const auto& field : kSiteLimitFields) {
    if (field.first_format_version == 1) codec(limits.*field.member);
  }
}
void visit_fields(auto& codec, Is<ServerLimits> auto& limits) {
  for (const auto& field : kServerLimitFields) {
    if (field.first_format_version == 1) codec(limits.*field.member);
  }
  codec(limits.session_cap, limits.tcp_challenge);
}
void visit_fields(auto& codec, Is<Range> auto& range) { codec(range.first, range.last); }
void visit_fields(auto& codec, Is<MaskedByte> auto& byte) { codec(byte.value, byte.mask); }
void visit_fields(auto& codec, Is<Service> auto& service) {
  codec(service.transport, service.ports, service.profile_name, service.timeout_class);
}
void visit_fields(auto& codec, Is<Policy> auto& policy) { codec(policy.limits_name, policy.services); }
void visit_fields(auto& codec, Is<ProtectedPrefix> auto& entry) {
  codec(entry.prefix, entry.mode);
  codec.visit_shared(entry.policy);
}
void visit_fields(auto& codec, Is<Server> auto& server) {
  codec(server.address, server.name);
  codec.visit_shared(server.policy);
}
void visit_fields(auto& codec, Is<AddressMatch> auto& addresses) { codec(addresses.prefixes, addresses.list_names); }
void visit_fields(auto& codec, Is<RateLimit> auto& limit) { codec(limit.packets_per_second, limit.scope); }
void visit_fields(auto& codec, Is<Match> auto& match) {
  codec(match.source, match.destination, match.protocols, match.source_ports, match.destination_ports, match.tcp_flags,
        match.lengths, match.ttls, match.fragment, match.payload_offset, match.payload);
}
void visit_fields(auto& codec, Is<Rule> auto& rule) { codec(rule.name, rule.action, rule.rate_limit, rule.match); }
void visit_fields(auto& codec, Is<Spec> auto& spec) {
  codec(spec.timeouts, spec.site, spec.limits, spec.profiles, spec.lists, spec.protected_prefixes, spec.servers,
        spec.rules);
}
void visit_fields(auto& codec, Is<ServerMode> auto& entry) { codec(entry.address, entry.mode); }
void visit_fields(auto& codec, Is<FeedSource> auto& source) {
  codec(source.urls, source.countries, source.asns, source.database);
}
void visit_fields(auto& codec, Is<Feed> auto& feed) {
  codec(feed.source, feed.refresh_seconds, feed.max_change_percent);
}
void visit_fields(auto& codec, Is<ServerPorts> auto& ports) {
  codec(ports.address, ports.transport, ports.first, ports.last);
}
void visit_fields(auto& codec, Is<LaterAssignment> auto& later) { codec(later.ports, later.time, later.former_flows); }
// Customer::later_assignments is a separate added field.
void visit_fields(auto& codec, Is<Customer> auto& customer) {
  codec(customer.server_name, customer.tenant, customer.assignment_time, customer.rules_version, customer.encoded_rules,
        customer.expiry_time, customer.former_flows, customer.had_neighbours);
}
void visit_fields(auto& codec, Is<ApiToken> auto& token) {
  codec(token.name, token.hash, token.scopes, token.tenant, token.creation_time, token.expiry_time);
}
void visit_fields(auto& codec, Is<PacketPattern> auto& pattern) {
  codec(pattern.prefix, pattern.min_length, pattern.max_length);
}
void visit_fields(auto& codec, Is<CachedQuery> auto& query) {
  codec(query.query, query.reply, query.probe, query.nonce_offset, query.nonce_size, query.copy, query.challenge,
        query.flood_rate);
}

inline bool is_known(QueryCopy value) { return value <= QueryCopy::kWord; }
inline bool is_known(QueryChallenge value) { return value <= QueryChallenge::kGameSpy4; }
inline bool is_known(Transport value) { return value == Transport::kTcp || value == Transport::kUdp; }
inline bool is_known(TimeoutClass value) { return value <= TimeoutClass::kCustom4; }
inline bool is_known(SessionCap value) { return value <= SessionCap::kOff; }
inline bool is_known(Prerequisite value) { return value <= Prerequisite::kTcpSession; }
inline bool is_known(Mode value) { return value <= Mode::kBypass; }
inline bool is_known(Action value) { return value <= Action::kExempt; }
inline bool is_known(RateScope value) { return value <= RateScope::kSource; }
inline bool is_known(FragmentMatch value) { return value <= FragmentMatch::kAll; }

/// Writes integers, enumerations and counts as LEB128.
class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(output) {}

  void operator()(const auto&... values) { (write(values), ...); }

  /// Writes the policy's number, and after a new number the policy itself.
  void visit_shared(const Policy& policy) {
    const size_t known_count = policies_.get_policies().size();
    const uint32_t index = policies_.add_policy(policy);
    write(index);
    if (index == known_count) write(policy);
  }

 private:
  template <typename Value>
  void write(const Value& value) {
    if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
      auto number = static_cast<uint64_t>(value);
      for (; number >= 0x80; number >>= 7) output_.push_back(number | 0x80);
      output_.push_back(number);
    } else {
      visit_fields(*this, value);
    }
  }
  void write(const std::string& text) {
    write(text.size());
    output_.insert(output_.end(), text.begin(), text.end());
  }
  void write(const Bytes& bytes) {
    write(bytes.size());
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }
  void write(const PatternList& list) { write(list.get_patterns()); }
  void write(const SharedPolicy& policy) { write(static_cast<const Policy&>(policy)); }
  void write(const Timeouts& timeouts) {
    for (const Duration timeout : timeouts) write(timeout.count());
  }
  void write(const Address& address) { write(make_host_prefix(address)); }
  void write(const Prefix& prefix) {
    std::array<uint8_t, 16> bytes{};
    prefix.address.store_ipv6(bytes.data());
    const bool is_ipv4 = prefix.address.is_ipv4();
    output_.push_back(is_ipv4 ? prefix.length : kIpv6LengthBase + prefix.length);
    std::copy_n(&bytes[is_ipv4 ? 12 : 0], (prefix.length + 7) / 8, std::back_inserter(output_));
  }
  void write(const Profile& profile) {
    ByteWriter writer(output_);
    encode_profile(profile, writer);
  }
  template <typename Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename Value>
  void write(const std::vector<Value>& values) {
    write(values.size());
    for (const Value& value : values) write(value);
  }
  template <typename Value>
  void write(const std::map<std::string, Value>& values) {
    write(values.size());
    for (const auto& [name, value] : values) (*this)(name, value);
  }
  template <typename... Values>
  void write(const std::variant<Values...>& value) {
    write(value.index());
    std::visit(std::ref(*this), value);
  }

  Bytes& output_;
  PolicyTable policies_;
};

class Decoder {
 public:
  explicit Decoder(ByteView input) : reader_(input) {}

  void operator()(auto&... values) { (read(values), ...); }

  void visit_shared(auto& policy) {
    const uint64_t index = read_number(policies_.size());
    if (index == policies_.size()) {
      Policy new_policy;
      read(new_policy);
      policies_.emplace_back(std::move(new_policy));
    }
    policy = policies_[index];
    service_total_ += policies_[index]->services.size();
    if (service_total_ > kServiceTotalMax)
      throw DecodeError("all servers have over {} services together", kServiceTotalMax);
  }
  bool is_at_end() const { return reader_.get_remaining_size() == 0; }
  void require_end() const { reader_.require_end(); }

 private:
  uint64_t read_number(uint64_t maximum) {
    uint64_t number = 0;
    for (unsigned shift = 0; shift < 63; shift += 7) {
      const auto byte = reader_.read<uint8_t>();
      number |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80 && number <= maximum) return number;
      if (byte < 0x80) break;
    }
    throw DecodeError("a number exceeds {}", maximum);
  }
  size_t read_count() { return read_number(std::min(reader_.get_remaining_size(), kPrefixCountMax)); }

  template <typename Value>
  void read(Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(read_number(UINT8_MAX));
      if (!is_known(value)) throw DecodeError("the enumeration value {} is unknown", static_cast<int>(value));
    } else if constexpr (std::is_integral_v<Value>) {
      value = static_cast<Value>(read_number(std::numeric_limits<Value>::max()));
    } else {
      visit_fields(*this, value);
    }
  }
  void read(std::string& text) { text = to_string_view(reader_.read_raw(read_count())); }
  void read(Bytes& bytes) {
    const ByteView view = reader_.read_raw(read_number(reader_.get_remaining_size()));
    bytes.assign(view.begin(), view.end());
  }
  void read(PatternList& list) {
    std::vector<PacketPattern> patterns;
    read(patterns);
    list = std::move(patterns);
  }
  void read(Timeouts& timeouts) {
    for (Duration& timeout : timeouts) timeout = Duration(read_number(kTimeoutMax.count()));
  }
  void read(Address& address) {
    Prefix prefix;
    read(prefix);
    address = prefix.address;
  }
  void read(Prefix& prefix) {
    const auto tag = reader_.read<uint8_t>();
    const bool is_ipv4 = tag < kIpv6LengthBase;
    prefix.length = is_ipv4 ? tag : tag - kIpv6LengthBase;
    if (prefix.length > (is_ipv4 ? 32 : 128)) throw DecodeError("the prefix length {} is invalid", prefix.length);
    const ByteView significant = reader_.read_raw((prefix.length + 7) / 8);
    // Loading words from a buffer that was just written bytewise would stall.
    const auto load_word = [&](size_t offset) {
      uint64_t word = 0;
      for (size_t index = offset; index < std::min(offset + 8, significant.size()); ++index) {
        word |= uint64_t{significant[index]} << (56 - 8 * (index - offset));
      }
      return word;
    };
    prefix.address = {.high = load_word(0), .low = load_word(8)};
    const bool has_host_bits = prefix.length % 8 != 0 && (significant.back() & 0xff >> prefix.length % 8) != 0;
    if (has_host_bits || prefix.address.is_ipv4()) throw DecodeError("a prefix has host bits or is IPv4-mapped");
    if (is_ipv4) prefix.address = Address::from_ipv4(prefix.address.high >> 32);
  }
  void read(Profile& profile) { profile = decode_profile(reader_); }
  template <typename Value>
  void read(std::optional<Value>& value) {
    if (read_number(1) == 1) read(value.emplace());
  }
  template <typename Value>
  void read(std::vector<Value>& values) {
    const size_t count = read_count();
    values.reserve(std::min(count, kServerCountMax));
    while (values.size() < count) read(values.emplace_back());
  }
  template <typename Value>
  void read(std::map<std::string, Value>& values) {
    values.clear();
    for (size_t count = read_count(); count > 0; --count) {
      std::string name;
      read(name);
      if (values.contains(name)) throw DecodeError("the name {} is repeated", quote_value(name));
      read(values[name]);
    }
  }
  template <typename... Values>
  void read(std::variant<Values...>& value) {
    value = std::array{std::variant<Values...>(Values{})...}[read_number(sizeof...(Values) - 1)];
    std::visit(std::ref(*this), value);
  }

  ByteReader reader_;
  std::vector<SharedPolicy> policies_;
  size_t service_total_ = 0;
};

Bytes encode_fields(const auto&... values) {
  Bytes encoded;
  Encoder{encoded}(values...);
  return encoded;
}

/// Throws DecodeError unless `encoded` is exactly one value.
template <typename Value>
Value decode_fields(ByteView encoded) {
  Value value{};
  Decoder decoder(encoded);
  decoder(value);
  decoder.require_end();
  return value;
}

}  // namespace seawall::rules

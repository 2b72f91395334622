/// The compiled rules of one server: a sequence of words without pointers, so that a copy moves it to the next rule
/// set, and a packet reads few cache lines.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "rules/model/customer_rule.h"

namespace seawall::rules {

/// The fields of a TCP or UDP packet that customer rules can test.
struct CustomerPacket {
  Address source;
  Address destination;
  Transport transport = Transport::kUdp;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t ip_length = 0;
  ByteView payload;
};

/// Which of a server's rules apply to a packet.
enum class CustomerRuleSelection : uint8_t {
  kAll,
  kBlocks,               ///< For a packet of an established session.
  kAllButSourceDenials,  ///< For a reply to the server's own packet.
};

/// Stands for the sources of a block rule that are not all within single networks. No network has this number.
inline constexpr uint32_t kAnyNetwork = 0;

/// Returns a number for the /24 of an IPv4 address. It is even, and that of an IPv6 network is odd.
inline uint32_t get_ipv4_network(uint32_t address) { return (address >> 8) * 2 + 2; }
/// The same for an IPv6 address, whose /48 it hashes.
inline uint32_t get_ipv6_network(const Address& address) {
  return (address.high >> 16) * 0x9e37'79b9'7f4a'7c15 >> 32 | 1;
}

/// A view of the words of compile_customer_rules. A null one has no rules.
class CustomerProgram {
 public:
  CustomerProgram() = default;
  explicit CustomerProgram(const uint32_t* words) : words_(words) {}

  bool is_null() const { return words_ == nullptr; }

  // These need a program that is not null.

  /// Returns the index of the first matching rule.
  std::optional<uint16_t> find_rule(const CustomerPacket& packet, CustomerRuleSelection selection) const;
  std::string_view get_rule_name(uint16_t rule_index) const;
  /// Returns the networks in which the sources of all block rules lie.
  std::span<const uint32_t> get_blocked_networks() const;
  std::span<const uint32_t> get_words() const;

 private:
  const uint32_t* words_ = nullptr;
};

/// `rules` must be valid.
std::vector<uint32_t> compile_customer_rules(std::span<const CustomerRule> rules);

}  // namespace seawall::rules

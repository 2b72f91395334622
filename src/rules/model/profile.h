#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "rules/model/timeout_class.h"

namespace seawall {
class TomlTable;
}

namespace seawall::rules {

// Every pattern is tried on packets of a flood, so their size and the items of a list are bounded.
inline constexpr std::size_t kPatternSizeMax = 64;
inline constexpr std::size_t kPatternCountMax = 16;

/// Matches a payload byte `b` when `(b & mask) == value`.
struct MaskedByte {
  std::uint8_t value = 0;
  std::uint8_t mask = 0;

  bool operator==(const MaskedByte&) const = default;
};

/// Recognizes one type of UDP packet by its first bytes and its length.
struct PacketPattern {
  std::vector<MaskedByte> prefix;
  std::uint16_t min_length = 0;
  std::uint16_t max_length = UINT16_MAX;

  /// `payload` may be a truncated mirror copy; `length` is the payload's length on the wire.
  [[nodiscard]] bool matches(std::span<const std::uint8_t> payload, std::size_t length) const {
    if (payload.size() < prefix.size()) {
      return false;
    }
    // From the end, because the patterns of one profile tend to start alike or with wildcards.
    for (std::size_t index = prefix.size(); index-- > 0;) {
      if ((payload[index] & prefix[index].mask) != prefix[index].value) {
        return false;
      }
    }
    return length >= min_length && length <= max_length;
  }

  bool operator==(const PacketPattern&) const = default;
};

/// Patterns of which any may match. They are tried on a flood's packets, and most fail on their first byte alone.
class PatternList {
 public:
  PatternList() = default;
  PatternList(std::vector<PacketPattern> patterns);  // NOLINT(google-explicit-constructor): it is still that list

  [[nodiscard]] const std::vector<PacketPattern>& get_patterns() const { return patterns_; }
  [[nodiscard]] bool matches(std::span<const std::uint8_t> payload, std::size_t length) const {
    return !payload.empty() && first_bytes_[payload[0]] &&
           std::ranges::any_of(patterns_,
                               [&](const PacketPattern& pattern) { return pattern.matches(payload, length); });
  }

  bool operator==(const PatternList&) const = default;

 private:
  std::vector<PacketPattern> patterns_;
  std::bitset<256> first_bytes_;
};

/// Says where a token lies in one type of packet. The steps apply in the order of the members.
struct TokenLocation {
  PacketPattern guard;
  std::uint16_t offset = 0;
  std::vector<std::uint8_t> marker;      ///< If not empty, continue after the next occurrence of these bytes.
  std::uint8_t skipped_field_count = 0;  ///< Skip this many fields that start with a one-byte length.
  /// The token is the value of this STUN-style attribute (16-bit type, 16-bit length, padded to 4 bytes).
  std::optional<std::uint16_t> attribute;
  std::uint8_t length = 0;  ///< Zero means that a one-byte length precedes the token.

  /// A refusal is a server packet that a remote can get without being connected. Its token lies beyond any payload.
  static TokenLocation from_refusal(PacketPattern pattern) { return {std::move(pattern), UINT16_MAX}; }
  [[nodiscard]] bool is_refusal() const { return *this == from_refusal(guard); }

  bool operator==(const TokenLocation&) const = default;
};

/// The handshake by which a server checks the address of a query.
enum class QueryChallenge : uint8_t { kNone, kA2s, kGameSpy4 };

inline constexpr std::array<EnumName<QueryChallenge>, 3> kQueryChallengeNames{
    {{"none", QueryChallenge::kNone}, {"a2s", QueryChallenge::kA2s}, {"gamespy4", QueryChallenge::kGameSpy4}}};

/// The part of a query that its reply repeats: as many bytes as in the probe, or the text up to white space.
enum class QueryCopy : uint8_t { kBytes, kWord };

inline constexpr std::array<EnumName<QueryCopy>, 2> kQueryCopyNames{
    {{"bytes", QueryCopy::kBytes}, {"word", QueryCopy::kWord}}};

/// Describes a server-browser query that filters can answer from the server's last reply.
struct CachedQuery {
  static constexpr std::size_t kNonceSizeMax = 8;
  static constexpr std::uint32_t kFloodRateMin = 100;  ///< Filters do not meter the queries of a quieter service.

  PacketPattern query;
  PacketPattern reply;
  Bytes probe;  ///< The query that filters send to get a reply. Its nonce is zero here.
  /// Where the probe has its nonce, and any query the bytes that the reply repeats. Both are 0 if there are none.
  std::uint8_t nonce_offset = 0;
  std::uint8_t nonce_size = 0;
  QueryCopy copy = QueryCopy::kBytes;
  QueryChallenge challenge = QueryChallenge::kNone;
  /// For servers that answer fewer than the budget admits: more of these queries per second are a flood too.
  std::uint32_t flood_rate = UINT32_MAX;

  bool operator==(const CachedQuery&) const = default;
};

/// Throws an Error if the members of `query` contradict each other.
void validate_cached_query(const CachedQuery& query);

/// Returns those of profiles/queries.toml, which is embedded at build time.
const std::vector<CachedQuery>& get_shipped_cached_queries();

/// The evidence without which a filter admits no new UDP flow, even without contention.
enum class Prerequisite : uint8_t {
  kNone,
  kRetry,       ///< The flow's first packet is repeated, or its address is known.
  kTcpSession,  ///< The address has or recently had a strong TCP session with the server.
};

inline constexpr std::array<EnumName<Prerequisite>, 3> kPrerequisiteNames{
    {{"none", Prerequisite::kNone}, {"retry", Prerequisite::kRetry}, {"tcp_session", Prerequisite::kTcpSession}}};

/// Describes, as data, how the UDP flows of one application prove that their remote address is not spoofed.
/// TCP always has the TCP proof, which only `tcp_handshakes` affects.
struct Profile {
  std::string name;
  TimeoutClass timeout_class = TimeoutClass::kUdp;

  /// Whether a plain two-way exchange makes a weak session. A profile without it is a strong profile.
  bool exchange = false;

  /// Echo proof: a token from a server packet reappears in a remote packet. In each list the first matching guard wins.
  std::vector<TokenLocation> server_tokens;  ///< Followed by the refusals.
  std::vector<TokenLocation> remote_tokens;

  /// Server-verdict proof: replies that the server sends only after it has checked its own token.
  PatternList verdicts;

  /// Companion proof: the remote address has a strong TCP session with the server.
  bool companion = false;

  /// Server-browser queries and their replies. They are no evidence, so they never make a session.
  PatternList queries;
  PatternList query_replies;

  /// The packets with which a client starts a flow. Without patterns, any packet may.
  PatternList first_packets;
  Prerequisite prerequisite = Prerequisite::kNone;
  /// The new flows per second that one server can handle. Zero if the profile does not state it.
  std::uint32_t flows_per_second = 0;
  /// The cap on each session's inbound traffic, whatever its proof level. Zero is no cap.
  std::uint32_t session_packets_per_second = 0;
  std::uint32_t session_bytes_per_second = 0;
  /// A client may skip the echo, and use a token that the server sent encrypted. Such a flow is repaired at once.
  bool rotating_tokens = false;
  /// Without a value, the shipped ones apply. Either kind applies only as far as `queries` lists it.
  std::optional<std::vector<CachedQuery>> cached_queries;
  /// The payloads with which a TCP client starts. A new connection gets its session only after one of them, or after
  /// the server has kept sending. Without a value, those of the shipped profile that this one copies apply.
  std::optional<PatternList> tcp_handshakes;
  /// The new flows of one source, unless the limits state them. With 0, the shipped profile that this one copies
  /// decides.
  uint32_t source_flows_per_minute = 0;

  [[nodiscard]] bool checks_tcp_handshake() const { return tcp_handshakes && !tcp_handshakes->get_patterns().empty(); }

  [[nodiscard]] std::span<const CachedQuery> get_cached_queries() const {
    return cached_queries ? *cached_queries : get_shipped_cached_queries();
  }

  [[nodiscard]] bool has_strong_proof() const {
    return companion || !server_tokens.empty() || !verdicts.get_patterns().empty();
  }

  /// Returns whether a flow whose strong proof the trackers do not see has only repair to get a session.
  [[nodiscard]] bool needs_repair() const { return !exchange && has_strong_proof(); }

  /// Returns whether an inbound UDP payload is a server-browser query. `length` is its length on the wire.
  [[nodiscard]] bool is_query(std::span<const std::uint8_t> payload, std::size_t length) const {
    return queries.matches(payload, length);
  }

  /// Returns whether an inbound UDP payload may start a flow. `length` is its length on the wire.
  [[nodiscard]] bool is_valid_first_packet(std::span<const std::uint8_t> payload, std::size_t length) const {
    return first_packets.get_patterns().empty() || first_packets.matches(payload, length);
  }

  [[nodiscard]] bool has_session_cap() const {
    return session_packets_per_second != 0 || session_bytes_per_second != 0;
  }

  bool operator==(const Profile&) const = default;
};

/// Name of the shipped profile for services that name none: the exchange, with the well-known queries.
inline constexpr const char* kDefaultProfileName = "generic";

/// A shorter token is too easy to guess, so it is no evidence.
inline constexpr std::size_t kTokenLengthMin = 4;

/// Parses hexadecimal bytes, VALUE/MASK pairs, ?? for any byte and 'text', such as "ffffffff 'get' ?? 80/c0".
std::vector<MaskedByte> parse_masked_bytes(std::string_view text);
std::string format_masked_bytes(std::span<const MaskedByte> bytes);

/// Reads the table `[profiles.NAME]`.
Profile parse_profile(std::string name, const TomlTable& table);
/// Returns the entry of `port_flood_rates` in profiles/queries.toml. Returns 0 if there is none, or if `profile` has
/// its own `cached_queries`.
std::uint16_t find_port_flood_rate(const Profile& profile);

/// Reads the key `cached_queries` of `table`.
std::vector<CachedQuery> parse_cached_queries(const TomlTable& table);
/// Returns the TOML lines below the table's header.
std::string format_profile(const Profile& profile);

/// Encodes the members of format 1. rules/added_fields.h lists the others.
void encode_profile(const Profile& profile, ByteWriter& writer);
/// Throws DecodeError on malformed input.
Profile decode_profile(ByteReader& reader);

/// Returns the profiles of profiles/shipped.toml, which is embedded at build time.
const std::vector<Profile>& get_shipped_profiles();

}  // namespace seawall::rules

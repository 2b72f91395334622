#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "filter/queries/probe_token.h"
#include "rules/model/profile.h"

// Reads and writes the UDP payloads that a rules::CachedQuery describes.
namespace seawall::filter {

/// The most bytes that a reply copies from a query.
inline constexpr size_t kCopiedSizeMax = 48;

using QueryPayload = boost::container::static_vector<uint8_t, kProbeReplySizeMax + kCopiedSizeMax>;

/// The most datagrams of one cached reply. GoldSrc counts the parts of a split reply in 4 bits.
inline constexpr size_t kReplyDatagramCountMax = 15;

using QueryReply = boost::container::static_vector<QueryPayload, kReplyDatagramCountMax>;

/// Returns the bytes of `payload` that its reply repeats, or nothing if it is no `query`.
std::optional<ByteView> match_query(const rules::CachedQuery& query, ByteView payload);

/// Returns the first probe of `query`, or with `cookie` the one that answers the server's challenge.
QueryPayload build_probe(const rules::CachedQuery& query, ProbeToken token, std::optional<uint32_t> cookie);

/// Returns the cookie if `payload` is the server's challenge to a probe of `query`.
std::optional<uint32_t> parse_server_challenge(const rules::CachedQuery& query, ByteView payload);

/// Returns the session id if `payload` asks for a challenge of GameSpy4.
std::optional<ByteView> match_gamespy4_handshake(ByteView payload);
QueryPayload build_gamespy4_challenge(ByteView session_id, uint32_t cookie);
/// `payload` must match a query with QueryChallenge::kGameSpy4.
uint32_t read_gamespy4_cookie(ByteView payload);

}  // namespace seawall::filter

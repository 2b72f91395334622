#include "filter/queries/query_protocol.h"

#include <charconv>

#include "packet/wire.h"

namespace seawall::filter {
namespace {

using rules::CachedQuery;
using rules::QueryChallenge;

constexpr size_t kCookieSize = sizeof(uint32_t);
constexpr std::string_view kA2sChallengePrefix = "\xff\xff\xff\xff\x41";
/// Stands for the cookie in a first A2S_PLAYER or A2S_RULES request.
constexpr std::string_view kA2sPlaceholder = "\xff\xff\xff\xff";

// A GameSpy4 request is FE FD, the type, the session id and the cookie. A reply is the type and the session id.
constexpr std::string_view kGameSpy4HandshakePrefix = "\xfe\xfd\x09";
constexpr uint8_t kGameSpy4HandshakeType = 9;
constexpr size_t kGameSpy4SessionIdSize = 4;
constexpr size_t kGameSpy4CookieOffset = 7;

bool is_word_end(uint8_t byte) { return byte <= ' '; }

}  // namespace

std::optional<ByteView> match_query(const CachedQuery& query, ByteView payload) {
  if (!query.query.matches(payload, payload.size())) return std::nullopt;
  const size_t offset = query.nonce_offset;
  const size_t size = query.nonce_size;
  const ByteView rest = payload.subspan(std::min(offset, payload.size()));
  if (query.copy == rules::QueryCopy::kBytes)
    return rest.size() >= size ? std::optional(rest.first(size)) : std::nullopt;
  const ByteView word(rest.begin(), std::ranges::find_if(rest, is_word_end));
  // Without a separator before the word, the query is a longer command, such as "getinfoext".
  const bool is_separated = offset == 0 || payload.size() < offset || is_word_end(payload[offset - 1]);
  return is_separated && word.size() <= kCopiedSizeMax ? std::optional(word) : std::nullopt;
}

QueryPayload build_probe(const CachedQuery& query, ProbeToken token, std::optional<uint32_t> cookie) {
  QueryPayload probe(query.probe.begin(), query.probe.end());
  std::copy_n(token.get_nonce().begin(), query.nonce_size, probe.data() + query.nonce_offset);
  if (query.challenge == QueryChallenge::kGameSpy4 && !cookie) {
    probe.resize(kGameSpy4CookieOffset);
    std::ranges::copy(kGameSpy4HandshakePrefix, probe.data());
  }
  if (!cookie) return probe;
  size_t cookie_offset = kGameSpy4CookieOffset;
  if (query.challenge == QueryChallenge::kA2s) {
    const bool has_placeholder = to_string_view({probe.data(), probe.size()}).ends_with(kA2sPlaceholder);
    cookie_offset = probe.size() - (has_placeholder ? kCookieSize : 0);
  }
  probe.resize(std::max(probe.size(), cookie_offset + kCookieSize));
  store_big_endian_32(&probe[cookie_offset], *cookie);
  return probe;
}

std::optional<uint32_t> parse_server_challenge(const CachedQuery& query, ByteView payload) {
  const std::string_view text = to_string_view(payload);
  if (query.challenge == QueryChallenge::kA2s && text.size() == kA2sChallengePrefix.size() + kCookieSize &&
      text.starts_with(kA2sChallengePrefix)) {
    return load_big_endian_32(&payload[kA2sChallengePrefix.size()]);
  }
  constexpr size_t kNumberOffset = 1 + kGameSpy4SessionIdSize;
  if (query.challenge != QueryChallenge::kGameSpy4 || text.size() <= kNumberOffset ||
      text[0] != kGameSpy4HandshakeType) {
    return std::nullopt;
  }
  int64_t number = 0;  // Servers write it signed or unsigned.
  if (std::from_chars(text.begin() + kNumberOffset, text.end(), number).ec != std::errc()) return std::nullopt;
  return static_cast<uint32_t>(number);
}

std::optional<ByteView> match_gamespy4_handshake(ByteView payload) {
  if (payload.size() < kGameSpy4CookieOffset || !to_string_view(payload).starts_with(kGameSpy4HandshakePrefix)) {
    return std::nullopt;
  }
  return payload.subspan(kGameSpy4HandshakePrefix.size(), kGameSpy4SessionIdSize);
}

QueryPayload build_gamespy4_challenge(ByteView session_id, uint32_t cookie) {
  QueryPayload challenge{kGameSpy4HandshakeType};
  challenge.insert(challenge.end(), session_id.begin(), session_id.end());
  const std::string number = std::to_string(cookie);
  challenge.insert(challenge.end(), number.data(), number.data() + number.size());
  challenge.push_back(0);
  return challenge;
}

uint32_t read_gamespy4_cookie(ByteView payload) {
  return payload.size() < kGameSpy4CookieOffset + kCookieSize ? 0 : load_big_endian_32(&payload[kGameSpy4CookieOffset]);
}

}  // namespace seawall::filter

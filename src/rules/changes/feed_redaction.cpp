#include "rules/changes/feed_redaction.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace seawall::rules {
namespace {

constexpr size_t kHashSize = 8;

/// Returns the bounds of the user information, host and port in `url`.
std::pair<size_t, size_t> find_authority(std::string_view url) {
  const size_t separator = url.find("://");
  const size_t begin = separator == std::string_view::npos ? 0 : separator + 3;
  return {begin, std::min(url.find_first_of("/?#", begin), url.size())};
}

}  // namespace

bool is_redacted_url(std::string_view url) {
  const std::string_view path = url.substr(find_authority(url).second);
  return path.starts_with(kRedactionMarker) && path.size() == kRedactionMarker.size() + 2 * kHashSize &&
         url.find('@') == std::string_view::npos;
}

std::string redact_feed_url(const std::string& url) {
  const auto [begin, end] = find_authority(url);
  std::string host = url.substr(begin, end - begin);
  if (is_redacted_url(url) || (end == url.size() && host.find('@') == std::string::npos)) return url;
  host.erase(0, host.rfind('@') + 1);
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), to_byte_view(url).data(), url.size());
  return fmt::format("{}{}{}{:02x}", url.substr(0, begin), host, kRedactionMarker,
                     fmt::join(std::span(hash).first(kHashSize), ""));
}

void redact_feed_urls(Spec& spec) {
  for (auto& [name, feed] : spec.feeds) {
    for (std::string& url : feed.source.urls) url = redact_feed_url(url);
  }
}

bool has_redacted_urls(const Spec& spec) {
  return std::ranges::any_of(spec.feeds | std::views::values,
                             [](const Feed& feed) { return std::ranges::any_of(feed.source.urls, is_redacted_url); });
}

void resolve_redacted_urls(const Spec& known, Spec& file) {
  std::map<std::string, std::string> urls_by_redaction;
  for (const auto& [name, feed] : known.feeds) {
    for (const std::string& url : feed.source.urls) {
      if (!is_redacted_url(url)) urls_by_redaction[redact_feed_url(url)] = url;
    }
  }
  for (auto& [name, feed] : file.feeds) {
    for (std::string& url : feed.source.urls) {
      if (const auto entry = urls_by_redaction.find(url); entry != urls_by_redaction.end()) url = entry->second;
    }
  }
}

}  // namespace seawall::rules

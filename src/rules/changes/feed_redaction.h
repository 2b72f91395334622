/// Any part of a feed's URL but its host may hold an API key, so outputs show a redacted URL, which a push resolves.
#pragma once

#include "rules/model/spec.h"

namespace seawall::rules {

inline constexpr std::string_view kRedactionMarker = "/REDACTED-";

/// Returns the scheme, the host and a hash of `url`. A URL without other parts, or a redacted one, is unchanged.
std::string redact_feed_url(const std::string& url);
bool is_redacted_url(std::string_view url);
void redact_feed_urls(Spec& spec);
bool has_redacted_urls(const Spec& spec);
/// Replaces each redacted URL of `file` that derives from a URL of `known`.
void resolve_redacted_urls(const Spec& known, Spec& file);

}  // namespace seawall::rules

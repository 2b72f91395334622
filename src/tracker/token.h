#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "rules/model/profile.h"

namespace seawall::tracker {

/// Returns the token of a UDP payload, by the first of `locations` whose guard matches, or nothing if none does.
/// `length` is the payload's length on the wire. The token is empty if it is too short or not in the copy.
std::optional<ByteView> find_token(std::span<const rules::TokenLocation> locations, ByteView payload, size_t length);

}  // namespace seawall::tracker

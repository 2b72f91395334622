#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"

namespace seawall {

// These read a file in the MaxMind DB format, with the fields of MaxMind, DB-IP or IPinfo. Adjacent networks are
// merged.

/// Throws an Error if one of `countries` has no network, as with a mistyped code.
std::vector<Prefix> list_country_networks(const std::filesystem::path& path, std::span<const std::string> countries);
std::vector<Prefix> list_asn_networks(const std::filesystem::path& path, std::span<const uint32_t> asns);

}  // namespace seawall

#pragma once

#include <optional>

#include "config/toml_reader.h"
#include "rules/model/feed.h"

namespace seawall::rules {

/// Returns the feed that a `[lists.NAME]` table declares, if it has one.
std::optional<Feed> read_feed(const TomlTable& table);

}  // namespace seawall::rules

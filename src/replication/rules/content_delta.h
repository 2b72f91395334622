/// Describes a rule set's content by its differences from another one's, so that an edit does not resend the rest.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace seawall::replication {

/// Returns no value if the delta would exceed `size_max`, or if the differences are too many to find in about a
/// millisecond. Beyond that, it reads each input once.
std::optional<Bytes> compute_delta(ByteView base, ByteView target, size_t size_max);

/// Throws DecodeError unless `delta` is valid for `base` and makes `target_size` bytes.
Bytes apply_delta(ByteView base, ByteView delta, uint64_t target_size);

}  // namespace seawall::replication

#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace seawall::tracker {

/// Returns whether `payload` starts with a Minecraft handshake whose next state is 1, after which the server accepts no
/// login. Its fields are: length, packet id 0, protocol version, host name with its length, port, next state.
inline bool is_minecraft_status_request(ByteView payload) {
  const auto read_varint = [](ByteView& input) {
    uint64_t value = 0;
    for (size_t index = 0; index < std::min<size_t>(input.size(), 5); ++index) {
      value |= uint64_t{input[index] & 0x7fU} << (7 * index);
      if (input[index] >= 0x80) continue;
      input = input.subspan(index + 1);
      return value;
    }
    input = {};
    return uint64_t{0};
  };
  const uint64_t length = read_varint(payload);
  if (length > payload.size()) return false;
  ByteView fields = payload.first(length);
  if (read_varint(fields) != 0) return false;
  read_varint(fields);
  const uint64_t host_length = read_varint(fields);
  return fields.size() == host_length + 3 && fields.back() == 1;
}

}  // namespace seawall::tracker

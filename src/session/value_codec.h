#pragma once

#include <vector>

#include "base/bytes.h"

namespace seawall {

/// Writes the count of `values`, and then each one.
template <typename Range>
void write_values(ByteWriter& writer, const Range& values) {
  writer.write_count(values.size());
  for (const auto& value : values) writer.write(value);
}

template <PlainValue Value>
std::vector<Value> read_values(ByteReader& reader) {
  std::vector<Value> values(reader.read_count(sizeof(Value)));
  for (Value& value : values) value = reader.read<Value>();
  return values;
}

}  // namespace seawall

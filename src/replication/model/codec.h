#pragma once

#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "replication/model/added_field.h"
#include "replication/model/options.h"
#include "replication/model/roster.h"
#include "replication/model/rule_set.h"

namespace seawall::replication {

/// A type that is copied whole: it has no padding, and every bit pattern is valid or is checked by ByteReader.
template <typename T>
concept CopiedValue =
    std::is_arithmetic_v<T> || std::is_same_v<T, View> || std::is_same_v<T, Version> || std::is_same_v<T, RuleSetId>;

/// Encodes a value as its fields in declaration order. Reordering or adding a field changes the wire format. The output
/// is complete only after flush().
class Encoder {
 public:
  explicit Encoder(Bytes& output, uint8_t wire_version = kWireFormatVersion)
      : writer_(output), wire_version_(wire_version) {}

  /// Returns the lowest wire version that has every field written so far.
  [[nodiscard]] uint8_t get_required_wire_version() const { return required_wire_version_; }
  void flush() { writer_.write_raw({pending_.data(), std::exchange(pending_size_, 0)}); }

  template <typename T>
  void write(const T& value) {
    if constexpr (CopiedValue<T> || std::is_enum_v<T>) {
      if (pending_size_ + sizeof(T) > pending_.size()) flush();
      std::memcpy(pending_.data() + pending_size_, &value, sizeof(T));
      pending_size_ += sizeof(T);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }
  void write(Instant value) { write(value.time_since_epoch().count()); }
  void write(Duration value) { write(value.count()); }
  void write(ByteView value) {
    flush();
    writer_.write_bytes(value);
  }
  void write(const std::string& value) { write(to_byte_view(value)); }
  void write(const NodeSet& value) {
    write((value & NodeSet(~uint64_t{0})).to_ullong());
    write((value >> 64).to_ullong());
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <uint8_t FirstWireVersion, typename T>
  void write(const AddedField<FirstWireVersion, T>& value) {
    if (wire_version_ < FirstWireVersion) return;
    required_wire_version_ = std::max(required_wire_version_, FirstWireVersion);
    write(static_cast<const std::optional<T>&>(value));
  }
  template <typename T, size_t Size>
  void write(const std::array<T, Size>& values) {
    for (const T& value : values) write(value);
  }
  template <typename T>
  void write(const std::vector<T>& values) {
    flush();
    writer_.write_count(values.size());
    for (const T& value : values) write(value);
  }
  template <typename... Types>
  void write(const std::variant<Types...>& value) {
    write(static_cast<uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->write(alternative); }, value);
  }

 private:
  static_assert(kNodeCountMax == 128);
  ByteWriter writer_;
  /// Small fields are collected here, because growing the output costs more than copying one.
  std::array<uint8_t, 256> pending_{};
  size_t pending_size_ = 0;
  uint8_t wire_version_;
  uint8_t required_wire_version_ = kOldestWireFormatVersion;
};

/// Reads what Encoder wrote from untrusted input, and throws DecodeError. A ByteView points into the input. Each
/// enumeration needs a function get_last_value(Enum).
class Decoder {
 public:
  explicit Decoder(ByteView input) : reader_(input) {}

  void set_wire_version(uint8_t wire_version) { wire_version_ = wire_version; }

  template <typename T>
  void read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = reader_.read_enum(get_last_value(T{}));
    } else if constexpr (CopiedValue<T>) {
      value = reader_.read<T>();
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }
  void read(Instant& value) { value = Instant(Duration(reader_.read<Duration::rep>())); }
  void read(Duration& value) { value = Duration(reader_.read<Duration::rep>()); }
  void read(ByteView& value) { value = reader_.read_bytes(); }
  void read(std::string& value) { value = reader_.read_string(); }
  void read(NodeSet& value) {
    value = NodeSet(reader_.read<uint64_t>());
    value |= NodeSet(reader_.read<uint64_t>()) << 64;
  }
  template <typename T>
  void read(std::optional<T>& value) {
    if (reader_.read<bool>()) read(value.emplace());
  }
  template <uint8_t FirstWireVersion, typename T>
  void read(AddedField<FirstWireVersion, T>& value) {
    if (wire_version_ >= FirstWireVersion) read(static_cast<std::optional<T>&>(value));
  }
  template <typename T, size_t Size>
  void read(std::array<T, Size>& values) {
    for (T& value : values) read(value);
  }
  template <typename T>
  void read(std::vector<T>& values) {
    for (size_t count = reader_.read_count(); count > 0; --count) read(values.emplace_back());
  }
  template <typename... Types>
  void read(std::variant<Types...>& value) {
    read_alternative<0>(value, reader_.read<uint8_t>());
  }
  void require_end() const { reader_.require_end(); }

 private:
  template <size_t Index, typename Variant>
  void read_alternative(Variant& value, size_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      throw DecodeError("unknown message or record kind {}", index);
    } else if (index == Index) {
      read(value.template emplace<Index>());
    } else {
      read_alternative<Index + 1>(value, index);
    }
  }

  ByteReader reader_;
  uint8_t wire_version_ = kWireFormatVersion;
};

}  // namespace seawall::replication

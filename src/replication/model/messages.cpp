#include "replication/model/messages.h"

#include "replication/model/codec.h"
#include "replication/model/options.h"

namespace seawall::replication {

// Decoder finds these by argument-dependent look-up, which an unnamed namespace would prevent.
static constexpr Health get_last_value(Health /*tag*/) { return Health::kReady; }
static constexpr ImageState get_last_value(ImageState /*tag*/) { return ImageState::kCommitted; }
static constexpr StopKind get_last_value(StopKind /*tag*/) { return StopKind::kUnplanned; }
static constexpr Leadership get_last_value(Leadership /*tag*/) { return Leadership::kPrimary; }
static constexpr NodeKind get_last_value(NodeKind /*tag*/) { return NodeKind::kFilter; }
static constexpr RequestOutcome get_last_value(RequestOutcome /*tag*/) { return RequestOutcome::kUnavailable; }
static constexpr SubmitKind get_last_value(SubmitKind /*tag*/) { return SubmitKind::kAdopted; }

static bool has_version_2_kind(const Message& message) {
  constexpr size_t kLastKind = 22;
  static_assert(std::is_same_v<std::variant_alternative_t<kLastKind, Message>, ExtraSessionPart>);
  return message.index() <= kLastKind;
}

void append_message(const Message& message, Bytes& output) {
  const size_t version_offset = output.size();
  Encoder encoder(output);
  encoder.write(kPreviousWireFormatVersion);
  encoder.write(message);
  encoder.flush();
  if (encoder.has_version_3_field() || !has_version_2_kind(message)) output[version_offset] = kWireFormatVersion;
}

SharedBytes downgrade_message(const SharedBytes& encoded) {
  if (encoded->front() <= kPreviousWireFormatVersion) return encoded;
  const Message message = decode_message(*encoded);
  if (!has_version_2_kind(message)) return nullptr;
  auto downgraded = std::make_shared<Bytes>();
  Encoder encoder(*downgraded, kPreviousWireFormatVersion);
  encoder.write(kPreviousWireFormatVersion);
  encoder.write(message);
  encoder.flush();
  return downgraded;
}

SharedBytes encode_message(const Message& message) {
  constexpr size_t kTypicalSize = 320;
  auto encoded = std::make_shared<Bytes>();
  encoded->reserve(kTypicalSize);
  append_message(message, *encoded);
  return encoded;
}

Message decode_message(ByteView encoded) {
  Decoder decoder(encoded);
  uint8_t wire_version = 0;
  decoder.read(wire_version);
  if (wire_version < kFirstWireFormatVersion || wire_version > kWireFormatVersion) {
    throw DecodeError("wire format version {} is not supported; this build has {}", wire_version, kWireFormatVersion);
  }
  decoder.set_wire_version(wire_version);
  Message message;
  decoder.read(message);
  decoder.require_end();
  if (const auto* batch = std::get_if<Batch>(&message)) {
    if (!batch->previous.is_set() || batch->version.index != batch->previous.index + 1 ||
        batch->version.view < batch->previous.view) {
      throw DecodeError("batch {} cannot follow {}", format_version(batch->version), format_version(batch->previous));
    }
    for (const Record& record : batch->records) validate_record(record);
  } else if (const auto* start = std::get_if<SnapshotStart>(&message)) {
    validate_state(start->state);
  } else if (const auto* response = std::get_if<RosterResponse>(&message)) {
    validate_roster(response->roster);
  }
  return message;
}

Batch decode_batch(ByteView encoded) {
  Message message = decode_message(encoded);
  if (auto* batch = std::get_if<Batch>(&message)) return std::move(*batch);
  throw DecodeError("a batch was expected, not a message of kind {}", message.index());
}

}  // namespace seawall::replication

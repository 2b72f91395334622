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

/// Returns the lowest wire version that has the kind of `message`.
static uint8_t get_kind_wire_version(const Message& message) {
  constexpr size_t kLastVersion2Kind = 22;
  constexpr size_t kLastVersion3Kind = 24;
  static_assert(std::is_same_v<std::variant_alternative_t<kLastVersion2Kind, Message>, ExtraSessionPart>);
  static_assert(std::is_same_v<std::variant_alternative_t<kLastVersion3Kind, Message>, RosterResponse>);
  if (message.index() <= kLastVersion2Kind) return 2;
  return message.index() <= kLastVersion3Kind ? 3 : 4;
}

static void append_message(const Message& message, uint8_t wire_version, Bytes& output) {
  const size_t version_offset = output.size();
  Encoder encoder(output, wire_version);
  encoder.write(wire_version);
  encoder.write(message);
  encoder.flush();
  output[version_offset] = std::max(encoder.get_required_wire_version(), get_kind_wire_version(message));
}

void append_message(const Message& message, Bytes& output) { append_message(message, kWireFormatVersion, output); }

SharedBytes downgrade_message(const SharedBytes& encoded, uint8_t wire_version) {
  if (encoded->front() <= wire_version) return encoded;
  const Message message = decode_message(*encoded);
  if (get_kind_wire_version(message) > wire_version) return nullptr;
  auto downgraded = std::make_shared<Bytes>();
  append_message(message, wire_version, *downgraded);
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

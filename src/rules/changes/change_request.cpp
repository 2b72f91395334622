#include "rules/changes/change_request.h"

#include <xxhash.h>

#include <random>

#include "rules/formats/field_codec.h"

namespace seawall::rules {

// The codec finds these by argument-dependent lookup, which an unnamed namespace would prevent.
static bool is_known(ServerChoice value) { return value <= ServerChoice::kReplace; }
static bool is_known(ChangeStatus value) { return value <= ChangeStatus::kCheckOutdated; }

static void visit_fields(auto& codec, Is<Push> auto& push) {
  codec(push.encoded_spec, push.server_choice, push.is_rollback, push.undone_policy_version, push.encoded_log,
        push.has_unknown_origins, push.unrecorded_version);
}
static void visit_fields(auto& codec, Is<OmittedSettings> auto& omitted) {
  codec(omitted.is_name_omitted, omitted.are_limits_omitted);
}
static void visit_fields(auto& codec, Is<ServerEdit> auto& edit) {
  codec(edit.added_servers, edit.removed_servers, edit.replaces_existing, edit.removes_all_others,
        edit.omitted_settings);
}
static void visit_fields(auto& codec, Is<Block> auto& block) {
  codec(block.source, block.server, block.duration_seconds);
}
static void visit_fields(auto& codec, Is<Kick> auto& kick) { codec(kick.block, kick.source_port); }
static void visit_fields(auto& codec, Is<Unblock> auto& unblock) { codec(unblock.source, unblock.server); }
static void visit_fields(auto& codec, Is<SetMode> auto& setting) { codec(setting.server, setting.mode); }
static void visit_fields(auto& /*codec*/, Is<RemoveExpiredRules> auto& /*operation*/) {}
static void visit_fields(auto& codec, Is<FeedUpdate> auto& update) {
  codec(update.name, update.source, update.prefixes);
}
static void visit_fields(auto& codec, Is<SetCustomerRules> auto& setting) {
  codec(setting.server_name, setting.tenant, setting.rules_version, setting.encoded_rules);
}
static void visit_fields(auto& codec, Is<CreateToken> auto& creation) { codec(creation.token); }
static void visit_fields(auto& codec, Is<RevokeToken> auto& revocation) { codec(revocation.name); }
static void visit_fields(auto& codec, Is<SessionCheck> auto& check) {
  codec(check.version, check.dependency_hash, check.hazards);
}
/// The codec's numbers have 63 bits, so each list of hashes is a byte string.
static void visit_flow_hashes(Encoder& encoder, const std::map<std::string, std::vector<uint64_t>>& hashes_by_name) {
  std::map<std::string, Bytes> bytes_by_name;
  for (const auto& [name, hashes] : hashes_by_name) {
    ByteWriter writer(bytes_by_name[name]);
    for (const uint64_t hash : hashes) writer.write<uint64_t>(hash);
  }
  encoder(bytes_by_name);
}
static void visit_flow_hashes(Decoder& decoder, std::map<std::string, std::vector<uint64_t>>& hashes_by_name) {
  std::map<std::string, Bytes> bytes_by_name;
  decoder(bytes_by_name);
  for (const auto& [name, bytes] : bytes_by_name) {
    std::vector<uint64_t>& hashes = hashes_by_name[name];
    for (ByteReader reader(bytes); reader.get_remaining_size() != 0;) hashes.push_back(reader.read<uint64_t>());
  }
}
static bool uses_added_fields(const ServerEdit& edit) {
  return !edit.replaced_names.empty() || !edit.tenants.empty() || !edit.former_flows.empty() ||
         !edit.imported_flows.empty() || std::ranges::any_of(edit.omitted_settings, &OmittedSettings::has_services);
}
static void visit_fields(auto& codec, Is<ChangeRequest> auto& request) {
  bool reserved_flag = false;
  codec(request.id, request.known_version, request.author, request.expected_version, request.is_confirmed,
        request.operation, reserved_flag, request.session_check);
  // Earlier releases refuse a request with the following fields, so they are present only if the operation uses them.
  const auto has_added_fields = [&](bool are_used) {
    if constexpr (Is<std::remove_reference_t<decltype(codec)>, Decoder>) are_used = !codec.is_at_end();
    return are_used;
  };
  if (auto* update = std::get_if<FeedUpdate>(&request.operation)) {
    const bool has_fetch_details = !update->part_sizes.empty() || update->retry_time != 0;
    if (has_added_fields(update->expected_hash || has_fetch_details)) codec(update->expected_hash);
    if (has_added_fields(has_fetch_details)) codec(update->part_sizes, update->retry_time);
  } else if (auto* push = std::get_if<Push>(&request.operation)) {
    if (has_added_fields(!push->part_sizes_by_feed.empty())) codec(push->part_sizes_by_feed);
  } else if (auto* edit = std::get_if<ServerEdit>(&request.operation)) {
    if (!has_added_fields(uses_added_fields(*edit))) return;
    codec(edit->replaced_names, edit->tenants, edit->expected_hash, edit->former_flows);
    for (auto& omitted : edit->omitted_settings)
      codec(omitted.services_without_profile, omitted.services_without_timeout);
    if (!has_added_fields(!edit->imported_flows.empty() || edit->scan_version != 0)) return;
    visit_flow_hashes(codec, edit->imported_flows);
    if (has_added_fields(edit->scan_version != 0)) codec(edit->scan_version);
  }
}
static void visit_fields(auto& codec, Is<ChangeResult> auto& result) {
  codec(result.status, result.error, result.version, result.server_count, result.is_repeated, result.notes,
        result.hazards, result.restored_version);
}

uint64_t draw_request_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(device);
}

uint64_t derive_request_id(std::string_view key) { return XXH3_64bits(key.data(), key.size()) >> 1; }

bool is_readable_by_previous_release(const Operation& operation) {
  if (const auto* update = std::get_if<FeedUpdate>(&operation)) return !update->expected_hash;
  if (const auto* edit = std::get_if<ServerEdit>(&operation)) return !uses_added_fields(*edit);
  return operation.index() <= Operation(Kick{}).index();
}

Bytes encode_request(const ChangeRequest& request) { return encode_fields(request); }

ChangeRequest decode_request(ByteView encoded) { return decode_fields<ChangeRequest>(encoded); }

Bytes encode_result(const ChangeResult& result) { return encode_fields(result); }

ChangeResult decode_result(ByteView encoded) { return decode_fields<ChangeResult>(encoded); }

}  // namespace seawall::rules

#include "replication/rules/rule_library.h"

#include <algorithm>
#include <vector>

#include "replication/rules/content_delta.h"

namespace seawall::replication {
namespace {

constexpr Duration kChunkTimeout = std::chrono::milliseconds(300);
constexpr Duration kRetentionTime = std::chrono::seconds(2);
/// Sets may follow each other faster than a slow node loads them.
constexpr int kLoadCountMax = 3;
/// A load can fail for a temporary reason, such as a lack of memory.
constexpr Duration kLoadRetryDelay = std::chrono::seconds(3);
constexpr uint64_t kWindowChunkCount = 16;
constexpr uint64_t kReservedSizeMax = uint64_t{256} << 20;

}  // namespace

RuleLibrary::RuleLibrary(Core& core)
    : options_(core.options),
      environment_(core.environment),
      clock_(core.clock),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox) {}

const RuleLibrary::Entry& RuleLibrary::require(const RuleSetId& id, std::optional<NodeId> holder) {
  const Entry& entry = fetch_content(id, holder);
  Slot& slot = slots_[id];
  const auto is_loading = [](const auto& other) { return other.second.is_loading(); };
  const bool needs_load =
      !slot.is_load_requested || (entry.load_error && clock_.poll_timer(slot.load_failure_time, kLoadRetryDelay));
  if (entry.rule_set.content && needs_load && std::ranges::count_if(slots_, is_loading) < kLoadCountMax) {
    slot.is_load_requested = true;
    slot.entry.load_error.reset();
    environment_.load_rules(entry.rule_set);
  }
  return entry;
}

const RuleLibrary::Entry& RuleLibrary::fetch_content(const RuleSetId& id, std::optional<NodeId> holder) {
  Slot& slot = slots_[id];
  slot.use_time = clock_.get_now();
  RuleSet& rule_set = slot.entry.rule_set;
  if (!rule_set.content) {
    if (const RuleSet* held = find_content(id)) rule_set = *held;
    rule_set.id = id;
  }
  if (rule_set.content) return slot.entry;
  Duration timeout = kPollInterval;
  if (slot.source) timeout = peers_.is_reachable(*slot.source) ? kChunkTimeout : kPeerTimeout;
  if (clock_.poll_timer(slot.request_time, timeout)) {
    slot.source = holder && holder != peers_.get_local_id() ? holder : choose_source(id, slot.attempt_count++);
    slot.requested_size = slot.received.size();
    request_chunks(id, slot);
  }
  return slot.entry;
}

void RuleLibrary::offer(const RuleSet& rule_set) {
  Slot& slot = slots_[rule_set.id];
  slot.use_time = clock_.get_now();
  slot.is_offered = true;
  if (!slot.entry.rule_set.content) slot.entry.rule_set = rule_set;
}

void RuleLibrary::replace_offer(const RuleSet& rule_set) {
  slots_[rule_set.id].entry.rule_set = rule_set;
  offer(rule_set);
}

bool RuleLibrary::is_edit_offered(RuleSetId id) const {
  id.view = {};
  const auto position = slots_.find(id);
  return position != slots_.end() && position->second.is_offered;
}

RuleSetId RuleLibrary::make_probe_id(RuleSetId edit_id) {
  edit_id.view.count = ++probe_count_;
  return edit_id;
}

bool RuleLibrary::probe_edit(const RuleSetId& probe_id, NodeId source) {
  if (source == peers_.get_local_id()) return is_edit_offered(probe_id);
  Probe& probe = probes_[probe_id];
  probe.use_time = clock_.get_now();
  if (!probe.is_confirmed && clock_.poll_timer(probe.request_time, kPeerTimeout)) {
    probe.request_time = clock_.get_now();
    outbox_.send(source, RuleChunkRequest{probe_id, 0, 0}, Channel::kBulk);
  }
  return probe.is_confirmed;
}

const RuleSet* RuleLibrary::find_content(const RuleSetId& id) const {
  const RuleSet* substitute = nullptr;
  for (const auto& [held_id, slot] : slots_) {
    const RuleSet& held = slot.entry.rule_set;
    if (!held.content || !held_id.has_same_content(id)) continue;
    if (held_id == id) return &held;
    if (held_id.view == View{}) substitute = &held;
  }
  return substitute;
}

const Bytes* RuleLibrary::find_base(const RuleSetId& id) const {
  for (const auto& [held_id, slot] : slots_) {
    if (slot.entry.rule_set.content && held_id.has_same_content(id)) return slot.entry.rule_set.content.get();
  }
  return nullptr;
}

std::optional<RuleSetId> RuleLibrary::choose_base(const RuleSetId& id) const {
  std::optional<RuleSetId> base_id;
  if (id.content_size <= options_.chunk_bytes) return base_id;
  for (const auto& [held_id, slot] : slots_) {
    if (slot.entry.rule_set.content && held_id.version != 0 && held_id.version < id.version) base_id = held_id;
  }
  return base_id;
}

const Bytes* RuleLibrary::find_delta(const RuleSetId& base_id, const RuleSet& rule_set) {
  if (!cached_delta_.base_id.has_same_content(base_id) || !cached_delta_.id.has_same_content(rule_set.id)) {
    const Bytes* base = find_base(base_id);
    if (base == nullptr) return nullptr;
    const size_t size_max =
        std::min({rule_set.content->size() / 2, kWindowChunkCount * options_.chunk_bytes, kMessageSizeMax / 2});
    cached_delta_ = {base_id, rule_set.id, compute_delta(*base, *rule_set.content, size_max)};
  }
  return cached_delta_.delta ? &*cached_delta_.delta : nullptr;
}

std::optional<NodeId> RuleLibrary::choose_source(const RuleSetId& id, unsigned attempt_count) const {
  std::vector<NodeId> holders;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (node.id == peers_.get_local_id() || !peers_.can_fetch_from(node.id)) continue;
    const Summary& summary = peers_.get_peer(node.id).summary;
    if (summary.disk_rules.has_same_content(id) || summary.loaded_rule_version == id.version ||
        summary.running_rule_version == id.version || view_.find_primary() == node.id) {
      holders.push_back(node.id);
    }
  }
  if (holders.empty()) return std::nullopt;
  return holders[(peers_.get_local_id() + attempt_count) % holders.size()];
}

void RuleLibrary::request_chunks(const RuleSetId& id, Slot& slot) {
  slot.request_time = clock_.get_now();
  if (!slot.source) return;
  const uint64_t chunk_bytes = options_.chunk_bytes;
  if (slot.requested_size == 0 && !slot.has_received_delta) {
    if (const std::optional<RuleSetId> base_id = choose_base(id)) {
      // Without a delta, the reply is the first chunk.
      slot.requested_size = chunk_bytes;
      return outbox_.send(*slot.source, RuleChunkRequest{id, 0, chunk_bytes, {*base_id}}, Channel::kBulk);
    }
  }
  // An empty set still needs one chunk, which carries the author.
  const uint64_t end =
      std::min(std::max<uint64_t>(id.content_size, 1), slot.received.size() + kWindowChunkCount * chunk_bytes);
  for (; slot.requested_size < end; slot.requested_size += chunk_bytes) {
    outbox_.send(*slot.source, RuleChunkRequest{id, slot.requested_size, chunk_bytes}, Channel::kBulk);
  }
}

void RuleLibrary::handle_request(NodeId source, const RuleChunkRequest& request) {
  RuleChunk chunk{.id = request.id, .offset = request.offset, .is_absent = true};
  const RuleSet* held = request.size != 0 || is_edit_offered(request.id) ? find_content(request.id) : nullptr;
  if (held != nullptr && request.offset <= held->content->size()) {
    const ByteView rest = ByteView(*held->content).subspan(request.offset);
    const size_t size = std::min({rest.size(), request.size, kMessageSizeMax / 2});
    chunk = {request.id, request.offset, held->author, held->push_time, rest.first(size)};
    if (const Bytes* delta = request.base && request.offset == 0 ? find_delta(*request.base, *held) : nullptr) {
      chunk.content = *delta;
      chunk.base = request.base;
    }
    if ((size == rest.size() || chunk.base) && held->change_log) chunk.change_log = held->get_change_log();
  }
  outbox_.send(source, chunk, Channel::kBulk);
}

void RuleLibrary::handle_chunk(const RuleChunk& chunk) {
  if (const auto probe = probes_.find(chunk.id); probe != probes_.end()) probe->second.is_confirmed = !chunk.is_absent;
  const auto position = slots_.find(chunk.id);
  if (position == slots_.end()) return;
  Slot& slot = position->second;
  if (slot.entry.rule_set.content || chunk.offset != slot.received.size()) return;
  if (chunk.is_absent) return slot.source.reset();
  if (chunk.base) {
    const Bytes* base = find_base(*chunk.base);
    if (base == nullptr) return slot.source.reset();
    slot.has_received_delta = true;
    slot.received = apply_delta(*base, chunk.content, chunk.id.content_size);
  } else {
    slot.received.reserve(std::min(chunk.id.content_size, kReservedSizeMax));
    slot.received.insert(slot.received.end(), chunk.content.begin(), chunk.content.end());
  }
  if (slot.received.size() < chunk.id.content_size) return request_chunks(chunk.id, slot);
  auto content = std::make_shared<const Bytes>(std::exchange(slot.received, {}));
  if (!make_rule_set_id(chunk.id.version, *content).has_same_content(chunk.id)) {
    throw DecodeError("the content of rule set {} does not match its checksum", chunk.id.version);
  }
  slot.entry.rule_set = {chunk.id, chunk.author, chunk.push_time, std::move(content),
                         chunk.change_log ? copy_bytes(*chunk.change_log) : nullptr};
}

void RuleLibrary::handle_loaded(const RuleSetId& id, std::shared_ptr<const SessionLimits> limits,
                                const std::string& error) {
  const auto position = slots_.find(id);
  if (position == slots_.end()) return;
  Entry& entry = position->second.entry;
  entry.limits = std::move(limits);
  if (entry.limits) return;
  entry.load_error = error;
  position->second.load_failure_time = clock_.get_now();
}

void RuleLibrary::update_transfers() {
  std::erase_if(probes_, [this](const auto& entry) { return !clock_.is_recent(entry.second.use_time, kChunkTimeout); });
  for (auto position = slots_.begin(); position != slots_.end();) {
    const auto& [id, slot] = *position;
    // Under frequent edits, superseded sets would otherwise take gigabytes. Edits themselves have version 0.
    const bool is_superseded = slot.entry.rule_set.content && id.version < local_.summary.running_rule_version;
    if (slot.is_loading() || clock_.is_recent(slot.use_time, is_superseded ? kPeerTimeout : kRetentionTime)) {
      ++position;
      continue;
    }
    // The limits refer to the compiled set, so they go first: whoever holds the last reference has to free it.
    const std::optional<RuleSetId> loaded_id = slot.is_load_requested ? std::optional(id) : std::nullopt;
    position = slots_.erase(position);
    if (loaded_id) environment_.release_rules(*loaded_id);
  }
}

}  // namespace seawall::replication

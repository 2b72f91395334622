#include "node/node_state.h"

#include <spdlog/spdlog.h>

#include "node/replica/parallel_runner.h"
#include "session/packed_codec.h"

namespace seawall {
namespace {

const NodeConfig& get_node_of_role(const ClusterConfig& cluster, std::string_view name, Role role) {
  const NodeConfig& node = cluster.get_node(name);
  if (node.role != role) {
    throw Error("{0} is a {1}, not a {2}; run `seawall {1} --name {0}`", name, to_string(node.role), to_string(role));
  }
  return node;
}

/// The slots, an address record for each in case all sessions are IPv6, and the address index.
constexpr size_t kRetainedBytesPerSession = 97;

size_t get_retained_log_size(const ClusterConfig& cluster) {
  return std::min(round_to_huge_pages(2 * cluster.max_sessions), size_t{16} << 20);
}

std::unique_ptr<RetainedMemory> open_retained_memory(const ClusterConfig& cluster, const NodeConfig& node,
                                                     const Secrets& secrets) {
  const char* path = secure_getenv(kMemoryFileVariable);
  if (path == nullptr || *path == '\0') return nullptr;
  const uint64_t layout_id = KeyedHash(secrets.derive_key(KeyPurpose::kSessionTable))(std::array<uint64_t, 5>{
      kTableLayoutVersion, cluster.cluster_id, cluster.max_sessions, node.id, static_cast<uint64_t>(node.role)});
  try {
    return std::make_unique<RetainedMemory>(
        path, layout_id, cluster.max_sessions * kRetainedBytesPerSession + get_retained_log_size(cluster));
  } catch (const Error& error) {
    spdlog::warn("{}; every restart will fetch the whole table", error.what());
    return nullptr;
  }
}

HugeAllocator make_allocator(RetainedMemory* memory) {
  if (memory == nullptr) return nullptr;
  return [memory](size_t size) { return memory->allocate(size); };
}

HugeCommitter make_committer(RetainedMemory* memory) {
  static constexpr size_t kTaskSize = 32 * kHugePageSize;
  return [memory](void* start, size_t size) {
    if (size < kHugePageSize && memory == nullptr) return;
    run_in_parallel((size + kTaskSize - 1) / kTaskSize, [&](size_t index) {
      void* task_start = static_cast<char*>(start) + index * kTaskSize;
      const size_t task_size = round_to_huge_pages(std::min(kTaskSize, size - index * kTaskSize));
      memory != nullptr ? memory->commit(task_start, task_size) : prefault_huge_memory(task_start, task_size);
    });
  };
}

}  // namespace

NodeState::NodeState(ClusterDirectory directory, std::string_view name, Role role)
    : directory_(std::move(directory)),
      cluster_(load_cluster_config(directory_.get_config_path())),
      node_(get_node_of_role(cluster_, name, role)),
      secrets_(load_secrets(directory_)),
      retained_memory_(open_retained_memory(cluster_, node_, secrets_)),
      address_index_(cluster_.max_sessions, secrets_.derive_key(KeyPurpose::kAddressIndex),
                     /*has_pairs_only=*/role == Role::kTracker, make_allocator(retained_memory_.get())),
      index_builder_(address_index_),
      table_({.max_sessions = cluster_.max_sessions,
              .hash_key = secrets_.derive_key(KeyPurpose::kSessionTable),
              .count_servers = node_.is_voter,
              .has_key_filter = role == Role::kFilter,
              .address_index = &address_index_,
              .listener = role == Role::kTracker ? static_cast<SessionListener*>(this) : nullptr,
              .allocator = make_allocator(retained_memory_.get()),
              .committer = make_committer(retained_memory_.get())}),
      workers_(cluster_, node_, replication_wakeup_) {
  if (retained_memory_) {
    const size_t size = get_retained_log_size(cluster_);
    retained_log_ = {static_cast<uint8_t*>(retained_memory_->allocate(size)), size};
  }
  address_index_.set_offload([this](auto updates) { return index_builder_.queue_updates(updates); });
}

void NodeState::commit_memory() {
  make_committer(retained_memory_.get())(retained_log_.data(), retained_log_.size());
  table_.prefault_memory();
  table_.reserve_ipv6_records();
  address_index_.prefault_memory(make_committer(retained_memory_.get()));
}

void NodeState::on_changes(ByteView added, ByteView removed) {
  // The counters' readers start with the first rule set, and so need none of the table that a starting node loads.
  const ByteView joined = get_rules() != nullptr ? added : ByteView();
  for (const uint8_t* position = joined.data(); position != joined.data() + joined.size();) {
    const SessionEntry entry = read_packed_entry(position).unpack({});
    join_counter_.all.record_session(entry.key);
    if (entry.value.proof == ProofLevel::kStrong) join_counter_.strong.record_session(entry.key);
  }
  if (listener_ != nullptr) listener_->on_changes(added, removed);
}

void NodeState::on_upgrades(ByteView upgraded) {
  for (const uint8_t* position = upgraded.data(); position != upgraded.data() + upgraded.size();) {
    join_counter_.strong.record_session(read_packed_entry(position).unpack({}).key);
  }
  if (listener_ != nullptr) listener_->on_upgrades(upgraded);
}

void NodeState::on_class_changes(ByteView changed) {
  if (listener_ != nullptr) listener_->on_class_changes(changed);
}

}  // namespace seawall

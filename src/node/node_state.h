#pragma once

#include "attacks/join_counter.h"
#include "io/disk/retained_memory.h"
#include "node/replica/index_builder.h"
#include "node/workers/worker_pool.h"

namespace seawall {

/// The configuration and the data that all threads of a node share.
class NodeState final : public WorkerContext, private SessionListener {
 public:
  /// Reads the cluster file and the secrets. Throws an Error if they are invalid or `name` is not a node of `role`.
  NodeState(ClusterDirectory directory, std::string_view name, Role role);

  const ClusterDirectory& get_directory() const override { return directory_; }
  const ClusterConfig& get_cluster() const override { return cluster_; }
  const NodeConfig& get_node() const override { return node_; }
  const Secrets& get_secrets() const override { return secrets_; }
  SessionTable& get_table() override { return table_; }
  const AddressIndex& get_address_index() const override { return address_index_; }
  std::shared_ptr<const rules::RuleSet> get_rules() const override { return workers_.get_state()->rules; }
  Health get_health(Instant now) const override { return workers_.get_health(now); }
  bool is_bypassed() const override { return workers_.is_bypassed(); }

  WorkerPool& get_workers() { return workers_; }
  /// Null unless the node's supervisor keeps memory for it.
  RetainedMemory* get_retained_memory() { return retained_memory_.get(); }
  std::span<uint8_t> get_retained_log() { return retained_log_; }
  /// Commits the memory of the table and the address index, which must precede their first use.
  void commit_memory();
  IndexBuilder& get_index_builder() { return index_builder_; }
  attacks::JoinCounters& get_join_counter() { return join_counter_; }
  Wakeup& get_replication_wakeup() { return replication_wakeup_; }
  /// The packet plane needs the table, so its listener can only be attached after the table exists.
  void set_session_listener(SessionListener* listener) { listener_ = listener; }

 private:
  void on_changes(ByteView added, ByteView removed) override;
  void on_upgrades(ByteView upgraded) override;
  void on_class_changes(ByteView changed) override;

  ClusterDirectory directory_;
  ClusterConfig cluster_;
  NodeConfig node_;
  Secrets secrets_;
  SessionListener* listener_ = nullptr;
  attacks::JoinCounters join_counter_;
  std::unique_ptr<RetainedMemory> retained_memory_;
  AddressIndex address_index_;
  IndexBuilder index_builder_;
  SessionTable table_;
  std::span<uint8_t> retained_log_;
  Wakeup replication_wakeup_;
  WorkerPool workers_;
};

}  // namespace seawall

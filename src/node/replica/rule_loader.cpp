#include "node/replica/rule_loader.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <ctime>

#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "rules/changes/class_change.h"
#include "rules/formats/codec.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

std::shared_ptr<const replication::SessionLimits> make_session_limits(
    const std::shared_ptr<const rules::RuleSet>& compiled, size_t max_sessions) {
  const rules::Spec& spec = compiled->get_spec();
  auto limits = std::make_shared<replication::SessionLimits>();
  std::ranges::transform(spec.timeouts, limits->timeouts.begin(),
                         [](Duration timeout) { return std::chrono::ceil<std::chrono::milliseconds>(timeout); });
  limits->weak_count_max = spec.site.get_weak_session_cap(max_sessions);
  limits->weak_inserts_per_second = spec.site.weak_sessions_per_second;
  limits->mature_reserve_percent = spec.site.weak_reserved_percent;
  limits->find_quota = [compiled](const SessionKey& key) {
    const auto [id, service] = compiled->find_service(key);
    if (service == nullptr) return replication::ServiceQuota{};
    const rules::Range ports = service->is_open ? service->ports : rules::Range{0, UINT16_MAX};
    return replication::ServiceQuota{id,
                                     ports.first,
                                     ports.last,
                                     static_cast<uint16_t>(service->first_key),
                                     service->limits->max_sessions,
                                     service->limits->max_weak_sessions};
  };
  limits->prefetch_quotas = [compiled](std::span<const SessionEntry> entries) {
    for (const SessionEntry& entry : entries) compiled->prefetch_server(entry.key.server);
  };
  limits->raise_timeout_class = [compiled](SessionEntry& entry) { rules::raise_timeout_class(*compiled, entry); };
  limits->has_session_quotas = std::ranges::any_of(
      spec.limits, [max_sessions](const auto& named) { return named.second.max_sessions < max_sessions; });
  return limits;
}

uint64_t hash_lists(const rules::Spec& spec) {
  uint64_t hash = 0;
  for (const auto& [name, prefixes] : spec.lists) {
    hash = absl::HashOf(hash, name);
    for (const Prefix& prefix : prefixes) hash = absl::HashOf(hash, prefix.address, prefix.length);
  }
  return hash;
}

}  // namespace

RuleLoader::RuleLoader(WorkerPool& workers, size_t max_sessions, std::function<void(ReplicaTask)> post_task)
    : workers_(workers),
      max_sessions_(max_sessions),
      post_task_(std::move(post_task)),
      compiler_(std::make_unique<boost::asio::thread_pool>(1)),
      editor_thread_(std::make_unique<boost::asio::thread_pool>(1)) {
  boost::asio::post(*editor_thread_, [] { configure_thread("rule-editor", ThreadPriority::kNormal); });
  boost::asio::post(*compiler_, [] { configure_thread("rule-compiler", ThreadPriority::kNormal); });
}

RuleLoader::~RuleLoader() = default;

void RuleLoader::load_rules(const replication::RuleSet& rule_set) {
  loaded_.try_emplace(rule_set.id);
  boost::asio::post(*compiler_, [this, rule_set] { post_task_(compile_rules(rule_set)); });
}

ReplicaTask RuleLoader::compile_rules(const replication::RuleSet& rule_set) {
  try {
    const auto compiled =
        std::make_shared<const rules::RuleSet>(rules::decode(*rule_set.content), last_compiled_.lock().get());
    last_compiled_ = compiled;
    const rules::ChangeLog log = rules::decode_change_log(rule_set.get_change_log(), rule_set.id.version);
    const LoadedRules loaded{compiled,
                             {log.policy_version, log.bulk_version, hash_lists(compiled->get_spec())},
                             rules::find_next_expiry_time(compiled->get_spec())};
    return [this, id = rule_set.id, loaded](replication::Replica& replica, Instant /*now*/) {
      if (const auto entry = loaded_.find(id); entry != loaded_.end()) entry->second = loaded;
      replica.on_rules_loaded(id, make_session_limits(loaded.compiled, max_sessions_), "");
    };
  } catch (const std::exception& error) {
    spdlog::error("cannot load rule set version {}: {}", rule_set.id.version, error.what());
    return [id = rule_set.id, message = std::string(error.what())](replication::Replica& replica, Instant /*now*/) {
      replica.on_rules_loaded(id, nullptr, message);
    };
  }
}

void RuleLoader::edit_rules(const replication::RuleEditBatch& batch) {
  boost::asio::post(*editor_thread_, [this, batch] {
    post_task_([outcome = editor_.apply_batch(batch, std::time(nullptr))](
                   replication::Replica& replica, Instant /*now*/) { replica.on_rules_edited(outcome); });
  });
}

replication::SharedBytes RuleLoader::take_expiry_edit() {
  if (!active_ || !next_expiry_time_) return nullptr;
  const int64_t now = std::time(nullptr);
  if (now < *next_expiry_time_ || std::exchange(expiry_request_time_, now) == now) return nullptr;
  return std::make_shared<const Bytes>(rules::encode_request({.id = rules::draw_request_id(),
                                                              .known_version = active_->id.version,
                                                              .author = "seawall",
                                                              .operation = rules::RemoveExpiredRules{}}));
}

std::vector<RuleHistoryPolicy::Entry> RuleLoader::activate_rules(const replication::RuleSet& rule_set) {
  const LoadedRules& loaded = loaded_.at(rule_set.id);
  SEAWALL_ASSERT(loaded.compiled != nullptr);
  next_expiry_time_ = loaded.next_expiry_time;
  active_ = rule_set;
  activation_generation_ = workers_.publish_state([&](WorkerState& state) {
    replaced_ = std::exchange(state.rules, loaded.compiled);
    state.rule_version = rule_set.id.version;
  });
  return history_policy_.select_entries(rule_set, loaded.major_versions, read_clock());
}

void RuleLoader::complete_activation(replication::Replica& replica, uint64_t oldest_generation) {
  if (!active_ || !activation_generation_ || oldest_generation < *activation_generation_) return;
  activation_generation_.reset();
  const replication::RuleSetId id = active_->id;
  free_in_background(std::move(replaced_));
  replica.on_rules_activated(id);
}

void RuleLoader::release_rules(const replication::RuleSetId& id) {
  if (auto entry = loaded_.extract(id)) free_in_background(std::move(entry.mapped().compiled));
}

void RuleLoader::free_in_background(CompiledRules compiled) {
  boost::asio::post(*compiler_, [compiled = std::move(compiled)] {});
}

}  // namespace seawall

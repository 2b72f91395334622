#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"
#include "rules/formats/codec.h"

namespace seawall::rules {

/// Applies change requests to a rule set, in order. Each one that changes the set makes the next version; one that
/// fails leaves no trace. The time of a server edit barely depends on the size of the set.
class RuleEditor {
 public:
  static constexpr uint32_t kBlockSecondsMax = 366 * 24 * 3600;

  /// `encoded_log` is the change log that came with `spec`, or is empty.
  RuleEditor(Spec spec, ByteView encoded_log);

  /// `now` is in seconds since 1970.
  ChangeResult apply_request(const ChangeRequest& request, int64_t now);
  /// Renumbers the content, so that it supersedes a set that another primary numbered up to `version` - 1.
  void raise_version(uint64_t version) { spec_.version = std::max(spec_.version, version); }
  /// Refuses the changes that would raise the set's format above `format_max`, or, if `nodes_of_unknown_release` is not
  /// empty, above that of the previous release. A node that cannot read the present format restricts no change.
  void set_format_max(uint32_t format_max, std::vector<std::string> nodes_of_unknown_release = {});
  /// Records that the set is a cluster's initial file, stored without a log. Above version 1, it may be a backup.
  void record_initial_file() {
    spec_.replaced_items = {.is_incomplete = spec_.version > 1};
    log_ = make_initial_log(spec_);
    spec_.replaced_items = log_.export_replaced_items();
  }

  const Spec& get_spec() const { return spec_; }
  const ChangeLog& get_log() const { return log_; }

 private:
  /// One request while it is applied. An operation that changes the set fills in the record's kind and summary.
  struct Attempt {
    const ChangeRequest& request;
    ChangeRecord record;
    ChangeResult result;

    /// Throws unless the request is confirmed or has no hazard.
    void require_confirmation() const;
  };

  /// Sets the result's `dependency_hash`. Throws if a change after the request's SessionCheck has outdated that check.
  void require_current_check(Attempt& attempt, uint64_t dependency_hash) const;

  // Each throws before it changes anything.
  void apply_operation(const Push& push, Attempt& attempt);
  void apply_operation(const ServerEdit& edit, Attempt& attempt);
  void apply_operation(const Block& block, Attempt& attempt, uint16_t source_port = 0);
  void apply_operation(const Kick& kick, Attempt& attempt) { apply_operation(kick.block, attempt, kick.source_port); }
  void apply_operation(const Unblock& unblock, Attempt& attempt);
  void apply_operation(const SetMode& setting, Attempt& attempt);
  void apply_operation(const RemoveExpiredRules& operation, Attempt& attempt);
  void apply_operation(const FeedUpdate& update, Attempt& attempt);
  void apply_operation(const SetCustomerRules& setting, Attempt& attempt);
  void apply_operation(const CreateToken& creation, Attempt& attempt);
  void apply_operation(const RevokeToken& revocation, Attempt& attempt);

  /// Throws an Error, which names `feature`, unless every node is known to read `format`.
  void require_format(uint32_t format, std::string_view feature) const;
  /// Adds `blocks`, or sets the new end of those that exist. Throws before it changes anything.
  void put_timed_blocks(std::span<const Rule> blocks);
  /// Throws an Error if the cluster could not run the block rules of `spec`.
  void validate_blocks(const Spec& spec) const;
  /// Removes the rules for which `is_removed` holds, and returns a summary of their names.
  std::optional<std::string> remove_rules(const Attempt& attempt, const std::function<bool(const Rule&)>& is_removed);

  Spec spec_;
  ChangeLog log_;
  uint32_t format_max_ = kRuleFormatVersion;
  std::vector<std::string> nodes_of_unknown_release_;  ///< Empty unless only they restrict `format_max_`.
};

/// Returns whether `operation` removes an address at which `spec` lists several servers.
bool removes_shared_address(const Operation& operation, const Spec& spec);
/// An edit of one server, a block of one address and a server's mode name exactly what they affect.
bool needs_session_check(const Operation& operation, const Spec& spec);

/// Throws an Error if a file skips to a version above 2^52, so that the numbers that are exact in JSON never run out.
void require_spare_versions(uint64_t file_version, uint64_t newest_version);

/// Returns the earliest time at which a rule of `spec` expires.
std::optional<int64_t> find_next_expiry_time(const Spec& spec);

}  // namespace seawall::rules

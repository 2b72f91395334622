/// How edits change tenants, customer rules and tokens, and how pushes leave them alone.
#pragma once

#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"

namespace seawall::rules {

/// What a server edit does to Spec::customers.
struct CustomerPlan {
  /// The new record of each name that changes. One without a tenant and without rules ends.
  std::vector<Customer> customers;
  /// The servers that get a tenant, or have one and gain a port, with all their addresses.
  std::vector<Server> assigned_servers;
  size_t tenant_change_count = 0;
  std::vector<std::string> notes;
  std::vector<std::string> hazards;

  void apply_to(Spec& spec) const;
};

/// `plan` is that of `edit`, which makes `version` at `now`. Throws an Error if a tenant could get a server that was
/// not meant for it.
CustomerPlan plan_customer_changes(const Spec& spec, const ServerEdit& edit, const ServerEditPlan& plan,
                                   uint64_t version, int64_t now);

/// Returns true if an assignment of `customer` hides every flow, because no scan has been recorded for it.
bool has_pending_scan(const Customer& customer);
/// Returns the records in which `edit.former_flows` replace the pending flow filters.
CustomerPlan plan_scan_completion(const Spec& spec, const ServerEdit& edit, const ChangeLog& log);
/// Keeps in `log` the `version` of each assignment of `plan` while its scan is pending.
void record_pending_scans(const CustomerPlan& plan, uint64_t version, ChangeLog& log);

/// Returns the record that `setting` makes of its server's, without the rules that have expired at `now`. Its
/// `rules_version` is still the old one. Throws an Error if the server is unknown or another tenant's.
Customer make_customer_record(const Spec& spec, const SetCustomerRules& setting, int64_t now);
/// Returns the records that have a rule which has expired at `now`, without those rules.
CustomerPlan plan_customer_expiry(const Spec& spec, uint64_t version, int64_t now);

/// Gives `file` the customers, their servers and the tokens of `current`.
void keep_customers(const Spec& current, Spec& file, std::vector<std::string>& notes);
/// Adds the addresses that `plan` leaves with fewer than two servers to Spec::once_shared_addresses.
void record_once_shared_addresses(Spec& spec, const ServerEditPlan& plan);
/// Call it when `spec` gets its first customer or token. Adds the listed addresses that `log` has recorded as shared.
void load_once_shared_addresses(Spec& spec, const ChangeLog& log);
inline bool has_customers_or_tokens(const Spec& spec) { return !spec.customers.empty() || !spec.tokens.empty(); }
/// Moves Spec::once_shared_addresses to `log` if `spec` has neither customers nor tokens.
void move_unused_shared_addresses(Spec& spec, ChangeLog& log);
/// Sets Customer::had_neighbours for each server that shares its address in `current`, and not in `merged`. Adds
/// every such address to Spec::once_shared_addresses.
void record_removed_neighbours(const Spec& current, Spec& merged);
/// Throws an Error if a customer's servers differ in `merged`, as when the file gives their ports to another server.
void require_same_customer_servers(const Spec& current, const Spec& merged);

}  // namespace seawall::rules

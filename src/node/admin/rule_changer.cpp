#include "node/admin/rule_changer.h"

#include <spdlog/spdlog.h>

#include <ctime>

#include "io/clock.h"
#include "io/http/memory_budget.h"
#include "node/admin/rule_history.h"
#include "node/admin/rules_endpoints.h"
#include "node/admin/tenant_sessions.h"
#include "node/replica/rule_batch_editor.h"
#include "rules/changes/hazards.h"
#include "rules/changes/push_merge.h"
#include "rules/formats/codec.h"

namespace seawall {
namespace {

using rules::ChangeRequest;
using rules::ChangeResult;
using rules::ChangeStatus;
using rules::needs_session_check;

constexpr std::chrono::milliseconds kRoundTripTimeout{200};
/// Below the timeout of `seawall rules`, so that no change is applied after the command has failed.
constexpr std::chrono::seconds kHazardScanTimeout{25};
/// An outdated check is repeated only if this much of kHazardScanTimeout remains.
constexpr std::chrono::seconds kRecheckTimeMin{5};
/// An ordinary update of a feed affects some sessions of a large site, and nobody is there to confirm it.
constexpr double kFeedSessionShareMin = 0.01;

/// A restarted node has its set on disk before it runs it. Only the primary can tell that the cluster has none.
bool may_cluster_have_rules(const replication::Status& status) {
  return !status.primary || std::ranges::any_of(status.nodes, [&](const replication::PeerStatus& node) {
    return node.stored_rule_version != 0 || node.running_rule_version != 0;
  });
}

void refuse_hazards(const std::optional<rules::SessionCheck>& check) {
  if (check && !check->hazards.empty()) throw HttpError(kHttpConflict, rules::describe_hazards(check->hazards));
}

/// Throws if the client has already disconnected. The replication thread may call the result, which does not block,
/// while the handler waits for its request.
std::function<bool()> make_disconnect_check(HttpResponse* response) {
  if (response == nullptr) return [] { return false; };
  if (response->has_client_disconnected(kRoundTripTimeout)) throw Error("the client has disconnected");
  return [response] { return response->has_client_disconnected({}); };
}

/// Retries record_former_flows, and returns its result. Throws HttpError 503 if every attempt fails.
std::optional<uint64_t> complete_assignment(AdminApi& api, const rules::ServerEdit& edit, const std::string& author,
                                            uint64_t version, MemoryReservation& memory) {
  constexpr int kAttemptCountMax = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return record_former_flows(api, edit, author, version, memory);
    } catch (const std::exception& error) {
      if (attempt_count < kAttemptCountMax && !api.is_stopping()) continue;
      const std::string message = fmt::format(
          "version {} is active, but the tenants of its servers may see only sampled sessions until the request is "
          "repeated, because the scan of the sessions failed: {}",
          version, error.what());
      spdlog::warn("{}", message);
      throw HttpError(kHttpUnavailable, message);
    }
  }
}

}  // namespace

ChangeResult RuleChanger::submit_request(ChangeRequest request, bool may_be_repeated, MemoryReservation& memory,
                                         HttpResponse* response) {
  const replication::Status status = get_status();
  if (status.running_rule_version == 0) return push_first_rules(request, status, response);
  const uint32_t format = status.primary_wire_version.value_or(rules::kRuleFormatVersion);
  // An earlier primary refuses this field. Without it, only the check of the feed's next update is stricter.
  if (auto* push = std::get_if<rules::Push>(&request.operation); push != nullptr && format < rules::kRuleFormatVersion)
    push->part_sizes_by_feed.clear();
  if (format < rules::kRuleFormatVersion && !rules::is_readable_by_previous_release(request.operation)) {
    throw HttpError(kHttpConflict,
                    fmt::format("the primary runs {}, which cannot apply this change; finish the upgrade first",
                                rules::get_release_name(format)));
  }
  const Instant deadline = read_clock() + kHazardScanTimeout;
  const bool is_check_needed = needs_session_check(request.operation, api_.get_context().get_rules()->get_spec());
  // The primary's set may be newer, and need a check that this node's does not.
  for (bool is_check_outdated = false;; is_check_outdated = true) {
    if (!request.is_confirmed && (is_check_needed || is_check_outdated)) {
      memory.reserve_bytes(estimate_rule_set_bytes(api_));
      request.session_check = check_sessions(request, deadline);
      // Only the primary knows whether it has accepted an earlier copy.
      if (!may_be_repeated) refuse_hazards(request.session_check);
    }
    const auto* edit = std::get_if<rules::ServerEdit>(&request.operation);
    const bool is_assignment = edit != nullptr && prepare_assignment(api_, *edit);
    request.known_version = load_rule_version(api_).id.version;
    // The primary may be this node, whose editor then needs as much memory as the check did.
    if (std::holds_alternative<rules::Push>(request.operation))
      release_push_memory(load_rule_version(api_).content->size());
    memory.release();
    ChangeResult result = send_to_primary(request, response);
    if (result.status == ChangeStatus::kCheckOutdated && read_clock() < deadline - kRecheckTimeMin) continue;
    require_change_success(result);
    if (edit == nullptr) return result;
    const std::optional<uint64_t> scanned_version =
        complete_assignment(api_, *edit, request.author, result.version, memory);
    // A client may state the version of the reply as the expected one of its next change.
    if (scanned_version == result.version + 1) ++result.version;
    if (is_assignment || scanned_version) wait_until_new_sessions_are_visible(api_);
    return result;
  }
}

ChangeResult RuleChanger::send_to_primary(const ChangeRequest& request, HttpResponse* response) {
  const auto edit = std::make_shared<const Bytes>(rules::encode_request(request));
  const auto is_cancelled = make_disconnect_check(response);
  try {
    const std::string reply = api_.run_request([&](replication::Replica& replica, replication::RequestId id,
                                                   Instant now) { replica.edit_rules(id, edit, now, is_cancelled); });
    return rules::decode_result(to_byte_view(reply));
  } catch (const HttpError& error) {
    if (!request.session_check || request.session_check->hazards.empty()) throw;
    throw HttpError(error.get_status(),
                    fmt::format("{}\nUnless an earlier copy of the request was accepted, {}", error.what(),
                                rules::describe_hazards(request.session_check->hazards)));
  }
}

RuleChanger::Preview RuleChanger::preview_request(ChangeRequest request) {
  rules::RuleEditor editor = open_rule_editor(load_rule_version(api_));
  Preview preview{.active = editor.get_spec()};
  preview.needs_session_check = needs_session_check(request.operation, preview.active);
  if (std::holds_alternative<rules::FeedUpdate>(request.operation)) preview.session_share_min = kFeedSessionShareMin;
  request.known_version = preview.active.version;
  request.is_confirmed = true;
  const auto* push = std::get_if<rules::Push>(&request.operation);
  const bool may_undo_edits = push != nullptr && rules::may_undo_unrecorded_edits(editor.get_log(), *push);
  preview.result = editor.apply_request(request, std::time(nullptr));
  preview.proposed = editor.get_spec();
  if (may_undo_edits) {
    rules::add_unrecorded_edit_hazard("restore", list_restored_servers(api_, preview.active, preview.proposed),
                                      preview.result.hazards);
  }
  return preview;
}

rules::Impact RuleChanger::analyze_impact(Preview& preview, const ScanStopCondition& may_stop,
                                          const std::function<void(double)>& report_progress) {
  if (!get_status().is_verified) {
    throw HttpError(kHttpUnavailable, "this node's session table is not verified; ask a node that is ready");
  }
  const rules::RuleSet active(preview.active, api_.get_context().get_rules().get());
  const rules::RuleSet proposed(preview.proposed, &active);
  const rules::Impact impact = scanner_.scan_table(
      api_.get_context().get_table(), rules::ImpactAnalyzer(active, proposed), may_stop, [&](double fraction) {
        if (api_.is_stopping()) throw HttpError(kHttpUnavailable, "the node is stopping; ask another node");
        report_progress(fraction);
      });
  if (!preview.needs_session_check) return impact;
  std::ranges::move(rules::find_session_hazards(preview.active, preview.proposed, impact, preview.session_share_min),
                    std::back_inserter(preview.result.hazards));
  return impact;
}

rules::SessionCheck RuleChanger::check_sessions(ChangeRequest request, Instant deadline) {
  // The change may replace a pending set that can never be activated.
  wait_for_current_rules(api_, /*ignores_pending_set=*/true);
  request.session_check.reset();
  request.expected_version.reset();  // This node may not run that version yet.
  Preview preview = preview_request(std::move(request));
  const auto check_deadline = [&](double fraction) {
    if (read_clock() < deadline) return;
    throw HttpError(
        kHttpUnavailable,
        fmt::format("this node has checked only {:.0f}% of its sessions in {} s, so the change was not applied. "
                    "Check it with --dry-run, then repeat it with --confirm",
                    100 * fraction, kHazardScanTimeout.count()));
  };
  if (rules::can_have_session_hazards(preview.active, preview.proposed)) {
    analyze_impact(preview,
                   std::bind_front(rules::is_conclusive_sample, std::cref(preview.active), std::cref(preview.proposed)),
                   check_deadline);
  }
  return {preview.active.version, preview.result.dependency_hash, std::move(preview.result.hazards)};
}

ChangeResult RuleChanger::push_first_rules(const ChangeRequest& request, const replication::Status& status,
                                           HttpResponse* response) {
  const auto* push = std::get_if<rules::Push>(&request.operation);
  if (push == nullptr || may_cluster_have_rules(status)) throw_missing_rules();
  if (request.expected_version.value_or(status.stored_rule_version) != status.stored_rule_version) {
    throw HttpError(kHttpConflict, fmt::format("version {} was expected, but version {} is the newest",
                                               request.expected_version.value_or(0), status.stored_rule_version));
  }
  rules::Spec spec = rules::decode(push->encoded_spec);
  if (!push->encoded_log.empty()) rules::decode_change_log(push->encoded_log, spec);  // Restores `[edited]`.
  spec.replaced_items.is_incomplete = push->has_unknown_origins;
  rules::require_spare_versions(spec.version, status.stored_rule_version);
  const replication::RulePush first_push{
      .version = spec.version,
      .expected_version = 0,
      .author = request.author,
      .push_time = std::time(nullptr),
      .content = std::make_shared<const Bytes>(push->encoded_spec),
      .change_log = std::make_shared<const Bytes>(rules::encode_change_log(rules::make_initial_log(spec), spec))};
  const auto is_cancelled = make_disconnect_check(response);
  api_.run_request([&](replication::Replica& replica, replication::RequestId id, Instant now) {
    replica.push_rules(id, first_push, now, is_cancelled);
  });
  return {.status = ChangeStatus::kApplied, .version = spec.version, .server_count = spec.servers.size()};
}

replication::Status RuleChanger::get_status() {
  replication::Status status;
  api_.run_on_replica([&](replication::Replica& replica, Instant now) { status = replica.get_status(now); });
  return status;
}

void require_change_success(const ChangeResult& result) {
  if (result.status == ChangeStatus::kInvalid) throw HttpError(kHttpBadRequest, result.error);
  if (result.status == ChangeStatus::kRefused) throw HttpError(kHttpConflict, result.error);
  if (result.status == ChangeStatus::kUnknown) throw HttpError(kHttpUnavailable, result.error);
  if (result.status == ChangeStatus::kCheckOutdated) {
    throw HttpError(
        kHttpUnavailable,
        result.error + ", so the change was not applied. Repeat it, or check it with --dry-run and use --confirm");
  }
}

}  // namespace seawall

// `seawall sessions list`, `export` and `import`.
#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "cli/rules/rules_commands.h"
#include "cli/sessions/session_client.h"
#include "rules/formats/session_file.h"
#include "session/entry_codec.h"

namespace seawall {
namespace {

using nlohmann::json;

/// Tries each serving node in turn, because one may stop after it has reported its state.
json fetch_sessions(const CommonOptions& common, const HttpQuery& query) {
  ProgressDisplay progress("searching");
  const std::vector<AdminClient> nodes = find_serving_nodes(common, false);
  for (size_t index = 0;; ++index) {
    try {
      return fetch_with_progress(nodes[index], {.path = "/v1/sessions", .query = query}, &progress);
    } catch (const Error&) {
      if (index + 1 == nodes.size()) throw;
    }
  }
}

void run_list(const CommonOptions& common, const HttpQuery& query) {
  const json result = fetch_sessions(common, query);
  if (common.print_json) return fmt::print("{}\n", result.dump());
  std::vector<TextRow> rows{{"PROTOCOL", "CLIENT", "SERVER", "PROOF", "CLASS", "EXPIRES IF IDLE"}};
  for (const json& session : result["sessions"]) {
    rows.push_back({session["protocol"], session["client"], session["server"], session["proof"],
                    session["timeout_class"], fmt::format("in {} s", session["expires_in_seconds"].get<int64_t>())});
  }
  if (rows.size() > 1) fmt::print("{}", format_text_table(rows));
  const size_t match_count = result["match_count"];
  if (match_count == 0) fmt::print("no live session matches; `seawall sessions history` also shows ended ones\n");
  if (match_count >= rows.size()) {
    fmt::print("{} of {} sessions shown; narrow the search, raise --limit or use `seawall sessions export`\n",
               rows.size() - 1, match_count);
  }
}

/// Passes the session file to `write` in parts, and returns the number of sessions.
uint64_t download_sessions(const AdminClient& node, const HttpQuery& query, ProgressDisplay& progress,
                           const std::function<void(std::string_view)>& write) {
  bool is_in_header = true;  // Comment lines, and then the column names.
  std::string header_line;
  uint64_t session_count = 0;
  const auto write_part = [&](std::string_view part) {
    throw_if_interrupted();
    for (; is_in_header && !part.empty(); part.remove_prefix(1)) {
      write(part.substr(0, 1));
      header_line += part.front();
      if (part.front() != '\n') continue;
      is_in_header = std::exchange(header_line, {}).starts_with('#');
      if (!is_in_header) write(fmt::format("{}\n", rules::kSessionFileBegin));
    }
    write(part);
    session_count += std::ranges::count(part, '\n');
    progress.set_activity(fmt::format("exported {} sessions", session_count));
  };
  node.stream_reply({.path = "/v1/sessions/export", .query = query, .timeout = std::chrono::seconds(30)}, write_part);
  write(fmt::format("{}\n", rules::kSessionFileEnd));
  return session_count;
}

void run_export(const CommonOptions& common, const HttpQuery& query, const std::string& path) {
  ProgressDisplay progress("exporting");
  const AdminClient node = find_serving_nodes(common, false)[0];
  uint64_t count = 0;
  // A failed export must not replace an earlier one. A device or a pipe cannot be replaced, so it is written directly.
  if (path == "-" || std::filesystem::is_other(path)) {
    const FileDescriptor output(path == "-" ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                                            : open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
    if (!output) throw_system_error("cannot open {}", path);
    count = download_sessions(node, query, progress, [&](std::string_view part) { write_all(output, part, path); });
    if (path == "-") return;
  } else {
    defer_interruptions();  // So that the temporary file is removed.
    FileReplacement output(std::filesystem::weakly_canonical(path), kOwnerOnlyPermissions);
    count = download_sessions(node, query, progress, [&](std::string_view part) { output.append_content(part); });
    output.commit_content();
  }
  progress.close_display();
  fmt::print("{}\n", common.print_json ? json{{"session_count", count}}.dump()
                                       : fmt::format("exported {} sessions to {}", count, path));
}

/// Reads the whole file before anything is sent, so that a bad line changes nothing. Returns encoded batches.
std::vector<Bytes> read_batches(const std::string& path, ProgressDisplay& progress,
                                std::optional<int64_t>& export_time) {
  constexpr size_t kBatchSize = 16384;
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  if (!file) throw_system_error("cannot open {}", path);
  std::vector<Bytes> batches;
  uint64_t count = 0;
  export_time = rules::parse_session_file(path == "-" ? std::cin : file, path, [&](const SessionEntry& entry) {
    if (count++ % kBatchSize == 0) {
      batches.emplace_back();
      progress.set_activity(fmt::format("checked {} sessions", count - 1));
    }
    encode_entries({&entry, 1}, batches.back());
  });
  return batches;
}

/// A node that does not support tenants needs no `export_time`, and refuses that parameter.
bool supports_tenants(const AdminClient& node) {
  constexpr int kFirstTenantRuleFormat = 4;
  return node.get_json("/v1/status").value("rule_format", 1) >= kFirstTenantRuleFormat;
}

void run_import(const CommonOptions& common, const std::string& path) {
  ProgressDisplay progress("reading the sessions");
  std::optional<int64_t> export_time;
  const std::vector<Bytes> batches = read_batches(path, progress, export_time);
  const AdminClient node = find_serving_nodes(common, true)[0];
  HttpQuery query{{"format", "1"}};
  if (export_time && supports_tenants(node)) query.emplace("export_time", std::to_string(*export_time));
  std::map<std::string, uint64_t> totals{{"established_count", 0}, {"unprotected_count", 0}, {"refused_count", 0}};
  for (const Bytes& batch : batches) {
    const json result = node.request_json({"POST", "/v1/sessions/import", query, to_string_view(batch),
                                           "application/octet-stream", std::chrono::seconds(60)});
    for (auto& [name, total] : totals) total += result[name].get<uint64_t>();
    progress.set_activity(fmt::format("imported {} sessions", totals["established_count"]));
    if (result["refused_count"] > 0 && result["established_count"] == 0) {
      throw Error(
          "the cluster accepts no more sessions after {}; check `seawall status` for a lost quorum or a full "
          "table, then import again",
          totals["established_count"]);
    }
  }
  progress.close_display();
  fmt::print("{}\n", common.print_json ? json(totals).dump()
                                       : fmt::format("{} sessions are established", totals["established_count"]));
  if (totals["unprotected_count"] > 0) {
    throw Error(
        "{} sessions were skipped, because their server is not protected or their client is; push rules that "
        "protect the servers, then import again",
        totals["unprotected_count"]);
  }
  if (totals["refused_count"] > 0) {
    throw Error(
        "{} sessions were not established; if `seawall status` shows a quorum, raise max_sessions of the cluster or "
        "the server. Then import again",
        totals["refused_count"]);
  }
}

}  // namespace

void add_sessions_command(CLI::App& app) {
  CLI::App& sessions = *app.add_subcommand("sessions", "Look up, kick, export and import sessions");
  sessions.require_subcommand(1);

  CLI::App& list = *sessions.add_subcommand("list", "Show live sessions");
  list.callback([common = add_common_options(list, true), query = add_selector_options(list, true)] {
    run_list(*common, *query);
  });

  add_sessions_history_command(sessions);
  add_kick_command(sessions);

  auto path = std::make_shared<std::string>("-");
  CLI::App& export_command = *sessions.add_subcommand("export", "Write live sessions to a CSV file");
  export_command.add_option("FILE", *path, "The file to write; standard output by default");
  export_command.callback([common = add_common_options(export_command, true),
                           query = add_selector_options(export_command, false),
                           path] { run_export(*common, *query, *path); });

  CLI::App& import_command = *sessions.add_subcommand("import", "Establish the sessions of a CSV file");
  import_command.add_option("FILE", *path, "The file to read, or - for standard input")->required();
  import_command.callback([common = add_common_options(import_command, true), path] { run_import(*common, *path); });
}

}  // namespace seawall

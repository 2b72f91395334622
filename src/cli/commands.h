#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): the library's namespace
class App;
}

namespace seawall {

// Each function adds one subcommand, or one group of them, to `app`.
void add_init_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_up_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_sessions_command(CLI::App& app);
void add_node_commands(CLI::App& app);
void add_drain_command(CLI::App& app);
void add_bypass_command(CLI::App& app);
void add_mirror_command(CLI::App& app);
void add_router_config_command(CLI::App& app);
void add_explain_command(CLI::App& app);
void add_attacks_command(CLI::App& app);
void add_upstream_commands(CLI::App& app);
void add_webhook_command(CLI::App& app);
void add_console_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_trace_command(CLI::App& app);
void add_capture_command(CLI::App& app);
void add_coverage_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_secrets_command(CLI::App& app);
void add_tokens_command(CLI::App& app);
void add_rules_command(CLI::App& app);
void add_sync_command(CLI::App& app);

}  // namespace seawall

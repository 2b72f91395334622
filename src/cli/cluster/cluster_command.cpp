#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "base/file.h"
#include "cli/cluster/node_control.h"
#include "cli/cluster/node_placement.h"
#include "cli/cluster/node_table_editor.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/interruption.h"
#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "config/bootstrap_permit.h"
#include "io/clock.h"
#include "io/http/cluster_status.h"
#include "node/node_descriptor.h"
#include "replication/model/timing.h"

namespace seawall {
namespace {

using nlohmann::json;

constexpr const char* kNodesPath = "/v1/cluster/nodes";
constexpr const char* kRosterActivity = "changing the roster";

struct NodeOptions {
  std::string name;
  std::string role;
  std::string address;
  std::string second_address;
  std::string site;

  std::optional<MachineAddresses> parse_machine() const {
    if (address.empty()) return std::nullopt;
    if (second_address.empty()) return MachineAddresses{parse_address(address)};
    return MachineAddresses{parse_address(address), parse_address(second_address)};
  }
};

std::optional<NodeConfig> find_node(const std::vector<NodeConfig>& nodes, std::string_view name) {
  const auto found = std::ranges::find(nodes, name, &NodeConfig::name);
  return found == nodes.end() ? std::nullopt : std::optional(*found);
}

/// Waits until no other command edits the file at `path`. Each edit replaces the file, so the lock is its directory's.
FileDescriptor lock_cluster_file(const std::filesystem::path& path) {
  constexpr std::chrono::milliseconds kPollInterval{50};
  const auto directory_path = std::filesystem::weakly_canonical(std::filesystem::absolute(path)).parent_path();
  FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) throw_system_error("cannot open {}", directory_path.string());
  const ProgressDisplay progress("waiting for another `seawall cluster` command");
  for (const Instant deadline = read_clock() + kReadyTimeout; flock(directory.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (errno != EWOULDBLOCK) throw_system_error("cannot lock {}", directory_path.string());
    if (read_clock() >= deadline) throw Error("another `seawall cluster` command is editing {}", path.string());
    sleep_unless_interrupted(kPollInterval);
  }
  return directory;
}

/// Changes the replicated roster first and cluster.toml second, so that a refused change leaves both as they were.
class ClusterEditor {
 public:
  ClusterEditor(const CommonOptions& common, const NodeOptions& options)
      : path_(common.directory.get_config_path()),
        directory_(common.directory),
        options_(options),
        file_(common.load_config()),
        secrets_(common.load_secrets()),
        client_(choose_contact(), secrets_) {
    const json reply = client_.get_json(kNodesPath);
    for (const json& node : reply.at("nodes")) roster_.push_back(decode_node(node));
  }

  void list_nodes(bool print_json) const {
    auto nodes = json::array();
    std::vector<TextRow> rows{{"ID", "NAME", "ROLE", "PEER ADDRESS", "NOTES"}};
    for (const NodeConfig& node : roster_) {
      nodes.push_back(encode_node(node));
      const auto listed = find_node(file_.nodes, node.name);
      rows.push_back({std::to_string(node.id), node.name, node.is_voter ? "voter" : std::string(to_string(node.role)),
                      to_string(node.peer_address),
                      listed && encode_node(*listed) == nodes.back() ? "" : "differs from this cluster.toml"});
    }
    fmt::print("{}", print_json ? json{{"nodes", nodes}}.dump() + "\n" : format_text_table(rows));
  }

  void add_node() const {
    const auto listed = find_node(file_.nodes, options_.name);
    if (listed && (find_node(roster_, options_.name) || !options_.address.empty())) {
      throw Error("{} already exists; choose another name, or move it with `seawall cluster replace`", options_.name);
    }
    const NodeConfig node = listed ? *listed : make_node();
    const std::string text = listed ? read_file(path_) : prepare_file(node);
    write_file(text, [&] { put_node(node); });
    print_start_instructions(node, "Added");
  }

  void replace_node() const {
    const auto machine = options_.parse_machine();
    const NodeConfig node =
        machine ? move_node(file_.get_node(options_.name), *machine) : file_.get_node(options_.name);
    const std::string text = machine ? prepare_file(node) : read_file(path_);
    if (const auto survivors = find_survivors_without_quorum()) {
      write_file(text, [&] { announce_address(node, *survivors); });
    } else {
      retire_node(text, DrainPurpose::kStop, [&] { put_node(node); });
    }
    print_start_instructions(node, "Replaced");
  }

  void remove_node() const {
    const std::string text = prepare_file(std::nullopt);
    if (const auto node = find_node(roster_, options_.name)) {
      retire_node(text, DrainPurpose::kRemoval, [&] {
        const ProgressDisplay progress(kRosterActivity);
        client_.send_request({.method = "DELETE",
                              .path = kNodesPath,
                              .query = {{"name", options_.name}},
                              .timeout = kControlRequestTimeout});
        end_bypass(*node);
      });
    } else {
      file_.get_node(options_.name);  // Refuses a mistyped name.
      write_file(text, [] {});
    }
    std::filesystem::remove(directory_.get_run_directory() / (options_.name + ".binary"));
    fmt::print("Removed {}. Disable its service, and copy {} to the other machines.\n", options_.name, path_.string());
  }

  void force_recovery() const {
    run_with_progress("waiting for the recovery view",
                      [&] { client_.post_json("/v1/cluster/recover", json::object(), kControlRequestTimeout); });
    fmt::print("{} has started a recovery view from the nodes that answered.\n", client_.get_node_name());
  }

  void bootstrap_site() const {
    if (!read_bootstrap_permit(directory_, file_.cluster_id)) {
      throw Error(
          "{} has no bootstrap permit, so this cluster has run before. Give the voters their data back, or "
          "start a new cluster with `seawall restore`",
          directory_.get_secrets_directory().string());
    }
    const ProgressDisplay progress("waiting for every node to start");
    for (const Instant deadline = read_clock() + kControlRequestTimeout;
         client_.get_json("/v1/status").at("state") != "ready"; sleep_unless_interrupted(replication::kPeerTimeout)) {
      if (read_clock() >= deadline) throw Error("the cluster has not started; see `seawall status`");
      for (const NodeConfig& node : file_.nodes) {
        if (node.is_voter) AdminClient(node, secrets_).post_json("/v1/cluster/bootstrap", json::object());
      }
    }
    remove_bootstrap_permits(directory_, file_.cluster_id);
    fmt::print("The cluster has started.\n");
  }

 private:
  /// Prefers a node that the command does not change, then a ready one, then a voter.
  const NodeConfig& choose_contact() const {
    const ProgressDisplay progress("waiting for the nodes to answer");
    const json nodes = fetch_cluster_status(file_, secrets_).at("nodes");
    const auto best = std::ranges::max_element(nodes.get_ref<const json::array_t&>(), {}, [&](const json& node) {
      return std::tuple{node.at("state") != "unreachable", node.at("name") != options_.name,
                        node.at("state") == "ready", node.value("is_voter", false)};
    });
    if (best->contains("error")) throw Error("no node answers: {}", best->at("error").get<std::string>());
    return file_.get_node(best->at("name").get<std::string>());
  }

  /// Returns the nodes that answer, if the cluster has no quorum and the node to replace does not answer.
  std::optional<std::vector<NodeConfig>> find_survivors_without_quorum() const {
    ClusterConfig running = file_;
    running.nodes = roster_;
    const ProgressDisplay progress("waiting for the nodes to answer");
    std::this_thread::sleep_for(replication::kResponseTimeout);  // Outlasts the leases of a quorum that has just ended.
    const json statuses = fetch_cluster_status(running, secrets_, kStatusTimeout).at("nodes");
    std::vector<NodeConfig> survivors;
    bool has_primary = false;
    for (size_t index = 0; index < roster_.size(); ++index) {
      const json& status = statuses.at(index);
      if (status.at("state") == "ready") return std::nullopt;
      if (status.at("state") != "unreachable") survivors.push_back(roster_[index]);
      has_primary |= !status.value("primary", json()).is_null();
    }
    const bool has_quorum = has_primary && std::ranges::count(survivors, true, &NodeConfig::is_voter) >= 2;
    if (has_quorum || survivors.empty() || find_node(survivors, options_.name)) return std::nullopt;
    return survivors;
  }

  /// Without a quorum the roster cannot change, so each survivor is told. It publishes the address after the recovery.
  void announce_address(const NodeConfig& node, const std::vector<NodeConfig>& survivors) const {
    std::vector<std::string> names;
    for (const NodeConfig& survivor : survivors) {
      AdminClient(survivor, secrets_).post_json("/v1/cluster/peers", encode_node(node));
      names.push_back(survivor.name);
    }
    fmt::print("The cluster has no quorum, so only {} know the new address; the roster follows after the recovery.\n",
               fmt::join(names, ", "));
  }

  void put_node(const NodeConfig& node) const {
    const ProgressDisplay progress(kRosterActivity);
    client_.post_json(kNodesPath, encode_node(node), kControlRequestTimeout);
  }

  /// The setting is in the node's data directory, where a later node of that name and id would find it.
  void end_bypass(const NodeConfig& node) const {
    try {
      if (node.role == Role::kFilter)
        AdminClient(node, secrets_).post_json("/v1/bypass", {{"enabled", false}}, kStatusTimeout);
    } catch (const Error&) {
      print_progress(fmt::format("{0} does not answer; delete data/{0} on its machine before you reuse it", node.name),
                     stderr);
    }
  }

  NodeConfig make_node() const {
    // An earlier attempt, or a command in another directory, has changed only the roster.
    if (const auto added = find_node(roster_, options_.name)) {
      const auto machine = options_.parse_machine();
      if ((options_.role.empty() || options_.role == to_string(added->role)) &&
          (!machine || machine->address == added->peer_address.address)) {
        return *added;
      }
      throw Error("the cluster already has a node {} with another role or address; see `seawall cluster list`",
                  added->name);
    }
    if (options_.role.empty()) throw Error("cluster.toml does not list {}; give its --role", options_.name);
    ClusterConfig known = file_;
    known.nodes.insert(known.nodes.begin(), roster_.begin(), roster_.end());
    const std::string site = options_.site.empty() ? "" : parse_site_name(options_.site);
    if (site.empty() && !file_.nodes.front().site.empty()) throw Error("the cluster has sites; give the node's --site");
    // The last node of the role is the template, and each site may have its own tunnel address.
    std::ranges::stable_partition(known.nodes, [&](const NodeConfig& other) { return other.site != site; });
    NodeConfig node = make_new_node(known, options_.name, options_.role == "filter" ? Role::kFilter : Role::kTracker,
                                    options_.parse_machine());
    node.site = site;
    // A third voter is what lets a cluster survive the loss of a tracker.
    node.is_voter = node.role == Role::kTracker && std::ranges::count(roster_, true, &NodeConfig::is_voter) < 3;
    return node;
  }

  /// Returns the new content of cluster.toml. Throws an Error if it would be invalid or would not hold the change.
  std::string prepare_file(const std::optional<NodeConfig>& node) const {
    ClusterConfig expected = file_;
    std::erase_if(expected.nodes, [&](const NodeConfig& other) { return other.name == options_.name; });
    if (node) expected.nodes.push_back(*node);
    validate_cluster_config(expected);
    const std::string text = read_file(path_);
    if (edit_node_table(text, file_.nodes.front().name, std::nullopt).size() >= text.size()) {
      throw Error("{} does not list its nodes as [[node]] tables; rewrite it in that form", path_.string());
    }
    return edit_node_table(text, options_.name, node);
  }

  /// Commits `text` if `change_roster` succeeds. It is written first, so that a full disk changes nothing.
  void write_file(const std::string& text, const std::function<void()>& change_roster) const {
    defer_interruptions();
    FileReplacement replacement(std::filesystem::canonical(path_), std::filesystem::status(path_).permissions());
    replacement.copy_owner(path_);
    replacement.append_content(text);
    throw_if_interrupted();
    change_roster();
    replacement.commit_content();
  }

  /// Runs `change_roster` while the node's process, if there is one, is drained, and then stops that process.
  void retire_node(const std::string& text, DrainPurpose purpose, const std::function<void()>& change_roster) const {
    const auto current = find_node(roster_, options_.name);
    if (!current) throw Error("{} is not in the cluster; use `seawall cluster add`", options_.name);
    const NodeControl control(*current, secrets_);
    const auto status = control.find_status();
    defer_interruptions();
    if (status) control.drain_node(DrainOverride::kNone, /*is_leaving=*/true, purpose);
    try {
      write_file(text, change_roster);
    } catch (const Error&) {
      if (status && !status->is_draining) control.resume_node();
      throw;
    }
    try {
      if (status) control.stop_node(/*is_forced=*/true);  // No primary answers it any more.
    } catch (const Error&) {
      if (control.find_status()) throw;  // Otherwise `up` saw the new file and stopped it first.
    }
  }

  void print_start_instructions(const NodeConfig& node, std::string_view verb) const {
    fmt::print(
        "{0} {1}. Copy {2} and the secrets directory to {3}, and there run `seawall {4} --name {1}` unless "
        "`seawall up` does. Copy the file to the other machines too; they need no restart.\n",
        verb, node.name, path_.string(), to_string(node.peer_address.address), to_string(node.role));
  }

  std::filesystem::path path_;
  ClusterDirectory directory_;
  const NodeOptions& options_;
  ClusterConfig file_;
  Secrets secrets_;
  AdminClient client_;
  std::vector<NodeConfig> roster_;
};

void add_machine_options(CLI::App& command, NodeOptions& options) {
  auto* address = command.add_option("--address", options.address, "The new machine's IP address");
  command.add_option("--second-address", options.second_address, "Its second address, for BFD")->needs(address);
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("cluster", "Change the nodes of a running cluster")->require_subcommand(1);
  const auto options = std::make_shared<NodeOptions>();
  const auto add_command = [&](const char* name, const char* description, void (ClusterEditor::*run)() const) {
    CLI::App* command = group.add_subcommand(name, description);
    command->callback([common = add_common_options(*command, false), options, run] {
      const FileDescriptor lock = lock_cluster_file(common->directory.get_config_path());
      (ClusterEditor(*common, *options).*run)();
    });
    return command;
  };
  CLI::App& list = *group.add_subcommand("list", "Show the nodes that the cluster has agreed on");
  list.callback([common = add_common_options(list, true), options] {
    ClusterEditor(*common, *options).list_nodes(common->print_json);
  });
  CLI::App* add = add_command("add", "Add a filter or a tracker", &ClusterEditor::add_node);
  CLI::App* replace = add_command("replace", "Move a node to another machine", &ClusterEditor::replace_node);
  CLI::App* remove = add_command("remove", "Drain, stop and forget a node", &ClusterEditor::remove_node);
  add_command("bootstrap", "Start a new cluster whose permit has expired", &ClusterEditor::bootstrap_site);
  add_command("recover", "Force a recovery from the nodes that answer", &ClusterEditor::force_recovery);
  for (CLI::App* command : {add, replace, remove})
    command->add_option("NAME,--name", options->name, "The node")->required();
  add->add_option("--role", options->role, "Not needed if cluster.toml already lists the node")
      ->transform(CLI::IsMember({"filter", "tracker"}, CLI::ignore_case));
  add->add_option("--site", options->site, "The node's site, in a cluster that has sites");
  add_machine_options(*add, *options);
  add_machine_options(*replace, *options);
}

}  // namespace seawall

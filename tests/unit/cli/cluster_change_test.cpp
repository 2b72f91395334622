#include "cli/cluster/node_placement.h"
#include "cli/cluster/node_table_editor.h"
#include "io/http/cluster_status.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace seawall {
namespace {

class ClusterEditorTest : public testing::Test {
 protected:
  std::string format_table(size_t index) const { return format_node_config(cluster_.nodes.at(index)); }

  ClusterConfig cluster_ = make_loopback_cluster(3, 2, 7400);
};

TEST_F(ClusterEditorTest, EditsOneTableAndKeepsCommentsAndLineEndings) {
  const std::string head = "# Site\nmax_sessions = 5\n\n" + format_table(0) + "\n# Rack 2\n";
  const std::string tail = "\n# Rack 3\n" + format_table(4);
  NodeConfig changed = cluster_.nodes[3];
  changed.worker_count = 8;
  const std::string original = head + format_table(3) + tail;
  const std::string replaced = head + format_node_config(changed) + tail;
  for (const char* line_ending : {"\n", "\r\n"}) {
    const auto convert = [&](const std::string& text) { return absl::StrReplaceAll(text, {{"\n", line_ending}}); };
    const std::string text = convert(original);
    EXPECT_EQ(edit_node_table(text, "filter-1", std::nullopt), convert(head + tail));
    EXPECT_EQ(edit_node_table(text, "filter-1", changed), convert(replaced));
    EXPECT_EQ(edit_node_table(convert(head), "filter-1", changed), convert(head + "\n" + format_node_config(changed)));
  }
}

TEST_F(ClusterEditorTest, ALineWithTheNewKeyPrefixBelongsToItsTableAndKeepsThePrefix) {
  const std::string site_line = "#since-0.2.0 site = \"east\"\n";
  const std::string head = format_table(0) + site_line;
  const std::string tail = "\n" + format_table(4) + site_line;
  const std::string text = head + format_table(3) + site_line + tail;
  EXPECT_EQ(edit_node_table(text, "filter-1", std::nullopt), head + tail);
  NodeConfig changed = cluster_.nodes[3];
  changed.site = "east";
  const std::string table = absl::StrReplaceAll(format_node_config(changed), {{"site = \"east\"\n", site_line}});
  EXPECT_EQ(edit_node_table(text, "filter-1", changed), head + table + tail);
}

TEST_F(ClusterEditorTest, ANewLoopbackNodeDoesNotReuseARemovedId) {
  cluster_.nodes.erase(cluster_.nodes.begin() + 3);
  EXPECT_EQ(make_new_node(cluster_, "extra", Role::kFilter, std::nullopt),
            make_loopback_node(5, "extra", Role::kFilter, 7400));
}

TEST_F(ClusterEditorTest, ANewMachineKeepsThePortsAndTheSharedTunnelAddress) {
  NodeConfig& last = cluster_.nodes[4] = make_host_node(4, "filter-2", Role::kFilter, parse_address("192.0.2.4"), 7400);
  last.packet_address = parse_endpoint("192.0.2.100:4789");
  last.bfd_usable_address = parse_endpoint("192.0.2.14:3784");
  const Address address = parse_address("192.0.2.5");

  const NodeConfig node = make_new_node(cluster_, "extra", Role::kFilter, {{address, parse_address("192.0.2.15")}});
  EXPECT_EQ(node.packet_address, last.packet_address);
  EXPECT_EQ(node.peer_address, (Endpoint{address, last.peer_address.port}));
  EXPECT_EQ(to_string(node.bfd_usable_address), "192.0.2.15:3784");
  EXPECT_THROW(make_new_node(cluster_, "extra", Role::kFilter, {{address}}), Error);
  EXPECT_THROW(make_new_node(cluster_, "extra", Role::kFilter, std::nullopt), Error);
}

TEST_F(ClusterEditorTest, ManagementPortsNeverMoveToTheDataAddress) {
  NodeConfig node = make_host_node(4, "filter-2", Role::kFilter, parse_address("192.0.2.4"), 7400);
  const MachineAddresses machine{parse_address("192.0.2.5")};
  node.monitor_address = parse_endpoint("127.0.0.1:7403");
  EXPECT_EQ(move_node(node, machine).monitor_address, node.monitor_address);
  EXPECT_EQ(move_node(node, machine).admin_address.address, machine.address);
  node.admin_address = parse_endpoint("10.0.0.4:7402");
  EXPECT_THROW(move_node(node, machine), Error);
}

TEST(ClusterStatusTest, OmittedNodesAreKnownWithoutAPrimary) {
  const auto nodes = nlohmann::json::parse(R"([
    {"name": "tracker-1", "state": "unreachable"},
    {"name": "filter-1", "log_index": 9, "peers": [{"name": "tracker-1"}, {"name": "filter-1"}, {"name": "filter-2"}]}])");
  EXPECT_EQ(list_omitted_nodes(nodes), std::vector<std::string>{"filter-2"});
}

}  // namespace
}  // namespace seawall

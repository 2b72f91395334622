#include <gmock/gmock.h>

#include "base/error.h"
#include "base/file.h"
#include "config/cluster_config.h"

namespace seawall {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Sites a and b have a voter, a filter and a router each. Site c has only a voter.
class ClusterSitesTest : public testing::Test {
 protected:
  ClusterSitesTest() {
    for (NodeConfig& node : cluster.nodes) node.site = std::string(1, static_cast<char>('a' + node.id % 3));
    cluster.routers.push_back({parse_address("127.0.0.2"), parse_endpoint("127.0.0.2:7400")});
    cluster.routers[0].site = "a";
    cluster.routers[1].site = "b";
  }

  void expect_error(const std::string& message) const {
    EXPECT_THAT([this] { validate_cluster_config(cluster); }, ThrowsMessage<Error>(HasSubstr(message)));
  }

  ClusterConfig cluster = make_loopback_cluster(3, 2, 7400);
};

TEST_F(ClusterSitesTest, FileKeepsTheSites) {
  const std::filesystem::path path = std::filesystem::temp_directory_path() / fmt::format("sites-{}.toml", getpid());
  replace_file(path, format_cluster_config(cluster));
  EXPECT_EQ(load_cluster_config(path), cluster);
  std::filesystem::remove(path);
}

TEST_F(ClusterSitesTest, RouterSendsOnlyToItsSite) {
  EXPECT_TRUE(cluster.routers[0].sends_to(cluster.get_node("filter-1")));
  EXPECT_FALSE(cluster.routers[0].sends_to(cluster.get_node("filter-2")));
  EXPECT_FALSE(cluster.routers[0].sends_to(cluster.get_node("tracker-3")));
}

TEST_F(ClusterSitesTest, EachSiteGetsAVoter) {
  cluster = make_loopback_cluster(6, 1, 7400);
  for (NodeConfig& node : cluster.nodes) node.site = std::to_string(node.id / 2);
  assign_voters(cluster);
  for (const NodeConfig& node : cluster.nodes) EXPECT_EQ(node.is_voter, node.id < 6 && node.id % 2 == 0) << node.name;
}

TEST_F(ClusterSitesTest, NameIgnoresLetterCaseAndSpaces) {
  EXPECT_EQ(parse_site_name(" FRA-1 "), "fra-1");
  EXPECT_THAT([] { parse_site_name("a b"); }, ThrowsMessage<Error>(HasSubstr("site name \"a b\" must be")));
}

TEST_F(ClusterSitesTest, NodeWithoutSiteIsRefused) {
  cluster.nodes[2].site.clear();
  expect_error("tracker-3 has no site");
}

TEST_F(ClusterSitesTest, RouterWithoutSiteIsRefused) {
  cluster.routers[1].site.clear();
  expect_error("router 127.0.0.2 has no site");
}

TEST_F(ClusterSitesTest, RouterWithoutNodesIsRefused) {
  cluster.routers[1].site = "d";
  expect_error("router 127.0.0.2 is at site d, which has no node");
}

TEST_F(ClusterSitesTest, FilterWithoutRouterIsRefused) {
  cluster.nodes[4].site = "c";
  expect_error("filter-2 is at site c, which has no router");
}

}  // namespace
}  // namespace seawall

#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace seawall {

struct PanelAllocation {
  std::string ip;     ///< What the game binds, which may be 0.0.0.0 or private.
  std::string alias;  ///< What customers see: free text, or empty.
  uint16_t port = 0;
  bool is_primary = false;
};

struct PanelServer {
  std::string identifier;  ///< Eight hexadecimal digits, which no rename or transfer changes.
  uint64_t user_id = 0;
  uint64_t node_id = 0;
  uint64_t egg_id = 0;
  std::vector<PanelAllocation> allocations;
};

/// The ports of Wings and its SFTP server, by the panel's node id.
using PanelNodePorts = std::map<uint64_t, std::vector<uint16_t>>;

/// Returns whether `text` has the form of PanelServer::identifier.
bool is_panel_identifier(std::string_view text);

/// Reads the application API of a Pterodactyl panel. Each method throws an Error unless every reply is complete.
class PterodactylClient {
 public:
  PterodactylClient(std::string url, std::string key);

  /// A server that is deleted meanwhile shifts the later pages, so the result may lack others.
  std::vector<PanelServer> fetch_servers() const;
  /// Returns nothing only if the panel states that it has no such server.
  std::optional<PanelServer> fetch_server(const std::string& identifier) const;
  PanelNodePorts fetch_node_ports() const;

 private:
  /// Passes the attributes of each item on each page of `resource`, which ends with its query.
  void visit_items(const std::string& resource, const std::function<void(const nlohmann::json&)>& visit) const;
  std::string fetch_body(const std::string& resource) const;

  std::string url_;
  std::string key_;
};

}  // namespace seawall

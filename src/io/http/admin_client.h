#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "io/http/http_client.h"
#include "io/http/http_message.h"

namespace seawall {

struct NodeConfig;
class Secrets;

struct AdminRequest {
  std::string method = "GET";
  std::string path;
  HttpQuery query;
  std::string_view body;
  std::string content_type = "application/json";
  /// Limits each step: connecting, sending, and the wait for each part of the reply.
  std::chrono::milliseconds timeout{5000};
};

/// A blocking client of one node's admin API. Each call opens its own connection, so any number of threads may share
/// one client. A call throws HttpError with the node's message for a status of 400 or more, CertificateError
/// for a server that the secrets do not authenticate, and Error if the node cannot be reached in time.
class AdminClient {
 public:
  AdminClient(const NodeConfig& node, const Secrets& secrets);
  /// With `certificate`, in PEM, uses HTTPS and accepts only that one, unless the server is a process of one of the
  /// local `trusted_user_ids`.
  AdminClient(std::string node_name, Endpoint address, std::string bearer_token, std::optional<std::string> certificate,
              std::vector<uid_t> trusted_user_ids = {});

  nlohmann::json get_json(std::string path, HttpQuery query = {},
                          std::chrono::milliseconds timeout = std::chrono::seconds{5}) const;
  nlohmann::json post_json(std::string path, const nlohmann::json& body,
                           std::chrono::milliseconds timeout = std::chrono::seconds{5}) const;
  nlohmann::json request_json(const AdminRequest& request) const;

  /// Returns the whole body of the reply.
  std::string send_request(const AdminRequest& request) const;
  /// Passes the body of the reply to `consume` as it arrives, in parts of any size.
  void stream_reply(const AdminRequest& request, const std::function<void(std::string_view)>& consume) const;

  const std::string& get_node_name() const { return node_name_; }

 private:
  /// A token, and the certificate of the servers that may receive it. Without a certificate, HTTP is plain.
  struct Credential {
    std::string bearer_token;
    std::optional<std::string> certificate;
  };

  /// Tries each credential in turn, until one authenticates the server.
  HttpReply send_authenticated_call(const AdminRequest& request,
                                    const std::function<void(std::string_view)>& consume) const;
  void check_server_user(const Endpoint& server, const Endpoint& client) const;

  std::string node_name_;
  Endpoint address_;
  uint64_t cluster_id_ = 0;
  /// During a rotation, each certificate has its own token. Otherwise a node that the rotation skips would learn the
  /// new token from the requests that it receives.
  std::vector<Credential> credentials_;
  /// Any local user can bind a stopped node's port. These could read the token anyway, so their servers need no TLS.
  std::vector<uid_t> trusted_user_ids_;
};

}  // namespace seawall

#include "io/http/admin_client.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/secrets.h"
#include "io/http/http_target.h"
#include "io/http/socket_owner.h"

namespace seawall {
namespace {

/// Distinguishes a failure of the caller's `consume` from a failure of the transfer.
struct ConsumerFailure {
  std::exception_ptr exception;
};

}  // namespace

AdminClient::AdminClient(const NodeConfig& node, const Secrets& secrets)
    : node_name_(node.name), address_(node.admin_address), cluster_id_(secrets.get_cluster_id()) {
  const CredentialSet set = secrets.get_credentials();
  if (address_.address.is_loopback()) {
    trusted_user_ids_ = {0, geteuid(), secrets.get_owner_id()};
    credentials_.push_back({set.current.admin_token});
  }
  credentials_.push_back({set.current.admin_token, set.current.admin_certificate});
  if (set.alternate) credentials_.push_back({set.alternate->admin_token, set.alternate->admin_certificate});
}

AdminClient::AdminClient(std::string node_name, Endpoint address, std::string bearer_token,
                         std::optional<std::string> certificate, std::vector<uid_t> trusted_user_ids)
    : node_name_(std::move(node_name)), address_(address), trusted_user_ids_(std::move(trusted_user_ids)) {
  if (!trusted_user_ids_.empty()) credentials_.push_back({bearer_token});
  credentials_.push_back({std::move(bearer_token), std::move(certificate)});
}

nlohmann::json AdminClient::get_json(std::string path, HttpQuery query, std::chrono::milliseconds timeout) const {
  return request_json({.path = std::move(path), .query = std::move(query), .timeout = timeout});
}

nlohmann::json AdminClient::post_json(std::string path, const nlohmann::json& body,
                                      std::chrono::milliseconds timeout) const {
  const std::string text = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return request_json({.method = "POST", .path = std::move(path), .body = text, .timeout = timeout});
}

nlohmann::json AdminClient::request_json(const AdminRequest& request) const {
  nlohmann::json reply = nlohmann::json::parse(send_request(request), nullptr, /*allow_exceptions=*/false);
  if (reply.is_discarded()) {
    throw Error("the reply from {} at {} is not JSON; check that no other program uses its admin_address", node_name_,
                to_string(address_));
  }
  return reply;
}

std::string AdminClient::send_request(const AdminRequest& request) const {
  std::string body;
  stream_reply(request, [&](std::string_view part) { body += part; });
  return body;
}

void AdminClient::stream_reply(const AdminRequest& request,
                               const std::function<void(std::string_view)>& consume) const {
  HttpReply reply;
  try {
    reply = send_authenticated_call(request, [&](std::string_view part) {
      try {
        consume(part);
      } catch (...) {
        throw ConsumerFailure{std::current_exception()};
      }
    });
  } catch (const ConsumerFailure& failure) {
    std::rethrow_exception(failure.exception);
  } catch (const CertificateError& error) {
    throw CertificateError(
        "cannot authenticate {} at {}: {}. Check that this directory has the same secrets as the node", node_name_,
        to_string(address_), error.what());
  } catch (const Error& error) {
    throw Error("no complete reply from {} at {}: {}. Check that the node is running with `seawall status`", node_name_,
                to_string(address_), error.what());
  }
  if (reply.status < 400) return;
  const auto body = nlohmann::json::parse(reply.error_body, nullptr, false);
  const bool has_message = body.contains("error") && body["error"].is_string();
  throw HttpError(reply.status, has_message ? body.value("error", "") : fmt::format("HTTP status {}", reply.status));
}

HttpReply AdminClient::send_authenticated_call(const AdminRequest& request,
                                               const std::function<void(std::string_view)>& consume) const {
  std::vector<std::string> failures;
  for (const auto& [bearer_token, certificate] : credentials_) {
    HttpCall call{.url = fmt::format("{}://{}{}", certificate ? "https" : "http", to_string(address_),
                                     format_http_target(request.path, request.query)),
                  .method = request.method,
                  .headers = {"Content-Type: " + request.content_type, "Authorization: Bearer " + bearer_token},
                  .body = request.body,
                  .idle_timeout = request.timeout,
                  .pinned_certificate = certificate,
                  .consume_body = consume};
    if (cluster_id_ != 0) call.headers.push_back(fmt::format("{}: {:016x}", kClusterIdField, cluster_id_));
    if (!certificate && !trusted_user_ids_.empty()) {
      call.check_connection = std::bind_front(&AdminClient::check_server_user, this);
    }
    try {
      return send_http_call(call);
    } catch (const CertificateError& error) {
      failures.emplace_back(error.what());
    }
  }
  throw CertificateError("{}", fmt::join(failures, "; "));
}

void AdminClient::check_server_user(const Endpoint& server, const Endpoint& client) const {
  const std::optional<uid_t> user_id = find_server_user_id(server, client);
  if (std::ranges::count(trusted_user_ids_, user_id) != 0) return;
  throw CertificateError("user {} has that port and does not own the secrets, so it needs TLS",
                         user_id ? std::to_string(*user_id) : "(unknown)");
}

}  // namespace seawall

#include <spdlog/spdlog.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "node/admin/secrets_endpoints.h"

namespace seawall {
namespace {

nlohmann::json describe_credentials(const CredentialSet& credentials) {
  nlohmann::json description{{"current", compute_key_fingerprint(credentials.current.cluster_key)}};
  if (credentials.alternate) {
    description[credentials.is_alternate_newer ? "next" : "previous"] =
        compute_key_fingerprint(credentials.alternate->cluster_key);
  }
  return description;
}

void replace_credentials(const WorkerContext& context, HttpServer& admin_server, const CredentialSet& requested) {
  Secrets secrets = context.get_secrets();
  const CredentialSet held = secrets.get_credentials();
  if (!held.contains(requested.current.cluster_key) || !requested.contains(held.current.cluster_key)) {
    throw HttpError(kHttpConflict,
                    fmt::format("{} holds the secrets {} and cannot change to {} in one step", context.get_node().name,
                                describe_credentials(held).dump(), describe_credentials(requested).dump()));
  }
  // Every rotation visits the nodes in the same order, so the first node decides between two concurrent ones.
  if (held.alternate && requested.alternate && !requested.contains(held.alternate->cluster_key)) {
    throw HttpError(kHttpConflict,
                    fmt::format("{} is in another rotation, with the secrets {}; copy its secrets directory here",
                                context.get_node().name, describe_credentials(held).dump()));
  }
  if (requested.alternate && requested.is_alternate_newer) {
    HttpServer::validate_access(make_admin_access(context.get_node(), {*requested.alternate}));
  }
  const HttpServer::Access access = make_admin_access(context.get_node(), requested);
  HttpServer::validate_access(access);
  save_secrets(context.get_directory(), {secrets.get_hash_keys(), requested});
  admin_server.replace_access(access);
  secrets.replace_credentials(requested);
  spdlog::info("the secrets are now {}", describe_credentials(requested).dump());
}

}  // namespace

HttpServer::Access make_admin_access(const NodeConfig& node, const CredentialSet& credentials) {
  HttpServer::Access access{.bearer_tokens = {credentials.current.admin_token}};
  if (credentials.alternate) access.bearer_tokens.push_back(credentials.alternate->admin_token);
  access.certificate = {credentials.current.admin_certificate, credentials.current.admin_private_key};
  access.is_tls_optional = node.admin_address.address.is_loopback();
  return access;
}

void add_secrets_endpoints(const WorkerContext& context, HttpServer& admin_server) {
  const auto send_description = [&context](const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({});
    response.send_json(describe_credentials(context.get_secrets().get_credentials()));
  };
  admin_server.add_route("GET", "/v1/secrets", Scope::kAdmin, send_description);
  admin_server.add_route("PUT", "/v1/secrets", Scope::kAdmin,
                         [&, send_description, mutex = std::make_shared<std::mutex>()](const HttpRequest& request,
                                                                                       HttpResponse& response) {
                           request.refuse_unknown_parameters({});
                           const std::scoped_lock lock(*mutex);
                           replace_credentials(context, admin_server, decode_credential_set(request.parse_json()));
                           send_description(request, response);
                         });
}

}  // namespace seawall

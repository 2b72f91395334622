#include "io/http/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>
#include <sys/socket.h>

#include <fmt/format.h>
#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "io/asio_endpoint.h"
#include "io/http/http_connections.h"
#include "io/http/http_target.h"
#include "io/http/memory_budget.h"

namespace seawall {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kReadBufferSize = size_t{64} << 10;
constexpr std::chrono::seconds kHeaderTimeout{5};
constexpr std::chrono::seconds kTransferTimeout{120};
constexpr std::chrono::seconds kLingerTimeout{1};
constexpr size_t kWorkingMemoryBytes = size_t{384} << 20;
constexpr std::chrono::seconds kWorkingMemoryTimeout{20};
constexpr unsigned kHttpVersion = 11;
constexpr std::chrono::seconds kTenantTransferTimeout{10};
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'";

/// Writes one reply to a connection, which is closed afterwards.
class StreamResponse final : public HttpResponse {
 public:
  explicit StreamResponse(HttpStream& stream) : stream_(stream) {}

  void send(unsigned status, std::string_view content_type, std::string_view body) override {
    auto message = make_message<http::span_body<const char>>(status, content_type);
    message.body() = {body.data(), body.size()};
    message.content_length(body.size());
    if (is_head_) message.body() = {};
    transmit([&](error_code& error) { http::write(stream_, message, error); });
  }

  void begin_stream(std::string_view content_type) override {
    auto message = make_message<http::empty_body>(200, content_type);
    message.chunked(is_chunked_);
    http::response_serializer<http::empty_body> serializer(message);
    transmit([&](error_code& error) { http::write_header(stream_, serializer, error); });
    is_streaming_ = true;
  }

  void write(std::string_view chunk) override {
    if (chunk.empty()) {  // It would end the body.
      if (poll_socket(POLLRDHUP, {})) throw Error("the client has disconnected");
      return;
    }
    if (is_head_) throw Error("a reply to HEAD ends with its header");
    transmit([&](error_code& error) {
      const auto buffer = asio::buffer(chunk);
      is_chunked_ ? asio::write(stream_, http::make_chunk(buffer), error) : asio::write(stream_, buffer, error);
    });
  }

  /// A FIN looks the same after close() and after shutdown(), but only a closed socket resets an interim reply.
  bool has_client_disconnected(std::chrono::milliseconds timeout) override {
    if (may_send_probe_ && poll_socket(POLLRDHUP, {})) {
      may_send_probe_ = false;
      error_code error;
      stream_.get_socket().set_timeout({});
      http::write(stream_, http::response<http::empty_body>(http::status::continue_, kHttpVersion), error);
      return poll_socket(POLLHUP, timeout);
    }
    return poll_socket(POLLHUP, {});
  }

  /// A client of HTTP/1.0 must get no interim reply (RFC 9110, section 15.2) and no chunks (RFC 9112, section 6.1).
  void set_request(unsigned version, http::verb method) {
    is_head_ = method == http::verb::head;
    may_send_probe_ = version >= kHttpVersion;
    is_chunked_ = version >= kHttpVersion && !is_head_;
  }

  /// Sets the field Allow, which status 405 requires (RFC 9110, section 15.5.6).
  void set_allowed_methods(std::string methods) { allowed_methods_ = std::move(methods); }

  void finish() {
    if (!has_started_) send_json(nlohmann::json::object());
    if (is_streaming_ && is_chunked_)
      transmit([&](error_code& error) { asio::write(stream_, http::make_chunk_last(), error); });
  }

  /// A stream that has started ends without its last chunk, which tells the client that it is incomplete.
  void fail(unsigned status, const char* message) {
    if (!has_started_) send_json({{"error", message}}, status);
  }

 private:
  bool poll_socket(int16_t events, std::chrono::milliseconds timeout) {
    pollfd descriptor{.fd = stream_.get_socket().native_handle(), .events = events};
    return poll(&descriptor, 1, static_cast<int>(timeout.count())) > 0;
  }

  template <typename Body>
  http::response<Body> make_message(unsigned status, std::string_view content_type) {
    has_started_ = true;
    http::response<Body> message(static_cast<http::status>(status), kHttpVersion);
    message.set(http::field::content_type, content_type);
    message.set(http::field::cache_control, "no-store");
    message.set("X-Content-Type-Options", "nosniff");
    message.set("Content-Security-Policy", kContentSecurityPolicy);
    if (message.result() == http::status::unauthorized) message.set(http::field::www_authenticate, "Bearer");
    if (!allowed_methods_.empty()) message.set(http::field::allow, allowed_methods_);
    message.keep_alive(false);
    return message;
  }

  template <typename Operation>
  void transmit(const Operation& operation) {
    error_code error;
    stream_.get_socket().set_timeout(kTransferTimeout);
    operation(error);
    if (error) throw Error("cannot send the reply: {}", error.message());
  }

  HttpStream& stream_;
  std::string allowed_methods_;
  bool has_started_ = false;
  bool is_streaming_ = false;
  bool is_head_ = false;
  bool is_chunked_ = false;
  bool may_send_probe_ = false;
};

/// Reads until the client closes. Closing with unread input would reset the connection and discard the reply.
void discard_input(DeadlineSocket& socket) {
  shutdown(socket.native_handle(), SHUT_WR);
  socket.set_timeout(kLingerTimeout);
  std::vector<char> discarded(kReadBufferSize);
  const auto deadline = std::chrono::steady_clock::now() + kLingerTimeout;
  error_code error;
  while (!error && std::chrono::steady_clock::now() < deadline) socket.read_some(asio::buffer(discarded), error);
}

/// An HttpServer::Access with its certificate loaded.
struct LoadedAccess {
  explicit LoadedAccess(const HttpServer::Access& access)
      : bearer_tokens(access.bearer_tokens), is_tls_optional(access.is_tls_optional) {
    if (!access.certificate) return;
    try {
      tls_context.emplace(asio::ssl::context::tlsv13_server);
      tls_context->use_certificate_chain(asio::buffer(access.certificate->chain));
      tls_context->use_private_key(asio::buffer(access.certificate->private_key), asio::ssl::context::pem);
    } catch (const boost::system::system_error& error) {
      tls_context.reset();
      if (is_tls_optional) return;
      throw Error(
          "cannot load admin-certificate.pem and admin-key.pem: {}. Copy the secrets directory from another node",
          error.what());
    }
  }

  std::vector<std::string> bearer_tokens;
  bool is_tls_optional;
  std::optional<asio::ssl::context> tls_context;
};

}  // namespace

class HttpServer::Implementation {
 public:
  explicit Implementation(const Options& options)
      : body_bytes_max_(options.body_bytes_max),
        cluster_id_(options.cluster_id),
        find_principal_(options.find_principal),
        acceptor_(open_acceptor(context_, options.address)),
        connections_(context_, kIdleConnectionCountMax,
                     [this](HttpConnection& connection) { serve_connection(connection); }) {
    replace_access(options.access);
  }

  void replace_access(const Access& access) {
    auto loaded = std::make_shared<LoadedAccess>(access);
    const std::scoped_lock lock(access_mutex_);
    access_ = std::move(loaded);
  }

  HttpRouter& get_router() { return router_; }

  void start() {
    accept_connection();
    accept_thread_ = std::jthread([this] { context_.run(); });
  }

  void stop() {
    context_.stop();
    accept_thread_ = {};
    memory_budget_.stop();
    connections_.close_all();
  }

  Endpoint get_address() const { return to_endpoint(acceptor_.local_endpoint()); }

 private:
  using RequestParser = http::request_parser<http::string_body>;

  std::shared_ptr<LoadedAccess> get_access() const {
    const std::scoped_lock lock(access_mutex_);
    return access_;
  }

  void accept_connection() {
    acceptor_.async_accept([this](const error_code& error, asio::ip::tcp::socket socket) {
      if (!error) {
        connections_.add_connection(std::move(socket));
      } else if (!connections_.evict_idle_connection()) {
        std::this_thread::sleep_for(std::chrono::milliseconds{10});  // Descriptors are exhausted; do not spin.
      }
      accept_connection();
    });
  }

  void serve_connection(HttpConnection& connection) {
    try {
      HttpStream& stream = connection.get_stream();
      stream.get_socket().set_timeout(kHeaderTimeout);
      const std::shared_ptr<LoadedAccess> access = get_access();
      if (access->tls_context && (!access->is_tls_optional || stream.get_socket().peek_tls_handshake())) {
        stream.accept_tls(*access->tls_context);
      }
      answer_request(connection);
      connection.end_request();
      discard_input(stream.get_socket());
    } catch (const std::exception&) {
      return;  // The connection failed, so there is no client to report to.
    }
  }

  void answer_request(HttpConnection& connection) {
    StreamResponse response(connection.get_stream());
    try {
      run_request(connection, response);
    } catch (const HttpError& error) {
      response.fail(error.get_status(), error.what());
    } catch (const Error& error) {
      response.fail(kHttpBadRequest, error.what());
    } catch (const nlohmann::json::exception& error) {
      response.fail(kHttpBadRequest, error.what());
    } catch (const std::exception& error) {
      response.fail(kHttpInternalError, error.what());
    }
  }

  /// Authenticates and routes on the header alone, so that an unknown client cannot make the node store a body.
  void run_request(HttpConnection& connection, StreamResponse& response) {
    HttpStream& stream = connection.get_stream();
    // The parser's limits cover neither the line that starts a chunk nor a trailer.
    boost::beast::flat_buffer buffer(kReadBufferSize);
    RequestParser parser;
    parser.body_limit(body_bytes_max_);
    error_code error;
    http::read_header(stream, buffer, parser, error);
    check_read_result(error);
    // On a port without a token, a client could otherwise hold a request open by never sending a chunk.
    if (body_bytes_max_ == 0 && !parser.is_done()) check_read_result(http::error::body_limit);
    auto& message = parser.get();
    response.set_request(message.version(), message.method());
    HttpRequest request{.method = message.method() == http::verb::head ? "GET" : message.method_string()};
    parse_http_target(message.target(), request);
    const HttpRouter::Match match = router_.match_request(request);
    if (match.route != nullptr && match.route->access.scope == Scope::kPublic && parser.is_done()) {
      // The connection stays idle, so that clients without a token cannot use up kRequestCountMax.
      return run_handler(*match.route, request, response);
    }
    request.principal = authenticate_client(message[http::field::authorization]);
    check_cluster_id(message[kClusterIdField]);
    if (match.route == nullptr) {
      if (match.allowed_methods.empty())
        throw HttpError(kHttpNotFound, fmt::format("this node has no endpoint {}", request.path));
      response.set_allowed_methods(match.allowed_methods);
      throw HttpError(kHttpMethodNotAllowed, fmt::format("{} does not accept {}; use {}", request.path, request.method,
                                                         match.allowed_methods));
    }
    require_access(*match.route, request.principal);
    const std::string& tenant = request.principal.tenant;
    begin_tenant_request(tenant);
    const absl::Cleanup release_tenant_capacity = [&] { end_tenant_request(tenant); };

    size_t body_size = 0;
    const absl::Cleanup release_capacity = [&] {
      --request_count_;
      held_body_bytes_ -= body_size;
    };
    if (++request_count_ > kRequestCountMax || !connection.try_begin_request()) {
      throw HttpError(kHttpUnavailable,
                      fmt::format("{} requests are running; repeat this one later", kRequestCountMax));
    }
    stream.get_socket().set_timeout(tenant.empty() ? kTransferTimeout : kTenantTransferTimeout);
    if (boost::beast::iequals(message[http::field::expect], "100-continue")) {
      http::write(stream, http::response<http::empty_body>(http::status::continue_, kHttpVersion));
    }
    buffer.reserve(kReadBufferSize);
    while (!parser.is_done()) {
      http::read_some(stream, buffer, parser, error);
      check_read_result(error);
      const size_t added_size = message.body().size() - std::exchange(body_size, message.body().size());
      held_body_bytes_ += added_size;
      if (!tenant.empty() && body_size > kTenantBodyBytesMax) {
        throw HttpError(kHttpContentTooLarge,
                        fmt::format("the request body exceeds a tenant's limit of {} bytes", kTenantBodyBytesMax));
      }
      if (held_body_bytes_ > 2 * body_bytes_max_ && body_size > kReadBufferSize) {
        throw HttpError(kHttpUnavailable, fmt::format("the running requests hold over {} bytes; repeat this one later",
                                                      2 * body_bytes_max_));
      }
    }
    request.body = std::move(message.body());
    run_handler(*match.route, request, response);
  }

  void run_handler(const HttpRoute& route, HttpRequest& request, StreamResponse& response) {
    MemoryReservation memory(memory_budget_);
    request.memory = &memory;
    route.handler(request, response);
    response.finish();
  }

  void check_read_result(const error_code& error) const {
    if (error == http::error::body_limit) {
      throw HttpError(kHttpContentTooLarge,
                      fmt::format("the request body exceeds the limit of {} bytes", body_bytes_max_));
    }
    if (error) throw Error("cannot read the HTTP request: {}", error.message());
  }

  Principal authenticate_client(std::string_view authorization) const {
    static constexpr std::string_view kScheme = "Bearer ";
    const bool has_scheme = boost::beast::iequals(authorization.substr(0, kScheme.size()), kScheme);
    const std::string_view presented = has_scheme ? authorization.substr(kScheme.size()) : "";
    const auto is_presented = [presented](const std::string& token) {
      return presented.size() == token.size() && CRYPTO_memcmp(presented.data(), token.data(), token.size()) == 0;
    };
    const std::shared_ptr<LoadedAccess> access = get_access();
    if (access->bearer_tokens.empty() || (has_scheme && std::ranges::any_of(access->bearer_tokens, is_presented)))
      return {.scopes = get_scope_bit(Scope::kAdmin)};
    if (auto principal = find_principal_ ? find_principal_(presented) : std::nullopt) return std::move(*principal);
    throw HttpError(
        kHttpUnauthorized,
        "the bearer token is missing or wrong; use the one in this cluster's secrets directory, or one from "
        "`seawall tokens create` that is not revoked");
  }

  void begin_tenant_request(const std::string& tenant) {
    if (tenant.empty()) return;
    const std::scoped_lock lock(tenant_mutex_);
    if (running_tenants_.count(tenant) >= kTenantRequestCountMax ||
        running_tenants_.size() >= kAllTenantsRequestCountMax) {
      throw HttpError(kHttpTooManyRequests, "too many requests of tenants are running; repeat this one later");
    }
    running_tenants_.insert(tenant);
  }

  void end_tenant_request(const std::string& tenant) {
    if (tenant.empty()) return;
    const std::scoped_lock lock(tenant_mutex_);
    running_tenants_.erase(running_tenants_.find(tenant));
  }

  void check_cluster_id(std::string_view requested_id) const {
    const std::string own_id = fmt::format("{:016x}", cluster_id_);
    if (cluster_id_ == 0 || requested_id.empty() || boost::beast::iequals(requested_id, own_id)) return;
    throw HttpError(kHttpConflict, fmt::format("this node belongs to cluster_id {}, not {:.32}; stop it, or use its "
                                               "cluster.toml",
                                               own_id, requested_id));
  }

  const size_t body_bytes_max_;
  const uint64_t cluster_id_;
  const std::function<std::optional<Principal>(std::string_view)> find_principal_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  mutable std::mutex access_mutex_;
  std::shared_ptr<LoadedAccess> access_;
  std::atomic<size_t> request_count_ = 0;
  std::atomic<size_t> held_body_bytes_ = 0;
  MemoryBudget memory_budget_{kWorkingMemoryBytes, kWorkingMemoryTimeout};
  std::mutex tenant_mutex_;
  std::multiset<std::string> running_tenants_;  ///< One element per request.
  HttpRouter router_;
  HttpConnectionSet connections_;  ///< Belongs to the accept thread while that runs.
  std::jthread accept_thread_;
};

HttpServer::HttpServer(const Options& options) : implementation_(std::make_unique<Implementation>(options)) {}
HttpServer::~HttpServer() { stop(); }

void HttpServer::add_route(std::string method, std::string path, RouteAccess access, HttpHandler handler) {
  implementation_->get_router().add_route({std::move(method), std::move(path), access, std::move(handler)});
}
const HttpRouter& HttpServer::get_router() const { return implementation_->get_router(); }
void HttpServer::start() { implementation_->start(); }
void HttpServer::validate_access(const Access& access) { std::ignore = LoadedAccess(access); }
void HttpServer::replace_access(const Access& access) { implementation_->replace_access(access); }
void HttpServer::stop() { implementation_->stop(); }
Endpoint HttpServer::get_address() const { return implementation_->get_address(); }

}  // namespace seawall

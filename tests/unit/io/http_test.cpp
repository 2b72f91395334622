#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <latch>
#include <nlohmann/json.hpp>

#include "config/secrets.h"
#include "io/asio_endpoint.h"
#include "io/http/admin_client.h"
#include "io/http/http_server.h"
#include "io/http/socket_owner.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kToken = "secret-token";
constexpr uint64_t kClusterId = 0xabc;
constexpr size_t kBodyBytesMax = size_t{4} << 20;

class HttpTest : public testing::Test {
 protected:
  /// Serves `handler` for GET and POST /test.
  void start_server(const HttpHandler& handler, std::optional<HttpServer::Certificate> certificate = {}) {
    server_.emplace(HttpServer::Options{
        parse_endpoint("127.0.0.1:0"), {{kToken}, std::move(certificate)}, kBodyBytesMax, kClusterId});
    server_->add_route("GET", "/test", Scope::kAdmin, handler);
    server_->add_route("POST", "/test", Scope::kAdmin, handler);
    server_->start();
  }

  AdminClient make_client(const char* token = kToken, const std::optional<std::string>& certificate = {}) {
    return {"node-1", server_->get_address(), token, certificate};
  }

  unsigned get_error_status(const AdminRequest& request, const char* token = kToken) {
    try {
      make_client(token).send_request(request);
    } catch (const HttpError& error) {
      return error.get_status();
    }
    return 200;
  }

  /// Returns the whole reply to `request_line` and `fields`, each of which ends with CRLF.
  std::string send_raw_request(std::string_view request_line, std::string_view fields = "") {
    boost::asio::ip::tcp::iostream stream("127.0.0.1", std::to_string(server_->get_address().port));
    stream.expires_after(20s);
    stream << request_line << "\r\nAuthorization: Bearer " << kToken << "\r\n" << fields << "\r\n" << std::flush;
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  static void echo_request(const HttpRequest& request, HttpResponse& response) {
    response.send_json({{"query", request.query}, {"body_size", request.body.size()}});
  }

  std::optional<HttpServer> server_;
};

TEST_F(HttpTest, ReportsTheReplyOfAnotherProgramAsAnError) {
  start_server([](const HttpRequest& request, HttpResponse& response) {
    request.method == "GET" ? response.send(200, "text/html", "<html>") : response.send_json({{"error", {1, 2}}}, 500);
  });
  EXPECT_THAT([&] { make_client().get_json("/test"); }, ThrowsMessage<Error>(HasSubstr("is not JSON")));
  EXPECT_EQ(get_error_status({.method = "POST", .path = "/test"}), 500);
}

TEST_F(HttpTest, PreservesQueryParametersAndLargeBodies) {
  start_server(echo_request);
  const HttpQuery query{{"address", "[2001:db8::1]:80/64"}, {"empty", ""}, {"text", "a+b &=%#? \n\xc3\xa9"}};
  const std::string body(kBodyBytesMax, 'x');
  EXPECT_EQ(json::parse(make_client().send_request({"POST", "/test", query, body})),
            json({{"query", query}, {"body_size", body.size()}}));
}

TEST_F(HttpTest, RefusesRequestsWithoutRunningTheHandler) {
  start_server([](const HttpRequest&, HttpResponse&) { ADD_FAILURE() << "the handler ran"; });
  const std::string oversized_body(kBodyBytesMax + 1, 'x');
  for (const char* token : {"", "secret-toke", "secret-tokeN", "secret-token2"}) {
    EXPECT_EQ(get_error_status({.path = "/test"}, token), 401);
  }
  EXPECT_EQ(get_error_status({.path = "/missing"}, "wrong"), 401);
  EXPECT_EQ(get_error_status({.path = "/missing"}), 404);
  EXPECT_EQ(get_error_status({.method = "DELETE", .path = "/test"}), 405);
  EXPECT_EQ(get_error_status({.path = "/test?name=%zz"}), 400);
  EXPECT_EQ(get_error_status({.path = "/test?name=a&name=b"}), 400);
  EXPECT_EQ(get_error_status({.method = "POST", .path = "/test", .body = oversized_body}), 413);
}

TEST_F(HttpTest, RefusesAnEndlessChunkHeaderOrTrailer) {
  start_server(echo_request);
  for (const char* start : {"0;", "0\r\nTrailer: "}) {
    boost::asio::ip::tcp::iostream stream("127.0.0.1", std::to_string(server_->get_address().port));
    stream.expires_after(20s);
    stream << "POST /test HTTP/1.1\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer " << kToken << "\r\n\r\n"
           << start << std::string(70'000, 'a') << std::flush;
    std::string status_line;
    std::getline(stream, status_line);
    EXPECT_THAT(status_line, HasSubstr(" 400 ")) << start;
  }
}

TEST_F(HttpTest, AnswersHeadWithoutABodyAndAcceptsAnAbsoluteTarget) {
  start_server(echo_request);
  EXPECT_THAT(send_raw_request("HEAD /test HTTP/1.1"),
              AllOf(HasSubstr(" 200 "), HasSubstr("Content-Length: 27"), testing::EndsWith("\r\n\r\n")));
  EXPECT_THAT(send_raw_request("GET http://node/test?a=b HTTP/1.1"), HasSubstr(R"("query":{"a":"b"})"));
}

TEST_F(HttpTest, StreamsToAnHttp10ClientWithoutChunks) {
  start_server([](const HttpRequest&, HttpResponse& response) {
    response.begin_stream("text/plain");
    response.write("a");
    response.write("b");
  });
  EXPECT_THAT(send_raw_request("GET /test HTTP/1.0"), testing::EndsWith("\r\n\r\nab"));
}

TEST_F(HttpTest, RefusesARequestForAnotherCluster) {
  start_server(echo_request);
  EXPECT_THAT(send_raw_request("GET /test HTTP/1.1", "Seawall-Cluster-Id: 0000000000000ABC\r\n"), HasSubstr(" 200 "));
  NodeConfig node;
  node.admin_address = server_->get_address();
  const auto send_request = [&](uint64_t cluster_id) {
    return AdminClient(node, Secrets({}, {{.admin_token = kToken}}, 0, cluster_id)).get_json("/test");
  };
  EXPECT_EQ(send_request(kClusterId).at("body_size"), 0);
  EXPECT_THAT([&] { send_request(1); }, ThrowsMessage<HttpError>(HasSubstr("0000000000000abc, not 0000000000000001")));
}

TEST_F(HttpTest, MapsExceptionsToStatusCodes) {
  start_server([](const HttpRequest& request, HttpResponse&) {
    if (request.get_integer("count", 0) == 1) throw HttpError(409, "conflict {}");
    if (request.get_integer("count", 0) == 2) throw std::logic_error("defect");
    std::ignore = request.parse_json().at("field");
  });
  EXPECT_THAT([&] { make_client().get_json("/test", {{"count", "1"}}); }, ThrowsMessage<HttpError>("conflict {}"));
  EXPECT_EQ(get_error_status({.path = "/test?count=2"}), 500);
  EXPECT_EQ(get_error_status({.path = "/test?count=-1"}), 400);
  for (const std::string& body : {std::string("{"), std::string("{}"), std::string(100'000, '[')}) {
    EXPECT_EQ(get_error_status({.method = "POST", .path = "/test", .body = body}), 400);
  }
  EXPECT_EQ(make_client().post_json("/test", {{"field", 1}}), json::object());
}

TEST_F(HttpTest, DeliversChunksBeforeTheHandlerReturns) {
  std::latch first_chunk_received(1);
  start_server([&](const HttpRequest&, HttpResponse& response) {
    response.begin_stream("text/plain");
    response.write("a");
    first_chunk_received.wait();
    response.write("");
    response.write("b");
  });
  std::string body;
  make_client().stream_reply({.path = "/test"}, [&](std::string_view part) {
    if (body.empty()) first_chunk_received.count_down();
    body += part;
  });
  EXPECT_EQ(body, "ab");
}

TEST_F(HttpTest, ReportsAnInterruptedStreamAsAnError) {
  start_server([](const HttpRequest&, HttpResponse& response) {
    response.begin_stream("text/plain");
    response.write("partial");
    throw Error("failure");
  });
  EXPECT_THAT([&] { make_client().send_request({.path = "/test"}); },
              ThrowsMessage<Error>(HasSubstr("no complete reply from node-1")));
}

TEST_F(HttpTest, BlockedHandlerTimesOutAndDelaysNoOtherRequest) {
  std::latch released(1);
  start_server([&](const HttpRequest& request, HttpResponse&) {
    if (request.method == "POST") released.wait();
  });
  EXPECT_THAT([&] { make_client().post_json("/test", {}, 50ms); }, ThrowsMessage<Error>(HasSubstr("timed out")));
  EXPECT_EQ(make_client().get_json("/test"), json::object());
  released.count_down();
  server_->stop();
}

TEST_F(HttpTest, StopInterruptsAnEndlessStream) {
  start_server([](const HttpRequest&, HttpResponse& response) {
    for (response.begin_stream("text/plain");;) response.write("data");
  });
  EXPECT_THROW(make_client().stream_reply({.path = "/test"}, [&](std::string_view) { server_->stop(); }), Error);
}

TEST_F(HttpTest, SendsNoNewTokenToAServerWithThePreviousCertificate) {
  Credentials previous = generate_credentials();
  previous.admin_token = kToken;
  start_server(echo_request, {{previous.admin_certificate, previous.admin_private_key}});
  NodeConfig node;
  node.admin_address = server_->get_address();
  node.admin_address.address = Address::from_ipv4(0);  // Linux connects this to loopback, but the client uses TLS.
  const Secrets secrets({}, {generate_credentials(), previous, false});
  EXPECT_EQ(AdminClient(node, secrets).post_json("/test", 123).at("body_size"), 3);
}

TEST(SocketOwner, IsKnownBeforeAndAfterTheConnectionIsAccepted) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client(context);
  client.connect(acceptor.local_endpoint());
  EXPECT_EQ(find_server_user_id(to_endpoint(client.remote_endpoint()), to_endpoint(client.local_endpoint())),
            geteuid());
  const tcp::socket accepted = acceptor.accept();
  acceptor.close();
  EXPECT_EQ(find_server_user_id(to_endpoint(client.remote_endpoint()), to_endpoint(client.local_endpoint())),
            geteuid());
}

TEST_F(HttpTest, SendsTheTokenToAnotherUsersServerOnlyWithItsCertificate) {
  const Credentials own = generate_credentials();
  start_server(echo_request);
  const auto send_request = [&](uid_t trusted_user_id) {
    return AdminClient("node-1", server_->get_address(), kToken, own.admin_certificate, {trusted_user_id})
        .post_json("/test", 123)
        .at("body_size");
  };
  EXPECT_EQ(send_request(geteuid()), 3);
  EXPECT_THAT([&] { send_request(geteuid() + 1); }, ThrowsMessage<CertificateError>(HasSubstr("needs TLS")));

  server_->replace_access({{kToken}, {{own.admin_certificate, own.admin_private_key}}, /*is_tls_optional=*/true});
  EXPECT_EQ(send_request(geteuid()), 3);
  EXPECT_EQ(send_request(geteuid() + 1), 3);
}

TEST_F(HttpTest, AcceptsOnlyThePinnedCertificate) {
  const Credentials own = generate_credentials();
  start_server(echo_request, {{own.admin_certificate, own.admin_private_key}});
  EXPECT_EQ(make_client(kToken, own.admin_certificate).post_json("/test", 123).at("body_size"), 3);
  EXPECT_THAT([&] { make_client(kToken, generate_credentials().admin_certificate).get_json("/test"); },
              ThrowsMessage<CertificateError>(HasSubstr("certificate verify failed")));
  EXPECT_THROW(make_client().get_json("/test"), Error);
}

}  // namespace
}  // namespace seawall

// The bytes of one connection to an admin port, sent over loopback.
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/asio_endpoint.h"
#include "io/http/http_server.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {
namespace {

namespace asio = boost::asio;

constexpr std::string_view kToken = "secret-token";
constexpr size_t kBodyBytesMax = 1024;

void echo_request(const HttpRequest& request, HttpResponse& response) {
  response.send_json({{"query", request.query},
                      {"count", request.get_integer("count", 0)},
                      {"body", request.body.empty() ? nlohmann::json() : request.parse_json()}});
}

class EchoServer {
 public:
  EchoServer() {
    server_.add_route("GET", "/echo", Scope::kAdmin, echo_request);
    server_.add_route("POST", "/echo", Scope::kAdmin, echo_request);
    server_.start();
  }

  /// Sends `request`, ends the input, and returns all bytes of the reply.
  std::string exchange_bytes(ByteView request) {
    // libFuzzer's timer signal would interrupt a blocking connect or read.
    asio::ip::tcp::socket socket(context_);
    socket.async_connect(to_tcp_endpoint(server_.get_address()), [](const auto& /*error*/) {});
    context_.restart();
    context_.run();
    asio::write(socket, asio::buffer(request.data(), request.size()));
    socket.shutdown(asio::socket_base::shutdown_send);
    std::string reply;
    boost::system::error_code error;
    asio::async_read(socket, asio::dynamic_buffer(reply), [&error](const auto& result, size_t) { error = result; });
    context_.restart();
    context_.run();
    if (error != asio::error::eof) throw Error("cannot read the reply: {}", error.message());
    return reply;
  }

 private:
  asio::io_context context_;
  HttpServer server_{{parse_endpoint("127.0.0.1:0"), {{std::string(kToken)}, {}}, kBodyBytesMax}};
};

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  std::vector<Bytes> inputs;
  for (const auto& [request_line, rest] :
       {std::pair{"GET /echo?count=7&text=a%20b+c", "\r\n"},
        {"POST /echo", "Expect: 100-continue\r\nContent-Length: 13\r\n\r\n{\"a\":[1,\"b\"]}"},
        {"POST /echo", "Transfer-Encoding: chunked\r\n\r\n2;x=y\r\n[1\r\n1\r\n]\r\n0\r\nTrailer: z\r\n\r\n"}}) {
    const std::string text = fmt::format("{} HTTP/1.1\r\nAuthorization: Bearer {}\r\n{}", request_line, kToken, rest);
    inputs.emplace_back(text.begin(), text.end());
  }
  return inputs;
}

bool test_input(ByteView input) {
  static EchoServer server;
  const std::string reply = server.exchange_bytes(input);
  const size_t body_offset = reply.rfind("\r\n\r\n");
  SEAWALL_ASSERT(body_offset != std::string::npos);
  const std::string_view header = std::string_view(reply).substr(0, body_offset);
  const auto has_status = [header](unsigned status) {
    return header.find(fmt::format("HTTP/1.1 {} ", status)) != std::string_view::npos;
  };
  const bool is_head_reply = to_string_view(input).starts_with("HEAD ") && reply.ends_with("\r\n\r\n");
  const nlohmann::json body = is_head_reply ? nlohmann::json() : nlohmann::json::parse(reply.substr(body_offset));
  if (has_status(200)) {
    SEAWALL_ASSERT(to_string_view(input).find(kToken) != std::string_view::npos);
    return true;
  }
  SEAWALL_ASSERT(std::ranges::any_of(std::array{400U, 401U, 404U, 405U, 413U}, has_status));
  SEAWALL_ASSERT(is_head_reply || body.at("error").is_string());
  return false;
}

}  // namespace seawall::fuzz

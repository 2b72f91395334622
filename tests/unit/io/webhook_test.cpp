#include "io/http/webhook.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/asio_endpoint.h"

namespace seawall {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;

/// Posts to a local server that sends `reply`, and returns the request.
std::string post_to_local_server(const std::string& reply, std::string_view userinfo = "",
                                 std::chrono::seconds reply_delay = {}) {
  asio::io_context context;
  auto acceptor = open_acceptor(context, parse_endpoint("127.0.0.1:0"));
  const std::string url = fmt::format("http://{}127.0.0.1:{}/", userinfo, acceptor.local_endpoint().port());
  auto request = std::async(std::launch::async, [&] {
    auto socket = acceptor.accept();
    std::string text;
    asio::read_until(socket, asio::dynamic_buffer(text), "{}");
    std::this_thread::sleep_for(reply_delay);
    asio::write(socket, asio::buffer(reply));
    return text;
  });
  Webhook{url}.post_notification(nlohmann::json::object());
  return request.get();
}

TEST(Webhook, UsesTheFinalStatusAfterInterimResponses) {
  const std::string interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n";
  EXPECT_NO_THROW(post_to_local_server(interim + "HTTP/1.1 204 No Content\r\n\r\n"));
  EXPECT_THAT([&] { post_to_local_server(interim + "HTTP/1.1 500 Error\r\nContent-Length: 0\r\n\r\n"); },
              testing::ThrowsMessage<Error>(HasSubstr("status 500")));
}

TEST(Webhook, OutlastsTheResolversTimeoutOf5Seconds) {
  EXPECT_NO_THROW(post_to_local_server("HTTP/1.1 204 No Content\r\n\r\n", "", std::chrono::seconds(6)));
}

TEST(Webhook, AnnouncesThatItClosesTheConnection) {
  EXPECT_THAT(post_to_local_server("HTTP/1.1 204 No Content\r\n\r\n"), HasSubstr("Connection: close\r\n"));
}

TEST(Webhook, SendsAUserWithoutAPasswordWithAColon) {
  for (const char* userinfo : {"token@", "token:@"}) {
    EXPECT_THAT(post_to_local_server("HTTP/1.1 204 No Content\r\n\r\n", userinfo), HasSubstr("Basic dG9rZW46\r\n"));
  }
}

TEST(Webhook, ReportsTheDelayThatTheReceiverAsksFor) {
  EXPECT_THAT(
      [&] { post_to_local_server("HTTP/1.1 429 Limited\r\nRetry-After: 30\r\nContent-Length: 0\r\n\r\n"); },
      testing::Throws<WebhookRefusal>(testing::Property(&WebhookRefusal::get_retry_after, std::chrono::seconds(30))));
}

TEST(Webhook, StopEndsACallThatWaitsForItsReply) {
  asio::io_context context;
  auto acceptor = open_acceptor(context, parse_endpoint("127.0.0.1:0"));
  std::stop_source stop_source;
  auto call = std::async(std::launch::async, [&] {
    Webhook{fmt::format("http://127.0.0.1:{}/", acceptor.local_endpoint().port())}.post_notification(
        nlohmann::json::object(), stop_source.get_token());
  });
  const auto socket = acceptor.accept();
  stop_source.request_stop();
  EXPECT_THAT([&] { call.get(); }, testing::ThrowsMessage<Error>(HasSubstr("cancelled")));
}

}  // namespace
}  // namespace seawall

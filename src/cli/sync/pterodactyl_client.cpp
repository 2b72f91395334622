#include "cli/sync/pterodactyl_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "config/text_input.h"
#include "io/http/http_client.h"

namespace seawall {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr const char* kServerResource = "servers?include=allocations&sort=id";
constexpr unsigned kPageSize = 100;  ///< The panel's maximum.
constexpr unsigned kPageCountMax = 10'000;
constexpr size_t kPageBytesMax = size_t{64} << 20U;
constexpr unsigned kHttpTooManyRequests = 429;
constexpr unsigned kAttemptCountMax = 5;

uint16_t parse_port(const json& value) {
  if (!value.is_number_unsigned() || value < 1 || value > UINT16_MAX) {
    throw Error("{} is not a port", quote_value(value.dump()));
  }
  return value;
}

PanelServer parse_server(const json& attributes) {
  PanelServer server{attributes.at("identifier"), attributes.at("user"), attributes.at("node"), attributes.at("egg")};
  if (!is_panel_identifier(server.identifier))
    throw Error("{} is not a server's identifier", quote_value(server.identifier));
  const json::json_pointer allocations("/relationships/allocations/data");
  if (!attributes.contains(allocations) || !attributes.at(allocations).is_array()) {
    throw Error("server {} comes without its allocations; let the API key read them", server.identifier);
  }
  for (const json& item : attributes.at(allocations)) {
    const json& allocation = item.at("attributes");
    const json& alias = allocation.at("alias");
    server.allocations.push_back({allocation.at("ip"), alias.is_null() ? "" : alias.get<std::string>(),
                                  parse_port(allocation.at("port")),
                                  allocation.at("id") == attributes.at("allocation")});
  }
  return server;
}

std::string describe_refusal(unsigned status) {
  if (status == 401) return "the panel does not accept the key; give an application API key";
  if (status == 403) return "the panel refuses the key; let it read servers, allocations and nodes";
  if (status / 100 == 3) return fmt::format("HTTP status {}; give the URL that the panel redirects to", status);
  return fmt::format("HTTP status {}", status);
}

}  // namespace

bool is_panel_identifier(std::string_view text) {
  return text.size() == 8 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

PterodactylClient::PterodactylClient(std::string url, std::string key) : url_(std::move(url)), key_(std::move(key)) {
  while (url_.ends_with('/')) url_.pop_back();
}

std::vector<PanelServer> PterodactylClient::fetch_servers() const {
  std::vector<PanelServer> servers;
  visit_items(kServerResource, [&](const json& attributes) { servers.push_back(parse_server(attributes)); });
  return servers;
}

std::optional<PanelServer> PterodactylClient::fetch_server(const std::string& identifier) const {
  std::optional<PanelServer> result;
  visit_items(fmt::format("{}&filter%5BuuidShort%5D={}", kServerResource, identifier), [&](const json& attributes) {
    result = parse_server(attributes);
    if (result->identifier != identifier) throw Error("the panel ignores the filter, and lists {}", result->identifier);
  });
  return result;
}

PanelNodePorts PterodactylClient::fetch_node_ports() const {
  PanelNodePorts ports;
  visit_items("nodes?sort=id", [&](const json& attributes) {
    ports[attributes.at("id")] = {parse_port(attributes.at("daemon_listen")), parse_port(attributes.at("daemon_sftp"))};
  });
  return ports;
}

void PterodactylClient::visit_items(const std::string& resource, const std::function<void(const json&)>& visit) const {
  for (uint64_t page = 1, page_count = 1; page <= page_count; ++page) {
    const std::string page_resource = fmt::format("{}&per_page={}&page={}", resource, kPageSize, page);
    const auto fail = [&](const char* cause) {
      throw Error("cannot read /api/application/{}: {}. Nothing was changed.", page_resource, cause);
    };
    try {
      const json reply = json::parse(fetch_body(page_resource));
      const json& pagination = reply.at("meta").at("pagination");
      const auto& items = reply.at("data").get_ref<const json::array_t&>();
      const uint64_t total = pagination.at("total");
      const uint64_t page_size = pagination.at("per_page");
      const uint64_t expected_count = std::min(page_size, total - std::min(total, (page - 1) * page_size));
      if (pagination.at("current_page") != page) throw Error("the reply is another page");
      if (items.size() != expected_count)
        throw Error("the reply has {} items instead of {}", items.size(), expected_count);
      page_count = pagination.at("total_pages");
      if (page_count > kPageCountMax) throw Error("the list has {} pages; the limit is {}", page_count, kPageCountMax);
      for (const json& item : items) visit(item.at("attributes"));
    } catch (const json::parse_error&) {  // Its text would quote the reply, which has customers' passwords.
      fail("the reply is not complete JSON; check that the URL is the panel's");
    } catch (const json::exception& error) {
      fail(error.what());
    } catch (const Error& error) {
      fail(error.what());
    }
  }
}

std::string PterodactylClient::fetch_body(const std::string& resource) const {
  for (unsigned attempt_count = 1;; ++attempt_count) {
    std::string body;
    const HttpReply reply = send_http_call({.url = fmt::format("{}/api/application/{}", url_, resource),
                                            .headers = {"Authorization: Bearer " + key_, "Accept: application/json"},
                                            .idle_timeout = 60s,
                                            .total_timeout = 120s,
                                            .may_use_proxy = true,
                                            .consume_body = [&](std::string_view part) {
                                              if (body.size() + part.size() > kPageBytesMax)
                                                throw Error("the reply exceeds {} MiB", kPageBytesMax >> 20U);
                                              body += part;
                                            }});
    if (reply.status == 200) return body;
    if (reply.status != kHttpTooManyRequests || attempt_count == kAttemptCountMax)
      throw Error("{}", describe_refusal(reply.status));
    // The panel counts requests per minute.
    std::this_thread::sleep_for(reply.retry_after == 0s ? 60s : std::min(reply.retry_after, 120s));
  }
}

}  // namespace seawall

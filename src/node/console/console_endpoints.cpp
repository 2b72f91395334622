#include "node/console/console_endpoints.h"

#include <filesystem>

namespace seawall {
namespace {

struct Asset {
  std::string_view name;
  std::string_view content;
};

/// The files of the directory `assets`, and Chart.js.
constexpr auto kAssets = std::to_array<Asset>({
#include "node/console/assets.inc"
});

void send_asset(std::string_view name, HttpResponse& response) {
  static const std::map<std::string, std::string_view> kContentTypes{{".css", "text/css; charset=utf-8"},
                                                                     {".html", "text/html; charset=utf-8"},
                                                                     {".js", "text/javascript; charset=utf-8"},
                                                                     {".svg", "image/svg+xml"}};
  const auto* asset = std::ranges::find(kAssets, name, &Asset::name);
  if (asset == kAssets.end()) throw HttpError(kHttpNotFound, "the console has no file " + quote_value(name));
  response.send(200, kContentTypes.at(std::filesystem::path(name).extension()), asset->content);
}

}  // namespace

void add_console_endpoints(AdminApi& api) {
  api.add_route("GET", "/", Scope::kPublic,
                [](const HttpRequest& /*request*/, HttpResponse& response) { send_asset("index.html", response); });
  api.add_route("GET", "/console/{file}", Scope::kPublic, [](const HttpRequest& request, HttpResponse& response) {
    send_asset(request.get_path_parameter("file"), response);
  });
}

}  // namespace seawall

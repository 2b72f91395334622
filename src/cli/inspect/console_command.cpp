#include <fmt/format.h>
#include <openssl/pem.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/text_table.h"

namespace seawall {
namespace {

/// Returns the SHA-256 of the certificate, as browsers show it.
std::string compute_certificate_fingerprint(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())),
                                                        BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  if (!certificate || X509_digest(certificate.get(), EVP_sha256(), digest.data(), nullptr) != 1) {
    throw Error("admin-certificate.pem holds no certificate; copy the secrets directory from a node");
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

void print_addresses(const CommonOptions& common) {
  const std::string fingerprint =
      compute_certificate_fingerprint(common.load_secrets().get_credentials().current.admin_certificate);
  nlohmann::json nodes = nlohmann::json::array();
  std::vector<TextRow> rows{{"NODE", "CONSOLE", "STATUS PAGE"}};
  for (const NodeConfig& node : common.load_config().nodes) {
    const char* scheme = node.admin_address.address.is_loopback() ? "http" : "https";
    const TextRow& row =
        rows.emplace_back(TextRow{node.name, fmt::format("{}://{}/", scheme, to_string(node.admin_address)),
                                  fmt::format("http://{}/", to_string(node.monitor_address))});
    nodes.push_back({{"name", row[0]}, {"console", row[1]}, {"status_page", row[2]}});
  }
  if (common.print_json)
    return fmt::print("{}\n", nlohmann::json{{"nodes", nodes}, {"certificate_sha256", fingerprint}}.dump(2));
  fmt::print(
      "{}\nEvery node shows the whole site. Sign in with a token of `seawall tokens create`.\n"
      "Over HTTPS, accept only the certificate with the SHA-256 fingerprint\n{}\n",
      format_text_table(rows), fingerprint);
}

}  // namespace

void add_console_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("console", "Print the addresses of the web console and the status page");
  command.callback([common = add_common_options(command, true)] { print_addresses(*common); });
}

}  // namespace seawall

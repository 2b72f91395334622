#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sodium.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/file.h"
#include "config/secrets.h"
#include "config/text_input.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;

/// Version 1 is the cluster key alone. Version 2 is kKeyFileTag, the cluster key and the hash keys, one per line.
constexpr std::string_view kClusterKeyFile = "cluster.key";
constexpr std::string_view kKeyFileTag = "seawall-keys-v2";
/// Replaces kKeyFileTag while kRotationFile applies.
constexpr std::string_view kRotatingTag = "seawall-keys-v2-rotating";
constexpr std::string_view kAdminTokenFile = "admin.token";
constexpr std::string_view kCertificateFile = "admin-certificate.pem";
constexpr std::string_view kPrivateKeyFile = "admin-key.pem";
/// Its credentials override those in the other files, which cannot be replaced together atomically.
constexpr std::string_view kRotationFile = "rotation.json";
/// With this field, kRotationFile applies only beside kRotatingTag. Copying the secrets of a finished rotation into a
/// directory replaces its kClusterKeyFile, but leaves its kRotationFile.
constexpr std::string_view kNeedsTagField = "needs_rotating_tag";

struct KeyFile {
  SecretKey cluster_key;
  HashKeys hash_keys;
  bool is_rotating = false;
};

/// Uses version 1 where it suffices, so that a build that knows no other can still start.
std::string format_key_file(const KeyFile& key_file) {
  const auto& [cluster_key, hash_keys, is_rotating] = key_file;
  if (!is_rotating && hash_keys == derive_hash_keys(cluster_key)) return format_secret_key(cluster_key) + "\n";
  std::string text = fmt::format("{}\n{}\n", is_rotating ? kRotatingTag : kKeyFileTag, format_secret_key(cluster_key));
  for (const SecretKey& key : hash_keys) text += format_secret_key(key) + "\n";
  return text;
}

KeyFile read_key_file(const fs::path& path) {
  const std::string text = read_text_file(path);
  const std::vector<std::string> words = absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  if (words.size() <= 1) {
    const SecretKey cluster_key = parse_secret_key(words.empty() ? "" : words[0], path.string());
    return {cluster_key, derive_hash_keys(cluster_key)};
  }
  HashKeys hash_keys{};
  const bool is_rotating = words[0] == kRotatingTag;
  if ((words[0] != kKeyFileTag && !is_rotating) || words.size() != 2 + hash_keys.size()) {
    throw Error("{} holds neither one key nor \"{}\" and {} keys; copy it again from another node of the cluster",
                path.string(), kKeyFileTag, 1 + hash_keys.size());
  }
  for (size_t index = 0; index < hash_keys.size(); ++index) {
    hash_keys[index] = parse_secret_key(words[2 + index], path.string());
  }
  return {parse_secret_key(words[1], path.string()), hash_keys, is_rotating};
}

std::optional<CredentialSet> read_rotation_file(const fs::path& path, bool is_rotating) {
  std::string text;
  try {
    text = read_text_file(path);
  } catch (const Error&) {
    if (fs::exists(path)) throw;
    return std::nullopt;
  }
  try {
    const auto encoded = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    if (encoded.contains(kNeedsTagField) && !is_rotating) return std::nullopt;
    return decode_credential_set(encoded);
  } catch (const std::exception& error) {
    throw Error("{} is damaged ({}); copy it again from another node of the cluster", path.string(), error.what());
  }
}

/// A loopback cluster needs neither PEM file, and an operator's machine needs no private key.
std::string read_optional_file(const fs::path& path) { return fs::exists(path) ? read_text_file(path) : ""; }

}  // namespace

void create_secrets(const ClusterDirectory& directory) {
  const fs::path path = directory.get_secrets_directory();
  fs::create_directories(path);
  fs::permissions(path, fs::perms::owner_all);
  const Credentials credentials = generate_credentials();
  save_secrets(directory, {derive_hash_keys(credentials.cluster_key), {credentials}});
}

Secrets load_secrets(const ClusterDirectory& directory) {
  SEAWALL_ASSERT(sodium_init() >= 0);
  const fs::path path = directory.get_secrets_directory();
  const auto [cluster_key, hash_keys, is_rotating] = read_key_file(path / kClusterKeyFile);
  const auto rotation = read_rotation_file(path / kRotationFile, is_rotating);
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) throw_system_error("cannot read {}", path.string());
  const fs::path config_path = directory.get_config_path();
  const uint64_t cluster_id = fs::exists(config_path) ? load_cluster_config(config_path).cluster_id : 0;
  if (rotation) return {hash_keys, *rotation, status.st_uid, cluster_id};
  std::string admin_token = read_text_file(path / kAdminTokenFile);
  absl::StripAsciiWhitespace(&admin_token);
  parse_secret_key(admin_token, (path / kAdminTokenFile).string());  // A short token would authenticate nothing.
  return {hash_keys,
          {{cluster_key, admin_token, read_optional_file(path / kCertificateFile),
            read_optional_file(path / kPrivateKeyFile)}},
          status.st_uid,
          cluster_id};
}

void save_secrets(const ClusterDirectory& directory, const Secrets& secrets) {
  const fs::path path = directory.get_secrets_directory();
  const CredentialSet credentials = secrets.get_credentials();
  const auto write_file = [&](std::string_view name, const std::string& content) {
    FileReplacement file(path / name, kOwnerOnlyPermissions);
    file.copy_owner(path);
    file.append_content(content);
    file.commit_content();
  };
  const auto write_key_file = [&](bool is_rotating) {
    write_file(kClusterKeyFile,
               format_key_file({credentials.current.cluster_key, secrets.get_hash_keys(), is_rotating}));
  };
  nlohmann::json encoded = encode_credential_set(credentials);
  encoded[kNeedsTagField] = true;
  write_file(kRotationFile, encoded.dump(2) + "\n");
  write_key_file(/*is_rotating=*/true);
  write_file(kAdminTokenFile, credentials.current.admin_token + "\n");
  write_file(kCertificateFile, credentials.current.admin_certificate);
  write_file(kPrivateKeyFile, credentials.current.admin_private_key);
  if (credentials.alternate) return;
  write_key_file(/*is_rotating=*/false);
  fs::remove(path / kRotationFile);
  sync_parent_directory(path / kRotationFile);
}

}  // namespace seawall

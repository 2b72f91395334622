#include "config/secrets.h"

#include <sodium.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace seawall {
namespace {

constexpr int kCredentialSetFormatVersion = 1;

template <typename Purpose>
SecretKey derive_subkey(const SecretKey& cluster_key, Purpose purpose) {
  SecretKey key{};
  crypto_kdf_derive_from_key(key.data(), key.size(), static_cast<uint64_t>(purpose), "seawall1", cluster_key.data());
  return key;
}

AcceptedKeys derive_accepted_keys(const CredentialSet& credentials, AuthenticationPurpose purpose) {
  AcceptedKeys keys{derive_subkey(credentials.current.cluster_key, purpose)};
  if (credentials.alternate) keys.alternate = derive_subkey(credentials.alternate->cluster_key, purpose);
  return keys;
}

nlohmann::json encode_credentials(const Credentials& credentials) {
  return {{"cluster_key", format_secret_key(credentials.cluster_key)},
          {"admin_token", credentials.admin_token},
          {"admin_certificate", credentials.admin_certificate},
          {"admin_private_key", credentials.admin_private_key}};
}

Credentials decode_credentials(const nlohmann::json& encoded) {
  const std::string admin_token = encoded.at("admin_token");
  parse_secret_key(admin_token, "admin_token");
  return {parse_secret_key(encoded.at("cluster_key").get<std::string>(), "cluster_key"), admin_token,
          encoded.at("admin_certificate"), encoded.at("admin_private_key")};
}

}  // namespace

nlohmann::json encode_credential_set(const CredentialSet& credentials) {
  nlohmann::json encoded{{"format_version", kCredentialSetFormatVersion},
                         {"current", encode_credentials(credentials.current)}};
  if (credentials.alternate) {
    encoded[credentials.is_alternate_newer ? "next" : "previous"] = encode_credentials(*credentials.alternate);
  }
  return encoded;
}

CredentialSet decode_credential_set(const nlohmann::json& encoded) {
  if (const nlohmann::json& version = encoded.at("format_version"); version != kCredentialSetFormatVersion) {
    throw Error("the credentials have format_version {}, and this build reads {}", version.get<double>(),
                kCredentialSetFormatVersion);
  }
  CredentialSet credentials{.current = decode_credentials(encoded.at("current")),
                            .is_alternate_newer = encoded.contains("next")};
  const auto alternate = encoded.find(credentials.is_alternate_newer ? "next" : "previous");
  if (alternate != encoded.end()) credentials.alternate = decode_credentials(*alternate);
  return credentials;
}

struct Secrets::State {
  std::mutex mutex;
  CredentialSet credentials;
  std::map<AuthenticationPurpose, RotatingKey> keys;
};

Secrets::Secrets(const HashKeys& hash_keys, CredentialSet credentials, uid_t owner_id, uint64_t cluster_id)
    : hash_keys_(hash_keys), owner_id_(owner_id), cluster_id_(cluster_id), state_(std::make_shared<State>()) {
  state_->credentials = std::move(credentials);
}

SecretKey Secrets::derive_key(KeyPurpose purpose) const {
  return hash_keys_.at(std::ranges::find(kKeyPurposes, purpose) - kKeyPurposes.begin());
}

RotatingKey Secrets::get_rotating_key(AuthenticationPurpose purpose) const {
  const std::scoped_lock lock(state_->mutex);
  RotatingKey& key = state_->keys[purpose];
  key.replace_keys(derive_accepted_keys(state_->credentials, purpose));
  return key;
}

CredentialSet Secrets::get_credentials() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->credentials;
}

void Secrets::replace_credentials(CredentialSet credentials) {
  const std::scoped_lock lock(state_->mutex);
  state_->credentials = std::move(credentials);
  for (auto& [purpose, key] : state_->keys) key.replace_keys(derive_accepted_keys(state_->credentials, purpose));
}

HashKeys derive_hash_keys(const SecretKey& cluster_key) {
  HashKeys keys{};
  std::ranges::transform(kKeyPurposes, keys.begin(),
                         [&](KeyPurpose purpose) { return derive_subkey(cluster_key, purpose); });
  return keys;
}

uint64_t generate_cluster_id() {
  SEAWALL_ASSERT(sodium_init() >= 0);
  return uint64_t{randombytes_random()} << 32 | randombytes_random();
}

}  // namespace seawall

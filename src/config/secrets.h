#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "config/cluster_config.h"
#include "config/credentials.h"

// A cluster has credentials, which a rotation replaces, and hash keys, which it keeps. Hash keys authenticate nothing,
// but the order and the digests of the session table depend on them. At first both derive from the cluster key.
//
// A rotation has three steps, and every node completes one before any begins the next: accept the new credentials too,
// send with them, and refuse the old ones. So any two nodes can always talk.
namespace seawall {

/// The uses of the hash keys. The numbers are inputs of the key derivation and must not change.
enum class KeyPurpose : uint8_t { kSessionTable = 2, kAddressIndex = 3, kFlowOwner = 5, kLocalCache = 7 };
inline constexpr std::array kKeyPurposes{KeyPurpose::kSessionTable, KeyPurpose::kAddressIndex, KeyPurpose::kFlowOwner,
                                         KeyPurpose::kLocalCache};

/// The uses of the cluster key. The numbers are inputs of the same derivation.
enum class AuthenticationPurpose : uint8_t { kPeerLink = 1, kFlowSummary = 4, kChallenge = 6 };

/// In the order of kKeyPurposes.
using HashKeys = std::array<SecretKey, kKeyPurposes.size()>;

/// The credentials that a node uses and accepts.
struct CredentialSet {
  Credentials current;
  /// Also accepted, during a rotation.
  std::optional<Credentials> alternate;
  /// `alternate` is about to replace `current`. Otherwise `current` has replaced it.
  bool is_alternate_newer = false;

  bool contains(const SecretKey& cluster_key) const {
    return cluster_key == current.cluster_key || (alternate && cluster_key == alternate->cluster_key);
  }
};

nlohmann::json encode_credential_set(const CredentialSet& credentials);
/// Throws an Error, or a JSON exception, that quotes no secret.
CredentialSet decode_credential_set(const nlohmann::json& encoded);

/// The content of a cluster's secrets directory. Copies share their state, and any thread may call any method.
class Secrets {
 public:
  Secrets(const HashKeys& hash_keys = {}, CredentialSet credentials = {}, uid_t owner_id = 0, uint64_t cluster_id = 0);

  /// Returns the user who owns the secrets directory.
  uid_t get_owner_id() const { return owner_id_; }
  /// Returns the id in the cluster.toml beside that directory, or 0. A restore keeps the secrets and changes the id.
  uint64_t get_cluster_id() const { return cluster_id_; }
  const HashKeys& get_hash_keys() const { return hash_keys_; }
  SecretKey derive_key(KeyPurpose purpose) const;

  /// The result follows replace_credentials.
  RotatingKey get_rotating_key(AuthenticationPurpose purpose) const;
  CredentialSet get_credentials() const;
  void replace_credentials(CredentialSet credentials);

 private:
  struct State;

  HashKeys hash_keys_;
  uid_t owner_id_;
  uint64_t cluster_id_;
  std::shared_ptr<State> state_;
};

/// Returns the hash keys of a cluster that was created with `cluster_key`.
HashKeys derive_hash_keys(const SecretKey& cluster_key);

uint64_t generate_cluster_id();

/// Writes new random secrets that only the owner can read.
void create_secrets(const ClusterDirectory& directory);
Secrets load_secrets(const ClusterDirectory& directory);
/// After a crash or an Error, load_secrets returns either the previous content or `secrets`.
void save_secrets(const ClusterDirectory& directory, const Secrets& secrets);

}  // namespace seawall

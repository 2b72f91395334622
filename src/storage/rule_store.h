#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replication/model/rule_set.h"
#include "storage/data_directory.h"

namespace seawall::storage {

/// Each kind has a history of its own, so that frequent edits displace no policy.
enum class RuleHistoryKind : uint8_t { kMajor, kEdit };

/// The rule set that the node last stored, and a bounded history of the sets that it has run.
/// One thread writes; any thread may read, because every file is replaced atomically.
class RuleStore {
 public:
  static constexpr size_t kHistorySizeMax = 32;

  /// `directory` must outlive this object.
  explicit RuleStore(const DataDirectory& directory) : directory_(directory) {}

  /// Returns the stored set. If its file is missing or damaged, returns the newest intact set of the history.
  [[nodiscard]] std::optional<replication::RuleSet> load_rules() const;
  /// Returns once `rule_set` is durable. Throws an Error on failure.
  void store_rules(const replication::RuleSet& rule_set) const;

  /// Records an activated set and removes the oldest of its kind beyond kHistorySizeMax. Throws an Error on failure.
  void add_to_history(const replication::RuleSet& rule_set, RuleHistoryKind kind = RuleHistoryKind::kMajor) const;
  void remove_from_history(uint64_t version) const;
  /// Returns the history in descending order of version. `content` is null, so that listing reads little.
  [[nodiscard]] std::vector<replication::RuleSet> list_history() const;
  [[nodiscard]] std::optional<replication::RuleSet> find_in_history(uint64_t version) const;

 private:
  [[nodiscard]] std::vector<std::string> list_history_files() const;
  [[nodiscard]] std::optional<replication::RuleSet> read_rule_file(const std::string& name, bool with_content) const;
  void write_rule_file(const std::string& name, const replication::RuleSet& rule_set) const;

  const DataDirectory& directory_;
};

}  // namespace seawall::storage

#include "storage/rule_store.h"

#include <algorithm>
#include <array>
#include <functional>
#include <memory>

#include "rules/formats/codec.h"

namespace seawall::storage {
namespace {

using replication::RuleSet;

constexpr const char* kStoredName = "rules";
/// By RuleHistoryKind, and then the same for the sets of format 4, on which an earlier release would fail after a
/// rollback. The version follows, with a fixed width so that it sorts as text.
constexpr std::array<std::string_view, 4> kHistoryPrefixes{"rules-history-", "rules-edit-", "rules-history-4-",
                                                           "rules-edit-4-"};
constexpr size_t kHistoryKindCount = 2;
constexpr size_t kVersionWidth = 20;

std::string get_history_name(std::string_view prefix, uint64_t version) {
  return fmt::format("{}{:0{}}", prefix, version, kVersionWidth);
}

}  // namespace

std::optional<RuleSet> RuleStore::load_rules() const {
  std::optional<RuleSet> rule_set = read_rule_file(kStoredName, true);
  for (const std::string& name : list_history_files()) {
    if (!rule_set) rule_set = read_rule_file(name, true);
  }
  return rule_set;
}

void RuleStore::store_rules(const RuleSet& rule_set) const { write_rule_file(kStoredName, rule_set); }

void RuleStore::add_to_history(const RuleSet& rule_set, RuleHistoryKind kind) const {
  const std::string_view prefix = kHistoryPrefixes[static_cast<size_t>(kind)];
  const bool has_format4 = rules::is_encoded(*rule_set.content) && rules::decode_header(*rule_set.content).format >= 4;
  const std::string_view file_prefix =
      kHistoryPrefixes[static_cast<size_t>(kind) + (has_format4 ? kHistoryKindCount : 0)];
  write_rule_file(get_history_name(file_prefix, rule_set.id.version), rule_set);
  size_t file_count = 0;
  for (const std::string& name : list_history_files()) {
    if (name.starts_with(prefix) && ++file_count > kHistorySizeMax) directory_.discard_file(name);
  }
}

void RuleStore::remove_from_history(uint64_t version) const {
  for (const std::string_view prefix : kHistoryPrefixes) directory_.discard_file(get_history_name(prefix, version));
}

std::vector<RuleSet> RuleStore::list_history() const {
  std::vector<RuleSet> history;
  for (const std::string& name : list_history_files()) {
    std::optional<RuleSet> rule_set = read_rule_file(name, false);
    if (rule_set && (history.empty() || history.back().id.version != rule_set->id.version))
      history.push_back(std::move(*rule_set));
  }
  return history;
}

std::optional<RuleSet> RuleStore::find_in_history(uint64_t version) const {
  for (const std::string_view prefix : kHistoryPrefixes) {
    if (std::optional<RuleSet> rule_set = read_rule_file(get_history_name(prefix, version), true)) return rule_set;
  }
  return std::nullopt;
}

std::vector<std::string> RuleStore::list_history_files() const {
  std::vector<std::string> names = directory_.get_file_system().list_files();
  std::erase_if(names, [](const std::string& name) {
    return std::ranges::none_of(kHistoryPrefixes, [&](std::string_view prefix) {
      return name.starts_with(prefix) && name.size() == prefix.size() + kVersionWidth;
    });
  });
  std::ranges::sort(names, std::greater(),
                    [](std::string_view name) { return name.substr(name.size() - kVersionWidth); });
  return names;
}

std::optional<RuleSet> RuleStore::read_rule_file(const std::string& name, bool with_content) const {
  std::optional<RuleSet> result;
  directory_.read_file(name, FileKind::kRules, [&](RecordReader& records) {
    ByteReader summary(records.read_required_record());
    RuleSet rule_set{.id = summary.read<replication::RuleSetId>(),
                     .author = std::string(summary.read_string()),
                     .push_time = summary.read<int64_t>()};
    summary.require_end();
    if (with_content) {
      const ByteView content = records.read_required_record();
      rule_set.content = std::make_shared<const Bytes>(content.begin(), content.end());
      if (const std::optional<ByteView> log = records.read_record()) {
        rule_set.change_log = std::make_shared<const Bytes>(log->begin(), log->end());
      }
    }
    result = std::move(rule_set);
  });
  return result;
}

void RuleStore::write_rule_file(const std::string& name, const RuleSet& rule_set) const {
  Bytes summary;
  ByteWriter writer(summary);
  writer.write(rule_set.id);
  writer.write_string(rule_set.author);
  writer.write(rule_set.push_time);
  if (!rule_set.change_log) return directory_.replace_file(name, FileKind::kRules, {summary, *rule_set.content});
  directory_.replace_file(name, FileKind::kRules, {summary, *rule_set.content, *rule_set.change_log});
}

}  // namespace seawall::storage

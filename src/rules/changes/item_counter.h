#pragma once

#include <fmt/format.h>

#include "rules/model/spec.h"

namespace seawall::rules {

/// Counts items, and remembers the first for a message.
class ItemCounter {
 public:
  void add_item(const auto& item) {
    if (count_++ == 0) example_ = describe_item(item);
  }
  size_t get_count() const { return count_; }
  void append_note(std::string_view subject, std::vector<std::string>& notes) const {
    if (count_ == 0) return;
    notes.push_back(
        fmt::format("{}: {}{}", subject, example_, count_ > 1 ? fmt::format(" and {} more", count_ - 1) : ""));
  }

 private:
  static std::string describe_item(const Server& server) { return describe_server(server); }
  static std::string describe_item(const Rule& rule) { return rule.name; }
  static std::string describe_item(const ServerMode& mode) { return to_string(mode.address); }

  size_t count_ = 0;
  std::string example_;
};

}  // namespace seawall::rules

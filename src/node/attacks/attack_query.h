#pragma once

#include "attacks/event.h"
#include "io/http/http_message.h"

namespace seawall {

/// Finds events by words, which must all match. An address, a prefix or ADDRESS:PORT matches the targets that overlap
/// it. Any other word is a part of the server's name, the tenant, the target, a vector or the id, in any letter case.
class AttackSearch {
 public:
  AttackSearch() = default;
  explicit AttackSearch(std::string text);

  const std::string& get_text() const { return text_; }
  bool matches(const attacks::Event& event) const;

 private:
  struct Word {
    std::string text;  ///< In lower case.
    std::optional<Prefix> prefix;
    std::optional<uint16_t> port;
  };

  std::string text_;
  std::vector<Word> words_;
};

/// Which events to list.
struct AttackQuery {
  size_t count_max = 50;
  bool is_active_only = false;
  std::optional<Prefix> address;  ///< Only targets that overlap it.
  std::string id;                 ///< Only this event, unless it is empty.
  std::optional<std::string> server_name;
  std::optional<std::string> tenant;  ///< An empty one selects the events without a tenant.
  AttackSearch search;
  /// Only events that overlap this period, in seconds since 1970.
  std::optional<int64_t> since;
  std::optional<int64_t> until;

  /// Reads the parameters `limit`, `active`, `address`, `id`, `server`, `tenant`, `search`, `since` and `until`. Throws
  /// an Error if one is invalid.
  static AttackQuery parse_request(const HttpRequest& request);
  /// The inverse. It omits the unused parameters that builds before 0.2.0 refuse.
  HttpQuery format_parameters() const;
  bool matches(const attacks::Event& event) const;
};

/// Returns the parameter `name` in seconds since 1970. It is a time in RFC 3339, or a duration ago such as "90m".
/// Throws an Error if it is neither.
std::optional<int64_t> find_time_parameter(const HttpRequest& request, std::string_view name);

}  // namespace seawall

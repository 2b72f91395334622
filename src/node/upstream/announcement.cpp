#include "node/upstream/announcement.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <ranges>

#include "base/error.h"
#include "rules/formats/syntax.h"

namespace seawall::upstream {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr WallTime kRetention = std::chrono::milliseconds(std::chrono::minutes(15)).count();
/// Leaves a provider the time to withdraw a blackhole route.
constexpr WallTime kProbeDurationMax = 15'000;
/// The end of the year 9999.
constexpr uint64_t kWallTimeMax = 253'402'300'799'999;

constexpr auto kTimes = std::to_array<std::pair<const char*, WallTime Announcement::*>>({
    {"start_time", &Announcement::start_time},
    {"end_time", &Announcement::end_time},
    {"hold", &Announcement::hold},
    {"suspension_end", &Announcement::suspension_end},
    {"command_time", &Announcement::command_time},
    {"change_time", &Announcement::change_time},
    {"retention_end", &Announcement::retention_end},
});

auto get_order(const Announcement& copy) { return std::array{copy.command_time, copy.change_time, copy.end_time}; }

json format_optional_text(const std::string& text) { return text.empty() ? json() : json(text); }

}  // namespace

std::string to_string(const Announcement& announcement) {
  return fmt::format("{} {}", format_enum(announcement.kind, kKindNames), to_string(announcement.match));
}

bool Announcement::is_probing(WallTime now) const {
  return kind == Kind::kBlackhole && bits_per_second > 0 && is_active(now) &&
         end_time - now < std::min(kProbeDurationMax, hold / 2);
}

std::string Announcement::get_id() const {
  const std::string text = to_string(*this);
  return fmt::format("{:012x}", XXH3_64bits(text.data(), text.size()) >> 16);
}

void to_json(json& encoded, const Announcement& announcement) {
  encoded = {{"format_version", kFormatVersion},
             {"kind", format_enum(announcement.kind, kKindNames)},
             {"match", announcement.match},
             {"bits_per_second", announcement.bits_per_second},
             {"is_manual", announcement.is_manual},
             {"attack_id", announcement.attack_id},
             {"end_reason", announcement.end_reason},
             {"block_name", announcement.block_name},
             {"ancestor_ids", announcement.ancestor_ids},
             {"includes_services", announcement.includes_services},
             {"rule_version", announcement.rule_version}};
  for (const auto& [name, member] : kTimes) encoded[name] = announcement.*member;
}

void from_json(const json& encoded, Announcement& announcement) {
  if (const json& version = encoded.at("format_version"); version != kFormatVersion)
    throw Error("the announcement has format_version {}, and this build reads {}", version.dump(), kFormatVersion);
  announcement = {.kind = parse_enum(encoded.at("kind").get<std::string>(), kKindNames),
                  .match = encoded.at("match"),
                  .bits_per_second = std::clamp(encoded.at("bits_per_second").get<double>(), 0.0, 1e15),
                  .is_manual = encoded.at("is_manual"),
                  .attack_id = encoded.at("attack_id"),
                  .block_name = encoded.value("block_name", ""),
                  .includes_services = encoded.value("includes_services", false),
                  .rule_version = encoded.value("rule_version", uint64_t{0}),
                  .end_reason = encoded.at("end_reason"),
                  .ancestor_ids = encoded.value("ancestor_ids", std::vector<std::string>{})};
  for (const auto& [name, member] : kTimes)
    announcement.*member = static_cast<WallTime>(parse_unsigned(encoded.at(name).dump(), 0, kWallTimeMax, name));
}

json describe_announcement(const Announcement& announcement, WallTime now) {
  json description{{"id", announcement.get_id()},
                   {"kind", format_enum(announcement.kind, kKindNames)},
                   {"match", announcement.match},
                   {"text", to_string(announcement.match)},
                   {"is_active", announcement.is_active(now)},
                   {"is_manual", announcement.is_manual},
                   {"attack_id", format_optional_text(announcement.attack_id)},
                   {"block_name", format_optional_text(announcement.block_name)},
                   {"start", rules::format_utc_time(announcement.start_time / 1000)},
                   {"end", rules::format_utc_time(announcement.end_time / 1000)},
                   {"end_reason", format_optional_text(announcement.end_reason)}};
  if (announcement.kind == Kind::kFlowSpec) description["bits_per_second"] = std::llround(announcement.bits_per_second);
  return description;
}

const Announcement& AnnouncementSet::merge_announcement(const Announcement& announcement) {
  Announcement& known = entries_.try_emplace(announcement.get_id(), announcement).first->second;
  const WallTime retention_end = std::max(known.retention_end, announcement.retention_end);
  if (get_order(announcement) > get_order(known)) known = announcement;
  known.retention_end = retention_end;
  return known;
}

const Announcement& AnnouncementSet::store_change(Announcement announcement, WallTime now, bool is_command) {
  Announcement& known = entries_[announcement.get_id()];
  announcement.command_time = is_command ? std::max(known.command_time + 1, now) : known.command_time;
  announcement.change_time = std::max(known.change_time + 1, now);
  announcement.retention_end =
      std::max({known.retention_end, announcement.end_time + kRetention, announcement.suspension_end});
  return known = std::move(announcement);
}

void AnnouncementSet::forget_old_entries(WallTime now) {
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.retention_end <= now; });
}

const Announcement* AnnouncementSet::find_announcement(const std::string& id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::vector<Announcement> AnnouncementSet::list_active(Kind kind, WallTime now) const {
  std::vector<Announcement> active;
  for (const Announcement& entry : entries_ | std::views::values) {
    if (entry.kind == kind && entry.is_active(now)) active.push_back(entry);
  }
  std::ranges::stable_sort(active, {}, &Announcement::start_time);
  return active;
}

size_t AnnouncementSet::count_active(Kind kind, WallTime now) const {
  return std::ranges::count_if(entries_ | std::views::values,
                               [&](const Announcement& entry) { return entry.kind == kind && entry.is_active(now); });
}

std::vector<Announcement> AnnouncementSet::list_all() const {
  const auto values = entries_ | std::views::values;
  return {values.begin(), values.end()};
}

uint64_t AnnouncementSet::compute_digest() const {
  uint64_t digest = 0;
  for (const auto& [id, entry] : entries_) {
    const auto order = get_order(entry);
    digest = XXH3_64bits_withSeed(order.data(), sizeof(order), XXH3_64bits_withSeed(id.data(), id.size(), digest));
  }
  return digest;
}

DivertedAddresses::DivertedAddresses(const AnnouncementSet& set, WallTime now, WallTime age_min,
                                     std::shared_ptr<const RuleDiversions> rule_diversions)
    : rule_diversions_(std::move(rule_diversions)) {
  for (const Announcement& diversion : set.list_active(Kind::kDiversion, now)) {
    if (age_min != 0 && now - diversion.start_time < age_min) continue;
    const Prefix& prefix = diversion.match.destination;
    if (prefix == rules::make_host_prefix(prefix.address)) {
      hosts_.insert(prefix.address);
    } else {
      prefixes_.push_back(prefix);
    }
  }
}

bool DivertedAddresses::contains(const Address& address) const {
  return hosts_.contains(address) || (rule_diversions_ && rule_diversions_->contains(address)) ||
         std::ranges::any_of(prefixes_, [&](const Prefix& prefix) { return prefix.contains(address); });
}

}  // namespace seawall::upstream

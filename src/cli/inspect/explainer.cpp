#include "cli/inspect/explainer.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "cli/rules/rules_client.h"
#include "node/admin/filter_endpoints.h"
#include "packet/parser.h"
#include "rules/formats/parser.h"
#include "tracker/confirmer.h"
#include "tracker/mirror_intake.h"

namespace seawall {
namespace {

/// Returns a client of a ready filter, or else of any filter that answers.
AdminClient select_filter(const CommonOptions& common) {
  const Secrets secrets = common.load_secrets();
  std::optional<AdminClient> selected;
  std::string failure;
  for (const NodeConfig& node : common.load_config().nodes) {
    if (node.role != Role::kFilter) continue;
    try {
      const AdminClient client(node, secrets);
      const std::string state = client.get_json("/v1/status", {}, std::chrono::milliseconds(500)).at("state");
      if (state == "ready") return client;
      if (!selected || state == "degraded") selected = client;
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  if (!selected) throw Error("no filter answers ({}); start one, or explain with --rules FILE", failure);
  return *selected;
}

class LiveExplainer : public Explainer {
 public:
  explicit LiveExplainer(const CommonOptions& common)
      : client_(select_filter(common)), rules_(RulesClient(common).fetch_running_spec()) {}

  const rules::RuleSet& get_rules() const override { return rules_; }
  uint64_t get_rule_version() const override { return rule_version_; }

  nlohmann::json explain_frames(std::span<const TimedFrame> frames) override {
    std::vector<std::string> texts;
    for (const TimedFrame& timed : frames) {
      texts.push_back(absl::Base64Escape({reinterpret_cast<const char*>(timed.frame.data()), timed.frame.size()}));
    }
    const nlohmann::json reply = client_.post_json("/v1/filter/explain", {{"frames", texts}});
    rule_version_ = reply.at("rule_version");
    return reply.at("packets");
  }

 private:
  AdminClient client_;
  rules::RuleSet rules_;
  uint64_t rule_version_ = 0;
};

class ReplayExplainer : public Explainer {
 public:
  explicit ReplayExplainer(const std::filesystem::path& rules_path) : rules_(rules::load_rules(rules_path)) {}

  const rules::RuleSet& get_rules() const override { return rules_; }

  nlohmann::json explain_frames(std::span<const TimedFrame> frames) override {
    nlohmann::json explanations = nlohmann::json::array();
    for (const TimedFrame& timed : frames) {
      // A capture's clock may step; the replay's only advances, and no further than anything is remembered.
      const Instant mirror_time = now_;
      now_ += std::clamp<Duration>(timed.time - previous_time_, Duration::zero(), std::chrono::minutes(1));
      previous_time_ = timed.time;
      expect_replies(confirmer_.take_requests(now_), mirror_time);
      explanations.push_back(explain_frame(timed.frame, filter_, {.now = now_, .rules = &rules_}, table_));
      Packet packet{};
      if (parse_frame(timed.frame, packet) != ParseResult::kOk) continue;
      if (is_outbound(packet, rules_) || explanations.back()["verdict"] == "forward") mirror_frame(timed.frame);
    }
    return explanations;
  }

 private:
  static constexpr size_t kSessionCountMax = 1'000'000;

  void expect_replies(std::span<const SessionKey> requests, Instant time) {
    for (const SessionKey& key : requests) state_.add_hints(std::array{Hint{key, HintKind::kExpectedReply}}, time);
  }

  void mirror_frame(ByteView frame) {
    const Bytes datagram = encapsulate_frame(frame);
    std::vector<tracker::Confirmation> confirmations;
    intake_.set_time(now_);
    confirmer_.add_summaries(intake_.process_datagrams(std::array{ByteView(datagram)}, &rules_, {}), rules_, now_,
                             false, confirmations);
    expect_replies(intake_.get_requests(), now_);
    for (const tracker::Confirmation& confirmed : confirmations) {
      if (table_.get_counts().total == kSessionCountMax) {
        throw Error("the capture has more than {} sessions; split it", kSessionCountMax);
      }
      // The table's clock does not advance, so the session lasts for the whole replay.
      table_.merge(std::array{SessionEntry{confirmed.key, {Tick{100}, confirmed.level, confirmed.timeout_class}}},
                   true);
    }
  }

  rules::RuleSet rules_;
  Instant now_{std::chrono::hours(1)};
  Duration previous_time_{};
  AddressIndex address_index_{kSessionCountMax, HashKey{}, true};
  SessionTable table_{{.max_sessions = kSessionCountMax, .address_index = &address_index_}};
  filter::SharedState state_{table_, address_index_, {}};
  filter::Filter filter_{state_};
  tracker::Counters counters_;
  tracker::MirrorIntake intake_{table_, address_index_, counters_};
  tracker::Confirmer confirmer_{tracker::ConfirmerOptions::for_worker(kSessionCountMax, 1, HashKey{}), table_,
                                address_index_, counters_};
};

}  // namespace

std::unique_ptr<Explainer> make_live_explainer(const CommonOptions& common) {
  return std::make_unique<LiveExplainer>(common);
}

std::unique_ptr<Explainer> make_replay_explainer(const std::filesystem::path& rules_path) {
  return std::make_unique<ReplayExplainer>(rules_path);
}

}  // namespace seawall

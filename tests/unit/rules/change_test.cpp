// What a change of rule set shows before it is pushed: its differences and its impact on sessions.
#include <gmock/gmock.h>

#include "rules/changes/diff.h"
#include "rules/changes/impact.h"
#include "rules/formats/parser.h"

namespace seawall::rules {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr const char* kOpenPrefix = "protected = [{prefix = '192.0.2.0/24', services = 'udp/*'}]\n";

Spec make_spec(const std::string& text) {
  return parse_rules("version = 1\n" + (text.starts_with("protected") ? text : kOpenPrefix + text), "test");
}

TEST(Diff, IgnoresLayoutAndOrderWithoutMeaning) {
  EXPECT_THAT(diff_specs(make_spec("lists.a.prefixes = ['10.0.0.1', '10.0.0.2']\ntimeouts.udp = '120s'"),
                         make_spec("# A comment.\nlists.a.prefixes = ['10.0.0.2/32', '10.0.0.1', '10.0.0.1']")),
              IsEmpty());
}

TEST(Diff, ListsChangedLines) {
  const auto changes = diff_specs(make_spec("server = [{address = '192.0.2.1', services = 'tcp/1'}]"),
                                  make_spec("timeouts.udp = '5s'\nrule = [{name = 'a', action = 'deny'}]"));
  EXPECT_THAT(
      changes,
      ElementsAre(
          FieldsAre(ChangeType::kChanged, "timeouts", "", ElementsAre(R"(udp = "2m")"), ElementsAre(R"(udp = "5s")")),
          FieldsAre(ChangeType::kAdded, "rule", "a", IsEmpty(), ElementsAre(R"(name = "a")", R"(action = "deny")")),
          FieldsAre(ChangeType::kRemoved, "server", "192.0.2.1",
                    ElementsAre(R"(address = "192.0.2.1")", R"(services = ["tcp/1"])"), IsEmpty())));
}

TEST(Diff, ComparesLongListsByKey) {
  const auto make_rule = [](const std::string& port) {
    return make_spec(
        "[[rule]]\naction = 'block'\nsource_port = [1, 3, 5, 7, 9, 11, 99]\n"
        "destination_port = [1, 3, 5, 7, 9, 11, 13" +
        port + "]");
  };
  EXPECT_THAT(diff_specs(make_rule(""), make_rule(", 50, 99")).at(0).added_lines,
              ElementsAre(R"(destination_port = ["50", ...])", R"(destination_port = ["99", ...])"));
}

TEST(Diff, ReportsReorderedRules) {
  EXPECT_THAT(diff_specs(make_spec("rule = [{name = 'a', action = 'deny'}, {name = 'b', action = 'allow'}]"),
                         make_spec("rule = [{name = 'b', action = 'allow'}, {name = 'a', action = 'deny'}]")),
              ElementsAre(FieldsAre(ChangeType::kChanged, "rule order", "", ElementsAre("a, b"), ElementsAre("b, a"))));
}

TEST(Diff, ReportsTenantsOfUnchangedServers) {
  Spec old_spec = make_spec("");
  Spec new_spec = old_spec;
  old_spec.customers = {{.server_name = "a", .tenant = "acme"},
                        {.server_name = "b", .tenant = "acme"},
                        {.server_name = "c", .tenant = "acme"}};
  new_spec.customers = {{.server_name = "a", .tenant = "acme", .assignment_time = 5},
                        {.server_name = "b", .tenant = "other"},
                        {.server_name = "d", .tenant = "acme"}};
  const auto acme_lines = ElementsAre(R"(tenant = "acme")");
  EXPECT_THAT(
      diff_specs(old_spec, new_spec),
      ElementsAre(FieldsAre(ChangeType::kChanged, "customer", R"("b")", acme_lines, ElementsAre(R"(tenant = "other")")),
                  FieldsAre(ChangeType::kAdded, "customer", R"("d")", IsEmpty(), acme_lines),
                  FieldsAre(ChangeType::kRemoved, "customer", R"("c")", acme_lines, IsEmpty())));
}

struct ImpactCase {
  std::string old_text;
  std::string new_text;
  std::vector<std::string_view> expected_effects;
  ProofLevel proof = ProofLevel::kStrong;
};

std::vector<std::string_view> find_effect_keys(const ImpactCase& entry) {
  const RuleSet old_rules(make_spec(entry.old_text));
  const RuleSet new_rules(make_spec(entry.new_text));
  const SessionKey key{parse_address("198.51.100.7"), parse_address("192.0.2.1"), 5000, 27015, Transport::kUdp};
  Impact impact;
  ImpactAnalyzer(old_rules, new_rules).add_sessions(std::array{StoredSession{{key, {.proof = entry.proof}}}}, impact);
  std::vector<std::string_view> keys;
  for (size_t index = 0; index < impact.effects.counts.size(); ++index) {
    if (impact.effects.counts[index] == 1 && impact.effects.examples[index] == key)
      keys.push_back(kEffectNames[index].key);
  }
  EXPECT_EQ(impact.affected_count, keys.empty() ? 0 : 1);
  return keys;
}

TEST(Impact, CountsOnlyWhatTheChangeCauses) {
  const std::string block = "rule = [{action = 'block', source = '198.51.100.0/24'}]";
  const std::string observed = "protected = [{prefix = '192.0.2.0/24', mode = 'observe'}]\n";
  const std::string closed = "server = [{address = '192.0.2.1', services = 'udp/1'}]\n";
  const std::vector<ImpactCase> cases{
      {"", "", {}},
      {"", block, {"blocked"}},
      {block, block, {}},
      {"", "rule = [{action = 'block', source = '198.51.101.0/24'}]", {}},
      {"", "rule = [{action = 'block', source_port = 5000, length = '1000-1500'}]", {"partly_blocked"}},
      {"rule = [{action = 'block', ttl = '0-4'}]",
       "rule = [{action = 'block', ttl = '0-4'}, {action = 'block', length = '0-200'}]",
       {"partly_blocked"}},
      {"rule = [{action = 'block', ttl = '0-4'}]", "rule = [{action = 'block', ttl = '0-64'}]", {"partly_blocked"}},
      {"rule = [{action = 'block', ttl = '0-4'}]", "rule = [{action = 'block', ttl = '0-3'}]", {}},
      {block, "rule = [{action = 'block', ttl = '0-4'}]", {}},
      {"", "rule = [{action = 'block', tcp_flags = 'rst'}]", {}},
      {"", observed + block, {"mode_changed"}},
      {observed + block, block, {"blocked", "mode_changed"}},
      {"", "protected = [{prefix = '192.0.2.128/25'}]", {"unprotected"}},
      {"", "timeouts.udp = '5s'", {"timeout_shortened"}},
      {"", "timeouts.tcp = '5s'", {}},
      {"", "server = [{address = '192.0.2.1', services = 'udp/27015@short'}]", {}},
      {"", "timeouts.udp = '5s'\nserver = [{address = '192.0.2.1', services = 'udp/27015@long'}]", {}},
      {"", "limits.default.session_cap = 'all'", {"rate_cap_tightened"}},
      {"", "limits.default.session_packets_per_second = 5", {}},
      {"", "limits.default.session_packets_per_second = 5", {"rate_cap_tightened"}, ProofLevel::kWeak},
      {"limits.default.max_weak_sessions = 100", "", {"rate_cap_tightened"}, ProofLevel::kWeak},
      {"", "rule = [{action = 'deny', destination_port = 27015}]", {"cannot_reconnect"}},
      {"", "rule = [{action = 'deny', payload = 'ff'}]", {}},
      {"", closed, {"cannot_reconnect"}},
      {"", closed + "rule = [{action = 'allow', protocol = 'udp'}]", {}},
  };
  for (const ImpactCase& entry : cases) EXPECT_EQ(find_effect_keys(entry), entry.expected_effects) << entry.new_text;
}

}  // namespace
}  // namespace seawall::rules

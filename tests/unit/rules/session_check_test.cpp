#include <gtest/gtest.h>

#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

using enum ChangeStatus;

constexpr std::string_view kPrefixTable = "[[protected]]\nprefix = '192.0.2.0/24'\n";

Spec make_spec(uint64_t version, std::string_view suffix) {
  return parse_rules(fmt::format("version = {}\n{}{}", version, kPrefixTable, suffix), "test");
}

/// Returns an edit that gives `service` to the hosts from 1 to `server_count`, and removes all other servers.
ServerEdit make_import(uint32_t server_count, const std::string& service) {
  ServerEdit edit{.replaces_existing = true, .removes_all_others = true};
  for (uint32_t host = 1; host <= server_count; ++host) {
    edit.added_servers.push_back(
        {Address::from_ipv4(0xc000'0200 + host), "", Policy{.services = {parse_service(service)}}});
  }
  return edit;
}

/// Checks a push of `file` against a set with three servers. Returns its status after `concurrent_edit` overtakes it.
ChangeStatus push_after_edit(const Spec& file, const ServerEdit& concurrent_edit) {
  RuleEditor editor(make_spec(1, "services = 'udp/*'"), {});
  EXPECT_EQ(editor.apply_request({1, 1, "panel", {}, false, make_import(3, "udp/1")}, 0).status, kApplied);
  ChangeRequest push{2, 2, "operator", {}, false, Push{encode(file)}};
  push.session_check = {2, RuleEditor(editor).apply_request(push, 0).dependency_hash};
  EXPECT_EQ(editor.apply_request({3, 2, "panel", {}, false, concurrent_edit}, 0).status, kApplied);
  return editor.apply_request(push, 0).status;
}

TEST(SessionCheckTest, EditInAnotherPrefixOutdatesNoPushOfANewPrefix) {
  const Spec file = make_spec(10, "services = 'udp/*'\n[[protected]]\nprefix = '198.51.100.0/24'");
  EXPECT_EQ(push_after_edit(file, {.added_servers = {make_import(4, "udp/1").added_servers.back()}}), kApplied);
  EXPECT_EQ(push_after_edit(file, make_import(5, "udp/1")), kApplied);
}

TEST(SessionCheckTest, OnlyLimitsThatRestrictSessionsDependOnTheirServers) {
  const auto push_limit = [](const std::string& setting) {
    return push_after_edit(make_spec(10, "services = 'udp/*'\n[limits.default]\n" + setting), make_import(5, "udp/1"));
  };
  const uint32_t default_rate = ServerLimits{}.session_packets_per_second;
  EXPECT_EQ(push_limit(fmt::format("session_packets_per_second = {}", default_rate * 2)), kApplied);
  EXPECT_EQ(push_limit(fmt::format("session_packets_per_second = {}", default_rate / 2)), kCheckOutdated);
}

TEST(SessionCheckTest, EditOfListedPortsOutdatesNoPushOfThePortsOfTheirPrefix) {
  const ChangeStatus push_status = push_after_edit(make_spec(10, "services = 'udp/5'"), make_import(3, "udp/2"));
  EXPECT_EQ(push_status, kApplied);
}

TEST(SessionCheckTest, ImportThatRemovesOneServerOutdatesAPushThatClosesItsPrefix) {
  const Spec file = make_spec(10, "services = []");
  EXPECT_EQ(push_after_edit(file, make_import(1, "udp/1")), kCheckOutdated);
  EXPECT_EQ(push_after_edit(file, make_import(2, "udp/1")), kCheckOutdated);
}

}  // namespace
}  // namespace seawall::rules

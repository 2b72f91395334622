#include <gtest/gtest.h>

#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

Server make_server(const std::string& service) {
  return {Address::from_ipv4(0xc000'0201), "", Policy{.services = {parse_service(service)}}};
}

/// Checks a push that opens a port of the server's prefix. Returns its status after `edit` overtakes it.
ChangeStatus push_after_edit(const ServerEdit& edit) {
  const std::string prefix_table = "[[protected]]\nprefix = '192.0.2.0/24'\n";
  RuleEditor editor(parse_rules("version = 1\n" + prefix_table + "services = []", "test"), {});
  const ServerEdit addition{.added_servers = {make_server("udp/1")}};
  EXPECT_EQ(editor.apply_request({1, 1, "panel", {}, false, addition}, 0).status, ChangeStatus::kApplied);
  const Spec file = parse_rules("version = 10\n" + prefix_table + "services = 'udp/5'", "test");
  ChangeRequest push{2, 2, "operator", {}, false, Push{encode(file)}};
  push.session_check = {2, RuleEditor(editor).apply_request(push, 0).dependency_hash};
  EXPECT_EQ(editor.apply_request({3, 2, "panel", {}, false, edit}, 0).status, ChangeStatus::kApplied);
  return editor.apply_request(push, 0).status;
}

TEST(ServerReplacement, RemovalAndAdditionOfOneServerOutdatesNoPush) {
  EXPECT_EQ(push_after_edit({.added_servers = {make_server("udp/2")}, .replaces_existing = true}),
            ChangeStatus::kApplied);
  const ChangeStatus push_status =
      push_after_edit({.added_servers = {make_server("udp/2")}, .removed_servers = {"192.0.2.1"}});
  EXPECT_EQ(push_status, ChangeStatus::kApplied);
}

}  // namespace
}  // namespace seawall::rules

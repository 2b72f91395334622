#pragma once

#include <gmock/gmock.h>

#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"

namespace seawall::rules::editor_testing {

inline Spec make_spec(uint64_t version, const std::string& tables = "") {
  return parse_rules(
      fmt::format("version = {}\n[[protected]]\nprefix = '192.0.2.0/24'\nservices = 'udp/*'\n{}", version, tables),
      "test");
}

inline Server make_server(uint32_t host, const std::string& service, const std::string& name = "") {
  return {Address::from_ipv4(0xc000'0200 + host), name, Policy{.services = {parse_service(service)}}};
}

class RuleEditorTest : public testing::Test {
 protected:
  /// Each request meets a new editor, as after a change of the primary.
  ChangeResult apply_operation(Operation operation, bool is_confirmed = false) {
    return apply_request({++last_request_id, get_spec().version, "author", {}, is_confirmed, std::move(operation)});
  }
  ChangeResult apply_request(const ChangeRequest& request) {
    editor = RuleEditor(decode(encode(get_spec())), encode_change_log(editor.get_log(), get_spec()));
    return decode_result(encode_result(editor.apply_request(decode_request(encode_request(request)), now)));
  }
  ChangeResult put_server(const Server& server) {
    return apply_operation(ServerEdit{.added_servers = {server}, .replaces_existing = true});
  }
  ChangeResult push_spec(const Spec& spec, ServerChoice choice = ServerChoice::kMerge) {
    return apply_operation(Push{encode(spec), choice});
  }
  /// Returns a rollback to the current version.
  Push make_rollback() const {
    return {.encoded_spec = encode(get_spec()),
            .is_rollback = true,
            .encoded_log = encode_change_log(editor.get_log(), get_spec())};
  }
  const Spec& get_spec() const { return editor.get_spec(); }

  RuleEditor editor{make_spec(1), {}};
  uint64_t last_request_id = 0;
  int64_t now = 1'800'000'000;
};

}  // namespace seawall::rules::editor_testing

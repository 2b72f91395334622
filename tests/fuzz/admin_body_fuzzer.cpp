// The JSON bodies with which panels and tenants edit servers and customer rules. What is accepted must leave a
// loadable rule set.
#include <nlohmann/json.hpp>

#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/parser.h"
#include "rules/formats/server_edit_json.h"
#include "rules/lookup/rule_set.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {
namespace {

using nlohmann::json;

rules::Operation parse_operation(const json& body) {
  if (body.is_array()) {
    return rules::SetCustomerRules{"eu-1", "", {}, rules::encode_customer_rules(rules::parse_customer_rules(body))};
  }
  return body.contains("put") || body.contains("delete") ? rules::parse_named_server_edit(body)
                                                         : rules::parse_server_edit(body);
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  return make_text_inputs(
      {R"([{"name": "a", "action": "block", "source": ["192.0.2.0/24", "::/0"], "source_not": "192.0.2.1",
            "protocol": "udp", "source_port": [1, "3-4"], "length": 99, "payload": "ff ??", "payload_offset": 1,
            "until": "2030-01-31T21:04:00Z"}])",
       R"({"put": [{"name": "eu-3", "tenant": "acme", "addresses": [{"address": "203.0.113.11", "limits": "large",
            "services": ["udp/1-9:source", "tcp/22@long"]}]}], "delete": ["eu-2"]})",
       R"({"add": [{"address": "203.0.113.10", "name": "eu-1", "services": ["udp/27015"], "tenant": null,
            "keep_profile": true, "keep_timeout": ["udp/27015"]}], "remove": ["eu-2"], "replace": true,
            "remove_others": false})"});
}

bool test_input(ByteView input) {
  static const rules::Spec sample = rules::load_rules("tests/fuzz/sample_rules.toml");
  rules::ChangeRequest request{.known_version = sample.version, .is_confirmed = true};
  try {
    request.operation = parse_operation(json::parse(to_string_view(input)));
  } catch (const Error&) {
    return false;
  } catch (const json::exception&) {
    return false;
  }
  rules::RuleEditor editor(sample, {});
  const rules::ChangeResult result =
      editor.apply_request(rules::decode_request(rules::encode_request(request)), 1'800'000'000);
  const bool is_applied = result.status == rules::ChangeStatus::kApplied;
  SEAWALL_ASSERT(is_applied || editor.get_spec() == sample);
  SEAWALL_ASSERT(rules::RuleSet(rules::decode(rules::encode(editor.get_spec()))).get_spec() == editor.get_spec());
  return is_applied;
}

}  // namespace seawall::fuzz

// Change requests and results, change logs and CSV inventories. Whatever is accepted must leave a loadable set.
#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/inventory.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {
namespace {

constexpr int64_t kNow = 1'800'000'000;
constexpr std::string_view kInventory =
    "IP,Name,Services\n203.0.113.10:2302,c,\n[2001:db8:1::1],d,UDP/9987:TeamSpeak3\n";

const rules::Spec& get_sample() {
  static const rules::Spec spec = rules::load_rules("tests/fuzz/sample_rules.toml");
  return spec;
}

rules::ChangeRequest make_request(rules::Operation operation) {
  return {.known_version = get_sample().version, .operation = std::move(operation)};
}

rules::ServerEdit read_inventory(std::string_view text) {
  return {rules::parse_inventory(text, "input", get_sample()).servers, {"eu-1"}, true};
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  const Prefix source = parse_prefix("192.0.2.0/24");
  const rules::CustomerRule rule{"name",
                                 rules::Action::kBlock,
                                 {source},
                                 {parse_prefix("2001:db8::/32")},
                                 Transport::kUdp,
                                 {{1, 2}},
                                 {{3, 4}},
                                 {{5, 6}},
                                 7,
                                 {{8, 0xff}},
                                 kNow + 9};
  std::vector<Bytes> seeds;
  const auto add_seed = [&](uint8_t kind, ByteView content) {
    ByteWriter(seeds.emplace_back(1, kind)).write_raw(content);
  };
  for (const rules::Operation& operation : std::vector<rules::Operation>{
           rules::Push{rules::encode(get_sample()), rules::ServerChoice::kMerge, true}, read_inventory(kInventory),
           rules::Block{source, "eu-2", 60}, rules::Unblock{source}, rules::SetMode{"203.0.113.10"},
           rules::RemoveExpiredRules{}, rules::SetCustomerRules{"eu-1", "", 1, rules::encode_customer_rules({rule})},
           rules::CreateToken{{"panel", Bytes(rules::kTokenHashSize), kTenantScopes, "acme"}},
           rules::ServerEdit{.added_servers = get_sample().servers,
                             .replaced_names = {"eu-1", "eu-2"},
                             .tenants = {{"eu-1", "acme"}}}}) {
    add_seed(0, rules::encode_request(make_request(operation)));
  }
  add_seed(1, to_byte_view(kInventory));
  add_seed(2, rules::encode_change_log({.records = {{1, 1}}, .replaced_edit_items = Bytes(8)}, get_sample()));
  add_seed(3, rules::encode_result({}));
  return seeds;
}

/// The first byte selects the format.
bool test_input(ByteView input) {
  if (input.empty()) return false;
  const ByteView content = input.subspan(1);
  rules::RuleEditor editor(get_sample(), {});
  rules::ChangeRequest request =
      make_request(rules::Push{rules::encode(get_sample()), rules::ServerChoice::kMerge, true});
  try {
    if (input[0] == 0) request = rules::decode_request(content);
    if (input[0] == 1) request = make_request(read_inventory(to_string_view(content)));
    if (input[0] == 2) editor = {get_sample(), content};
    if (input[0] == 3) rules::decode_result(content);
  } catch (const Error&) {
    return false;
  }
  const rules::ChangeResult result = editor.apply_request(request, kNow);
  SEAWALL_ASSERT(result.status == rules::ChangeStatus::kApplied || editor.get_spec() == get_sample());
  SEAWALL_ASSERT(rules::RuleSet(rules::decode(rules::encode(editor.get_spec()))).get_spec() == editor.get_spec());
  return true;
}

}  // namespace seawall::fuzz

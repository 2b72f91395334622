// Messages of the soft-state channel, and a filter's use of them.
#include "filter/admission/budget_exchange.h"
#include "filter/fragments/fragment_exchange.h"
#include "filter/limits/usage_exchange.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::fuzz {
namespace {

void apply_hints(const soft_state::HintList& list) {
  static filter::TestFilter test;
  test.context.now += std::chrono::seconds(1);
  test.state.add_hints(list.hints, test.context.now);
  for (const Hint& hint : list.hints) {
    const SessionKey& key = hint.key;
    test.get_reason(filter::make_udp(key.remote, key.remote_port, key.server, key.server_port));
  }
}

/// No report may take away this filter's equal share for long, or give it more than the limit and its burst.
void apply_usage(const soft_state::LimitUsageReport& report) {
  static filter::TestFilter test;
  test.context.now += std::chrono::seconds(2);
  filter::UsageExchange exchange(test.state.rate_meter, test.state.site_limits);
  for (const NodeId source : {1, 2}) {
    exchange.handle_report(source, report, {.now = test.context.now, .rules = test.context.rules});
  }
  test.context.now += std::chrono::milliseconds(500);
  const uint32_t server_index = test.context.rules->find_server(filter::kServer).index;
  for (int count = 0; count < 50; ++count) {
    test.context.now += std::chrono::milliseconds(4);
    const filter::SiteLimit limit(test.state.site_limits, {filter::kServer, 7}, server_index, {1000, 1000},
                                  filter::to_bucket_time(test.context.now), 4);
    SEAWALL_ASSERT(limit.get_debt() <= filter::SiteLimit::kBurstDebt);
    limit.add_usage(1, 1);
  }
  int passed_count = 0;
  for (int count = 0; count < 1000; ++count) {
    test.context.now += std::chrono::microseconds(100);
    const filter::SiteLimit limit(test.state.site_limits, {filter::kServer, 7}, server_index, {1000, 1000},
                                  filter::to_bucket_time(test.context.now), 4);
    if (limit.get_debt() > filter::SiteLimit::kBurstDebt) continue;
    limit.add_usage(1, 1);
    ++passed_count;
  }
  SEAWALL_ASSERT(passed_count <= 1000 * (0.1 + 0.25) + 1);
}

/// Notices alone make a filter send nothing.
void apply_notices(const soft_state::FragmentReport& report) {
  static filter::TestFilter test;
  test.context.now += std::chrono::seconds(1);
  filter::FragmentExchange(test.state.fragment_buffer).handle_report(1, report, test.context.now);
  std::vector<filter::FragmentGroup> groups;
  test.state.fragment_buffer.sweep_datagrams(test.context.now, 2, groups);
  SEAWALL_ASSERT(groups.empty());
}

/// No request may leave this filter's own flows without a token.
void apply_budget_request(const soft_state::BudgetRequest& request) {
  static filter::TestFilter test;
  static filter::BudgetExchange exchange(test.state);
  soft_state::Context context{.rules = test.context.rules, .is_ready_and_used = true};
  context.send_encoded = [](NodeId, const soft_state::EncodedMessage&) {};
  for (int count = 0; count < 3; ++count) {
    context.now = test.context.now += std::chrono::milliseconds(500);
    exchange.handle_request(1, request, context);
  }
  SEAWALL_ASSERT(test.is_forwarded(filter::make_udp(filter::kPlayer, 1024)));
  exchange.handle_grant({context.now, request.debts}, context);
  test.context.now += std::chrono::seconds(20);
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  const SessionKey ipv4_key{filter::kPlayer, filter::kServer, 5000, 27015, Transport::kUdp};
  const SessionKey ipv6_key{parse_address("2001:db8:1::2"), parse_address("2001:db8::1"), 5000, 443, Transport::kTcp};
  return {
      soft_state::encode_message(soft_state::HintList{{{ipv4_key, HintKind::kProvisionalFlow, 2},
                                                       {ipv4_key, HintKind::kActiveFlow},
                                                       {ipv6_key, HintKind::kChallengeAnswer}}}),
      soft_state::encode_message(soft_state::RouteChange{1}),
      soft_state::encode_message(
          soft_state::BudgetRequest{{}, {{filter::kServer, 27015, Transport::kUdp, 0, 300'000}}}),
      soft_state::encode_message(soft_state::FragmentReport{{{{{filter::kPlayer, filter::kServer, 7}, {0, 8}}},
                                                             {{{filter::kPlayer, filter::kServer, 7}, {8, 8, true}}}}}),
      soft_state::encode_message(soft_state::FlowUsageReport{7, {{1, 2, {3, 4, 5, 6}}}}),
      soft_state::encode_message(soft_state::RouteChangeReply{1}),
      soft_state::encode_message(
          soft_state::LimitUsageReport{{{{filter::kServer, 7}, soft_state::LimitUnit::kBytes, 1000}}})};
}

bool test_input(ByteView input) {
  soft_state::Message message;
  try {
    message = soft_state::decode_message(input);
  } catch (const DecodeError&) {
    return false;
  }
  SEAWALL_ASSERT(soft_state::decode_message(soft_state::encode_message(message)) == message);
  if (const auto* list = std::get_if<soft_state::HintList>(&message)) apply_hints(*list);
  if (const auto* report = std::get_if<soft_state::LimitUsageReport>(&message)) apply_usage(*report);
  if (const auto* report = std::get_if<soft_state::FragmentReport>(&message)) apply_notices(*report);
  if (const auto* request = std::get_if<soft_state::BudgetRequest>(&message)) apply_budget_request(*request);
  return true;
}

}  // namespace seawall::fuzz

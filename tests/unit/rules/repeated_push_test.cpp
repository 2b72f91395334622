#include <gtest/gtest.h>

#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"

namespace seawall::rules {
namespace {

/// Pushes a copy with two timed blocks, extends the block of `extended_source`, and repeats the push.
ChangeStatus repeat_push_after_extension(std::string_view extended_source) {
  RuleEditor editor(parse_rules("version = 1\n[[protected]]\nprefix = '198.51.100.0/24'", "test"), {});
  editor.record_initial_file();
  uint64_t request_id = 0;
  const auto apply_operation = [&](const Operation& operation) {
    return editor.apply_request({++request_id, editor.get_spec().version, "author", {}, false, operation}, 0).status;
  };
  for (const char* source : {"192.0.2.1", "192.0.2.2"}) {
    EXPECT_EQ(apply_operation(Block{parse_prefix(source), "", 3600}), ChangeStatus::kApplied);
  }
  Spec copy = editor.get_spec();
  copy.version = 10;
  EXPECT_EQ(apply_operation(Push{encode(copy)}), ChangeStatus::kApplied);
  EXPECT_EQ(apply_operation(Block{parse_prefix(extended_source), "", 7200}), ChangeStatus::kApplied);
  return apply_operation(Push{encode(copy)});
}

TEST(RepeatedPushTest, RepeatedPushSucceedsAfterABlockIsExtended) {
  EXPECT_EQ(repeat_push_after_extension("192.0.2.2"), ChangeStatus::kUnchanged);
  EXPECT_EQ(repeat_push_after_extension("192.0.2.1"), ChangeStatus::kUnchanged);
}

}  // namespace
}  // namespace seawall::rules

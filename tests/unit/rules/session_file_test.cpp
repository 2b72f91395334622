#include "rules/formats/session_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <sstream>

namespace seawall::rules {
namespace {

const std::vector<SessionEntry> kEntries{
    {{parse_address("192.0.2.1"), parse_address("198.51.100.7"), 50000, 27015}, {{}, ProofLevel::kMature, 3}},
    {{parse_address("2001:db8::1"), parse_address("2001:db8:5::7"), 1, 22, Transport::kTcp},
     {{}, ProofLevel::kStrong, 1}}};

std::string format_file(size_t repeat_count = 1) {
  std::string text = format_session_header(/*export_time=*/1000);
  for (size_t count = 0; count < repeat_count; ++count) {
    for (const SessionEntry& entry : kEntries) append_session_row(entry, text);
  }
  return text;
}

std::vector<SessionEntry> parse_text(const std::string& text) {
  std::istringstream input(text);
  std::vector<SessionEntry> entries;
  parse_session_file(input, "sessions.csv", [&](const SessionEntry& entry) { entries.push_back(entry); });
  return entries;
}

TEST(SessionFile, ReadsTheSameHoweverItWasSaved) {
  const std::string text = format_file();
  for (const std::string& variant :
       {text, "\xEF\xBB\xBF" + text, absl::AsciiStrToUpper(text), text.substr(0, text.size() - 1),
        text.substr(text.find('\n') + 1), "sep=,\nSessions of May; by protocol,,,,,,\n\n" + text,
        absl::StrReplaceAll(text, {{"\n", "\r\n\r\n"}}), absl::StrReplaceAll(text, {{",", " ; "}, {"\n", ";;\n"}}),
        absl::StrReplaceAll(text, {{",", "\t"}}),
        absl::StrReplaceAll(text, {{"udp", "\"udp\""}, {"\n", "\n# a, \"comment\n"}})}) {
    EXPECT_EQ(parse_text(variant), kEntries) << variant;
  }
}

TEST(SessionFile, ReturnsOnlyAStatedExportTime) {
  const auto parse_time = [](const std::string& text) {
    std::istringstream input(text);
    return parse_session_file(input, "sessions.csv", [](const SessionEntry& /*entry*/) {});
  };
  const std::string header = format_session_header(/*export_time=*/1000);
  EXPECT_EQ(std::ranges::count(header, '\n'), 2);  // The command of commit f719d86 counts further lines as sessions.
  const std::string columns = header.substr(header.find('\n') + 1);
  const std::string rows = "# start of sessions\n# end of sessions\n";
  EXPECT_EQ(parse_time(header + rows), 1000);
  EXPECT_EQ(parse_time("# seawall sessions format 1\n" + columns + rows), std::nullopt);
  EXPECT_EQ(parse_time(columns), std::nullopt);
  EXPECT_THROW(parse_time("# seawall sessions format 2\n" + columns), Error);
}

TEST(SessionFile, FindsColumnsByName) {
  EXPECT_THAT(parse_text("Note,Server,Server Port,Client,Client Port,Protocol,Timeout Class,Proof\n"
                         "a player,198.51.100.7,27015,192.0.2.1,50000,udp,long,mature\n"),
              testing::ElementsAre(kEntries[0]));
}

TEST(SessionFile, NamesTheLineAndTheValueOfAnError) {
  for (const auto& [old_text, new_text, expected] : {std::tuple{"27015", "70000", ":3: .*70000"},
                                                     {"strong", "strnog", ":4: .*strnog"},
                                                     {"192.0.2.1", "2001:db8::9", ":3: .*2001:db8::9"},
                                                     {",tcp\n", "\n", ":4: .*no timeout_class"},
                                                     {"format 1", "format 2", ":1: .*format 2"},
                                                     {"client,client_port", "client,client", ":2: the header"}}) {
    const std::string text = absl::StrReplaceAll(format_file(), {{old_text, new_text}});
    EXPECT_THAT([&] { parse_text(text); }, testing::ThrowsMessage<Error>(testing::ContainsRegex(expected)));
  }
  EXPECT_THROW(parse_text(""), Error);
  EXPECT_THAT([&] { parse_text("udp,192.0.2.9,1,198.51.100.7,2,weak,long\n" + format_file()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(":1: the header")));
}

TEST(SessionFile, CountsLinesAcrossChunks) {
  const std::string text = format_file(100'000);
  EXPECT_EQ(parse_text(text).size(), 200'000);
  EXPECT_THAT([&] { parse_text(text + "bad"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("sessions.csv:200003:")));
}

}  // namespace
}  // namespace seawall::rules

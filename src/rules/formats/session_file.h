#pragma once

#include <array>
#include <functional>
#include <istream>
#include <optional>
#include <string>

#include "config/text_input.h"
#include "rules/formats/syntax.h"
#include "session/entry.h"

// The CSV file of `seawall sessions export` and `import`; docs/sessions.md describes it.
namespace seawall::rules {

inline constexpr std::array<EnumName<ProofLevel>, 3> kProofLevelNames{
    {{"weak", ProofLevel::kWeak}, {"mature", ProofLevel::kMature}, {"strong", ProofLevel::kStrong}}};

/// Returns the lines before the first session. `export_time` is in seconds since 1970.
std::string format_session_header(int64_t export_time);
/// A file that has the first of these comment lines is whole only if the second follows.
inline constexpr std::string_view kSessionFileBegin = "# start of sessions";
inline constexpr std::string_view kSessionFileEnd = "# end of sessions";
void append_session_row(const SessionEntry& entry, std::string& output);

/// Calls `consume` for each session of `input`, in bounded memory. Throws an Error that names the line and the value.
/// Returns the earliest export time that the file states.
std::optional<int64_t> parse_session_file(std::istream& input, std::string_view source_name,
                                          const std::function<void(const SessionEntry&)>& consume);

}  // namespace seawall::rules

#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace seawall::lab {

/// Returns three significant digits with a decimal prefix, such as "25.0M".
std::string format_quantity(double value);
inline std::string format_quantity(uint64_t value) { return format_quantity(static_cast<double>(value)); }
/// Returns text such as "0.25 ms" or "87.1 s".
std::string format_milliseconds(double milliseconds);

/// Returns one line of live progress for a row of the timeline.
std::string format_progress(const nlohmann::ordered_json& row);

/// Returns "PASSED", "FAILED" or "INVALID".
std::string format_outcome(const nlohmann::ordered_json& report);
/// Returns the main figures of a report as (label, text).
std::vector<std::pair<std::string, std::string>> format_figures(const nlohmann::ordered_json& report);
/// Returns each reason that a report did not pass.
std::vector<std::string> list_problems(const nlohmann::ordered_json& report);
/// Returns the lines that end a run.
std::string format_verdict(const nlohmann::ordered_json& report);

}  // namespace seawall::lab

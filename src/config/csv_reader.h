#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seawall {

struct CsvRow {
  size_t line_number = 0;          ///< Where the row starts.
  std::vector<std::string> cells;  ///< Without quotes and surrounding spaces.
};

/// Which lines that start with "#" are comments.
enum class CsvComments : uint8_t {
  kAll,
  kWithoutDelimiter,  ///< For files whose first cell is free text, which may start with "#".
};

struct CsvHeaderPosition {
  size_t offset = 0;
  size_t line_number = 1;
  char delimiter = ',';
};

/// Returns `heading` in lower case, with only its letters and digits.
std::string normalize_heading(std::string_view heading);

/// Finds the first line that one of the usual delimiters splits into cells of which one satisfies `is_key_heading`
/// when normalized. Titles, comments and "sep=," may precede it. A line of several cells is preferred.
std::optional<CsvHeaderPosition> find_csv_header(std::string_view text,
                                                 const std::function<bool(const std::string&)>& is_key_heading);

/// Parses normalized text as in RFC 4180. Omits rows whose cells are all empty. A comment has only its first cell.
/// Throws an Error with the line of a misplaced quote.
std::vector<CsvRow> parse_csv(std::string_view text, char delimiter, std::string_view source_name,
                              size_t first_line_number = 1, CsvComments comments = CsvComments::kAll);

}  // namespace seawall

#include "config/csv_reader.h"

#include <absl/strings/ascii.h>
#include <csv.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.h"
#include "config/text_input.h"

namespace seawall {
namespace {

struct RowCollector {
  std::vector<CsvRow> rows;
  CsvRow current;  ///< Its line number is 0 between rows.

  static void add_cell(void* data, size_t size, void* collector) {
    static_cast<RowCollector*>(collector)->current.cells.emplace_back(trim_spaces({static_cast<char*>(data), size}));
  }
  static void end_row(int /*terminator*/, void* collector) {
    auto& self = *static_cast<RowCollector*>(collector);
    CsvRow row = std::exchange(self.current, {});
    if (!std::ranges::all_of(row.cells, &std::string::empty)) self.rows.push_back(std::move(row));
  }
};

}  // namespace

std::string normalize_heading(std::string_view heading) {
  std::string text(heading);
  std::erase_if(text, [](char byte) { return !absl::ascii_isalnum(byte); });
  return absl::AsciiStrToLower(text);
}

std::optional<CsvHeaderPosition> find_csv_header(std::string_view text,
                                                 const std::function<bool(const std::string&)>& is_key_heading) {
  constexpr size_t kTitleLineCountMax = 50;
  const auto is_key = [&](std::string_view cell) { return is_key_heading(normalize_heading(cell)); };
  std::optional<CsvHeaderPosition> single_cell_header;
  size_t title_count = 0;
  for (size_t offset = 0, line_number = 1; offset < text.size() && title_count < kTitleLineCountMax; ++line_number) {
    const std::string_view line = text.substr(offset, text.find('\n', offset) - offset);
    for (const char delimiter : {',', ';', '\t', '|'}) {
      const auto cells = split_words(line, {&delimiter, 1});
      if (std::ranges::none_of(cells, is_key)) continue;
      if (cells.size() > 1) return {{offset, line_number, delimiter}};
      if (!single_cell_header) single_cell_header = {offset, line_number, delimiter};
    }
    if (!line.empty() && !line.starts_with('#')) ++title_count;
    offset += line.size() + 1;
  }
  return single_cell_header;
}

std::vector<CsvRow> parse_csv(std::string_view text, char delimiter, std::string_view source_name,
                              size_t first_line_number, CsvComments comments) {
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&parser, csv_free);
  csv_set_delim(&parser, delimiter);
  csv_set_blk_size(&parser, size_t{1} << 16);
  RowCollector collector;
  const auto fail = [&] {
    throw Error(
        R"({}:{}: a quote is misplaced or not closed; put the whole cell in quotes and write "" for a quote in it)",
        source_name, collector.current.line_number);
  };
  for (size_t line_number = first_line_number; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    if (collector.current.line_number == 0) {
      if (line.starts_with('#') && (comments == CsvComments::kAll || line.find(delimiter) == std::string_view::npos)) {
        collector.rows.push_back({line_number, {std::string(trim_spaces(line.substr(0, line.find(delimiter))))}});
        continue;
      }
      collector.current.line_number = line_number;
    }
    if (csv_parse(&parser, line.data(), line.size(), RowCollector::add_cell, RowCollector::end_row, &collector) !=
        line.size())
      fail();
  }
  if (csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) != 0) fail();
  return std::move(collector.rows);
}

}  // namespace seawall

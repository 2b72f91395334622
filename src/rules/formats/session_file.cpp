#include "rules/formats/session_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/csv_reader.h"

namespace seawall::rules {
namespace {

constexpr std::string_view kVersionPrefix = "# seawall sessions format ";
constexpr std::string_view kExportTimePrefix = "# seawall sessions exported ";
constexpr std::string_view kVersionInfix = " in format ";
constexpr std::string_view kVersion = "1";
constexpr auto kColumns = std::to_array<const char*>(
    {"protocol", "client", "client_port", "server", "server_port", "proof", "timeout_class"});
constexpr size_t kChunkSize = size_t{8} << 20U;

/// Returns the next whole lines of `input`, after the partial line that the previous call left in `remainder`.
std::string read_lines(std::istream& input, std::string& remainder, std::string_view source_name) {
  std::string text = std::exchange(remainder, {});
  const size_t old_size = text.size();
  text.resize(old_size + kChunkSize);
  input.read(&text[old_size], kChunkSize);
  if (input.bad()) throw_system_error("cannot read {}", source_name);
  text.resize(old_size + static_cast<size_t>(input.gcount()));
  if (input.eof()) return text;
  const size_t line_end = text.rfind('\n');
  if (line_end == std::string::npos)
    throw Error("{} has a line of over {} bytes; it is no session file", source_name, kChunkSize);
  remainder = text.substr(line_end + 1);
  text.resize(line_end + 1);
  return text;
}

void check_version(std::string_view comment, std::string_view version) {
  if (version != kVersion) {
    throw Error("{} is not format {}; import it with the release that exported it", quote_value(comment), kVersion);
  }
}

int64_t parse_export_time(std::string_view comment) {
  const std::string_view text = comment.substr(kExportTimePrefix.size());
  const size_t time_size = text.find(kVersionInfix);
  if (time_size != std::string_view::npos) check_version(comment, text.substr(time_size + kVersionInfix.size()));
  return parse_utc_time(text.substr(0, time_size));
}

/// The index in a row of each of kColumns.
using Layout = std::array<size_t, kColumns.size()>;

/// Finds the columns by name, in any order and among others.
Layout parse_header(const CsvRow& row) {
  std::vector<std::string> names;
  names.reserve(row.cells.size());
  for (const std::string& cell : row.cells) names.push_back(normalize_heading(cell));
  Layout layout{};
  for (size_t column = 0; column < kColumns.size(); ++column) {
    const std::string name = normalize_heading(kColumns[column]);
    if (std::ranges::count(names, name) != 1) {
      throw Error(R"(the header {} needs exactly one column "{}"; write "{}")",
                  quote_value(fmt::to_string(fmt::join(row.cells, ","))), kColumns[column], fmt::join(kColumns, ","));
    }
    layout[column] = static_cast<size_t>(std::ranges::find(names, name) - names.begin());
  }
  return layout;
}

/// Returns the rows of the start of a file, without the titles before its header, and sets `delimiter`.
std::vector<CsvRow> read_first_rows(std::string_view text, std::string_view source_name, char& delimiter) {
  const CsvHeaderPosition header = find_csv_header(text, [](const std::string& heading) {
                                     return heading == "clientport" || heading == "serverport";
                                   }).value_or(CsvHeaderPosition{});
  delimiter = header.delimiter;
  std::vector<CsvRow> rows = parse_csv(text.substr(0, header.offset), delimiter, source_name);
  // A line with a session's number of cells is no title, and must not be skipped silently.
  std::erase_if(rows, [](const CsvRow& row) {
    return !row.cells[0].starts_with('#') && row.cells.size() < kColumns.size() + std::ranges::count(row.cells, "");
  });
  std::ranges::move(parse_csv(text.substr(header.offset), delimiter, source_name, header.line_number),
                    std::back_inserter(rows));
  return rows;
}

SessionEntry parse_row(const CsvRow& row, const Layout& layout) {
  std::array<std::string_view, kColumns.size()> cells;
  for (size_t column = 0; column < kColumns.size(); ++column) {
    if (layout[column] >= row.cells.size()) throw Error("the row has no {}; add it", kColumns[column]);
    cells[column] = row.cells[layout[column]];
  }
  const SessionKey key{parse_address(cells[1]), parse_address(cells[3]),
                       static_cast<uint16_t>(parse_unsigned(cells[2], 0, UINT16_MAX, "client_port")),
                       static_cast<uint16_t>(parse_unsigned(cells[4], 0, UINT16_MAX, "server_port")),
                       parse_enum(cells[0], kTransportNames)};
  if (key.remote.is_ipv4() != key.server.is_ipv4()) {
    throw Error("client {} and server {} must both be IPv4 or both be IPv6", cells[1], cells[3]);
  }
  return {key,
          {{}, parse_enum(cells[5], kProofLevelNames), static_cast<uint8_t>(parse_enum(cells[6], kTimeoutClassNames))}};
}

}  // namespace

std::string format_session_header(int64_t export_time) {
  // The command of commit f719d86 expects two lines, and refuses any text after the version in a kVersionPrefix line.
  return fmt::format("{}{}{}{}\n{}\n", kExportTimePrefix, format_utc_time(export_time), kVersionInfix, kVersion,
                     fmt::join(kColumns, ","));
}

void append_session_row(const SessionEntry& entry, std::string& output) {
  const SessionKey& key = entry.key;
  fmt::format_to(std::back_inserter(output), "{},{},{},{},{},{},{}\n", format_enum(key.transport, kTransportNames),
                 to_string(key.remote), key.remote_port, to_string(key.server), key.server_port,
                 format_enum(entry.value.proof, kProofLevelNames), kTimeoutClassNames[entry.value.timeout_class].name);
}

std::optional<int64_t> parse_session_file(std::istream& input, std::string_view source_name,
                                          const std::function<void(const SessionEntry&)>& consume) {
  std::string remainder;
  size_t line_number = 1;
  char delimiter = ',';
  std::optional<Layout> layout;
  bool is_end_missing = false;
  std::optional<int64_t> export_time;
  while (!input.eof()) {
    const std::string text = normalize_text(read_lines(input, remainder, source_name), source_name);
    for (const CsvRow& row : line_number == 1 ? read_first_rows(text, source_name, delimiter)
                                              : parse_csv(text, delimiter, source_name, line_number)) {
      std::optional<SessionEntry> entry;
      try {
        if (row.cells[0].starts_with('#')) {
          if (row.cells[0].starts_with(kVersionPrefix))
            check_version(row.cells[0], row.cells[0].substr(kVersionPrefix.size()));
          if (row.cells[0].starts_with(kExportTimePrefix)) {
            const int64_t time = parse_export_time(row.cells[0]);
            export_time = std::min(time, export_time.value_or(time));
          }
          if (row.cells[0].starts_with(kSessionFileBegin)) is_end_missing = true;
          if (row.cells[0].starts_with(kSessionFileEnd)) is_end_missing = false;
        } else if (!layout) {
          layout = parse_header(row);
        } else {
          entry = parse_row(row, *layout);
        }
      } catch (const Error& error) {
        throw Error("{}:{}: {}", source_name, row.line_number, error.what());
      }
      if (entry) consume(*entry);
    }
    line_number += static_cast<size_t>(std::ranges::count(text, '\n'));
  }
  if (is_end_missing) {
    throw Error(R"({} is truncated after line {}; to import it anyway, append the line "{}")", source_name,
                line_number - 1, kSessionFileEnd);
  }
  if (!layout) throw Error("{} has no header; it must start with \"{}\"", source_name, fmt::join(kColumns, ","));
  return export_time;
}

}  // namespace seawall::rules

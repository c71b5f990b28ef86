#include "routing/sheet.h"

#include <csv.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <regex>

#include "base/error.h"
#include "base/files.h"
#include "base/log.h"
#include "base/spelling.h"

namespace tessera::routing {
namespace {

using Row = Sheet::Row;

constexpr size_t kShownBytes = 60;
constexpr size_t kMostCells = 2'000'000;  // About 100 MB.
// The header is looked for in this much of the file's start, with each separator.
constexpr size_t kMostHeadBytes = 64 << 10;

bool is_line_break(char c) { return c == '\n' || c == '\r'; }

// An unclosed quote makes the rest of the text one cell, which then fails as a number. Nothing if
// there are too many cells.
std::optional<std::vector<Row>> split_rows(std::string_view text, char separator) {
  struct State {
    std::vector<Row> rows{1};
    size_t line = 1;
    size_t cells = 0;
  } state;
  const auto on_cell = [](void* bytes, size_t size, void* data) {
    std::string cell = size > 0 ? std::string(static_cast<char*>(bytes), size) : "";
    boost::replace_all(cell, "\xC2\xA0", " ");
    static_cast<State*>(data)->rows.back().cells.push_back(boost::trim_copy(cell));
    ++static_cast<State*>(data)->cells;
  };
  const auto on_row = [](int, void* data) { static_cast<State*>(data)->rows.emplace_back(); };
  csv_parser parser{};
  csv_init(&parser, 0);
  csv_set_delim(&parser, separator);
  for (size_t at = 0; at < text.size() && state.cells <= kMostCells;) {
    const bool line_break = is_line_break(text[at]);
    if (state.rows.back().line == 0 && !line_break) state.rows.back().line = state.line;
    const std::string_view ahead = text.substr(at, kMostHeadBytes);
    const size_t size = line_break ? 1 : std::ranges::find_if(ahead, is_line_break) - ahead.begin();
    csv_parse(&parser, ahead.data(), size, on_cell, on_row, &state);
    if (line_break && !ahead.starts_with("\r\n")) ++state.line;
    at += size;
  }
  csv_fini(&parser, on_cell, on_row, &state);
  csv_free(&parser);
  if (state.cells > kMostCells) return std::nullopt;
  std::erase_if(state.rows,
                [](const Row& row) { return std::ranges::all_of(row.cells, &std::string::empty); });
  return std::move(state.rows);
}

// "Hash power (%)" becomes "hash_power".
std::string heading_of(const std::string& cell) {
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(cell.substr(0, kMostHeadBytes)),
               [](unsigned char c) { return std::isalnum(c) == 0; });
  std::erase(words, "");
  return boost::join(words, "_");
}

bool is_asn_heading(const std::string& heading) {
  return heading == "asn" || heading == "as" || heading == "as_number";
}

// NaN unless the whole text is a number.
double number_in(std::string text) {
  std::ranges::replace(text, ',', '.');
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && end == text.data() + text.size() ? value : NAN;
}

// 1,146 may be a thousand or one, and so may 1.146.
bool looks_grouped(const std::string& cell) {
  static const std::regex grouped("[1-9][0-9]{0,2}[.,][0-9]{3}");
  constexpr size_t kGroupedBytes = 7;
  return cell.size() <= kGroupedBytes && std::regex_match(cell, grouped);
}

// Short names are too near to other words: "notes" is no misspelling of "nodes".
bool looks_like(std::string_view heading, std::string_view name) {
  return name.size() > 5 && heading.size() > 3 &&
         (name.starts_with(heading) || edit_distance(heading, name) <= 2);
}

bool holds_asn(const std::string& cell) { return parse_asn(cell).has_value(); }

}  // namespace

Sheet::Sheet(const std::filesystem::path& path, std::string key)
    : path_(path), key_(std::move(key)) {
  // A row for each prefix of the Internet.
  constexpr size_t kMostBytes = size_t{64} << 20;
  const std::string text = read_text(path, kMostBytes);
  if (text.find('\0') != std::string::npos) {
    throw InputError("{}: this is not UTF-8 text; save it as \"CSV UTF-8\"", path.string());
  }
  if (!choose_separator(std::string_view(text).substr(0, kMostHeadBytes))) {
    throw InputError("{}: no line names {} column; start the file with a header{}", path.string(),
                     key_ == "asn" ? "an \"asn\"" : fmt::format("a {:?}", key_),
                     key_ == "asn" ? " such as asn,nodes" : "");
  }
  auto rows = split_rows(text, separator_);
  if (!rows) fail(fmt::format("it has over {} cells, which is the limit", kMostCells));
  if (!find_header(std::move(*rows))) fail("its header is too long");
  keep_data_rows();
}

// A separator that does not split the header suits only a file of one column.
bool Sheet::choose_separator(std::string_view head) {
  for (const size_t fewest_columns : {2, 1}) {
    for (const char separator : {',', ';', '\t'}) {
      separator_ = separator;
      if (find_header(split_rows(head, separator).value()) && headings().size() >= fewest_columns) {
        return true;
      }
    }
  }
  return false;
}

bool Sheet::find_header(std::vector<Row> rows) {
  const auto is_key = [&](const std::string& heading) {
    return key_ == "asn" ? is_asn_heading(heading) : heading == key_;
  };
  const auto header = std::ranges::find_if(
      rows, [&](const Row& row) { return std::ranges::any_of(row.cells, is_key, heading_of); });
  if (header != rows.end()) {
    header_ = *header;
    std::ranges::transform(header->cells, header_.cells.begin(), heading_of);
    rows.erase(rows.begin(), header + 1);
  } else if (!rows.empty() && rows[0].cells.size() == 2 && holds_asn(rows[0].cells[0])) {
    header_ = {rows[0].line, {"asn", "nodes"}};
  } else {
    return false;
  }
  asn_column_ = std::ranges::find_if(headings(), is_key) - headings().begin();
  rows_ = std::move(rows);
  return true;
}

void Sheet::keep_data_rows() {
  // "#N/A" is a spreadsheet's error, and "#1" may be a pool's name.
  std::erase_if(rows_, [&](const Row& row) {
    const bool has_asn = asn_column_ < row.cells.size() && holds_asn(row.cells[asn_column_]);
    return (row.cells[0] == "#" || row.cells[0].starts_with("# ")) && !has_asn;
  });
  if (rows_.empty()) fail(header_, "there are no rows below the header");
  if (rows_.size() * headings().size() > kMostCells) {
    fail(fmt::format("it has over {} cells, which is the limit", kMostCells));
  }
  for (Row& row : rows_) {
    while (row.cells.back().empty()) row.cells.pop_back();
    if (row.cells.size() > headings().size()) {
      fail(row, fmt::format("it has {} cells and the header has {}", row.cells.size(),
                            headings().size()));
    }
    for (const std::string& cell : row.cells) {
      if (std::ranges::count(cell, '\n') > 0 && std::ranges::count(cell, separator_) > 0) {
        fail(row, "a quoted cell runs on over the next rows; close the quote");
      }
    }
    row.cells.resize(headings().size());
  }
}

std::optional<size_t> Sheet::find_column(std::initializer_list<std::string_view> names) const {
  for (const std::string_view name : names) {
    const auto found = std::ranges::find(headings(), heading_of(std::string(name)));
    if (found == headings().end()) continue;
    if (std::ranges::count(headings(), *found) > 1) {
      fail(header_, fmt::format("two columns are named {:?}", *found));
    }
    return *found_.insert(found - headings().begin()).first;
  }
  for (const std::string_view name : names) missed_.emplace(name);
  return std::nullopt;
}

size_t Sheet::column(std::string_view name) const {
  if (const auto found = find_column({name})) return *found;
  fail(header_, fmt::format("there is no column {:?}, only {}", name, fmt::join(headings(), ", ")));
}

std::vector<size_t> Sheet::name_unused_columns() const {
  std::vector<size_t> columns;
  std::vector<std::string> unused;
  for (size_t column = 0; column < headings().size(); ++column) {
    const std::string heading = headings()[column].substr(0, kShownBytes);
    // Some programs number the rows in a first column that has no heading.
    if (heading.empty() && column > 0) columns.push_back(column);
    if (heading.empty() || column == asn_column_ || found_.contains(column)) continue;
    for (const std::string& name : missed_) {
      if (looks_like(heading, name)) {
        fail(header_,
             fmt::format("there is a column {:?}; is it meant to be {:?}?", heading, name));
      }
    }
    unused.push_back(heading);
    columns.push_back(column);
  }
  if (!unused.empty()) {
    log_line("{}: these columns are not used: {}", path_.string(), fmt::join(unused, ", "));
  }
  return columns;
}

Asn Sheet::asn(const Row& row) const {
  if (const auto asn = parse_asn(row.cells[asn_column_])) return *asn;
  fail(row, asn_column_, "an AS number such as 13335 or AS13335");
}

const Sheet::Notation& Sheet::notation_of(size_t column) const {
  const auto [entry, is_new] = notations_.try_emplace(column);
  if (!is_new) return entry->second;
  const auto any = [&](const auto& holds) {
    return std::ranges::any_of(rows_, [&](const Row& row) { return holds(row.cells[column]); });
  };
  const auto has_comma = [](const std::string& cell) { return cell.find(',') != cell.npos; };
  const auto is_plain = [](const std::string& cell) {
    return number_in(cell) > 0 && !looks_grouped(cell);
  };
  const auto shows_point = [&](const std::string& cell) {
    return is_plain(cell) && cell.find('.') != cell.npos;
  };
  // Semicolons hint at a decimal comma, and nodes are whole.
  entry->second = {.has_percent = any([](const std::string& cell) { return cell.ends_with('%'); }),
                   .point_is_decimal = separator_ != ';' && headings()[column] != "nodes" &&
                                       !any(has_comma) && (any(shows_point) || !any(is_plain))};
  return entry->second;
}

double Sheet::amount(const Row& row, size_t column) const {
  const std::string& cell = row.cells[column];
  const Notation& notation = notation_of(column);
  if (looks_grouped(cell) && !notation.point_is_decimal) {
    fail(row, column,
         "a number that cannot be read two ways: drop a thousands separator, or add a 0");
  }
  const double value = number_in(cell.substr(0, cell.find_last_not_of(" %") + 1));
  if (value > 0 && notation.has_percent && !cell.ends_with('%'))
    fail(row, column, "a percent sign, as other rows have");
  constexpr double kLargest = 1e100;  // Any number of these can be added up.
  if (!(value >= 0 && value < kLargest)) {
    fail(row, column, "a number, zero or more, without thousands separators");
  }
  return value;
}

double Sheet::signed_number(const Row& row, size_t column, double limit) const {
  const double value = number_in(row.cells[column]);
  if (std::abs(value) <= limit) return value;
  fail(row, column, fmt::format("a number from -{0} to {0}", limit));
}

std::optional<bool> Sheet::yes_or_no(const Row& row, std::optional<size_t> column) const {
  if (!column || row.cells[*column].empty()) return std::nullopt;
  const std::string word = boost::to_lower_copy(row.cells[*column]);
  if (word == "yes" || word == "true" || word == "1") return true;
  if (word == "no" || word == "false" || word == "0") return false;
  fail(row, *column, "yes or no");
}

void Sheet::fail(std::string_view problem) const {
  throw InputError("{}: {}", path_.string(), problem);
}

void Sheet::fail(const Row& row, std::string_view problem) const {
  fail(fmt::format("line {}: {}", row.line, problem));
}

void Sheet::fail(const Row& row, size_t column, std::string_view expected) const {
  fail(row, fmt::format("column {:?} holds {:?}; expected {}", headings()[column],
                        row.cells[column].substr(0, kShownBytes), expected));
}

}  // namespace tessera::routing

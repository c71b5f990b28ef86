// A table of ASes in a CSV file, as a spreadsheet saves it.
//
// The header is the first line with a column named "asn". Its separator (comma, semicolon or tab)
// is the file's. Lines above it are a title, and empty rows and "# " comments are skipped. A file
// of numbers without a header is taken as "asn,nodes". Every error names the file and the line.
// The limits are 64 MiB and two million cells, with the header in the first 64 KiB.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "routing/as_graph.h"

namespace tessera::routing {

class Sheet {
 public:
  struct Row {
    size_t line = 0;
    std::vector<std::string> cells;
  };

  // With another `key`, the header is the line that names that column, and asn() is of no use.
  explicit Sheet(const std::filesystem::path& path, std::string key = "asn");

  const std::vector<Row>& rows() const { return rows_; }
  // Lower case, with underscores between words.
  const std::vector<std::string>& headings() const { return header_.cells; }
  // The column that has the first of these names to be found.
  std::optional<size_t> find_column(std::initializer_list<std::string_view> names) const;
  size_t column(std::string_view name) const;
  // Call it once every column has been looked for. It refuses a column that looks like a
  // misspelling of one that was missed, and names any other unused one on standard error. It
  // returns those.
  std::vector<size_t> name_unused_columns() const;
  size_t asn_column() const { return asn_column_; }

  Asn asn(const Row& row) const;
  // Zero or more. Either all of a column have a percent sign, or none has.
  double amount(const Row& row, size_t column) const;
  // From -limit to limit, with a decimal point or comma.
  double signed_number(const Row& row, size_t column, double limit) const;
  std::optional<bool> yes_or_no(const Row& row, std::optional<size_t> column) const;

  [[noreturn]] void fail(std::string_view problem) const;
  [[noreturn]] void fail(const Row& row, std::string_view problem) const;
  [[noreturn]] void fail(const Row& row, size_t column, std::string_view expected) const;

 private:
  // How a column writes its numbers.
  struct Notation {
    bool has_percent = false;
    bool point_is_decimal = false;  // or the shares are the same either way
  };

  const Notation& notation_of(size_t column) const;
  bool choose_separator(std::string_view head);
  bool find_header(std::vector<Row> rows);
  void keep_data_rows();

  std::filesystem::path path_;
  std::string key_;
  char separator_ = ',';
  Row header_;
  size_t asn_column_ = 0;
  std::vector<Row> rows_;
  // What find_column() has been asked.
  mutable std::set<size_t> found_;
  mutable std::set<std::string> missed_;
  mutable std::map<size_t, Notation> notations_;
};

}  // namespace tessera::routing

#include "config/toml.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/files.h"
#include "base/spelling.h"

namespace tessera::config {
namespace {

constexpr int kMostNesting = 16;
// Each costs the parser about 300 bytes. A roster of 10,000 pools has 50,000.
constexpr size_t kMostValues = 500'000;
// For a key or a word that an error repeats.
constexpr size_t kShownBytes = 200;

struct Document {
  std::filesystem::path file;
  toml::table root;
};

// Names the candidate that `word` is a slip for, or else lists them all.
std::string advice(std::string_view word, const Keys& candidates) {
  if (candidates.empty()) return "none is allowed here";
  word = word.substr(0, kShownBytes);
  const std::string_view nearest =
      std::ranges::min(candidates, {}, [&](std::string_view c) { return edit_distance(word, c); });
  if (edit_distance(word, nearest) <= std::max<size_t>(2, nearest.size() / 3)) {
    return fmt::format("did you mean \"{}\"?", nearest);
  }
  return fmt::format("choose from {}", fmt::join(candidates, ", "));
}

// The length of the comment or string that `text` starts with, or else 1.
size_t token_length(std::string_view text) {
  if (text[0] == '#') return std::min(text.find('\n'), text.size());
  if (text[0] != '"' && text[0] != '\'') return 1;
  const std::string_view quote = text.substr(0, text.starts_with(std::string(3, text[0])) ? 3 : 1);
  size_t end = quote.size();
  while (end < text.size() && !text.substr(end).starts_with(quote)) {
    end += text[0] == '"' && text[end] == '\\' ? 2 : 1;
  }
  // Quotes just before the closing three belong to the string.
  return std::min(quote.size() == 3 ? text.find_first_not_of(text[0], end) : end + 1, text.size());
}

// The parser recurses for each bracket and for each part of a dotted key.
void refuse_beyond_limits(std::string_view text, const std::filesystem::path& file) {
  int brackets = 0;
  int dots = 0;
  size_t values = 0;
  for (size_t at = 0; at < text.size(); at += token_length(text.substr(at))) {
    const char mark = text[at];
    brackets += (mark == '[' || mark == '{') - (mark == ']' || mark == '}');
    dots = mark == '\n' || mark == ',' || mark == '=' ? 0 : dots + (mark == '.');
    values += mark == '[' || mark == ',' || mark == '=' || mark == '.';
    if (values > kMostValues) {
      throw InputError("{} has too many values: the limit is {}", file.string(), kMostValues);
    }
    if (std::max(brackets, dots) <= kMostNesting) continue;
    throw InputError("{}:{}: nested too deeply: the limit is {} levels", file.string(),
                     std::ranges::count(text.substr(0, at), '\n') + 1, kMostNesting);
  }
}

std::string shown(std::string_view text) {
  return config::quoted(text.substr(0, kShownBytes)) + (text.size() > kShownBytes ? "..." : "");
}

std::string printed(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "a list";
  if (node.is_string()) return shown(node.as_string()->get());
  std::ostringstream out;
  out << toml::toml_formatter(node);
  return out.str();
}

}  // namespace

struct Value::Place {
  std::shared_ptr<const Document> document;
  const toml::node& node;
  std::string name;  // Dotted; empty for the whole file.

  Value child(const toml::node& inner, std::string inner_name) const {
    return Value(std::make_shared<Place>(Place{document, inner, std::move(inner_name)}));
  }
  std::string name_of(std::string_view key) const {
    return name.empty() ? std::string(key) : fmt::format("{}.{}", name, key);
  }
  [[noreturn]] void fail_at(uint32_t line, std::string_view problem) const {
    throw InputError("{}:{}: {}", document->file.string(), std::max(line, 1U), problem);
  }
};

uint32_t Value::line() const { return place_->node.source().begin.line; }
uint32_t Value::last_line() const { return place_->node.source().end.line; }
bool Value::is_list() const { return place_->node.is_array(); }
bool Value::is_text() const { return place_->node.is_string(); }

void Value::fail(std::string_view problem) const {
  place_->fail_at(line(), fmt::format("{} {}", place_->name, problem));
}

void Value::fail_type(std::string_view expected) const {
  fail(fmt::format("must be {}, not {}", expected, printed(place_->node)));
}

bool Value::boolean() const {
  if (!place_->node.is_boolean()) fail_type("true or false");
  return place_->node.as_boolean()->get();
}

int64_t Value::integer(int64_t least, int64_t most) const {
  if (!place_->node.is_integer()) fail_type("a whole number");
  const int64_t value = place_->node.as_integer()->get();
  if (value < least || value > most) fail_type(fmt::format("from {} to {}", least, most));
  return value;
}

double Value::number(double least, double most) const {
  const std::optional<double> value = place_->node.value<double>();
  if (!place_->node.is_number() || !value || !std::isfinite(*value)) fail_type("a number");
  if (*value < least || *value > most) {
    fail_type(most == std::numeric_limits<double>::max()
                  ? fmt::format("at least {}", least)
                  : fmt::format("from {} to {}", least, most));
  }
  return *value;
}

std::string Value::text() const {
  if (!is_text()) fail_type("text in quotes");
  return place_->node.as_string()->get();
}

std::filesystem::path Value::path() const {
  const std::string name = text();
  if (name.empty() || name.find('\0') != std::string::npos) fail_type("a file name");
  return std::filesystem::absolute(place_->document->file).parent_path() / name;
}

std::string Value::one_of(const Keys& choices) const {
  std::string value = text();
  if (std::ranges::find(choices, value) == choices.end()) {
    fail(fmt::format("cannot be {}; {}", shown(value), advice(value, choices)));
  }
  return value;
}

std::vector<Value> Value::list() const {
  if (!is_list()) return {*this};
  std::vector<Value> elements;
  for (const toml::node& element : *place_->node.as_array()) {
    elements.push_back(place_->child(element, place_->name));
  }
  return elements;
}

Table Value::table() const {
  if (!place_->node.is_table()) fail_type("a table");
  return Table(*this);
}

Table Value::table(const Keys& allowed) const {
  Table opened = table();
  opened.allow_only(allowed);
  return opened;
}

Table Table::read(const std::filesystem::path& file, const Keys& allowed) {
  return parse(read_text(file), file, allowed);
}

Table Table::parse(std::string_view text, const std::filesystem::path& file, const Keys& allowed) {
  return parse(text, file).self_.table(allowed);
}

Table Table::parse(std::string_view text, const std::filesystem::path& file) {
  refuse_beyond_limits(text, file);
  try {
    const auto document = std::make_shared<const Document>(Document{file, toml::parse(text)});
    return Table(Value(std::make_shared<Value::Place>(Value::Place{document, document->root, ""})));
  } catch (const toml::parse_error& error) {
    throw InputError("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
}

void Table::allow_only(const Keys& allowed) const {
  const Value::Place& place = *self_.place_;
  for (const auto& [key, node] : *place.node.as_table()) {
    if (std::ranges::find(allowed, key.str()) != allowed.end()) continue;
    place.fail_at(key.source().begin.line,
                  fmt::format("unknown key {}; {}", shown(place.name_of(key.str())),
                              advice(key.str(), allowed)));
  }
}

std::optional<Value> Table::find(std::string_view key) const {
  const Value::Place& place = *self_.place_;
  const toml::node* node = place.node.as_table()->get(key);
  if (node == nullptr) return std::nullopt;
  return place.child(*node, place.name_of(key));
}

Value Table::at(std::string_view key) const {
  std::optional<Value> value = find(key);
  if (!value) fail(fmt::format("{} is missing", self_.place_->name_of(key)));
  return *std::move(value);
}

std::vector<Value> Table::values() const {
  std::vector<Value> values;
  for (const auto& [key, node] : *self_.place_->node.as_table()) values.push_back(at(key.str()));
  return values;
}

std::vector<Value> Table::list(std::string_view key) const {
  const std::optional<Value> value = find(key);
  return value ? value->list() : std::vector<Value>{};
}

std::optional<Table> Table::table(std::string_view key, const Keys& allowed) const {
  const std::optional<Value> value = find(key);
  if (!value) return std::nullopt;
  return value->table(allowed);
}

std::vector<Table> Table::tables(std::string_view key, const Keys& allowed) const {
  std::vector<Table> tables;
  for (const Value& value : list(key)) tables.push_back(value.table(allowed));
  return tables;
}

void Table::fail(std::string_view problem) const { self_.place_->fail_at(self_.line(), problem); }

std::string quoted(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(std::string(text)),
                              toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace tessera::config

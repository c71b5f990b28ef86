// Strict reading of TOML settings.
//
// A table is opened with the keys that it may have, so a mistyped key is reported first, with the
// key that was probably meant. Every failure throws an InputError that begins "FILE:LINE: ".
// A byte-order mark and CRLF line ends are accepted. A file may have 16 MiB and 16 levels.
#pragma once

#include <concepts>
#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"

namespace tessera::config {

using Keys = std::vector<std::string_view>;
class Table;

// One value of a file. It keeps the parsed file alive.
class Value {
 public:
  // T is bool, an integer type, double (which takes integers too), std::string, or
  // std::filesystem::path (absolute; a relative one starts at the file's folder).
  template <class T>
  T as() const {
    if constexpr (std::same_as<T, bool>) {
      return boolean();
    } else if constexpr (std::is_arithmetic_v<T>) {
      return between<T>(std::numeric_limits<T>::lowest(), std::numeric_limits<T>::max());
    } else if constexpr (std::same_as<T, std::filesystem::path>) {
      return path();
    } else {
      return text();
    }
  }
  // Both ends are allowed.
  template <class T>
  T between(T least, T most) const {
    if constexpr (std::floating_point<T>) {
      return static_cast<T>(number(least, most));
    } else {
      constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();
      const int64_t top = std::cmp_less(most, kLargest) ? static_cast<int64_t>(most) : kLargest;
      return static_cast<T>(integer(static_cast<int64_t>(least), top));
    }
  }
  std::string one_of(const Keys& choices) const;
  // Applies `parse`, which returns an optional, to the text. `expected` completes "must be ...".
  template <class Parse>
  auto parsed(Parse parse, std::string_view expected) const {
    auto result = parse(text());
    if (!result) fail(fmt::format("must be {}, not \"{}\"", expected, text()));
    return *std::move(result);
  }

  bool is_list() const;
  bool is_text() const;
  // The elements of an array. Any other value counts as an array of one.
  std::vector<Value> list() const;
  Table table(const Keys& allowed) const;
  Table table() const;  // Checks no key.

  // `problem` follows the value's name: "must be above 0".
  [[noreturn]] void fail(std::string_view problem) const;
  // From 1. A table's are those of its heading.
  uint32_t line() const;
  uint32_t last_line() const;

 private:
  friend class Table;
  struct Place;
  explicit Value(std::shared_ptr<const Place> place) : place_(std::move(place)) {}

  bool boolean() const;
  int64_t integer(int64_t least, int64_t most) const;
  double number(double least, double most) const;
  std::string text() const;
  std::filesystem::path path() const;
  [[noreturn]] void fail_type(std::string_view expected) const;

  std::shared_ptr<const Place> place_;
};

class Table {
 public:
  static Table read(const std::filesystem::path& file, const Keys& allowed);
  // `file` is for messages and relative paths.
  static Table parse(std::string_view text, const std::filesystem::path& file, const Keys& allowed);
  // Checks no key: for a file whose version decides what is allowed. Call allow_only() afterwards.
  static Table parse(std::string_view text, const std::filesystem::path& file);

  void allow_only(const Keys& allowed) const;

  std::optional<Value> find(std::string_view key) const;
  // Throws if the key is missing.
  Value at(std::string_view key) const;

  template <class T>
  T get(std::string_view key) const {
    return at(key).as<T>();
  }
  template <class T>
  T get(std::string_view key, T fallback) const {
    const std::optional<Value> value = find(key);
    return value ? value->as<T>() : std::move(fallback);
  }
  template <class T>
  T get(std::string_view key, T fallback, T least, T most) const {
    const std::optional<Value> value = find(key);
    return value ? value->between(least, most) : fallback;
  }
  std::vector<Value> values() const;
  // These three give nothing if the key is missing.
  std::vector<Value> list(std::string_view key) const;
  std::optional<Table> table(std::string_view key, const Keys& allowed) const;
  std::vector<Table> tables(std::string_view key, const Keys& allowed) const;

  // `problem` is a whole sentence.
  [[noreturn]] void fail(std::string_view problem) const;

 private:
  friend class Value;
  explicit Table(Value self) : self_(std::move(self)) {}

  Value self_;
};

// The text as a TOML string, quotes included.
std::string quoted(std::string_view text);

}  // namespace tessera::config

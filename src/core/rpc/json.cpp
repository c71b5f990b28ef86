#include "rpc/json.h"

namespace tessera::rpc {
namespace {

// The quote that ends the string which begins at `at`. One behind an odd number of backslashes is
// part of the string.
size_t end_of_string(std::string_view text, size_t at) {
  do {
    at = text.find('"', at + 1);
  } while (at != std::string_view::npos && (at - text.find_last_not_of('\\', at - 1)) % 2 == 0);
  return at;
}

// Looks at no more than brackets, separators and the ends of strings, so it costs a block in
// hexadecimal one memchr. Up to the first fault of syntax, it sees what the parser sees.
bool is_within_limits(std::string_view text, size_t most_values) {
  int depth = 0;
  size_t values = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"') at = end_of_string(text, at);
    if (at == std::string_view::npos) return false;
    if (c == ']' || c == '}') --depth;
    if ((c == '[' || c == '{') && ++depth > kMostJsonDepth) return false;
    if ((c == '[' || c == '{' || c == ',' || c == ':') && ++values > most_values) return false;
  }
  return true;
}

}  // namespace

// The library's own way to set limits, a callback, takes quadratic time over an array of objects.
std::optional<nlohmann::json> parse_json(std::string_view text, size_t most_values) {
  if (!is_within_limits(text, most_values)) return std::nullopt;
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (json.is_discarded()) return std::nullopt;
  return json;
}

std::vector<std::string_view> parts_of(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r\n";
  std::vector<std::string_view> parts;
  int depth = 0;
  size_t start = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"') at = std::min(end_of_string(text, at), text.size());
    if ((c == '[' || c == '{') && ++depth == 1) start = at + 1;
    const bool is_last = (c == ']' || c == '}') && --depth == 0;
    if (is_last || (depth == 1 && (c == ',' || c == ':'))) {
      start = text.find_first_not_of(kSpace, start);
      if (start < at) {
        parts.push_back(text.substr(start, text.find_last_not_of(kSpace, at - 1) + 1 - start));
      }
      start = at + 1;
    }
    if (is_last) break;
  }
  return parts;
}

std::string_view unquoted(std::string_view text) {
  return text.size() >= 2 && text.front() == '"' ? text.substr(1, text.size() - 2) : "";
}

std::string_view value_of(const std::vector<std::string_view>& members, std::string_view key) {
  for (size_t i = 0; i + 1 < members.size(); i += 2) {
    if (unquoted(members[i]) == key) return members[i + 1];
  }
  return "";
}

}  // namespace tessera::rpc

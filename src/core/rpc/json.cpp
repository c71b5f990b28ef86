#include "rpc/json.h"

namespace tessera::rpc {
namespace {

// Looks at no more than brackets, separators and the ends of strings, so it costs a block in
// hexadecimal one memchr. Up to the first fault of syntax, it sees what the parser sees.
bool is_within_limits(std::string_view text) {
  int depth = 0;
  size_t values = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"') {
      // A quote behind an odd number of backslashes is part of the string.
      do {
        at = text.find('"', at + 1);
        if (at == std::string_view::npos) return false;
      } while ((at - text.find_last_not_of('\\', at - 1)) % 2 == 0);
    }
    if (c == ']' || c == '}') --depth;
    if ((c == '[' || c == '{') && ++depth > kMostJsonDepth) return false;
    if ((c == '[' || c == '{' || c == ',' || c == ':') && ++values > kMostJsonValues) return false;
  }
  return true;
}

}  // namespace

// The library's own way to set limits, a callback, takes quadratic time over an array of objects.
std::optional<nlohmann::json> parse_json(std::string_view text) {
  if (!is_within_limits(text)) return std::nullopt;
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (json.is_discarded()) return std::nullopt;
  return json;
}

}  // namespace tessera::rpc

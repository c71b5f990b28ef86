// JSON from a caller or a node, parsed in bounded memory.
#pragma once

#include <nlohmann/json.hpp>

namespace tessera::rpc {

// Far deeper than any call or answer, and harmless to code that recurses.
inline constexpr int kMostJsonDepth = 64;
// Keys count too. Each takes under 100 bytes, so all take 10 MB beside their text.
inline constexpr size_t kMostJsonValues = 100'000;

// Nothing if the text is not JSON, or as soon as it passes either limit.
std::optional<nlohmann::json> parse_json(std::string_view text,
                                         size_t most_values = kMostJsonValues);

// The elements of an array, or an object's keys and values in turn, each as it is written. Parsing
// and writing anew would round numbers and sort keys. `text` must be JSON.
std::vector<std::string_view> parts_of(std::string_view text);
// A string without its quotes, and with its escapes. Empty if it is none.
std::string_view unquoted(std::string_view text);
// `members` are an object's parts. Empty if it has no such key.
std::string_view value_of(const std::vector<std::string_view>& members, std::string_view key);

}  // namespace tessera::rpc

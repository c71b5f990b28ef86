#include "directory/as_map.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/error.h"
#include "unpack/unpack.h"

namespace tessera::directory {
namespace {

struct Prefix {
  wire::Network begin = 0;
  wire::Network end = 0;
  AsMap::Origin origin;
};

// Removes the first word from `rest`.
std::string_view take_word(std::string_view& rest, std::string_view separators) {
  rest.remove_prefix(std::min(rest.find_first_not_of(separators), rest.size()));
  const std::string_view word = rest.substr(0, rest.find_first_of(separators));
  rest.remove_prefix(word.size());
  return word;
}

std::optional<uint32_t> parse_number(std::string_view text) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

// Adds one for each origin, the first last. False if the line is malformed.
bool parse_line(std::string_view line, std::vector<Prefix>& prefixes) {
  constexpr std::string_view kBlanks = " \t\r";
  const std::optional<wire::Endpoint> address = wire::parse_endpoint(take_word(line, kBlanks));
  const std::optional<uint32_t> length = parse_number(take_word(line, kBlanks));
  std::string_view origins = take_word(line, kBlanks);
  std::vector<std::optional<uint32_t>> ases{parse_number(take_word(origins, "_,"))};
  while (!origins.empty()) ases.push_back(parse_number(take_word(origins, "_,")));
  if (!address || !length || !ases.front() || !take_word(line, kBlanks).empty()) return false;
  const bool ipv4 = is_ipv4(*address);
  if (*length > (ipv4 ? 32U : 128U)) return false;
  if (*length > (ipv4 ? 24U : 48U)) return true;
  const wire::Network size = wire::Network{1} << (wire::kNetworkBits - *length);
  const wire::Network begin = network_of(*address) & ~(size - 1);
  for (const std::optional<uint32_t>& as : ases | std::views::reverse) {
    if (as) prefixes.push_back({begin, begin + size, {*as, static_cast<uint8_t>(*length)}});
  }
  return true;
}

void read_prefixes(const std::filesystem::path& file, std::vector<Prefix>& prefixes) {
  const std::string content = read_unpacked(file, kMostMapBytes);
  const size_t before = prefixes.size();
  std::string_view text = content;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (line.find_first_not_of(" \t\r") == line.npos || line.starts_with('#')) continue;
    if (!parse_line(line, prefixes)) {
      throw InputError("{}: line {}: expected an address, a length and an AS, found {:?}",
                       file.string(), number, line.substr(0, 60));
    }
  }
  if (prefixes.size() == before) throw InputError("{} holds no prefixes", file.string());
}

}  // namespace

AsMap AsMap::read(std::span<const std::filesystem::path> files) {
  std::vector<Prefix> prefixes;
  for (const std::filesystem::path& file : files) read_prefixes(file, prefixes);
  std::ranges::stable_sort(prefixes, {}, [](const Prefix& prefix) {
    return std::pair(prefix.begin, ~prefix.end);  // one that covers others comes before them
  });

  AsMap map;
  std::vector<Prefix> open;
  const auto close_before = [&](wire::Network network) {
    while (!open.empty() && open.back().end <= network) {
      const wire::Network end = open.back().end;
      open.pop_back();
      map.runs_.emplace_back(end, open.empty() ? Origin{} : open.back().origin);
    }
  };
  for (const Prefix& prefix : prefixes) {
    close_before(prefix.begin);
    if (!open.empty() && open.back().begin == prefix.begin && open.back().end == prefix.end) {
      for (const Origin& origin : {open.back().origin, prefix.origin})
        map.shared_.emplace_back(prefix.begin, origin.length, origin.as);
    } else {
      ++map.prefixes_;
    }
    if (!map.runs_.empty() && map.runs_.back().first == prefix.begin) map.runs_.pop_back();
    map.runs_.emplace_back(prefix.begin, prefix.origin);
    open.push_back(prefix);
  }
  close_before(UINT64_MAX);
  map.runs_.shrink_to_fit();
  std::ranges::sort(map.shared_);
  return map;
}

std::optional<AsMap::Origin> AsMap::origin_of(wire::Network network) const {
  const auto after =
      std::ranges::upper_bound(runs_, network, {}, &std::pair<wire::Network, Origin>::first);
  if (after == runs_.begin() || std::prev(after)->second.as == 0) return std::nullopt;
  return std::prev(after)->second;
}

std::set<uint32_t> AsMap::shared_origins_of(wire::Network first, uint8_t length) const {
  const auto prefix_of = [](const auto& each) {
    return std::pair(std::get<0>(each), std::get<1>(each));
  };
  std::set<uint32_t> origins;
  for (const auto& each :
       std::ranges::equal_range(shared_, std::pair(first, length), {}, prefix_of))
    origins.insert(std::get<2>(each));
  return origins;
}

std::optional<uint32_t> AsMap::find(wire::Network network) const {
  const std::optional<Origin> origin = origin_of(network);
  return origin ? std::optional(origin->as) : std::nullopt;
}

}  // namespace tessera::directory

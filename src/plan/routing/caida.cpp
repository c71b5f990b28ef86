#include "routing/caida.h"

#include "base/error.h"
#include "unpack/unpack.h"

namespace tessera::routing {
namespace {

// Packed or not. Twenty times the whole Internet's graph of 2025.
constexpr size_t kMostBytes = size_t{256} << 20;

// Removes the first field from `rest` and returns it without blanks around it.
std::string_view take_field(std::string_view& rest, char separator) {
  std::string_view field = rest.substr(0, rest.find(separator));
  rest.remove_prefix(std::min(rest.size(), field.size() + 1));
  constexpr std::string_view kBlanks = " \t\r";
  field.remove_prefix(std::min(field.size(), field.find_first_not_of(kBlanks)));
  return field.substr(0, field.find_last_not_of(kBlanks) + 1);
}

std::optional<Link> parse_link(std::string_view line) {
  const auto first = parse_asn(take_field(line, '|'));
  const auto second = parse_asn(take_field(line, '|'));
  const std::string_view relation = take_field(line, '|');
  take_field(line, '|');  // Serial-2 says here where the link was seen.
  if (!first || !second || (relation != "-1" && relation != "0") || !line.empty()) {
    return std::nullopt;
  }
  return Link{*first, *second, relation == "0" ? Relation::kPeer : Relation::kProviderOf};
}

std::vector<Link> parse_links(std::string_view text) {
  std::vector<Link> links;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = take_field(text, '\n');
    if (line.empty() || line.starts_with('#')) continue;
    const auto link = parse_link(line);
    if (!link) {
      throw InputError("line {}: expected PROVIDER|CUSTOMER|-1 or PEER|PEER|0, found {:?}", number,
                       line.substr(0, 60));
    }
    links.push_back(*link);
  }
  if (links.empty()) throw InputError("it holds no links");
  return links;
}

}  // namespace

AsGraph read_caida(const std::filesystem::path& path) {
  const std::string text = read_unpacked(path, kMostBytes);
  try {
    return AsGraph(parse_links(text));
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

std::string to_caida(const AsGraph& graph) {
  std::string text;
  for (const Link& link : graph.links()) {
    fmt::format_to(std::back_inserter(text), "{}|{}|{}\n", link.first, link.second,
                   link.relation == Relation::kPeer ? 0 : -1);
  }
  return text;
}

}  // namespace tessera::routing

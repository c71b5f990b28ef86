#include "routing/caida.h"

#include <boost/iostreams/device/array.hpp>
#include <boost/iostreams/device/back_inserter.hpp>
#include <boost/iostreams/filter/bzip2.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_streambuf.hpp>

#include "base/error.h"
#include "base/files.h"

namespace tessera::routing {
namespace {

namespace io = boost::iostreams;

// Packed or not. Twenty times the whole Internet's graph of 2025.
constexpr size_t kMostBytes = size_t{256} << 20;

template <class Decompressor>
std::string decompress(const std::string& archive) {
  std::string text;
  try {
    io::filtering_istreambuf input;
    input.push(Decompressor());
    input.push(io::array_source(archive.data(), archive.size()));
    std::array<char, 65536> piece{};
    while (const std::streamsize size = input.sgetn(piece.data(), piece.size())) {
      text.append(piece.data(), static_cast<size_t>(size));
      if (text.size() > kMostBytes) {
        throw InputError("it is too large unpacked: the limit is {} MiB", kMostBytes >> 20);
      }
    }
  } catch (const std::ios_base::failure&) {
    throw InputError("the archive is cut off or damaged; download it again");
  }
  return text;
}

std::string unpack(std::string content) {
  if (content.starts_with("BZh")) return decompress<io::bzip2_decompressor>(content);
  if (content.starts_with("\x1F\x8B")) return decompress<io::gzip_decompressor>(content);
  return content;
}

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
  std::string content = read_text(path, kMostBytes);
  try {
    return AsGraph(parse_links(unpack(std::move(content))));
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

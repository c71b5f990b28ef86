#include "runner/neighbour_file.h"

#include <fmt/format.h>

#include <sstream>

#include "base/files.h"
#include "wire/networks.h"

namespace tessera::runner {

std::vector<client::Memory::Neighbour> read_neighbours(const std::filesystem::path& file) {
  constexpr size_t kMostBytes = 64 << 10;
  std::vector<client::Memory::Neighbour> neighbours;
  std::istringstream lines(exists(file) ? read_text(file, kMostBytes) : "");
  for (std::string line; std::getline(lines, line);) {
    std::string address;
    std::string kind;
    size_t relay = 0;
    if (!(std::istringstream(line) >> address >> kind >> relay) || relay >= wire::kMaxRelays)
      continue;
    const std::optional<wire::Endpoint> port = wire::parse_endpoint(address);
    if (!port || scope_of(*port) == wire::Scope::none) continue;
    neighbours.push_back({*port, kind == "near", static_cast<wire::RelayId>(relay)});
  }
  return neighbours;
}

void write_neighbours(const std::filesystem::path& file,
                      std::span<const client::Memory::Neighbour> neighbours) {
  std::string text;
  for (const auto& [address, near, relay] : neighbours) {
    text += fmt::format("{} {} {}\n", wire::to_string(address), near ? "near" : "far", relay);
  }
  write_file(file, bytes_of_text(text), 0600);
}

}  // namespace tessera::runner

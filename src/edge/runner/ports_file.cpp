#include "runner/ports_file.h"

#include <fstream>

namespace tessera::runner {

std::vector<wire::Endpoint> read_ports(const std::filesystem::path& directory) {
  std::vector<wire::Endpoint> ports;
  std::ifstream words(directory / "ports");
  for (std::string word; words >> word;) {
    if (const auto port = wire::parse_endpoint(word)) ports.push_back(*port);
  }
  return ports;
}

void write_ports(const std::filesystem::path& directory, const std::vector<wire::Endpoint>& ports) {
  std::ofstream file(directory / "ports");
  for (const wire::Endpoint& port : ports) file << to_string(port) << '\n';
}

}  // namespace tessera::runner

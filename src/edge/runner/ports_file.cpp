#include "runner/ports_file.h"

#include <fstream>

#include "base/files.h"

namespace tessera::runner {

std::vector<wire::Endpoint> read_ports(const std::filesystem::path& directory) {
  std::vector<wire::Endpoint> ports;
  std::ifstream words(directory / "ports");
  for (std::string word; words >> word;) {
    if (const auto port = wire::parse_endpoint(word)) ports.push_back(*port);
  }
  return ports;
}

bool write_ports(const std::filesystem::path& directory, const std::vector<wire::Endpoint>& ports) {
  std::string text;
  for (const wire::Endpoint& port : ports) text += to_string(port) + '\n';
  try {
    write_file(directory / "ports", bytes_of_text(text));
    return true;
  } catch (const std::runtime_error&) {
    return false;  // The rest of the state tells of a failing disk.
  }
}

}  // namespace tessera::runner

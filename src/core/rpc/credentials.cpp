#include "rpc/credentials.h"

#include <sodium.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/error.h"
#include "base/files.h"

namespace tessera::rpc {

std::string read_authorization(const std::filesystem::path& file) {
  constexpr size_t kMostBytes = 4096;
  const std::string line = boost::trim_copy_if(read_text(file, kMostBytes),
                                               [](char c) { return c == '\r' || c == '\n'; });
  if (line.find(':') == std::string::npos || line.find('\n') != std::string::npos) {
    throw InputError("{} must hold one line, USER:PASSWORD", file.string());
  }
  std::vector<char> encoded(sodium_base64_encoded_len(line.size(), sodium_base64_VARIANT_ORIGINAL));
  sodium_bin2base64(encoded.data(), encoded.size(), bytes_of_text(line).data(), line.size(),
                    sodium_base64_VARIANT_ORIGINAL);
  return fmt::format("Basic {}", encoded.data());
}

std::optional<std::string> read_cookie(const std::filesystem::path& file) try {
  return read_authorization(file);
} catch (const std::system_error& error) {
  if (error.code() == std::errc::no_such_file_or_directory) return std::nullopt;
  throw InputError(
      "{}. Have the node make its cookie file readable by a group, add this program's user to that "
      "group, and let the group enter the folders above it",
      error.what());
}

}  // namespace tessera::rpc

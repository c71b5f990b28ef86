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

}  // namespace tessera::rpc

// HTTP Basic credentials, as full nodes and pool software use them.
#pragma once

#include <filesystem>

namespace tessera::rpc {

// The value of an Authorization header, from a file with one line, USER:PASSWORD. A node's cookie
// file is one. Throws if the file cannot be read or holds something else.
std::string read_authorization(const std::filesystem::path& file);

}  // namespace tessera::rpc

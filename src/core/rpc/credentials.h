// HTTP Basic credentials, as full nodes and pool software use them.
#pragma once

#include <filesystem>
#include <optional>

namespace tessera::rpc {

// The value of an Authorization header, from a file with one line, USER:PASSWORD. A node's cookie
// file is one. Throws if the file cannot be read or holds something else.
std::string read_authorization(const std::filesystem::path& file);

// The same for a program's start, when the node may not have written its cookie file yet: nothing
// if the file is missing. If it cannot be read, the error says how to share it.
std::optional<std::string> read_cookie(const std::filesystem::path& file);

}  // namespace tessera::rpc

// Data sets as their publishers ship them: plain, or compressed with gzip or bzip2.
#pragma once

#include <filesystem>
#include <string>

namespace tessera {

// The file's text. Throws InputError, naming the file, if the archive is damaged or holds more than
// `most_bytes`.
std::string read_unpacked(const std::filesystem::path& path, size_t most_bytes);

}  // namespace tessera

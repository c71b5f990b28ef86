// Writes a file that the user has named, and leaves it what it was.
#pragma once

#include "base/files.h"

namespace tessera {

// A pipe, a device or a descriptor such as /dev/stdout is written to, and a symbolic link is
// followed. A plain file is replaced as by write_file(), with its mode, group and ACL, and as root
// its owner too. If one of those cannot be kept, and somebody could then not read it, it throws and
// the file stays as it was.
void save_file(const std::filesystem::path& path, ByteView content);

}  // namespace tessera

// What the files of a state directory have in common: a format tag in front, and checksums.
#pragma once

#include <filesystem>

#include "base/durable.h"
#include "base/error.h"
#include "ledger/hash.h"

namespace tessera::runner {

struct FormatTag {
  std::array<char, 12> name{'t', 'e', 's', 's', 'e', 'r', 'a', '-', 'c', 'l', 'i', '\n'};
  uint32_t version = 1;
};

inline InputError damaged(const std::filesystem::path& path) {
  return InputError("{} is damaged; restore it, or name an empty state directory to start afresh",
                    path.string());
}

// Returns the version.
inline uint32_t read_format_tag(Reader& in, const std::filesystem::path& path,
                                uint32_t newest = 1) {
  const FormatTag expected;
  const auto found = in.get<FormatTag>();
  if (!in.ok() || found.name != expected.name) throw damaged(path);
  if (found.version == 0 || found.version > newest) {
    throw InputError("{} has format version {}, and this program reads only up to version {}",
                     path.string(), found.version, newest);
  }
  return found.version;
}

using Checksum = uint64_t;
inline Checksum checksum(ByteView bytes) {
  return Reader(ledger::sha256(bytes).bytes).get<Checksum>();
}

// Whether `bytes` end in the checksum of all before it.
inline bool intact(ByteView bytes) {
  return bytes.size() >= sizeof(Checksum) &&
         Reader(bytes.last(sizeof(Checksum))).get<Checksum>() ==
             checksum(bytes.first(bytes.size() - sizeof(Checksum)));
}

}  // namespace tessera::runner

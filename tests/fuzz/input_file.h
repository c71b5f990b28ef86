// A fuzzer's input as a file, for readers that take a path.
#pragma once

#include <fstream>

#include "support/scratch.h"

namespace tessera {

// The same path each time. It is not flushed, which would take longer than reading it.
inline std::filesystem::path input_file(ByteView content) {
  static const Scratch kFolder;
  const std::filesystem::path path = kFolder / "input";
  std::filesystem::remove(path);
  std::ofstream(path, std::ios::binary) << std::string(content.begin(), content.end());
  return path;
}

}  // namespace tessera

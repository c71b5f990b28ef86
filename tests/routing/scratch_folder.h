// A folder that lasts as long as a test.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.h"
#include "base/files.h"

namespace tessera {

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "tessera-test-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw_errno("cannot make " + name);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path write(const std::string& name, std::string_view text) const {
    write_file(path_ / name, bytes_of_text(text));
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace tessera

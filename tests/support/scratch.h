// A folder for one test's files, and a matcher for refusals.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>

#include "base/error.h"
#include "base/files.h"

namespace tessera {

class Scratch {
 public:
  Scratch() {
    std::string name = std::filesystem::temp_directory_path() / "tessera-test-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw_errno("cannot make a temporary folder");
    path_ = name;
  }
  Scratch(const Scratch&) = delete;
  ~Scratch() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  std::filesystem::path operator/(std::string_view name) const { return path_ / name; }
  std::filesystem::path write(std::string_view name, std::string_view text,
                              mode_t mode = 0644) const {
    write_file(path_ / name, bytes_of_text(text), mode);
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

// Matches a function that throws an InputError with this in its message.
inline auto Refuses(const std::string& message) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(message));
}

}  // namespace tessera

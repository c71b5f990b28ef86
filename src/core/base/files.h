// Whole files and file descriptors. Every failure throws and names the file.
#pragma once

#include <filesystem>
#include <utility>

#include "base/bytes.h"

namespace tessera {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int get() const { return fd_; }

 private:
  int fd_ = -1;
};

Bytes read_file(const std::filesystem::path& path);
// The file's text without a UTF-8 byte-order mark.
std::string read_text(const std::filesystem::path& path);

// Replaces the file in one step: a reader, or a restart after a power cut, finds the old content
// or the new.
void write_file(const std::filesystem::path& path, ByteView content, mode_t mode = 0644);

}  // namespace tessera

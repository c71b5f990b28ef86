// Whole files and file descriptors. A failure that is thrown names the file.
#pragma once

#include <filesystem>
#include <optional>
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

// The limit for what people write by hand: settings, rosters, scenarios.
inline constexpr size_t kMostFileBytes = size_t{16} << 20;

// Throws InputError for more than `most_bytes`, and for a device. A pipe is read, but refused if it
// has no writer within 1 s, or then gives nothing for 10 s.
Bytes read_file(const std::filesystem::path& path, size_t most_bytes = kMostFileBytes);
// Nothing where read_file() would throw, as for a file that is missing.
std::optional<Bytes> try_read_file(const std::filesystem::path& path);
// The file's text without a UTF-8 byte-order mark.
std::string read_text(const std::filesystem::path& path, size_t most_bytes = kMostFileBytes);

// Waits for room, also where the descriptor does not block. Returns how much was written, and if
// that is not all, errno says why.
size_t write_whole(int descriptor, ByteView bytes);

// Replaces the file in one step: a reader, or a restart after a power cut, finds the old content
// or the new.
void write_file(const std::filesystem::path& path, ByteView content, mode_t mode = 0644);

}  // namespace tessera

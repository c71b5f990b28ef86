// Byte strings, and little-endian reading and writing of them.
#pragma once

#include <array>
#include <bit>
#include <cassert>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace tessera {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using ByteSpan = std::span<uint8_t>;

// A type whose memory is its encoding: integers, enums, and arrays or unpadded structs of them.
template <class T>
concept Plain = std::has_unique_object_representations_v<T> && !std::is_same_v<T, bool> &&
                !std::is_pointer_v<T>;

template <Plain T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}
inline ByteView bytes_of_text(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

// Returns the rest of `to`. GCC 12 makes a loop over single bytes of std::ranges::copy from a view.
inline ByteSpan copy_bytes(ByteView from, ByteSpan to) {
  assert(from.size() <= to.size());
  if (!from.empty()) std::memcpy(to.data(), from.data(), from.size());
  return to.subspan(from.size());
}

std::string to_hex(ByteView bytes);
// Accepts either case. Returns nothing for an odd length or a character that is not a digit.
std::optional<Bytes> from_hex(std::string_view text);

// Reads untrusted bytes. Reading past the end yields zeroes and makes ok() false for good, so a
// parser may read a whole record and check once.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  template <Plain T>
  T get() {
    T value{};
    const ByteView bytes = take(sizeof(T));
    if (!bytes.empty()) std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(T));
    return value;
  }
  ByteView take(size_t size) {
    if (size > rest_.size()) {
      fail();
      return {};
    }
    const ByteView taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  // Bitcoin's CompactSize. A longer encoding than needed fails.
  uint64_t compact_size() {
    const auto first = get<uint8_t>();
    return first < 0xfd ? first : long_compact_size(first);
  }

  void fail() {
    ok_ = false;
    rest_ = {};
  }
  ByteView rest() const { return rest_; }
  bool ok() const { return ok_; }
  bool finished() const { return ok_ && rest_.empty(); }

 private:
  uint64_t long_compact_size(uint8_t first);

  ByteView rest_;
  bool ok_ = true;
};

inline void append(Bytes& out, ByteView bytes) {
  out.insert(out.end(), bytes.begin(), bytes.end());
}
template <Plain T>
void append_plain(Bytes& out, const T& value) {
  append(out, bytes_of(value));
}
void append_compact_size(Bytes& out, uint64_t value);

// Writes into a fixed buffer without allocating. Overflowing it is the caller's bug.
class Writer {
 public:
  explicit Writer(ByteSpan buffer) : buffer_(buffer) {}

  void write(ByteView bytes) {
    copy_bytes(bytes, buffer_.subspan(size_));
    size_ += bytes.size();
  }
  template <Plain T>
  void put(const T& value) {
    write(bytes_of(value));
  }
  void pad(size_t count, uint8_t filler = 0) {
    assert(count <= room());
    std::memset(buffer_.data() + size_, filler, count);
    size_ += count;
  }

  size_t room() const { return buffer_.size() - size_; }
  ByteSpan written() const { return buffer_.first(size_); }

 private:
  ByteSpan buffer_;
  size_t size_ = 0;
};

}  // namespace tessera

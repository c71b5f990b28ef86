// Bytes that every host of a run has, so that a trunk need only say where in them a datagram's data
// is. It knows no message's layout: it finds any run of its bytes, at any offset, by their content.
// What comes out of expand() is always exactly what went into shorten().
#pragma once

#include "base/bytes.h"

namespace tessera::trunk {

// Once made, any thread may use it.
class Corpus {
 public:
  // It copies them. What goes beyond this is left out, and so travels whole.
  static constexpr size_t kMostBytes = size_t{1} << 30;
  explicit Corpus(std::span<const ByteView> texts);

  uint64_t digest() const;
  // Appends the short form of at most 65,535 bytes.
  void shorten(ByteView bytes, Bytes& out) const;
  // False unless the short form is of exactly so many bytes as `out` has.
  bool expand(ByteView short_form, ByteSpan out) const;

 private:
  size_t slot_of(const uint8_t* key) const;

  Bytes text_;
  std::vector<uint32_t> anchors_;  // Offsets in text_, by the hash of the bytes there.
};

}  // namespace tessera::trunk

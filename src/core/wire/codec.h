// Turns messages into bytes and back. A message lists its fields once, in `fields`, and that list
// serves both directions. Neither direction allocates.
//
// A field is a Plain value, a bool, another message, a List (a count byte, then the items),
// Padding, or, last of all, a ByteView that takes the rest or an optional that is there if any byte
// is left.
//
// The protocol grows by new types and by such optionals, so that older programs go on reading what
// they need. They drop a message that has either.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <tuple>

#include "base/bytes.h"

namespace tessera::wire {

template <class T, size_t Capacity>
using List = boost::container::static_vector<T, Capacity>;

// A run of kFiller, which may be empty. What follows must not start with that byte.
struct Padding {
  static constexpr uint8_t kFiller = 0xff;
  uint16_t bytes = 0;
};

template <class T>
concept Record = requires(T& record) { T::fields(record); };

// Lists a record's fields in wire order.
#define TESSERA_FIELDS(...)        \
  static auto fields(auto& self) { \
    auto& [__VA_ARGS__] = self;    \
    return std::tie(__VA_ARGS__);  \
  }

template <class Out, class T>
void encode(Out& out, const T& value) {
  if constexpr (Record<T>) {
    std::apply([&](const auto&... field) { (encode(out, field), ...); }, T::fields(value));
  } else if constexpr (std::is_same_v<T, ByteView>) {
    out.write(value);
  } else if constexpr (std::is_same_v<T, bool>) {
    out.put(static_cast<uint8_t>(value));
  } else if constexpr (std::is_same_v<T, Padding>) {
    out.pad(value.bytes, Padding::kFiller);
  } else if constexpr (requires { T::static_capacity; }) {
    out.put(static_cast<uint8_t>(value.size()));
    for (const auto& item : value) encode(out, item);
  } else if constexpr (requires { value.has_value(); }) {
    if (value) encode(out, *value);
  } else {
    out.put(value);
  }
}

// Takes a Writer's place, and keeps only the size.
struct ByteCount {
  size_t bytes = 0;

  void write(ByteView more) { bytes += more.size(); }
  void put(const Plain auto& value) { bytes += sizeof value; }
  void pad(size_t count, uint8_t /*filler*/) { bytes += count; }
};

template <class T>
size_t encoded_size(const T& value) {
  ByteCount count;
  encode(count, value);
  return count.bytes;
}

template <class T>
void decode(Reader& in, T& value) {
  if constexpr (Record<T>) {
    std::apply([&](auto&... field) { (decode(in, field), ...); }, T::fields(value));
  } else if constexpr (std::is_same_v<T, ByteView>) {
    value = in.take(in.rest().size());
  } else if constexpr (std::is_same_v<T, bool>) {
    value = in.get<uint8_t>() != 0;
  } else if constexpr (std::is_same_v<T, Padding>) {
    const ByteView rest = in.rest();
    const auto end = std::ranges::find_if(rest, [](uint8_t b) { return b != Padding::kFiller; });
    value.bytes = static_cast<uint16_t>(in.take(end - rest.begin()).size());
  } else if constexpr (requires { T::static_capacity; }) {
    const auto count = in.get<uint8_t>();
    if (count > T::static_capacity) return in.fail();
    value.resize(count);
    for (auto& item : value) decode(in, item);
  } else if constexpr (requires { value.has_value(); }) {
    value.reset();
    if (!in.rest().empty()) decode(in, value.emplace());
  } else {
    value = in.get<T>();
  }
}

// Nothing unless `bytes` is exactly one T. A ByteView in the result points into `bytes`.
template <class T>
std::optional<T> parse(ByteView bytes) {
  Reader in(bytes);
  std::optional<T> value = T{};
  decode(in, *value);
  if (!in.finished()) value.reset();
  return value;
}

}  // namespace tessera::wire

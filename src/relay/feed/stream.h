// The bytes of a feed as each end's logic sees them. Its host carries them across.
//
// A message is its kind, its size and its fields. They are encoded as in wire/codec.h, but that a
// ByteView has its size before it.
#pragma once

#include <boost/callable_traits/args.hpp>
#include <memory>

#include "feed/messages.h"

namespace tessera::feed {

namespace detail {

// Calls `visit` with each field that is not itself a record.
template <class T, class Visit>
void each_field(T& value, const Visit& visit) {
  using Bare = std::remove_const_t<T>;
  if constexpr (wire::Record<Bare>) {
    std::apply([&](auto&... field) { (each_field(field, visit), ...); }, Bare::fields(value));
  } else {
    visit(value);
  }
}

}  // namespace detail

struct Frame {
  Kind kind;
  ByteView payload;

  // Each handler takes one `const Message&`. False if none takes this, or it is malformed.
  template <class... Handlers>
  bool dispatch(const Handlers&... handlers) const {
    return (offer(handlers) || ...);
  }

 private:
  template <class Handler>
  bool offer(const Handler& handler) const {
    using Message =
        std::remove_cvref_t<std::tuple_element_t<0, boost::callable_traits::args_t<Handler>>>;
    if (kind != Message::kKind) return false;
    Message message{};
    Reader in(payload);
    detail::each_field(message, [&]<class T>(T& field) {
      if constexpr (std::is_same_v<T, ByteView>) {
        field = in.take(in.get<uint32_t>());
      } else {
        wire::decode(in, field);
      }
    });
    if (in.finished()) handler(message);
    return in.finished();
  }
};

// First in, first out. A view of its bytes lasts until more are added.
class Stream {
 public:
  ByteView bytes() const { return {memory_.get() + begin_, end_ - begin_}; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  ByteView take(size_t count);

  // Room for so many more, of which the first `count` are then added.
  ByteSpan room(size_t most);
  void add(size_t count) { end_ += count; }
  void append(ByteView more);

  template <class Message>
  void put(const Message& message) {
    size_t most = kHeadBytes + sizeof message;
    detail::each_field(message, [&]<class T>(const T& field) {
      if constexpr (std::is_same_v<T, ByteView>) most += field.size();
    });
    const ByteSpan place = room(most);
    Writer out(place.subspan(kHeadBytes));
    detail::each_field(message, [&]<class T>(const T& field) {
      if constexpr (std::is_same_v<T, ByteView>) out.put(static_cast<uint32_t>(field.size()));
      wire::encode(out, field);
    });
    Writer head(place);
    head.put(Message::kKind);
    head.put(static_cast<uint32_t>(out.written().size()));
    add(kHeadBytes + out.written().size());
  }
  // Nothing until a whole one is there.
  std::optional<Frame> take_frame();

 private:
  static constexpr size_t kHeadBytes = sizeof(Kind) + sizeof(uint32_t);

  std::unique_ptr<uint8_t[]> memory_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

// One end of one connection.
struct Line {
  Stream in;
  Stream out;
  bool closed = false;       // by the logic or by its host, for good
  bool shares_port = false;  // It leaves this machine by the port of its clients.
};
using LinePtr = std::shared_ptr<Line>;

}  // namespace tessera::feed

#include "bridge/message_stream.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <utility>

namespace tessera::bridge {

namespace asio = boost::asio;

MessageStream::MessageStream(asio::ip::tcp::socket socket, std::optional<Magic> magic,
                             size_t max_message_bytes)
    : socket_(std::move(socket)), magic_(magic), max_message_bytes_(max_message_bytes) {}

// The completion handler that calls the member `next` if all is well.
template <class Next>
auto MessageStream::then(Next next) {
  return [self = shared_from_this(), next](boost::system::error_code error, size_t /*size*/) {
    if (!self->socket_.is_open()) return;
    if (!error) return std::invoke(next, *self);
    self->handlers_.on_failure(error == asio::error::eof ? "it hung up" : error.message());
  };
}

void MessageStream::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  boost::system::error_code ignored;  // A dead socket fails the first read.
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  // TCP alone would try ever more rarely for a quarter of an hour, and notice late that a path is
  // back. A node that leaves a full buffer unread for as long is dropped too.
  constexpr int kUnacknowledgedMs = 30'000;
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedMs,
             sizeof kUnacknowledgedMs);
  read_frame();
}

void MessageStream::close() {
  boost::system::error_code ignored;
  std::ignore = socket_.close(ignored);
}

void MessageStream::read_frame() {
  asio::async_read(socket_, asio::buffer(&frame_, sizeof frame_),
                   then(&MessageStream::read_payload));
}

void MessageStream::read_payload() {
  // BIP 324 opens with random bytes. A node that is hung up on in silence tries again without it.
  const auto is_letter = [](uint8_t c) { return std::isalnum(c) != 0; };
  if (frame_.magic != magic_ && !std::ranges::all_of(frame_.command(), is_letter)) {
    return handlers_.on_failure(
        "it does not speak the unencrypted protocol. Bitcoin Core now connects again, and does");
  }
  if (!magic_) magic_ = frame_.magic;
  if (frame_.magic != *magic_) {
    return handlers_.on_failure(
        fmt::format("it is on another network: its messages start with {}, not {}",
                    to_hex(frame_.magic), to_hex(*magic_)));
  }
  if (frame_.size > max_message_bytes_) {
    return handlers_.on_failure(fmt::format("it sent a message of {} bytes, and the limit is {}",
                                            frame_.size, max_message_bytes_));
  }
  // It grows as the bytes come, so a mere claim of a size costs nothing.
  asio::async_read(socket_, asio::dynamic_buffer(payload_), asio::transfer_exactly(frame_.size),
                   then(&MessageStream::deliver));
}

void MessageStream::deliver() {
  if (!frame_.matches(payload_)) return handlers_.on_failure("a message has a wrong checksum");
  handlers_.on_message(frame_.command(), std::exchange(payload_, {}));
  read_frame();
}

void MessageStream::send(std::string_view command, ByteView payload) {
  if (backlog() > kMaxBacklogMessages * max_message_bytes_)
    throw Hangup("it does not read what it asks for");
  const bool is_prepared =
      prepared_ && command == "block" && payload.data() == prepared_->bytes().data();
  append_plain(waiting_,
               is_prepared ? prepared_frame_ : Frame::of(magic_.value(), command, payload));
  append(waiting_, payload);
  if (writing_.empty()) write();
}

void MessageStream::prepare(const ledger::BlockPtr& block) {
  asio::post(socket_.get_executor(), [self = shared_from_this(), block] {
    self->prepared_ = block;
    self->prepared_frame_ = Frame::of(self->magic_.value(), "block", block->bytes());
  });
}

void MessageStream::write() {
  writing_ = std::exchange(waiting_, {});
  asio::async_write(socket_, asio::buffer(writing_), then(&MessageStream::written));
}

void MessageStream::written() {
  writing_ = Bytes();
  if (!waiting_.empty()) write();
  handlers_.on_sent();
}

}  // namespace tessera::bridge

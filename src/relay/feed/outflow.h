// What a slow path sends down one feed, at the pace of that feed's link.
//
// The front says how much it has received, and the rest is on its way. What is urgent goes at once,
// and in order. What can wait goes in pieces while less than a window is on its way, so nothing
// urgent finds more than that of it ahead.
#pragma once

#include "feed/stream.h"

namespace tessera::feed {

class Outflow {
 public:
  // Between machines. It takes 50 ms at 10 Mbit/s, a third of what makes a feed late.
  static constexpr size_t kWindow = 4 * kPieceBytes;
  // On one machine it takes about a millisecond.
  static constexpr size_t kLocalWindow = size_t{2} << 20;
  // With more than this unsent, the line is closed.
  static constexpr size_t kMostBacklog = size_t{128} << 20;

  Outflow(LinePtr line, size_t window) : line_(std::move(line)), window_(window) {}

  template <class Message>
  void put(const Message& message) {
    const size_t before = line_->out.size();
    line_->out.put(message);
    count(line_->out.size() - before, Message::kKind);
  }
  template <class Message>
  void put_later(const Message& message) {
    later_.put(message);
  }
  bool has_pieces() const { return !later_.empty(); }
  // Returns its size.
  size_t put_piece();
  void on_received(const Received& received);

  size_t window() const { return window_; }
  bool closed() const { return line_->closed; }
  bool has_room() const { return under_way_ < window_; }
  // Answers to clients have their own bound, so that a block on its way refuses none.
  bool takes_answers() const { return answers_ < 4 * window_; }
  // More than the largest block is on its way.
  bool jammed() const;

 private:
  void count(size_t bytes, Kind kind);

  LinePtr line_;
  size_t window_;
  size_t under_way_ = 0;
  size_t answers_ = 0;  // of that, at most
  Stream later_;
};

}  // namespace tessera::feed

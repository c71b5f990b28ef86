// Hands a relay's record to a peer that has been away.
//
// The asker drives: it asks for a window of pieces, and again from the first that it lacks. A piece
// that comes twice shows a queue, as no loss does. It then asks seldom, since whatever fills the
// link matters more. The giver makes one copy, and keeps it for as long as anyone asks.
#pragma once

#include <functional>

#include "overview/messages.h"
#include "overview/record.h"

namespace tessera::overview {

inline constexpr size_t kPieceBytes = 1100;
inline constexpr size_t kWindowBytes = 32 * kPieceBytes;

class RecordGiver {
 public:
  void on_ask(wire::Channel& peer, const AskRecord& ask, const std::function<Bytes()>& copy,
              Instant now);
  void advance(Instant now);

 private:
  Bytes copy_;
  Instant made_;
  Instant asked_;
};

class RecordFetch {
 public:
  explicit RecordFetch(Instant now) : progress_(now) {}

  // `sent` is when the piece left the peer. Returns the record once it is whole.
  std::optional<Record> on_piece(const RecordPiece& piece, Instant sent);
  // `pause` is the least time between two windows.
  Instant advance(wire::Channel& peer, Duration pause, Instant now);
  bool has_failed(Instant now) const;

 private:
  Bytes bytes_;
  uint64_t checksum_ = 0;
  size_t window_end_ = 0;
  bool window_over_ = true;
  Instant asked_ = kLongAgo;
  Duration backoff_{};  // Each window that is in time halves it.
  Instant progress_;
};

}  // namespace tessera::overview

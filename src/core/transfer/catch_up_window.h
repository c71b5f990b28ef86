// How many blocks may be under way at once, so that small ones fill a long round trip too.
//
// A block takes two round trips, one for its description and one for its bytes. The window grows by
// one with each answer, up to a little more than those hold of the link, at the recent size of
// blocks. The link may never have been measured, so it also shrinks when questions go unanswered.
#pragma once

#include "transfer/source.h"

namespace tessera::transfer {

class CatchUpWindow {
 public:
  size_t blocks() const { return blocks_; }

  void on_answer(uint32_t body_bytes, const Source& source, Instant now) {
    source.link->on_overhead(kOverheadBytes, now);
    mean_bytes_ = mean_bytes_ - mean_bytes_ / 8 + (body_bytes + kOverheadBytes) / 8;
    const Duration each = std::max(source.link->time_for(mean_bytes_), Duration{1});
    const auto enough = static_cast<size_t>(source.path.rtt() * 9 / 4 / each);
    blocks_ = std::clamp(std::min(blocks_ + 1, enough), kLeast, kMost);
  }
  void on_lost(size_t questions) { blocks_ -= std::min(blocks_ - kLeast, questions * kCostOfLoss); }

 private:
  static constexpr size_t kLeast = 32;
  // A pass over the downloads then takes about half a millisecond.
  static constexpr size_t kMost = 1024;
  // It stops growing at a loss of 6%, which is more than a poor line has.
  static constexpr size_t kCostOfLoss = 16;
  // A description, a status, and the framing of those and of the body's last datagram.
  static constexpr uint32_t kOverheadBytes = 600;

  size_t blocks_ = kLeast;
  size_t mean_bytes_ = 0;
};

}  // namespace tessera::transfer

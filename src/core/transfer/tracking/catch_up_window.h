// How many blocks may be under way at once, so that small ones fill a long round trip too.
//
// A block takes two round trips, one for its description and one for its bytes. The window grows by
// one with each answer, up to a little more than those hold of the link, at the recent size of
// blocks. The link may never have been measured, so it also shrinks when questions go unanswered.
//
// Blocks that are sent whole have no download to pace them, so the questions are paced instead.
#pragma once

#include "transfer/fetch/source.h"
#include "wire/small_blocks.h"

namespace tessera::transfer {

class CatchUpWindow {
 public:
  // Among relays the pacing alone limits those. Their links are fast, and one that loses 3% each
  // way would keep the window at its least.
  explicit CatchUpWindow(bool among_relays) : among_relays_(among_relays) {}

  size_t blocks() const { return among_relays_ && small() ? std::max(blocks_, kMost) : blocks_; }
  // Recent blocks were small enough to be asked for whole.
  bool small() const { return mean_bytes_ <= wire::kSmallBlockBytes; }
  // If so: when the link is free, and how many make one request's worth.
  Instant free_at() const { return std::max(link_->free_at(), next_batch_); }
  size_t batch() const { return 1 + link_->request_bytes() / mean_bytes_; }
  void on_asked_whole(size_t blocks, Instant now) {
    next_batch_ = now + link_->time_for(link_->request_bytes());  // A few would waste datagrams.
    link_->on_overhead(static_cast<uint32_t>(blocks * mean_bytes_), now);
  }

  void on_described(uint32_t body_bytes, const Source& source, Instant now) {
    source.link->on_overhead(kOverheadBytes, now);
    note(body_bytes, source);
    const Duration each = std::max(link_->time_for(mean_bytes_ + kOverheadBytes), Duration{1});
    const auto enough = static_cast<size_t>(source.path.rtt() * 9 / 4 / each);
    blocks_ = std::max(std::min(blocks_, enough), kLeast);
  }
  // Of an answer: the bytes that it brings, or that its download will.
  void note(size_t bytes, const Source& source) {
    link_ = source.link;
    mean_bytes_ = mean_bytes_ - mean_bytes_ / 8 + bytes / 8;
    blocks_ = std::min(blocks_ + 1, small() ? 4 * kMost : kMost);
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

  bool among_relays_;
  std::shared_ptr<Line> link_;  // of the last answer
  Instant next_batch_ = kLongAgo;
  size_t blocks_ = kLeast;
  size_t mean_bytes_ = size_t{2} * wire::kSmallBlockBytes;
};

}  // namespace tessera::transfer

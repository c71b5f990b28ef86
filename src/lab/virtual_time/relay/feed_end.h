// One end of a feed between two processes of a virtual machine. It stands for daemon/feed_link.h.
#pragma once

#include "feed/stream.h"
#include "virtual_time/relay/threads.h"

namespace tessera::virtual_time {

class FeedEnd {
 public:
  static std::pair<std::unique_ptr<FeedEnd>, std::unique_ptr<FeedEnd>> pair(Part& machine) {
    std::pair ends(std::make_unique<FeedEnd>(machine), std::make_unique<FeedEnd>(machine));
    ends.first->other_ = ends.second.get();
    ends.second->other_ = ends.first.get();
    return ends;
  }
  explicit FeedEnd(Part& machine) : machine_(machine) {}
  FeedEnd(const FeedEnd&) = delete;
  ~FeedEnd() {
    line->closed = true;
    if (other_ == nullptr) return;
    other_->other_ = nullptr;
    other_->line->closed = true;
    if (other_->reader != nullptr) other_->reader->wake(machine_.now());
  }

  // What the logic has put out leaves as far into the turn as its charges have got.
  void write() {
    const ByteView bytes = line->out.take(line->out.size());
    if (bytes.empty() || other_ == nullptr) return;
    machine_.charge(model::cost::kRelayRead + model::cost::kRelaySendByte.of(bytes.size()));
    other_->coming_.emplace_back(machine_.now(), Bytes(bytes.begin(), bytes.end()));
    if (other_->reader != nullptr) other_->reader->wake(machine_.now());
  }

  Instant next_arrival() const { return coming_.empty() ? kNever : coming_.front().first; }
  // Returns how many bytes have come.
  size_t read(Instant now) {
    const size_t before = line->in.size();
    for (; next_arrival() <= now; coming_.pop_front()) line->in.append(coming_.front().second);
    return line->in.size() - before;
  }

  const feed::LinePtr line = std::make_shared<feed::Line>();
  Thread* reader = nullptr;

 private:
  Part& machine_;
  FeedEnd* other_ = nullptr;
  std::deque<std::pair<Instant, Bytes>> coming_;
};

}  // namespace tessera::virtual_time

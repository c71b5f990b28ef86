// One end of a feed in virtual time. It stands for daemon/feed_link.h. Between machines a feed has
// an uncapped link of its own, as in the real lab.
#pragma once

#include "feed/stream.h"
#include "virtual_time/relay/threads.h"

namespace tessera::virtual_time {

class FeedEnd {
 public:
  // `cut` is null on one machine. Otherwise nothing arrives while it is true.
  static std::pair<std::unique_ptr<FeedEnd>, std::unique_ptr<FeedEnd>> pair(Part& site,
                                                                            const bool* cut) {
    std::pair ends(std::make_unique<FeedEnd>(site, cut), std::make_unique<FeedEnd>(site, cut));
    ends.first->other_ = ends.second.get();
    ends.second->other_ = ends.first.get();
    return ends;
  }
  FeedEnd(Part& site, const bool* cut) : site_(site), cut_(cut), heard_(site.now()) {}
  FeedEnd(const FeedEnd&) = delete;
  ~FeedEnd() {
    line->closed = true;
    if (other_ == nullptr) return;
    other_->other_ = nullptr;
    other_->line->closed = true;
    if (other_->reader != nullptr) other_->reader->wake(site_.now());
  }

  // What the logic has put out leaves as far into the turn as its charges have got.
  void write() {
    namespace cost = model::cost;
    const ByteView bytes = line->out.take(line->out.size());
    if (bytes.empty() || other_ == nullptr) return;
    site_.charge(cut_ == nullptr ? cost::kRelayRead
                                 : cost::kRelaySend + cost::kCipherByte.of(bytes.size()));
    site_.charge(cost::kRelaySendByte.of(bytes.size()));
    const Instant at = site_.now() + (cut_ == nullptr ? 0us : kBetweenMachines);
    other_->coming_.emplace_back(at, Bytes(bytes.begin(), bytes.end()));
    if (other_->reader != nullptr) other_->reader->wake(at);
  }

  Instant next_arrival() const {
    return coming_.empty() || (cut_ != nullptr && *cut_) ? kNever : coming_.front().first;
  }
  // Returns how many bytes have come.
  size_t read(Instant now) {
    const size_t before = line->in.size();
    for (; next_arrival() <= now; coming_.pop_front()) {
      line->in.append(coming_.front().second);
      heard_ = now;
    }
    return line->in.size() - before;
  }
  Instant heard() const { return heard_; }

  const feed::LinePtr line = std::make_shared<feed::Line>();
  Thread* reader = nullptr;

 private:
  static constexpr Duration kBetweenMachines = 100us;

  Part& site_;
  const bool* cut_;
  Instant heard_;
  FeedEnd* other_ = nullptr;
  std::deque<std::pair<Instant, Bytes>> coming_;
};

}  // namespace tessera::virtual_time

// The subscribers that follow the forecast: which pages each holds, and telling them of new ones.
// There are no more of them than subscribers.
#pragma once

#include <boost/circular_buffer.hpp>

#include "front/context.h"
#include "front/pages.h"
#include "transfer/serve/send_queue.h"
#include "wire/page_push.h"

namespace tessera::front {

class Followers {
 public:
  Followers(Context& context, Pages& forecast)
      : forecast_(forecast), lists_(context.port, {fastpath::Order::kBackgroundPart}) {}

  // `key` names the subscriber.
  void on_follow(uint64_t key, wire::Channel& channel, const wire::Follow& follow, Instant now);
  void remove(uint64_t key) { followers_.erase(key); }
  // `wave`: how long a push to all subscribers would take.
  Instant advance(Duration wave, Instant now);

  // What it last said; null if it does not follow.
  const wire::Follow* find(uint64_t key) const;
  // The end of the pages that were pushed early enough for such a follower to hold them, or 0.
  uint32_t pushed_end(const wire::Follow* follow, Instant now) const;
  size_t size() const { return followers_.size(); }

 private:
  struct Follower {
    wire::Channel channel;
    wire::Follow said;
    Instant expires;
    bool takes_pushes = false;
  };

  struct Form {
    bool pushes = false;  // the last page's sketch
    bool is_signed = false;
  };

  wire::PageList list_from(uint32_t start) const;
  void send(wire::Channel& channel, const wire::PageList& list, Form form) const;
  enum class Occasion : uint8_t { new_page, new_wave, retirement, reminder };
  void tell(Occasion occasion, Instant now);

  Pages& forecast_;
  boost::unordered_flat_map<uint64_t, Follower> followers_;
  transfer::SendQueue lists_;
  wire::PageRange told_;
  boost::circular_buffer<std::pair<Instant, uint32_t>> pushed_ends_{wire::kUnreportedPages};
  Duration wave_{};  // as it is told
  Instant wave_changed_ = kLongAgo;
  Instant told_at_ = kLongAgo;  // everyone
  Instant remind_at_ = kNever;
};

}  // namespace tessera::front

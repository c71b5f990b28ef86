// Tells which clients of a draining front have nowhere else to go.
//
// A client repeats an unanswered poll to all of the relay's addresses, and stays with the first
// that answers. So the front lets kIgnored polls in a row go by. Whoever still comes has been
// answered nowhere else, and is answered here for a few polls before it is made to look again.
//
// A client that finds no place is answered. Any number of threads may ask.
#pragma once

#include <algorithm>
#include <array>
#include <mutex>
#include <vector>

#include "base/time.h"

namespace tessera::fastpath {

class Stayers {
 public:
  // Counts a poll. `client` is a hash of its address.
  bool stays(uint64_t client, Instant now) {
    const std::scoped_lock lock(mutex_);
    Bucket& bucket = buckets_[client % buckets_.size()];
    const auto tag = static_cast<uint32_t>(client >> 32);
    const auto has_left = [&](const Place& place) { return now > place.polled + kLongestGap; };
    auto* place = std::ranges::find(bucket, tag, &Place::tag);
    if (place == bucket.end()) place = std::ranges::find_if(bucket, has_left);
    if (place == bucket.end()) return true;
    if (has_left(*place)) *place = {now, tag};
    if (now >= place->polled + kLeastGap) *place = {now, tag, place->polls + 1};
    return place->polls % (kIgnored + kAnswered) >= kIgnored;
  }

 private:
  // A poll, its repeat, and one more in case that was lost.
  static constexpr uint32_t kIgnored = 3;
  static constexpr uint32_t kAnswered = 5;
  // What comes sooner is the same poll, to another port.
  static constexpr Duration kLeastGap = 25ms;
  // More than the gap between a client's rarest polls, and less than that of a spare path's.
  static constexpr Duration kLongestGap = 5s;

  struct Place {
    Instant polled = kLongAgo;
    uint32_t tag = 0;
    uint32_t polls = 0;
  };
  using Bucket = std::array<Place, 16>;

  std::mutex mutex_;
  std::vector<Bucket> buckets_{size_t{1} << 12};  // 1 MB
};

}  // namespace tessera::fastpath

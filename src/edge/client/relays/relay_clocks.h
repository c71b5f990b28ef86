// How late it is at least by the relays' clocks, from the times that they have signed. The host's
// own clock may be hours slow.
//
// A signed time shows its relay's clock as it was at some moment before it came. So the quickest of
// that relay's recent announcements gives a bound, which no delay can raise. If all of them were
// held up, the other relays' bounds still count: all but the highest, which may be a liar's.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "wire/statements.h"

namespace tessera::client {

class RelayClocks {
 public:
  // So a clock that is set back is soon believed.
  static constexpr size_t kKept = 16;

  void on_announcement(const wire::Announcement& announcement, Instant now);
  // Whether it was signed before `then`, as far as the earlier ones show.
  bool is_older(const wire::Announcement& announcement, Instant then) const;
  // When it was signed, by the quickest of that relay's. Nothing if none has been passed in.
  std::optional<Instant> signed_at(const wire::Announcement& announcement) const;

 private:
  // Of each signed time over the monotonic clock.
  std::map<wire::RelayId, boost::circular_buffer<std::chrono::milliseconds>> leads_;
};

}  // namespace tessera::client

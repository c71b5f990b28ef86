// Takes neighbours' word of what they have. None of it is believed: a block is wanted only because
// a relay has signed for it, and a neighbour that claims it is only one more source to try.
//
// A client with no relay in reach takes each piece of news from two relays. A pool so learns at a
// hidden address that its block is saved, and does nothing that other nodes do not.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/bodies.h"
#include "neighbours/neighbour.h"

namespace tessera::neighbours {

class News {
 public:
  News(const Setup& setup, Bodies& bodies)
      : setup_(setup), bodies_(bodies), secret_{setup.entropy.word(), setup.entropy.word()} {}

  // A relay has validly signed it.
  void on_signed(const wire::Announcement& announcement);
  // Returns the announcement, if it is validly signed and its holdings are new to this client.
  std::optional<wire::Announcement> on_have(Neighbour& neighbour, const wire::Have& have,
                                            Instant now);
  // The latest news is not settled, or lacks its second relay.
  bool awaits_any(Instant now) const;
  // What a poll says of this client.
  wire::Watch terms(Instant now) const;

 private:
  struct Signed {
    uint64_t digest = 0;
    uint64_t mark = 0;
    std::vector<ledger::Hash> blocks;  // the tip and the side blocks
    wire::RelayId signer = 0;
    bool seconded = false;  // by another relay
  };

  uint64_t digest_of(const wire::Announcement& announcement) const;
  bool awaits_second(const Signed& word, Instant now) const;
  bool settled(const std::vector<ledger::Hash>& blocks) const;

  const Setup& setup_;
  Bodies& bodies_;
  wire::Secret secret_;
  // A dozen neighbours tell of the same holdings, under different relays' signatures. Two at
  // most are checked.
  boost::circular_buffer<Signed> signed_{decltype(wire::Watch::settled)::static_capacity};
};

}  // namespace tessera::neighbours

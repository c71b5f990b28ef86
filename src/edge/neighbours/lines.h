// By which of its lines a node speaks to each neighbour. A pool has only one for that.
//
// A neighbour begins on the first line of its family. While the client's way fails and no data
// comes, each is greeted by its other lines in turn, and moves to the one by which it answers. So
// are the silent ones while only a later line reaches the relays, to be ready for a hijack.
#pragma once

#include "neighbours/neighbourhood.h"

namespace tessera::neighbours {

class Lines {
 public:
  Lines(const Setup& setup, const Neighbourhood& neighbourhood)
      : setup_(setup), neighbourhood_(neighbourhood) {}

  void review(Instant now);

 private:
  std::optional<uint16_t> next_for(const Neighbour& neighbour) const;

  const Setup& setup_;
  const Neighbourhood& neighbourhood_;
  std::optional<uint64_t> bytes_in_failure_;  // that had come by the last review, if the way failed
  size_t turn_ = 0;
};

}  // namespace tessera::neighbours

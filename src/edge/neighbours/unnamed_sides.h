// Finds the side blocks that an announcement counts and has no room to name, for a client that
// cannot read that relay's headers.
//
// In each round it reads one neighbour's headers of the fork window. Those are nobody's word, so it
// asks that neighbour about the side blocks among them that it does not know to be valid. A block
// for which a relay's word comes (see Bodies) is wanted. Where none has come by the next round, a
// signed size will do.
//
// Rounds go to the neighbours by turns, ever more rarely while nothing changes.
#pragma once

#include "neighbours/bodies.h"
#include "neighbours/neighbourhood.h"

namespace tessera::neighbours {

class UnnamedSides {
 public:
  UnnamedSides(const Setup& setup, const Neighbourhood& neighbourhood, Bodies& bodies)
      : setup_(setup), neighbourhood_(neighbourhood), bodies_(bodies) {}

  // It is validly signed, and a neighbour has passed it on.
  void on_announcement(const wire::Announcement& announcement);
  // The neighbour has passed on a valid word on it.
  void on_signed(const Neighbour& from, const ledger::Hash& block);
  Instant advance(Instant now);

 private:
  ledger::Height lowest_height() const;
  bool is_unproven(const ledger::Entry& entry) const;
  void begin_round(Instant now);
  void ask_for_words(const Neighbour& neighbour, Instant now);

  const Setup& setup_;
  const Neighbourhood& neighbourhood_;
  Bodies& bodies_;
  std::map<wire::RelayId, ledger::Height> crowded_;  // the height at which each last had too many
  transfer::Retry rounds_;
  Instant last_round_ = kLongAgo;
  std::weak_ptr<Neighbour> reading_;
  std::vector<ledger::Hash> asked_;
  size_t turn_ = 0;
};

}  // namespace tessera::neighbours

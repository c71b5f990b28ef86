// Finds the side blocks that an announcement counts and has no room to name, for a client that
// cannot read that relay's headers.
//
// In each round it reads one neighbour's headers of the fork window. Those are nobody's word, so it
// offers that neighbour each side block among them that it does not know to be valid. The relays
// hold it already and answer with receipts, and a block with a receipt is wanted.
//
// Rounds go to the neighbours by turns, ever more rarely while nothing changes.
#pragma once

#include "neighbours/neighbourhood.h"

namespace tessera::neighbours {

class UnnamedSides {
 public:
  UnnamedSides(const Setup& setup, const Neighbourhood& neighbourhood)
      : setup_(setup), neighbourhood_(neighbourhood) {}

  // It is validly signed, and a neighbour has passed it on.
  void on_announcement(const wire::Announcement& announcement);
  void on_receipt(const Neighbour& from, ByteView signed_receipt);
  Instant advance(Instant now);

 private:
  ledger::Height lowest_height() const;
  bool is_unproven(const ledger::Entry& entry) const;
  void begin_round(Instant now);
  void ask_for_receipts(Neighbour& neighbour);

  const Setup& setup_;
  const Neighbourhood& neighbourhood_;
  std::map<wire::RelayId, ledger::Height> crowded_;  // the height at which each last had too many
  transfer::Retry rounds_;
  Instant last_round_ = kLongAgo;
  std::weak_ptr<Neighbour> reading_;
  std::vector<ledger::Hash> asked_;
  size_t turn_ = 0;
};

}  // namespace tessera::neighbours

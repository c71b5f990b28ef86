// Makes each of a pool's clients owe all that the user is owed. Any one's record, freshness and
// gaps are then true of the user, who gets what any of them fetches.
//
// - With a record from an earlier run, all start from that one, and there is nothing to do.
// - Otherwise the first to hear a tip decides where the debt begins, and the others are told to owe
//   as much. If that is much more, they are told only once the first can no longer take it back as
//   a false start, and until then they do not cover the debt.
// - A gap is the user's once every client that has a way has found it. A client with a gap that is
//   not the user's, since another may yet fetch those blocks, does not cover the debt either.
#pragma once

#include <span>

#include "client/client.h"
#include "transfer/coding/range_set.h"

namespace tessera::client {

class SharedDebt {
 public:
  SharedDebt(size_t clients, bool has_record) : shares_(clients), settled_(has_record) {}

  // `from` is the lowest height that the client owes. True if the user's debt begins there.
  bool on_first_debt(size_t client, ledger::Height from, Instant now);
  // The same, when that client gives the user its first tip, which may be below where the debt
  // began.
  bool on_first_tip(size_t client, ledger::Height from, Instant now);
  // Those of its gap's heights that the user has not had.
  void on_gap(size_t client, const transfer::RangeSet& heights);
  // The user has had the best chain's block of this height.
  void on_block(ledger::Height height);

  // A client that must now be told to owe from that height.
  std::optional<std::pair<size_t, ledger::Height>> next_to_tell(Instant now);
  // What the user must now be told is a gap. `has_way` is by client.
  std::vector<wire::Range> take_gaps(const std::vector<bool>& has_way);
  // Where the debt begins will not change.
  bool settled() const { return settled_; }
  bool covers(size_t client) const;
  // Makes a record of that client's owe all that the user is owed.
  void cover(size_t client, Memory& record) const;
  Instant deadline() const { return settled_ ? kNever : settles_at_; }

 private:
  struct Share {
    ledger::Height from = UINT32_MAX;
    transfer::RangeSet untold;
  };

  std::vector<Share> shares_;
  std::optional<size_t> first_;
  Instant settles_at_ = kNever;
  bool settled_;
  transfer::RangeSet told_;
};

}  // namespace tessera::client

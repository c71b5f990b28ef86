// Shows relays the headers of a deep fork. A relay takes none of its blocks until it has seen more
// work than its tip's, which may take more blocks than a submitter can have under way. A
// neighbour does the same, and shows them on.
//
// It has no timer. A taker's word that it defers a block starts a burst of pages, and its answer to
// the last of them the next. After a loss, the next such word takes it up again.
#pragma once

#include <map>

#include "client/client.h"
#include "client/submit/taker.h"
#include "wire/branch.h"

namespace tessera::client {

class Branches {
 public:
  // The taker knows `deferred`, which may be one of `branch`.
  void on_deferred(const TakerPath& route, const BranchPtr& branch, const ledger::Header& deferred,
                   Instant now);
  void on_taken(const TakerPath& route, const wire::BranchTaken& taken, Instant now);

 private:
  struct Showing {
    std::weak_ptr<BranchPtr::element_type> branch;
    const Taker* taker = nullptr;  // only ever compared
    size_t taken = 0;
    size_t sent = 0;
    Instant sent_at = kLongAgo;
  };
  static void send(uint64_t id, Showing& showing, wire::Channel& channel, Instant now);

  std::map<uint64_t, Showing> showings_;
  uint64_t next_id_ = 0;
};

}  // namespace tessera::client

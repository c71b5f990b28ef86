// How much of the mining power is for each block of the relay's chain. Exchanges act on it, so
// unlike the rest of the overview it rests on no one peer's word.
//
// 1. A site is for a block once it has signed that block or a descendant. All else is against it.
// 2. A pool's share is its part of the window's blocks (owners.h), or what the operator has stated
//    if that is more. What remains of the blocks that nobody claims is *unlisted*. The blocks of a
//    pool that has left the roster are left out.
// 3. A block that names no site, and the rest of a stated share, need all of the pool's sites.
// 4. The window ends at the highest block that listed pools with over a fifth of it are not
//    against. So no length of a cut makes a large pool's share fade.
// 5. A site that was dark counts again after kReturn, since it may have a branch to send.
// 6. A chain whose blocks cost nothing, such as regtest, is begun by hand. Unless shares are
// stated,
//    its unclaimed blocks count only above the first claimed one, and once there is a second. With
//    no claim at all, the pools that follow are alike.
//
// docs/exchanges.md lists what this cannot see. It does no I/O and reads no clock.
#pragma once

#include <deque>

#include "overview/block_log.h"
#include "overview/owners.h"

namespace tessera::overview {

// A relay's best chain.
struct Chain {
  const ledger::HeaderTree& tree;
  const ledger::Entry& tip;
  const ledger::HeaderTree* older = nullptr;  // the headers below the tree's root

  // Null if the relay lacks that header.
  const ledger::Entry* at(ledger::Height height) const;
};

class Mining {
 public:
  static constexpr ledger::Height kWindow = BlockLog::kRecent;
  static constexpr Duration kReturn = 10s + kRelayDeadline;
  static constexpr size_t kMostSites = 64;  // of a pool

  void set_roster(const wire::Roster& roster);
  void set_stated(const PoolPercent& stated);
  bool lists(wire::PoolMark pool) const { return pools_.contains(pool); }
  Owners& owners() { return owners_; }
  const Owners& owners() const { return owners_; }

  // Whether that very sign has been taken before, so that its signature needs no check.
  bool has_taken(wire::PoolMark pool, const wire::SignedLife& life) const;
  // It is no claim, and its pool has signed it.
  void on_life(wire::PoolMark pool, const wire::SignedLife& life, const Chain& chain, Instant now);
  struct Watch {
    Instant since = kNever;     // It could hear any pool from then on.
    bool lacks_claims = false;  // Its peers may still be giving it some.
  };
  void review(const Chain& chain, const Watch& watch, Instant now);

  // Only then does it have a count, which is as of the last review.
  bool is_watching() const { return watch_.since != kNever; }
  const wire::Count& count() const { return count_; }
  // The largest first.
  const std::vector<std::string>& dark_pools() const { return dark_pools_; }

  // It has a record, or has begun to watch.
  bool has_window() const { return top_.has_value(); }
  // The window's first and last heights.
  ledger::Height bottom() const { return top() - std::min(top(), kWindow) + 1; }
  ledger::Height top() const { return top_.value_or(0); }
  // Of the pools with several sites. A peer that knew only one would let it speak for all.
  std::vector<wire::Lives::Passed> signs_of_siblings() const;
  // A peer's window may have stood still. Only a relay without a record goes back to that.
  void on_peers_top(ledger::Height top, const Chain& chain);

  // Kept with the record, since a restart loses the branches that no validator has judged.
  const wire::Forks& forks() const { return forks_; }
  void set_forks(const wire::Forks& forks);
  // Those of earlier runs, and those that two peers had at the start.
  std::vector<wire::Fork>& earlier_forks() { return earlier_forks_; }

  Bytes record() const;
  // It grows with each change that is worth a write.
  uint64_t changes() const { return changes_ + owners_.changes(); }
  // False if the bytes are no record.
  bool restore(ByteView record);

 private:
  struct Site {
    ledger::Hash block;  // the highest of the chain that it has signed
    wire::Signature signature{};
    wire::SignedLife last{};
    Instant level_at = kLongAgo;  // when it was last known to be on the tip, or on one as good
    Instant counts_from = kLongAgo;
  };
  struct Pool {
    std::string name;
    wire::PublicKey key;
    std::map<wire::SiteMark, Site> sites{};
  };
  struct Part {
    wire::PoolMark pool = 0;
    wire::SiteMark site = 0;  // None: it needs all that are known.
    double share = 0;
  };
  struct Standing {
    int64_t height = -1;  // up to which it is for the chain
    Instant level_at = kLongAgo;
  };
  using Shares = std::map<int64_t, double>;  // by Standing::height

  void set_pools(std::map<wire::PoolMark, Pool> pools);
  bool is_dark(Instant level_at, Instant now) const;
  void weigh(const Chain& chain);
  Standing standing_of(const Part& part, const Chain& chain) const;
  Shares shares_by_height(const Chain& chain) const;
  void move_window(const Chain& chain, Instant now);
  void count_dark(const Chain& chain, Instant now);

  Owners owners_;
  std::map<wire::PoolMark, Pool> pools_;
  std::map<wire::PoolMark, double> stated_;  // from 0 to 1
  std::optional<ledger::Height> top_;
  bool had_record_ = false;
  Watch watch_;
  // When each of the last tips came.
  std::deque<std::pair<ledger::Work, Instant>> tips_;

  // The window's last block and the changes of owners, when `parts_` were worked out.
  std::optional<std::pair<ledger::Hash, uint64_t>> weighed_;
  std::vector<Part> parts_;
  double unlisted_ = 0;

  wire::Count count_;
  std::vector<std::string> dark_pools_;
  wire::Forks forks_{};
  std::vector<wire::Fork> earlier_forks_;
  uint64_t changes_ = 0;
};

}  // namespace tessera::overview

// How much of the mining power this relay does not hear. Exchanges act on it, so unlike the rest of
// the overview it rests only on what the pools themselves have told this relay, or have signed.
//
// 1. A pool's share is its part of the blocks that came while it reached this relay itself. So the
//    share stands still while the pool is dark, or on a detour. The operator's `stated` share makes
//    up for the blocks that are missing from a day's. Without one, the pools that have been heard
//    are alike until there are as many blocks as pools.
// 2. A pool is *dark* once this relay has listened for it in vain for wire::kUnheardFor's last. It
//    stays so until it is heard, whatever becomes of the relay meanwhile.
// 3. A pool that has said that it leaves is excused for kLeave, unless another of its programs was
//    running. It counts for nothing once it has been unheard for kGone. Nor does one that has been
//    given no share, and has never followed the relays.
// 4. A sign of life that a peer passes on counts as of when it was made, by the pool's earlier
//    signs. So it gains a peer nothing to keep old ones, and pass them on one by one.
// 5. After a start it knows nothing until it has adopted its peers' tables (miners_exchange.h). Of
//    three current ones it takes each figure's median. Of fewer it takes the worst, and does not
//    know the share of an unheard pool on which they differ. One peer alone is never believed.
// 6. A relay that has lost its record doubts every listed pool, and is no witness for it. Two
//    witnesses end that, and so do kRecount blocks by rule 1, or kGone. Meanwhile it does not know
//    the share of one that is unheard, unless shares are stated. Nor can it date a sign by rule 4
//    until the pool has reached it.
//
// Limits: a pool that is heard may still mine in secret, and a miner with no key is never dark.
#pragma once

#include <boost/circular_buffer.hpp>
#include <set>

#include "overview/block_log.h"
#include "wire/survey.h"

namespace tessera::overview {

class Mining {
 public:
  // Time for an upgrade or a reboot. After it, the pool may as well have come back to a hijack.
  static constexpr Duration kLeave = 10min;

  // A table is current if it has a pool that was heard within this, in which a block or so comes.
  static constexpr Duration kCurrent = 10min;
  static constexpr ptrdiff_t kEnough = 3;
  // So many blocks tell a share of a fifth to within 5 points, 19 times in 20.
  static constexpr uint32_t kRecount = BlockLog::kRecent / 10;

  // Forgets the pools that are not on it.
  void set_roster(const wire::Roster& roster);
  const std::set<std::string>& listed() const { return listed_; }
  void set_stated(PoolPercent stated) { stated_ = std::move(stated); }

  // How a pool's word has come.
  enum class Way : uint8_t {
    direct,
    carried,  // Either way the pool has proven its address, which a repeated datagram cannot.
    signed_only,
  };
  // It counts only for a pool that gives no signs of life.
  void on_subscribed(const std::string& pool, Way way, Instant now);
  void on_life(const std::string& pool, const wire::Life& life, Way way, Instant now);
  // Whether its signature is worth a check.
  bool is_news(const std::string& pool, const wire::Life& life, Instant now) const;
  // A new block. `pool` gave it to this relay, and may be empty.
  void on_block(const ledger::Hash& block, const std::string& pool, Instant now);
  // The pool offers it as its own. A peer may just have been quicker.
  void on_claim(const ledger::Hash& block, const std::string& pool, Instant now);
  // The relay has been able to hear any pool since then, which is kNever while it cannot.
  void review(Instant listening_since, Instant now);
  // It grows with each change that a restart must not lose.
  uint64_t changes() const { return changes_; }

  wire::Unheard unheard(Instant now) const;
  // Whether that may be told. Not by rules 5 and 6, nor while a large pool may have been dark
  // before the relay began to listen.
  bool knows(Instant now) const;
  // From 0 to 1.
  double share_of(const std::string& pool) const;
  // The largest first.
  std::vector<std::string> dark_pools(Instant now) const;

  using Table = std::vector<Miner>;
  static bool is_current(const Table& table, Instant now);
  // For the disk or a peer. While it is behind, they are as they were before.
  Table miners() const;
  // From this relay's own disk.
  void restore(const Table& miners);
  // Instead, if that has no record.
  void doubt_all(Instant now);
  // No block has been mined, so nothing can have been lost.
  void begin_anew();
  void fall_behind() { before_ = miners(); }
  // The first is its own, and one may be a liar's.
  void adopt(const std::vector<const Table*>& tables, Instant now);

 private:
  struct Run {
    Instant first;
    Instant last;  // kLongAgo once it has left
  };
  struct Recent {
    ledger::Hash block;
    Instant at;
    std::string pool{};  // that has the credit
    bool offered = false;
  };
  struct Entry : Miner {
    uint64_t counted = 0;       // of blocks_
    bool direct = false;        // by its last word
    Instant proven = kLongAgo;  // when it last came from the pool's own address
    double disputed = 0;        // of its share, until it is heard
    std::map<uint32_t, Run> runs{};

    // Its blocks would have been offered to this relay.
    bool is_watched(Instant now) const {
      return direct && state == State::heard && now < heard + wire::kUnheardFor.back();
    }
  };

  double share_of(const Miner& miner, size_t pools) const;
  void adopt(const std::string& pool, std::vector<Miner> told, bool by_median, size_t pools,
             Instant now);
  Entry& entry_of(const std::string& pool, Instant now);
  void count_blocks(Entry& entry, bool watched);
  void credit(Recent& recent, const std::string& pool, Instant now);
  static bool is_last_run(Entry& entry, const wire::Life& life, Instant now);
  void hear(Entry& entry, bool direct, Instant at);
  void set(Entry& entry, Miner::State state);

  std::set<std::string> listed_;
  PoolPercent stated_;
  std::map<std::string, Entry> entries_;
  uint64_t blocks_ = 0;  // since the first that a pool gave. The others may be the chain's past.
  boost::circular_buffer<Recent> recent_{64};  // the newest first
  uint64_t changes_ = 0;
  Instant listening_since_ = kNever;
  std::optional<Table> before_{std::in_place};  // while it is behind
};

}  // namespace tessera::overview

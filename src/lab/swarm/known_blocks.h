// The true bytes of a rehearsal's blocks, and which transactions each client holds.
//
// The pages of the relays' forecasts become known as they turn up. A page's true bytes are those
// that its header commits to. They only serve for comparison: a client still holds no more of a
// page than its mempool gives or it has received.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <shared_mutex>
#include <unordered_map>

#include "swarm/known_objects.h"
#include "swarm/known_recipes.h"
#include "swarm/packet.h"
#include "transfer/coding/sketch.h"

namespace tessera::swarm {

// A transaction that mempools may hold.
struct LooseTx {
  ledger::TxPtr transaction;
  uint64_t tag = 0;  // decides, with a client's salt, whether that client holds it
};

struct KnownBlock;

// One client's mempool, as a rule instead of a table.
class MempoolShare {
 public:
  MempoolShare(double share, SmallDice dice, uint32_t client = 0)
      : share_(share), salt_(dice.roll()), client_(client) {}

  // The same; or an empty one, if that block's transactions were withheld from this client.
  MempoolShare for_block(const KnownBlock* known) const;
  bool any() const { return share_.possible(); }
  bool holds(uint64_t tag) const { return share_.happens(scramble(tag ^ salt_)); }
  void add_share(std::span<const LooseTx> all, std::vector<ledger::TxPtr>& held) const;

 private:
  Chance share_;
  uint64_t salt_;
  uint32_t client_;
};

// A sketch matched against every transaction that any client might hold.
struct SketchMatch {
  struct Slot {
    wire::Range range;
    const ledger::Transaction* transaction = nullptr;  // null: no one has it
    uint64_t tag = 0;
    const KnownBlock* spread_with = nullptr;  // the block that it was sent ahead of, if another
    bool in_every_mempool = false;
    bool is_true = false;  // its bytes are the block's at this place
  };
  Bytes prefix;
  std::vector<Slot> slots;
};

struct KnownBlock {
  ledger::BlockPtr block;
  Bytes sketch;
  std::vector<LooseTx> seen;  // all but the coinbase and the unseen
  std::vector<LooseTx>
      ahead;  // what pools send ahead: `seen`, mixed with some that are never mined
  std::vector<bool> withheld;        // by client; may be empty
  std::optional<SketchMatch> match;  // of `sketch`
  // Each distinct transaction of the rehearsal has a number.
  std::vector<uint32_t> numbers;  // of those after the coinbase
  std::vector<bool> has_number;
};

inline MempoolShare MempoolShare::for_block(const KnownBlock* known) const {
  MempoolShare share = *this;
  if (known != nullptr && client_ < known->withheld.size() && known->withheld[client_])
    share.share_ = Chance(0);
  return share;
}

// Any thread may use it. What it returns lasts as long as it does.
class KnownBlocks {
 public:
  KnownBlocks(uint64_t seed, std::span<const ledger::TxPtr> others);

  void add(const ledger::BlockPtr& block, double unseen,
           std::span<const ledger::TxPtr> unmined = {});
  void add_after(std::span<const ledger::TxPtr> arrivals, const ledger::BlockPtr& block);
  void withhold(const ledger::Hash& block, std::vector<bool> clients);
  // `page` has been checked against its header.
  const KnownBlock* add_page(const ledger::BlockPtr& page) const;
  // The page that `info` describes, if this sketch and the transactions sent ahead make it up.
  const KnownBlock* find_page(const wire::BlockInfo& info, ByteView sketch) const;
  const KnownBlock* find(const ledger::Hash& block) const;
  KnownObjects& objects() const { return objects_; }
  KnownRecipes& recipes() const { return recipes_; }
  const std::vector<LooseTx>& others() const { return others_; }
  // All that a client holds: the others, and its share of each block.
  std::vector<ledger::TxPtr> mempool_of(const MempoolShare& mempool) const;

  // Nothing if the sketch is malformed. `known` may be null.
  std::optional<SketchMatch> match(const wire::BlockInfo& info, ByteView sketch,
                                   const KnownBlock* known) const;

 private:
  struct Spread {
    LooseTx loose;
    const KnownBlock* with = nullptr;  // null: it is in every mempool
  };
  void keep(KnownBlock known);
  // Both need the lock.
  void spread(std::span<const LooseTx> transactions, const KnownBlock* with);
  void number(KnownBlock& known) const;

  uint64_t seed_;
  std::vector<LooseTx> others_;
  std::vector<ledger::Hash> others_wtxids_;
  mutable KnownObjects objects_;
  mutable KnownRecipes recipes_;
  mutable std::atomic<size_t> last_page_at_ = 0;  // in spread_
  mutable std::shared_mutex mutex_;
  mutable std::unordered_map<ledger::Hash, KnownBlock> blocks_;
  mutable boost::unordered_flat_map<ledger::Hash, uint32_t, std::hash<ledger::Hash>> numbers_;
  // All that pools may send ahead, in one order.
  std::vector<Spread> spread_;
  std::vector<ledger::Hash> spread_wtxids_;
  boost::unordered_flat_map<ledger::Hash, uint32_t, std::hash<ledger::Hash>> spread_index_;
};

}  // namespace tessera::swarm

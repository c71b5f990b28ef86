// Which pools have named each transaction: have listed or sent it, here or at a peer, as public.
//
// A transaction is seconded once two different pools have. Only then may it enter the forecast, so
// neither one pool's junk nor its mistaken mark reaches a client.
//
// The peers are told what this relay's own pools add, which is at most two namings for each
// transaction, and only once the transaction is held as public. Nothing that a peer tells is passed
// on. A lost datagram costs a relay those transactions that it has no other word of.
//
// It holds kMost ids, in about 12 MB. Beyond that it forgets ids that are not in the mempool: those
// of the senders who brought most of them.
#pragma once

#include "transfer/mempool.h"

namespace tessera::slowpath {

class Namings {
 public:
  // More than a mempool holds of the smallest transactions.
  static constexpr size_t kMost = 1 << 18;

  explicit Namings(const transfer::Mempool& mempool) : mempool_(mempool) {}

  struct Sender {
    uint64_t account = 0;
    bool is_peer = false;
  };
  // `pool` may be wire::kSeveralPools. Call it again when the transaction has come. Returns whether
  // it is seconded.
  bool add(uint64_t id, wire::PoolId pool, Sender sender, Instant now);
  void remove_mined(const ledger::Block& block);

  // What the peers should be told now, a datagram each.
  std::vector<wire::Namings> take_news(Instant now);
  Instant news_due() const { return news_due_; }
  size_t size() const { return named_.size(); }

 private:
  enum class News : uint8_t { none, waits_for_transaction, queued };
  struct Named {
    uint64_t account = 0;  // of the first sender
    wire::PoolId by = wire::kUnknownPool;
    News news = News::none;
  };

  void make_room();

  const transfer::Mempool& mempool_;
  boost::unordered_flat_map<uint64_t, Named> named_;
  std::vector<uint64_t> queued_;
  Instant news_due_ = kNever;
};

}  // namespace tessera::slowpath

// Sends transactions ahead of their block: from a pool to a relay, and from there to its peers.
//
// The sender lists ids, the receiver says which it wants, and the sender sends those and lists
// again. A list of which nothing is wanted is confirmed. This is only ever a speed-up: what does
// not get through is fetched with its block.
//
// Ids and transactions are encrypted, and each carries its mark. A private transaction becomes
// public only when someone who marks it so sends all of it.
#pragma once

#include <list>

#include "transfer/mempool.h"
#include "transfer/serve/pacer.h"
#include "wire/channel.h"

namespace tessera::transfer {

// Larger transactions travel only with their block.
inline constexpr uint32_t kMaxGossipedBytes = 400'000;

class GossipSender {
 public:
  // `window`: lists under way at once, each of up to 128 transactions and about 64 KB.
  explicit GossipSender(size_t window) : window_(window) {}

  // Keeps a bounded backlog; beyond it the oldest transactions are forgotten.
  void add(const ledger::TxPtr& transaction, wire::TxMark mark, Instant now);
  // Returns the transactions that this confirms. The next advance() sends what it wants.
  std::vector<ledger::TxPtr> on_want(const wire::TxWant& want, Instant now);
  // All that is sent leaves here. Transactions wait for the `pacer`, if there is one.
  Instant advance(wire::Channel& channel, Duration rtt, Instant now, Pacer* pacer = nullptr);

  size_t waiting() const { return waiting_; }

 private:
  // Transactions end to end. Small ones share a datagram, so that its loss loses only them.
  struct Stream {
    wire::TxMark mark;
    uint32_t id = 0;
    Bytes bytes;
    uint32_t sent = 0;
  };
  struct Batch {
    uint32_t number = 0;  // of its latest listing; 0 while it is still open
    std::vector<ledger::TxPtr> transactions;
    std::vector<wire::TxMark> marks;  // one for each
    size_t bytes = 0;
    std::list<Stream> wanted;  // It is listed again when these have left.
    Instant due;
    uint32_t tries = 0;
  };
  static void want(Batch& batch, size_t index);
  static size_t send_slice(Batch& batch, wire::Channel& channel);
  void list(Batch& batch, wire::Channel& channel, Duration rtt, Instant now);
  void drop(std::list<Batch>::iterator batch);

  size_t window_;
  std::list<Batch> batches_;
  size_t waiting_ = 0;
  size_t bytes_ = 0;
  uint32_t listings_ = 0;
};

// A datagram costs it work and memory in proportion to its own size, whatever length of stream it
// claims. It holds 64 unfinished streams, and the sender with most of them loses its oldest.
class GossipReceiver {
 public:
  explicit GossipReceiver(const Mempool& mempool) : mempool_(mempool) {}

  // Wants what would be news to the mempool, and has not just been asked of another sender.
  // That one may never send it, so a list that would be confirmed too soon gets no answer.
  std::optional<wire::TxWant> on_list(const wire::MarkedTxList& message, uint64_t sender,
                                      Instant now);
  // Returns the transactions that are now whole.
  std::vector<ledger::TxPtr> on_data(const wire::MarkedTxData& message, uint64_t sender);

 private:
  struct Asked {
    uint64_t sender = 0;
    Instant until;
    bool is_public = false;
    bool came = false;  // If the mempool lacks it even so, it was refused.
  };
  struct Partial {
    uint64_t sender = 0;
    wire::TxMark mark;
    uint32_t stream = 0;
    uint32_t total = 0;
    std::map<uint32_t, Bytes> slices;  // by offset; none overlap
    size_t received = 0;
  };

  std::vector<ledger::TxPtr> take(ByteView stream);
  // It is the first of `partials_` afterwards.
  Partial& partial_for(const wire::MarkedTxData& message, uint64_t sender);

  const Mempool& mempool_;
  boost::unordered_flat_map<uint64_t, Asked> asked_;
  std::list<Partial> partials_;  // the latest used first
};

}  // namespace tessera::transfer

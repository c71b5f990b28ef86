// Takes what comes down a client's lanes, and hands it to the downloads and to the client's own
// Pusher. Pushes only save time: a block is still wanted, checked and if need be fetched by its
// download.
//
// 1. An object is taken only from a parent, under a relay's manifest, and for a block that the host
//    can use. Manifests may differ, so a block may have kMostPerBlock Inflows.
// 2. A download asks for nothing while an Inflow is bringing what it lacks. One that lacks much of
//    a new tip also waits for the first stripe to begin. It never waits past Inflow::kLimit.
// 3. What a head leaves lacking is requested, even if it is most of the block: the nearest holders
//    bring that sooner than all parents. After a large head a leaf waits for such a holder, since
//    servers need the relays for their own gaps.
// 4. The blocks of a run follow each other on the lanes, so no stripe is late while a lower block's
//    are still coming.
// 5. A leaf takes only one body of a race. That gives it most of the other, whose rest it requests.
#pragma once

#include <boost/circular_buffer.hpp>
#include <list>

#include "transfer/fetch/fetcher.h"
#include "transfer/push/inflow.h"
#include "transfer/push/pusher.h"

namespace tessera::transfer {

class Receiver {
 public:
  static constexpr ptrdiff_t kMostPerBlock = 3;
  static constexpr size_t kMostInflows = 8;
  static constexpr ledger::Height kLongestRun = Pusher::kMostCargoes / 2;

  class Host {
   public:
    virtual ~Host() = default;
    enum class Use : uint8_t { none, to_pass_on, lacked };
    // By the header and the work that it claims. Its signature has not been checked.
    virtual Use use_of(const wire::Manifest& manifest) const = 0;
    virtual std::optional<wire::Manifest> verify(ByteView signed_manifest) = 0;
    // It is verified, and its block lacked. Its announcement may come much later, or never.
    virtual void fetch(const wire::Manifest& manifest, const SourcePtr& parent, Instant now) = 0;
    // Whether it is a side block, or one of the last kLongestRun that have been signed for.
    virtual bool is_new(const ledger::Hash& block) const = 0;
    // Null unless it serves.
    virtual Pusher* pusher() const = 0;
    // Null unless it serves and holds that block.
    virtual ledger::BlockPtr in_stock(const ledger::Hash& block) const = 0;
  };

  Receiver(Host& host, Lanes& lanes, Assembler& assembler, Fetcher& fetcher);
  Receiver(const Receiver&) = delete;

  void on_follows(const Source& from, const wire::StripeFollows& follows, Instant now);
  // False if no lane has its token. A neighbour's counts only at an address that is known to it.
  bool on_data(const Pieces& pieces, bool known_address);
  // The host has it now, by whatever way.
  void on_block(const ledger::Hash& block, Instant now);
  // It has its block. `stranded`: no relay is in reach.
  void on_download_ended(const Download& download, bool stranded);
  // Call it just before the fetcher's.
  Instant advance(Instant now);
  // False if, since the last call, large objects have only grown, which concerns nobody else.
  bool take_news() { return std::exchange(news_, false); }

  // Most of the last block came down its lanes, or was requested behind a long queue or beside a
  // relay. So a head would probably not do for the next.
  bool needed_a_body() const { return needed_a_body_; }
  // Lanes that moved now would lose their stripes.
  bool busy(Instant now) const { return now < busy_until(); }
  const FetchCounters& counters() const { return counters_; }

 private:
  struct Entry {
    Inflow inflow;
    bool handed_over = false;
    bool has_sketch = false;  // for its download, which wants that again after a rival or a liar
    Instant holder_due = kLongAgo;
    bool waits = false;  // for a lower block
  };

  Instant busy_until() const;
  const Entry* rival_body(const wire::BlockInfo& info) const;
  Entry* admit(Parent& parent, const wire::StripeFollows& follows, Instant now);
  Entry* open(const CargoPtr& cargo, Instant now);
  void pass_on(const CargoPtr& cargo, Instant now);
  void on_growth(const CargoPtr& cargo, Instant now);
  void hand_over(Entry& entry, Download& download, Instant now);
  Instant pushed_until(Download& download, Instant now);

  Host& host_;
  Lanes& lanes_;
  Assembler& assembler_;
  Fetcher& fetcher_;
  FetchCounters counters_;
  bool needed_a_body_ = false;
  bool news_ = false;
  Instant last_whole_ = kLongAgo;  // when a block with a large object was
  Instant due_ = kNever;
  Instant advanced_ = kLongAgo;
  std::list<Entry> entries_;                                     // the oldest first
  boost::circular_buffer<uint64_t> declined_{2 * wire::kLanes};  // tokens
  Pacer checks_{100};  // of signatures, a second: under 1% of a core
};

}  // namespace tessera::transfer

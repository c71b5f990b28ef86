// A relay's forecast: the transactions that Candidates chooses, on numbered pages at the fronts.
//
// Pages never change, so a follower fetches each once. The current ones are those that a new
// follower should fetch. The first are retired when blocks have used up three quarters of them, or
// when there are too many. What is still expected of those goes on a new page, which costs a
// follower 8 bytes a transaction: it fills that from the retired pages, which are kept for some
// seconds more. All pages together stay within the limits of wire/forecast.h.
//
// New pages hold at most twice the candidates' capacity for each block, and once for each block
// interval, with three times in hand. So pools that churn it cost followers a bounded traffic.
#pragma once

#include <deque>

#include "slowpath/context.h"
#include "slowpath/forecast/candidates.h"

namespace tessera::slowpath {

class Forecast {
 public:
  Forecast(Context& context, const transfer::Mempool& mempool);

  // A transaction enters when it has had all three calls, the first first.
  void on_public(const ledger::Transaction& transaction, Instant now);
  void on_seconded(uint64_t id, Instant now);
  void on_checked(const ledger::Transaction& transaction, ledger::Amount fee, Instant now);
  // It is taken into account by the next advance().
  void on_accepted(ledger::BlockPtr block);
  // Call it only while no block is on its way through the relay. With no followers it makes no
  // pages.
  Instant advance(size_t followers, Instant now);

  feed::Outlook outlook() const {
    return {{id_, first_, end()}, oldest_, static_cast<uint32_t>(waiting_bytes_)};
  }
  // Whether it was sent ahead as public, and so is in most mempools.
  bool is_candidate(const ledger::Hash& wtxid) const { return candidates_.contains(wtxid); }

 private:
  struct Page {
    ledger::BlockPtr block;
    size_t waiting_bytes = 0;  // 0 once retired
    Instant kept_until = kNever;
  };

  uint32_t end() const { return oldest_ + static_cast<uint32_t>(pages_.size()); }
  const ledger::Block& page(uint32_t number) const { return *pages_[number - oldest_].block; }
  void note_fresh(size_t bytes, Instant now);
  void earn(double capacities);
  void add_pages(std::span<const ledger::TxPtr> transactions, Instant now);
  void add_page(const ledger::BlockPtr& page, Instant now);
  void retire_used_pages(Instant now);
  void make_room(Instant now);
  void retire_first(Instant now);
  void drop_oldest(Instant now);

  Context& context_;
  Candidates candidates_;
  uint32_t id_;
  wire::Pagination signed_{context_.identity.id, id_};  // last
  std::deque<Page> pages_;
  uint32_t oldest_ = 0;
  uint32_t first_ = 0;
  size_t page_bytes_ = 0;
  size_t waiting_bytes_ = 0;

  std::vector<ledger::BlockPtr> accepted_;
  size_t fresh_bytes_ = 0;  // since the last choice
  Instant fresh_since_ = kNever;
  transfer::Pacer page_rate_;
  double credit_ = HUGE_VAL;  // bytes
  Instant earned_until_ = kLongAgo;
};

}  // namespace tessera::slowpath

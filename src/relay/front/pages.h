// A front's copy of the forecast's pages (see slowpath/forecast/forecast.h), and where on them each
// transaction is. What the feed brings takes effect only in catch_up(), so that no page changes
// under the recipes of a block.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "feed/messages.h"

namespace tessera::front {

class Pages {
 public:
  struct Place {
    uint32_t page = UINT32_MAX;
    uint32_t position = 0;
  };
  // The last two on which a transaction was put, the later first.
  using Places = std::array<Place, 2>;

  explicit Pages(fastpath::Cache& cache) : cache_(cache) {}

  void on_page(const feed::Page& page);
  void on_outlook(const feed::Outlook& outlook);
  // Returns whether the current pages have changed.
  bool catch_up();

  // Of forecast 0 until there is one.
  wire::PageRange current() const { return outlook_.current; }
  // The first current page that a follower with these lacks.
  uint32_t first_lacking(const wire::PageRange& held) const;
  wire::PageList list_from(uint32_t start) const;
  wire::PageSeal seal_of(const wire::PageList& list) const;
  // Puts a list's pages back in the cache, if blocks have pushed them out.
  void keep_cached(const wire::PageList& list);

  // For each of its transactions, null if that is on no page. The last answer is kept until the
  // pages change, so the work can be done while the block is validated.
  const std::vector<const Places*>& locate(const ledger::BlockPtr& block) const;
  const ledger::Block& page(uint32_t number) const { return *at(number).block(); }
  ByteView sketch(uint32_t number) const { return at(number).bytes(wire::Part::sketch); }

 private:
  uint32_t end() const { return outlook_.oldest + static_cast<uint32_t>(pages_.size()); }
  const transfer::PreparedBlock& at(uint32_t number) const {
    return pages_[number - outlook_.oldest];
  }
  const Places* places_of(const ledger::Hash& wtxid) const;
  void add(const ledger::BlockPtr& block, const wire::PageSeal& seal);
  void drop_oldest();

  fastpath::Cache& cache_;
  feed::Outlook outlook_;
  std::deque<transfer::PreparedBlock> pages_;
  std::deque<wire::PageSeal> seals_;  // one for each
  boost::unordered_flat_map<uint64_t, Places> places_;
  std::optional<feed::Outlook> next_outlook_;
  std::map<uint32_t, std::pair<ledger::BlockPtr, wire::PageSeal>> next_pages_;
  mutable ledger::BlockPtr located_;
  mutable std::vector<const Places*> locations_;
};

}  // namespace tessera::front

// The last blocks that the feed has brought. Each is made ready while the slow path validates it,
// and leaves here only when a later message names it.
#pragma once

#include <deque>

#include "feed/messages.h"
#include "front/context.h"

namespace tessera::front {

class Blocks {
 public:
  explicit Blocks(fastpath::Cache& cache) : cache_(cache) {}

  const ledger::BlockPtr& add(const feed::Block& block);
  void publish(const feed::Publish& publish);
  void publish(const feed::OldBlock& old);
  transfer::ParcelPtr parcel_of(const feed::Push& push) const;
  std::optional<Arrival> arrival_of(const feed::Tell& tell) const;

 private:
  void cache(const transfer::PreparedBlock& block, bool is_tip);
  const transfer::PreparedBlockPtr& find(const wire::BlockInfo& info) const;

  fastpath::Cache& cache_;
  std::deque<transfer::PreparedBlockPtr> blocks_;  // the newest first
};

}  // namespace tessera::front

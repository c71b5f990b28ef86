// A page of a forecast: loose transactions laid out as a block, so that it is cached, sketched,
// fetched and checked like one. Its header has a merkle root and is zero otherwise, so it has
// neither work nor a parent, and nothing can take it for part of a chain.
#pragma once

#include "ledger/block.h"
#include "wire/forecast.h"

namespace tessera::transfer {

// Null if no block could hold these together, as when two have one txid.
ledger::BlockPtr make_page(std::span<const ledger::TxPtr> transactions);

inline bool is_page(const ledger::Header& header) { return header.bits == 0; }

wire::PageInfo page_info(const wire::BlockInfo& info);
// It has no digests, so a damaged page is fetched again whole.
wire::BlockInfo block_info(const wire::PageInfo& page);

}  // namespace tessera::transfer

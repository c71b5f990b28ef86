// The headers of pruned blocks, which clients and new relays still need.
//
// Each pruning writes one file, named after the new base's height: the old base's Anchor, then the
// headers up to the new base. They are followed backwards for as long as they link up.
#pragma once

#include "store/chain.h"
#include "store/records.h"

namespace tessera::store {

void save_old_headers(const Records& records, const ledger::Anchor& old_base,
                      const ledger::Entry* new_base);
OldHeaders read_old_headers(const Records& records, const ledger::Anchor& base);

}  // namespace tessera::store

// The headers of pruned blocks, which clients and new relays still need.
//
// Each pruning writes one file, named after the new base's height: the old base's Anchor, then the
// headers up to the new base. They are followed backwards for as long as they link up.
#pragma once

#include "base/workers.h"
#include "store/chain.h"
#include "store/records.h"

namespace tessera::store {

struct OldHeaders {
  ledger::Anchor start;
  std::vector<ledger::Header> headers;  // From the start's child to the base itself.
};

void save_old_headers(const Records& records, const ledger::Anchor& old_base,
                      const ledger::Entry* new_base);
OldHeaders read_old_headers(const Records& records, const ledger::Anchor& base, Workers& readers);
// Where the newest file ends. Nothing if there is none, or it is damaged.
std::optional<ledger::Anchor> last_of_old_headers(const Records& records,
                                                  const ledger::ChainParams& params);
// Writes again whatever is damaged or missing of the headers up to `base`. Returns how many files.
size_t mend_old_headers(const Records& records, const ledger::Entry* base,
                        const std::function<ledger::Anchor(const ledger::Entry*)>& anchor_at,
                        const Pace& pace);

}  // namespace tessera::store

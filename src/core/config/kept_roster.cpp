#include "config/kept_roster.h"

#include "ledger/transaction.h"
#include "wire/roster_edition.h"

namespace tessera::config {

// The pool list, which may be empty, and then the editions; each behind its size.
Bytes keep_roster(const wire::Roster& roster) {
  Bytes out;
  ledger::append_sized(out, wire::signed_pool_list(roster));
  for (const Bytes& edition : roster.editions) ledger::append_sized(out, edition);
  return out;
}

wire::RosterPtr with_kept(const wire::RosterPtr& own, ByteView kept, bool needs_pools) {
  Reader in(kept);
  const ByteView pools = ledger::read_sized(in);
  std::vector<Bytes> editions;
  while (in.ok() && !in.rest().empty()) append(editions.emplace_back(), ledger::read_sized(in));
  auto newer = std::make_shared<wire::Roster>(*own);
  if (!wire::take_editions(*newer, editions)) return own;
  return !needs_pools || wire::take_pool_list(*newer, pools) ? newer : own;
}

}  // namespace tessera::config

#include "config/kept_roster.h"

#include "base/error.h"
#include "base/files.h"
#include "ledger/transaction.h"

namespace tessera::config {

// The last edition's pool list, which may be empty; the editions; and, after an empty item, any
// other pool list. Each item is behind its size.
Bytes keep_roster(const wire::Roster& roster) {
  Bytes out;
  const Bytes pools = wire::signed_pool_list(roster);
  ledger::append_sized(out, pools);
  for (const Bytes& edition : roster.editions) ledger::append_sized(out, edition);
  ledger::append_sized(out, {});
  for (const Bytes& list : roster.pool_lists) {
    if (list != pools) ledger::append_sized(out, list);
  }
  return out;
}

Bytes read_kept(const std::filesystem::path& file) {
  return exists(file) ? read_file(file) : Bytes{};
}

wire::RosterChoice with_kept(const wire::Roster& own, ByteView kept,
                             const std::filesystem::path& kept_file, bool needs_pools) {
  Reader in(kept);
  const auto read_items = [&](std::vector<Bytes>& items) {
    for (ByteView item; !(item = ledger::read_sized(in)).empty();) {
      append(items.emplace_back(), item);
    }
  };
  wire::Roster held;
  append(held.pool_lists.emplace_back(), ledger::read_sized(in));
  read_items(held.editions);
  read_items(held.pool_lists);
  try {
    return wire::choose_roster(own, held, needs_pools);
  } catch (const InputError& error) {
    throw InputError("{}. If the other is the mistake, stop this program and delete {}",
                     error.what(), kept_file.string());
  }
}

}  // namespace tessera::config

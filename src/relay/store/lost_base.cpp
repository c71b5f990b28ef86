#include "store/lost_base.h"

namespace tessera::store {

using ledger::Anchor;

bool find_lost_base(const Records& records, const Images& images, HeldBlocks& held,
                    Workers& readers, bool prunes) {
  const auto is_built_on = [&](const Anchor& at) { return held.is_awaited(at.header.hash()); };
  const auto start_at = [&](const Anchor& at) {
    if (at.work > held.best()->work) held.restart(read_old_headers(records, at, readers));
  };
  // The store has the block of a snapshot that it has made itself.
  const std::optional<Anchor> snapshot = images.anchor(kSnapshotFile);
  const bool snapshot_is_foreign = snapshot && !held.is_awaited(snapshot->header.parent);

  // Otherwise it has only lost its first blocks, which are fetched again.
  const bool has_file = std::ranges::binary_search(records.disk().list(), kBaseFile);
  if (!has_file && !held.is_detached()) return false;
  const std::optional<Anchor> pruned = last_of_old_headers(records, held.params());
  if (!has_file && !pruned && !(prunes && snapshot_is_foreign && is_built_on(*snapshot)))
    return false;

  if (const std::optional<Anchor> named = images.anchor_at_end(kBaseFile)) {
    start_at(*named);
    return true;
  }
  if (pruned && is_built_on(*pruned)) start_at(*pruned);
  if (snapshot_is_foreign) start_at(*snapshot);
  std::optional<Anchor> lowest;
  for (const auto& [name, at] : images.list()) {
    if (is_built_on(at) && (!lowest || at.height < lowest->height)) lowest = at;
  }
  if (lowest && held.base()->height == 0) start_at(*lowest);
  return true;
}

}  // namespace tessera::store

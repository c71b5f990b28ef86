#include "notify/last_notice.h"

namespace tessera::notify {

std::optional<ledger::Entry> LastNotice::stored() const {
  const runner::WorkFloor::Mark mark = floor_.mark();
  const Bytes note = floor_.note();
  Reader in(note);
  const ledger::Entry entry{.hash = mark.block,
                            .header = in.get<ledger::Header>(),
                            .height = in.get<ledger::Height>(),
                            .work = mark.work};
  return in.ok() ? std::optional(entry) : std::nullopt;
}

void LastNotice::keep(const ledger::Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(unwritten_, entry)) writer_.post([this] { write(); });
}

void LastNotice::write() {
  std::unique_lock lock(mutex_);
  const std::optional<ledger::Entry> entry = std::exchange(unwritten_, std::nullopt);
  lock.unlock();
  Bytes note;
  append_plain(note, entry->header);
  append_plain(note, entry->height);
  // The rest of the state tells of a failing disk.
  std::ignore = floor_.raise(entry->work, entry->hash, note);
}

}  // namespace tessera::notify

#include "notify/last_notice.h"

namespace tessera::notify {
namespace {

// No chain's difficulty falls this far below its mean.
constexpr double kGreatestFall = uint64_t{1} << 32;

bool is_real(const ledger::Entry& entry) {
  const double own = ledger::work_of(entry.header.bits).approximate();
  return entry.header.hash() == entry.hash &&
         entry.work.approximate() <= own * (entry.height + 1.0) * kGreatestFall;
}

}  // namespace

LastNotice::LastNotice(const std::filesystem::path& file, const ledger::Hash& genesis)
    : floor_(std::in_place, file, genesis) {
  if (const auto entry = stored(); !entry || is_real(*entry)) return;
  remove(file);
  floor_.emplace(file, genesis);
}

std::optional<ledger::Entry> LastNotice::stored() const {
  const runner::WorkFloor::Mark mark = floor_->mark();
  const Bytes note = floor_->note();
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
  std::ignore = floor_->raise(entry->work, entry->hash, note);
}

}  // namespace tessera::notify

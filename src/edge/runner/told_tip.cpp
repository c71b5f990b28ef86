#include "runner/told_tip.h"

#include "base/time.h"

namespace tessera::runner {
namespace {

// A write takes microseconds, but on a busy host its thread may wait this long for a core.
constexpr Duration kPatience = 20ms;

}  // namespace

void ToldTip::note(const ledger::Entry& tip) {
  const bool stuck = written_.valid() && written_.wait_for(0s) != std::future_status::ready;
  const auto write = std::make_shared<std::packaged_task<void()>>(
      [this, work = tip.work, block = tip.hash] { file_.raise(work, block); });
  written_ = write->get_future();
  writer_.post([write] { (*write)(); });
  if (!stuck) written_.wait_for(kPatience);
}

}  // namespace tessera::runner

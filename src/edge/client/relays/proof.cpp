#include "client/relays/proof.h"

namespace tessera::client {
namespace {

// Longer than a poll period with its quick repeats.
constexpr Duration kGap = 2s;

}  // namespace

bool Proof::on_answer(Instant sent, Instant arrived, const ledger::Work& work) {
  const bool ends_gap = std::exchange(cut_, false) || sent > std::max(answered_, confirmed_) + kGap;
  missed_ = false;
  if (sent >= answered_) work_ = work;
  answered_ = std::max(answered_, sent);
  while (!unconfirmed_.empty() && sent >= unconfirmed_.front().confirmable) {
    confirmed_ = std::max(confirmed_, unconfirmed_.front().sent);
    unconfirmed_.erase(unconfirmed_.begin());
  }
  const Instant confirmable = arrived + wire::kRefreshDue;
  if (unconfirmed_.size() < unconfirmed_.capacity()) unconfirmed_.push_back({sent, confirmable});
  return ends_gap;
}

void Proof::on_cut() {
  cut_ |= !unconfirmed_.empty();
  unconfirmed_.clear();
}

}  // namespace tessera::client

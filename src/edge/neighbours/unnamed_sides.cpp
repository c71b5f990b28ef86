#include "neighbours/unnamed_sides.h"

namespace tessera::neighbours {
namespace {

// Two questions, whose answers have about 25 KB.
constexpr size_t kBlocksOfARound = 64;
constexpr Duration kLeastGap = 600ms;
constexpr Duration kLongestGap = 30s;

}  // namespace

void UnnamedSides::on_announcement(const wire::Announcement& announcement) {
  const wire::Holdings& holdings = announcement.holdings;
  if (holdings.side_count <= holdings.sides.size()) return;
  crowded_[announcement.relay] = holdings.height;
  rounds_ = {};
}

ledger::Height UnnamedSides::lowest_height() const {
  const ledger::Height tip = setup_.host.tip().height;
  return std::max(tip - std::min(tip, wire::kForkWindow), setup_.tree.root()->height + 1);
}

bool UnnamedSides::is_unproven(const ledger::Entry& entry) const {
  return setup_.host.lacks(entry) && !setup_.tracker.seeks(entry);
}

void UnnamedSides::on_signed(const Neighbour& from, const ledger::Hash& block) {
  const ledger::Entry* entry = setup_.tree.find(block);
  if (std::ranges::count(asked_, block) == 0 || entry == nullptr || !is_unproven(*entry)) return;
  setup_.tracker.want(*entry, from.holder());
  rounds_ = {};
}

void UnnamedSides::begin_round(Instant now) {
  rounds_.on_asked(now);
  last_round_ = now;
  for (const ledger::Hash& block : asked_) {
    const ledger::Entry* entry = setup_.tree.find(block);
    if (entry != nullptr && is_unproven(*entry)) bodies_.doubt(block);
  }
  std::erase_if(crowded_, [&](const auto& relay) { return relay.second < lowest_height(); });
  Neighbourhood::Members informed;
  std::ranges::copy_if(neighbourhood_.members(), std::back_inserter(informed),
                       [&](auto& each) { return each->answers() && each->told_of_unnamed_sides; });
  if (crowded_.empty() || informed.empty()) return;
  const std::shared_ptr<Neighbour>& neighbour = informed[turn_++ % informed.size()];
  reading_ = neighbour;
  setup_.tracker.scan(neighbour->holder(), lowest_height());
}

// They are drawn by lot, since a neighbour may have listed headers that no relay knows.
void UnnamedSides::ask_for_words(const Neighbour& neighbour, Instant now) {
  std::vector<const ledger::Entry*> unproven;
  // A branch with less work may be the longer one.
  for (const ledger::Entry* entry : setup_.tree.entries_from(lowest_height())) {
    if (is_unproven(*entry)) unproven.push_back(entry);
  }
  asked_.clear();
  for (; !unproven.empty() && asked_.size() < kBlocksOfARound; unproven.pop_back()) {
    std::swap(unproven[setup_.entropy.word() % unproven.size()], unproven.back());
    asked_.push_back(unproven.back()->hash);
  }
  setup_.tracker.questions().describe(neighbour.holder(), asked_, now);
}

Instant UnnamedSides::advance(Instant now) {
  if (crowded_.empty()) return kNever;
  if (const auto read = reading_.lock(); read && !setup_.tracker.scanning(read->holder())) {
    reading_.reset();
    ask_for_words(*read, now);
  }
  const Instant due = std::max(rounds_.due(kLeastGap, kLongestGap), last_round_ + kLeastGap);
  if (now < due) return due;
  begin_round(now);
  return now;
}

}  // namespace tessera::neighbours

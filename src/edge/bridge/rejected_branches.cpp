#include "bridge/rejected_branches.h"

namespace tessera::bridge {
namespace {

constexpr size_t kMostBlocksOfBranches = 4096;

}  // namespace

RejectedBranches::RejectedBranches(const ChainView& chain, const std::filesystem::path& state)
    : chain_(chain), file_(state, "rejected", "which branches the relays have rejected") {
  file_.read_into(verdicts_);
}

std::optional<RejectedBranches::Place> RejectedBranches::place_of(const ledger::Hash& block) const {
  for (const Verdict& verdict : verdicts_) {
    if (verdict.first.hash() == block) return Place{verdict.first, verdict.height};
  }
  const auto found = places_.find(block);
  return found != places_.end() ? std::optional(found->second) : std::nullopt;
}

bool RejectedBranches::on_rejected(const ledger::Header& block, ledger::Height top) {
  const ledger::Entry* parent = fork_of(block);
  if (parent == nullptr) return false;
  const ledger::Height height = parent->height + 1;
  const auto known = std::ranges::find(verdicts_, block, &Verdict::first);
  const bool is_new = known == verdicts_.end();
  if (!is_new && top <= known->top) return false;
  if (is_new) {
    verdicts_.push_back({block, height, std::max(height, top)});
  } else {
    known->top = top;
  }
  file_.keep(verdicts_);
  return is_new;
}

bool RejectedBranches::on_submitting(const ledger::Header& block, bool unavoidable) {
  std::optional<Place> place = place_of(block.hash());
  if (!place) {
    place = place_of(block.parent);
    if (!place) return false;
    ++place->height;
  }
  if (chain_.furthest().find(place->first.hash()) != nullptr) return false;
  if (places_.size() == kMostBlocksOfBranches) places_.clear();
  places_[block.hash()] = *place;
  const auto verdict = std::ranges::find(verdicts_, place->first, &Verdict::first);
  return !unavoidable || verdict == verdicts_.end() || place->height <= verdict->top;
}

std::vector<ledger::Header> RejectedBranches::firsts() const {
  std::vector<ledger::Header> firsts(verdicts_.size());
  std::ranges::transform(verdicts_, firsts.begin(), &Verdict::first);
  return firsts;
}

}  // namespace tessera::bridge

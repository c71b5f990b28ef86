#include "lab_cli/rogues.h"

namespace tessera::lab {
namespace {

// Small, so that it is ahead of the true block.
constexpr size_t kForgeryBytes = 20'000;

}  // namespace

Rogues::Rogues(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock,
               const wire::Roster& roster)
    : clock_(clock) {
  for (const scenario::PlannedRogue& rogue : plan.rogues) turns_[rogue.client].push_back(rogue);
  const auto forges = [](const scenario::PlannedRogue& rogue) {
    return rogue.kind == scenario::Rogue::Kind::invalid ||
           rogue.kind == scenario::Rogue::Kind::hoarding;
  };
  if (std::ranges::none_of(plan.rogues, forges)) return;
  for (const scenario::PlannedBlock& block : plan.blocks) {
    miner::Mined mined = blocks.mine_poison(miner::Flaw::overpay, kForgeryBytes, block.at - 1ns);
    forgeries_.try_emplace(block.at, std::move(mined.bytes), mined.work, mined.height, roster);
  }
}

swarm::MakeMiddleman Rogues::middleman(uint32_t client, uint16_t serving_local) const {
  const auto found = turns_.find(client);
  if (found == turns_.end()) return {};
  adversary::RogueOrder order{.serving_local = serving_local};
  order.kind_at = [this,
                   turns = &found->second](Instant now) -> std::optional<adversary::RogueKind> {
    for (const scenario::PlannedRogue& turn : *turns) {
      // The two enumerations are in the same order.
      if (turn.when.contains(clock_.at(now))) return static_cast<adversary::RogueKind>(turn.kind);
    }
    return std::nullopt;
  };
  order.forgery_at = [this](Instant now) {
    const auto next = forgeries_.upper_bound(clock_.at(now));
    return next == forgeries_.begin() ? nullptr : &std::prev(next)->second;
  };
  return [order](wire::Outbox& link) { return adversary::rogue(order, link); };
}

}  // namespace tessera::lab

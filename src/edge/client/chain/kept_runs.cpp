#include "client/chain/kept_runs.h"

namespace tessera::client {
namespace {

// With half of all datagrams lost each way, nine in ten are answered by then.
constexpr uint32_t kMostKeptQuestions = 8;

}  // namespace

void KeptRuns::review(Instant now) {
  for (const auto& [id, holder] : questions_.holders()) {
    if (!transfer::is_relay(id)) break;
    if (holder.tip == nullptr || holder.path(now) == nullptr) continue;
    Relay& relay = relays_.try_emplace(id, Relay{holder.tip->hash}).first->second;
    const ledger::Entry* former = tree_.find(relay.counted_from);
    if (former != nullptr &&
        ledger::HeaderTree::fork_point(former, holder.tip)->height + wire::kForkWindow >
            holder.tip->height)
      continue;
    questions_.ask(id, wire::GetChain{UINT32_MAX, true}, now);
    if (++relay.unanswered % kMostKeptQuestions == 0) relay.counted_from = holder.tip->hash;
  }
}

void KeptRuns::on_anchor(transfer::HolderId id, const wire::ChainAnchor& message, Instant now) {
  const auto found = relays_.find(id);
  if (found == relays_.end() || found->second.unanswered == 0 || message.from != UINT32_MAX) return;
  const ledger::Hash tip = message.anchor.header.hash();
  found->second = {tip, 0, KeptRun{message.lowest_block, tip, now}};
}

std::optional<KeptRun> KeptRuns::of(wire::RelayId relay) const {
  const auto found = relays_.find(relay);
  return found != relays_.end() ? found->second.run : std::nullopt;
}

}  // namespace tessera::client

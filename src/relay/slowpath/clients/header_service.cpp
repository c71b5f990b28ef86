#include "slowpath/clients/header_service.h"

#include "transfer/tracking/retry.h"

namespace tessera::slowpath {
namespace {

// How far clients may run ahead of their rate. Those in good standing go twice as far.
constexpr Duration kBurst = 250ms;
// No new client needs headers this far below the tip before it has that.
constexpr ledger::Height kOld = 3 * transfer::kHeadersPerReply;
// Questions about those may run this far ahead of the rate, and of the port.
constexpr Duration kOldBurst = 50ms;
constexpr Duration kPortBusy = 5ms;

}  // namespace

HeaderService::HeaderService(const Inventory& inventory, OlderChain& older,
                             const transfer::Pacer& port, const Fronts& fronts,
                             double datagrams_per_s, Charge charge,
                             std::function<bool()> advertising)
    : inventory_(inventory),
      older_(older),
      port_(port),
      fronts_(fronts),
      charge_(std::move(charge)),
      advertising_(std::move(advertising)),
      budget_(datagrams_per_s) {}

bool HeaderService::admits(const wire::Channel& channel, ledger::Height from, Instant now) const {
  if (!channel.to_client) return true;
  if (!fronts_.outlet(channel.path).feed.takes_answers()) return false;
  if (uint64_t{from} + kOld < inventory_.tip().height) {
    return budget_.free_at() <= now + kOldBurst && port_.free_at() <= now + kPortBusy;
  }
  return budget_.free_at() <= now + (charge_(channel, 0, now) ? 2 : 1) * kBurst;
}

void HeaderService::account(const wire::Channel& channel, uint32_t datagrams, Instant now) {
  if (!channel.to_client) return;
  budget_.charge(datagrams, now);
  charge_(channel, datagrams, now);
}

void HeaderService::answer(wire::Channel& channel, const wire::GetHeaders& request, Instant now) {
  if (!admits(channel, request.from.height, now)) return;
  const ledger::HeaderTree* older = older_.tree_for(request.from.height);
  const auto validated = [&](const ledger::Entry& entry) {
    if (older == nullptr) return inventory_.validated(entry);
    return entry.height <= inventory_.tree().root()->height ||
           inventory_.find_validated(entry.hash) != nullptr;
  };
  account(channel,
          transfer::send_headers(channel, older != nullptr ? *older : inventory_.tree(), request,
                                 validated),
          now);
}

void HeaderService::answer(wire::Channel& channel, const wire::GetChain& request, Instant now) {
  if (!admits(channel, request.from, now)) return;
  if (!request.with_anchor && older_.is_loading(request.from)) return;
  const ledger::HeaderTree* tree = &inventory_.tree();
  const ledger::Entry* top = &inventory_.tip();
  // So does a client that asks for an anchor.
  if (const auto* older = request.with_anchor ? nullptr : older_.tree_for(request.from)) {
    const ledger::Height end = request.from + transfer::kHeadersPerReply;
    const ledger::Height height = std::clamp(end, tree->root()->height, top->height);
    top = older->find(ledger::HeaderTree::ancestor(top, height)->hash);
    tree = older;
  }
  account(channel, transfer::send_chain(channel, *tree, *top, inventory_.lowest_block(), request),
          now);
}

bool HeaderService::is_being_mended(const ledger::Hash& block, Instant now) {
  const ledger::Entry* entry = inventory_.find_validated(block);
  if (entry == nullptr || entry->height < inventory_.lowest_block() || inventory_.describe(block) ||
      ledger::HeaderTree::ancestor(&inventory_.tip(), entry->height) != entry) {
    damaged_.erase(block);
    return false;
  }
  return now < damaged_.try_emplace(block, now).first->second + transfer::kSilenceLimit;
}

void HeaderService::answer(wire::Channel& channel, const wire::Describe& request, Instant now) {
  if (!admits(channel, inventory_.tip().height, now)) return;
  const auto describe = [&](const ledger::Hash& block) { return inventory_.describe(block); };
  const bool advertising = channel.to_client && advertising_();
  const auto may_answer = [&](const ledger::Hash& block) {
    return !channel.to_client ||
           (advertising ? !is_being_mended(block, now) : describe(block).has_value());
  };
  wire::Describe answerable;
  std::ranges::copy_if(request.blocks, std::back_inserter(answerable.blocks), may_answer);
  account(channel, transfer::send_descriptions(channel, inventory_.tree(), answerable, describe),
          now);
}

void HeaderService::answer(wire::Channel& channel, const wire::Certificate& certificate,
                           const wire::AskCheckpoint& ask, Instant now) {
  if (!admits(channel, inventory_.tip().height, now)) return;
  account(channel,
          transfer::send_checkpoint(channel, certificate, inventory_.tree(), inventory_.tip(), ask),
          now);
}

void HeaderService::answer(wire::Channel& channel, const wire::Roster& roster,
                           const wire::AskRoster& ask, Instant now) {
  if (ask.serial > roster.serial() || !admits(channel, inventory_.tip().height, now)) return;
  account(channel, transfer::send_roster(channel, roster, ask), now);
}

}  // namespace tessera::slowpath

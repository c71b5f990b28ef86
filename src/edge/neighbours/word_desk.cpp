#include "neighbours/word_desk.h"

namespace tessera::neighbours {
namespace {

constexpr Duration kLeastGap = 100ms;
// It ends a loop.
constexpr uint8_t kMostHops = 8;

}  // namespace

void WordDesk::need(const ledger::Hash& block, uint8_t hops) {
  for (Need& each : needed_) {
    if (each.block != block) continue;
    each.hops = std::min(each.hops, hops);
    return;
  }
  if (stock_.holds(block)) {
    needed_.push_front({block, hops});
  } else if (!needed_.full()) {
    needed_.push_back({block, hops});
  }
}

void WordDesk::on_block(const ledger::Entry& entry) {
  const bool stays = entry.height + Stock::kMostBlocks > setup_.tracker.best_tip().height;
  if (stays && !bodies_.word_on(entry.hash, std::nullopt, true)) need(entry.hash, 0);
}

void WordDesk::answer(wire::Channel& asker, std::span<const ledger::Hash> blocks, uint8_t hops) {
  std::vector<Bodies::WordPtr> sent;
  for (const ledger::Hash& block : blocks) {
    const std::optional<wire::BlockInfo> info = stock_.describe(block);
    const Bodies::WordPtr current = bodies_.word_on(block, info, true);
    const Bodies::WordPtr word = current ? current : bodies_.word_on(block, info, false);
    if (word && std::ranges::count(sent, word) == 0)
      asker.send(ByteView(*sent.emplace_back(word)), wire::Word::kType);
    const ledger::Entry* entry = current || hops >= kMostHops ? nullptr : setup_.tree.find(block);
    if (entry != nullptr && (setup_.host.is_done_with(*entry) || setup_.tracker.seeks(*entry)))
      need(block, hops + 1);
  }
}

// It has the least of their hops, or a stranger could have the others dropped at the next one.
wire::AskCatalogue WordDesk::take_question() {
  wire::AskCatalogue ask{kMostHops};
  for (; !needed_.empty() && ask.blocks.size() < ask.blocks.capacity(); needed_.pop_front()) {
    ask.hops = std::min(ask.hops, needed_.front().hops);
    ask.blocks.push_back(needed_.front().block);
  }
  return ask;
}

void WordDesk::on_ask_sizes(const wire::Channel& asker, wire::AskSizes ask) {
  if (ask.hops++ >= kMostHops) return;
  size_askers_.remove_if([&](const SizeAsker& each) { return each.channel.path == asker.path; });
  size_askers_.add({asker, ask});
}

void WordDesk::on_sizes(const wire::SignedSizes& sizes, Instant now) {
  const auto said = wire::peek<wire::BodySizes>(sizes.statement);
  if (!said || said->relay >= wire::kMaxRelays) return;
  const wire::BodySizes& claim = *said;
  const auto waits = [&](const SizeAsker& asker) {
    return !asker.told[claim.relay] &&
           std::ranges::find_first_of(claim.bodies, asker.ask.blocks, {},
                                      &wire::BodySizes::Body::block) != claim.bodies.end();
  };
  if (std::ranges::none_of(size_askers_, waits) ||
      !wire::verify<wire::BodySizes>(sizes.statement, *setup_.roster)) {
    return;
  }
  port_.set_time(now);
  for (SizeAsker& asker : size_askers_) {
    if (!waits(asker)) continue;
    asker.told.set(claim.relay);
    port_.ration(Ration::brief, asker.channel.path, now, [&] { asker.channel.send(sizes); });
  }
}

Instant WordDesk::advance(Instant now) {
  const auto asker = std::ranges::find(size_askers_, false, &SizeAsker::passed_up);
  if (needed_.empty() && asker == size_askers_.end()) return kNever;
  if (now < free_at_) return free_at_;
  const wire::AskCatalogue ask = take_question();
  for (transfer::Source* way : ways_up_(now)) {
    if (!ask.blocks.empty()) way->channel.send(ask);
    if (asker != size_askers_.end()) way->channel.send(asker->ask);
  }
  if (asker != size_askers_.end()) asker->passed_up = true;
  return free_at_ = now + kLeastGap;
}

}  // namespace tessera::neighbours

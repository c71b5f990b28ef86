#include "neighbours/word_desk.h"

#include "transfer/tracking/header_pages.h"

namespace tessera::neighbours {
namespace {

static_assert(Bodies::kMostWords > Stock::kMostBlocks + Stock::kMostOrderedBlocks);

constexpr Duration kUnansweredGap = 100ms;
// It ends a loop.
constexpr uint8_t kMostHops = 8;
// Blocks that come within this share a datagram. The longest chain loses a quarter of a second.
constexpr Duration kTellingGap = 30ms;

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
  has_new_tip_ |= &entry == &setup_.tracker.best_tip() && !wordless_.empty();
  if (!stays || bodies_.word_on(entry.hash, std::nullopt, true)) return;
  std::erase_if(wordless_, [&](const ledger::Hash& block) { return !stock_.holds(block); });
  wordless_.insert(entry.hash);
  need(entry.hash, 0);
}

void WordDesk::need_missing_words() {
  std::erase_if(wordless_, [&](const ledger::Hash& block) {
    return !stock_.holds(block) || bodies_.word_on(block, std::nullopt, true);
  });
  for (const ledger::Hash& block : wordless_) need(block, 0);
}

std::optional<wire::BlockInfo> WordDesk::describe(const ledger::Hash& block) const {
  const std::optional<wire::BlockInfo> info = stock_.describe(block);
  const bool is_of_no_use =
      info &&
      setup_.tree.find(block)->height + wire::kForkWindow <= setup_.tracker.best_tip().height &&
      !bodies_.is_signed(*info) && bodies_.has_two_forms(*stock_.block(block));
  return is_of_no_use ? std::nullopt : info;
}

std::optional<wire::Word> WordDesk::give(const ledger::Hash& block, uint8_t hops,
                                         std::vector<Bodies::WordPtr>& given) {
  const ledger::Entry* entry = setup_.tree.find(block);
  if (entry == nullptr) return std::nullopt;
  const std::optional<wire::BlockInfo> info = stock_.describe(block);
  Bodies::WordPtr word = bodies_.word_on(block, info, true);
  if (!word) {
    if (setup_.host.is_done_with(*entry) && hops < kMostHops) need(block, hops + 1);
    word = bodies_.word_on(block, info, false);
  }
  if (!word || std::ranges::count(given, word) > 0) return std::nullopt;
  return wire::parse<wire::Word>(*given.emplace_back(word));
}

// The word on a block that has left the stock tells the asker that it is worth ordering.
void WordDesk::on_describe(wire::Channel& asker, const wire::Describe& question) {
  if (asker.session.credential.admitted != wire::kTakesWords) {
    transfer::send_descriptions(asker, setup_.tree, question,
                                std::bind_front(&Stock::describe, &stock_));
    return;
  }
  std::vector<Bodies::WordPtr> given;
  wire::Descriptions answers;
  for (const ledger::Hash& block : question.blocks) {
    const std::optional<wire::Word> word = give(block, 0, given);
    const std::optional<wire::BlockInfo> info = describe(block);
    const auto with_it = [&](wire::Descriptions some) {
      if (word) some.word = *word;
      if (info) some.held.push_back({block, true, setup_.tree.find(block)->height, *info});
      if (!info) some.denied.push_back(block);
      return some;
    };
    const bool full =
        answers.held.size() == answers.held.capacity() || (word && answers.word.kind != 0);
    if (full || !wire::fits(with_it(answers))) asker.send(std::exchange(answers, {}));
    answers = with_it(answers);
  }
  if (!question.blocks.empty()) asker.send(answers);
}

void WordDesk::tell(const wire::Channel& asker, const ledger::Hash& block, bool at_once) {
  if (at_once) tell_at_ = kLongAgo;
  auto same = std::ranges::find_if(untold_, [&](const auto& each) {
    return each.first.path == asker.path &&
           each.second.blocks.size() < each.second.blocks.capacity();
  });
  if (same == untold_.end()) same = untold_.insert(same, {asker, {}});
  same->second.blocks.push_back(block);
}

void WordDesk::on_ask(wire::Channel& asker, const wire::AskCatalogue& ask) {
  std::vector<Bodies::WordPtr> given;
  for (const ledger::Hash& block : ask.blocks) {
    if (const auto word = give(block, ask.hops, given)) asker.send(*word);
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
  if (!untold_.empty() && now >= tell_at_) {
    for (auto& each : std::exchange(untold_, {}))
      port_.ration(Ration::brief, each.first.path, now,
                   [&] { on_describe(each.first, each.second); });
    tell_at_ = now + kTellingGap;
  }
  return std::min(untold_.empty() ? kNever : tell_at_, ask_upward(now));
}

Instant WordDesk::ask_upward(Instant now) {
  if (needed_.empty() && std::exchange(has_new_tip_, false)) need_missing_words();
  const auto asker = std::ranges::find(size_askers_, false, &SizeAsker::passed_up);
  if (needed_.empty() && asker == size_askers_.end()) return kNever;
  const bool answered = asked_about_ && bodies_.word_on(*asked_about_, std::nullopt, true);
  const Instant free_at = asked_at_ + (answered ? kTellingGap : kUnansweredGap);
  if (now < free_at) return free_at;
  const wire::AskCatalogue ask = take_question();
  asked_at_ = now;
  asked_about_ = ask.blocks.empty() ? std::nullopt : std::optional(ask.blocks.front());
  for (transfer::Source* way : ways_up_(now)) {
    if (!ask.blocks.empty()) way->channel.send(ask);
    if (asker != size_askers_.end()) way->channel.send(asker->ask);
  }
  if (asker != size_askers_.end()) asker->passed_up = true;
  return now + kUnansweredGap;
}

}  // namespace tessera::neighbours

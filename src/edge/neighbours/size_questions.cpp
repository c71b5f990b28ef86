#include "neighbours/size_questions.h"

namespace tessera::neighbours {
namespace {

constexpr Duration kLeastGap = 250ms;
// An answer may have eight hops to go each way.
constexpr Duration kAskersLife = 4s;
constexpr uint8_t kMostHops = 8;

}  // namespace

void SizeQuestions::on_ask(const wire::Channel& asker, const wire::AskSizes& ask, Instant now) {
  if (ask.hops >= kMostHops || ask.blocks.empty()) return;
  askers_.remove_if([&](const Asker& each) { return each.channel.path == asker.path; });
  askers_.add({asker, ask, now + kAskersLife});
}

std::vector<wire::Channel> SizeQuestions::on_answer(ByteView signed_sizes, Instant now) {
  std::optional<wire::BodySizes> sizes = wire::peek<wire::BodySizes>(signed_sizes);
  if (!sizes || sizes->relay >= wire::kMaxRelays) return {};
  const uint64_t relay = uint64_t{1} << sizes->relay;
  const auto names_any = [&](const auto& blocks) {
    return std::ranges::find_first_of(sizes->bodies, blocks, {}, &wire::BodySizes::Body::block) !=
           sizes->bodies.end();
  };
  const auto waits = [&](const Asker& asker) {
    return now < asker.expires && (asker.told & relay) == 0 && names_any(asker.ask.blocks);
  };
  const bool own = names_any(doubted_);
  if ((!own && std::ranges::none_of(askers_, waits)) ||
      !wire::verify<wire::BodySizes>(signed_sizes, *setup_.roster)) {
    return {};
  }
  if (own) bodies_.on_sizes(*sizes);
  std::vector<wire::Channel> told;
  for (Asker& asker : askers_) {
    if (!waits(asker)) continue;
    asker.told |= relay;
    told.push_back(asker.channel);
  }
  return told;
}

// The lowest with witnesses and the highest without would settle most others. The rest are drawn
// by lot, since those two may be a rogue's, or be gone from the relays.
SizeQuestions::Blocks SizeQuestions::choose(std::vector<Bodies::Doubt> doubts, size_t most) {
  std::ranges::sort(doubts, {},
                    [](const Bodies::Doubt& each) { return std::pair(each.bare, each.height); });
  Blocks blocks;
  while (!doubts.empty() && blocks.size() < most) {
    const size_t place = blocks.empty()       ? 0
                         : blocks.size() == 1 ? doubts.size() - 1
                                              : setup_.entropy.word() % doubts.size();
    blocks.push_back(doubts[place].block);
    std::erase_if(doubts, [&](const Bodies::Doubt& each) { return each.block == blocks.back(); });
  }
  return blocks;
}

void SizeQuestions::add_askers(wire::AskSizes& question, Instant now) {
  const auto network_of = [](const Asker& asker) {
    return wire::network_of(asker.channel.path.remote);
  };
  while (question.blocks.size() < question.blocks.capacity()) {
    const auto next = std::ranges::min_element(askers_, {}, [&](const Asker& each) {
      return std::pair(each.asked_on, asked_on_.of(network_of(each), now));
    });
    if (next == askers_.end() || std::exchange(next->asked_on, true)) return;
    const size_t before = question.blocks.size();
    for (const ledger::Hash& block : next->ask.blocks) {
      if (question.blocks.size() < question.blocks.capacity() &&
          std::ranges::count(question.blocks, block) == 0)
        question.blocks.push_back(block);
    }
    if (question.blocks.size() == before) continue;
    asked_on_.charge(network_of(*next), 1, now);
    // The least, or a stranger could have the others' blocks dropped at the next hop.
    const auto hops = static_cast<uint8_t>(next->ask.hops + 1);
    question.hops = before == 0 ? hops : std::min(question.hops, hops);
  }
}

Instant SizeQuestions::advance(Instant now) {
  std::vector<Bodies::Doubt> doubts = bodies_.take_doubts();
  if (doubts.empty() || doubts.size() < doubted_.size()) retry_ = {};
  doubted_.resize(doubts.size());
  std::ranges::transform(doubts, doubted_.begin(), &Bodies::Doubt::block);
  askers_.remove_if([&](const Asker& each) { return now >= each.expires; });
  const auto own_due = [&] { return doubted_.empty() ? kNever : retry_.retransmit_at(kLeastGap); };
  const auto others_wait = [&] { return !std::ranges::all_of(askers_, &Asker::asked_on); };
  const auto due = [&] { return std::max(others_wait() ? now : own_due(), sent_ + kLeastGap); };
  if (now < due()) return due();

  wire::AskSizes question;
  if (now >= own_due()) {
    retry_.on_asked(now);
    question.blocks = choose(std::move(doubts), Blocks::capacity() / (others_wait() ? 2 : 1));
  }
  add_askers(question, now);
  send_(question, now);
  sent_ = now;
  return due();
}

}  // namespace tessera::neighbours

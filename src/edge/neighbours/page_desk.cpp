#include "neighbours/page_desk.h"

#include "transfer/coding/page.h"
#include "transfer/coding/recipe.h"
#include "transfer/page_lists.h"

namespace tessera::neighbours {
namespace {

using wire::SignedPages;

// All recipes of one block together take no more of the port for what they include.
constexpr Duration kLongestRecipes = 150ms;
// As a relay's. Any four of 30 datagrams may be lost.
constexpr double kRecipeLoss = 0.02;

}  // namespace

void PageDesk::on_list(const wire::PageList& list, const wire::PageSeal& seal) {
  if (std::exchange(current_, list.current).forecast != list.current.forecast) pages_.clear();
  oldest_ = list.oldest;
  ledger::Hash link = seal.link;
  for (uint32_t number = list.start; const wire::PageInfo& info : list.pages) {
    Page& page = pages_[number++];
    const ledger::Hash after = wire::link_after(link, info);
    if (page.link_after != after)
      page = {info, transfer::block_info(info).header.hash(), link, after};
    link = after;
    if (&info != &list.pages.back()) continue;
    page.signature = seal.signature;
    relay_ = seal.relay;
  }
  std::erase_if(pages_, [&](const auto& page) {
    return page.first - oldest_ >= 2 * wire::kMostForecastPages;
  });
}

void PageDesk::set_held(const wire::PageRange& held, uint8_t hops) {
  held_ = held;
  hops_ = std::min(hops, SignedPages::kTooManyHops);
}

transfer::PreparedBlockPtr PageDesk::prepared(uint32_t number) {
  const auto listed = pages_.find(number);
  if (listed == pages_.end()) return nullptr;
  const ledger::BlockPtr page = setup_.assembler.stock().page(current_.forecast, number);
  transfer::PreparedBlockPtr& prepared = listed->second.prepared;
  if (!page || !prepared) prepared = page ? setup_.assembler.prepare(page) : nullptr;
  return prepared;
}

transfer::PreparedBlockPtr PageDesk::find(const ledger::Hash& hash) {
  const auto found =
      std::ranges::find(pages_, hash, [](const auto& page) { return page.second.hash; });
  return found != pages_.end() ? prepared(found->first) : nullptr;
}

bool PageDesk::affords(const wire::Channel& channel, Instant now) const {
  // What is left must do for a block as well.
  return port_.budget().has_data_for(wire::network_of(channel.path.remote),
                                     setup_.roster->chain.max_block_bytes, now);
}

// The list runs from the first page that the follower lacks to a signature.
void PageDesk::send_list(wire::Channel& channel, const wire::PageRange& held, uint32_t ready_end,
                         bool with_sketch) {
  const uint32_t first = std::min(std::max(current_.begin, held_.begin), ready_end);
  const auto expected = static_cast<uint32_t>(setup_.assembler.stock().expected_bytes());
  SignedPages pages{.seal = {relay_}, .hops = hops_, .ready_end = ready_end};
  wire::PageList& list = pages.push.list = {
      .current = {current_.forecast, first, current_.end},
      .oldest = oldest_,
      .waiting_bytes = expected,
      .start = held.forecast == current_.forecast ? std::clamp(held.end, first, ready_end) : first};
  size_t signed_pages = 0;
  while (list.start + signed_pages < ready_end && list.pages.size() < list.pages.capacity()) {
    const auto page = pages_.find(list.start + list.pages.size());
    if (page == pages_.end()) break;
    if (list.pages.empty()) pages.seal.link = page->second.link;
    list.pages.push_back(page->second.info);
    if (!page->second.signature) continue;
    pages.seal.signature = *page->second.signature;
    signed_pages = list.pages.size();
  }
  list.pages.resize(signed_pages);
  const bool lists_last = signed_pages > 0 && list.start + signed_pages >= ready_end;
  const auto last = with_sketch && lists_last ? prepared(ready_end - 1) : nullptr;
  transfer::send_list(channel, pages, last ? last->bytes(wire::Part::sketch) : ByteView(),
                      SignedPages::kMostSlices);
}

void PageDesk::on_follow(wire::Channel& channel, const wire::Follow& follow, Instant now) {
  const auto is_sender = [&](const Follower& each) {
    return each.channel.path.remote == channel.path.remote;
  };
  const bool stops = follow.wish == wire::Follow::Wish::stop || !follow.terms;
  if (stops || !affords(channel, now)) {
    followers_.remove_if(is_sender);
    if (!stops) channel.send(SignedPages{.hops = SignedPages::kTooManyHops});
    return;
  }
  asked_at_ = now;
  const auto known = std::ranges::find_if(followers_, is_sender);
  const bool is_new = known == followers_.end();
  if (is_new && followers_.full() &&
      !followers_.displace_for(wire::network_of(channel.path.remote)))
    return channel.send(SignedPages{.hops = SignedPages::kTooManyHops});
  if (is_new || follow.wish == wire::Follow::Wish::list)
    send_list(channel, follow.held, held_.end, false);
  const Follower follower{channel, follow, now + wire::kNeighbourFollowLife};
  is_new ? followers_.add(follower) : void(*known = follower);
}

void PageDesk::tell(Instant now) {
  const wire::PageRange told = std::exchange(told_, held_);
  const bool grown = told.forecast == held_.forecast && told.end < held_.end;
  if (std::exchange(told_hops_, hops_) == hops_ && told.forecast == held_.forecast && !grown)
    return;
  for (Follower& follower : followers_) {
    port_.ration(Ration::listing, follower.channel.path, now,
                 [&] { send_list(follower.channel, follower.said.held, held_.end, grown); });
  }
}

void PageDesk::push_recipes(const ledger::Entry& tip, Instant now) {
  const transfer::PreparedBlockPtr block = stock_.find(tip.hash);
  const Bodies::WordPtr word = block ? bodies_.word_on(tip.hash, block->info(), true) : nullptr;
  // Lanes spread a large head over many servers, and it has the sketch and most that pages lack.
  const transfer::CargoPtr cargo = pusher_.find(tip.hash, wire::Object::body);
  const bool by_lanes =
      cargo && cargo->manifest.head.bytes > transfer::StripeLayout::kBytesPerStripe;
  if (!word || block->info().sketch_bytes == 0 || by_lanes) return;
  const auto share =
      static_cast<size_t>(port_.cap().rate() * to_seconds(kLongestRecipes)) / followers_.size();
  std::map<std::pair<wire::PageRange, size_t>, transfer::SendPlanPtr> plans;
  for (Follower& follower : followers_) {
    const wire::PageRange& held = follower.said.held;
    if (held.forecast != held_.forecast || !affords(follower.channel, now)) continue;
    const wire::PageRange range{held.forecast, std::max({held.begin, held_.begin, current_.begin}),
                                std::min(held.end, held_.end)};
    const size_t most = std::min<size_t>(follower.said.terms->recipe_bytes, share);
    const auto [plan, is_new] = plans.try_emplace({range, most});
    if (const auto pages = is_new ? setup_.assembler.stock().pages(range) : std::nullopt) {
      if (Bytes recipe = transfer::make_recipe(*block->block(), range, *pages, most);
          !recipe.empty()) {
        plan->second = std::make_shared<transfer::SendPlan>(
            transfer::SendPlan(block).add_recipe(std::move(recipe), kRecipeLoss));
      }
    }
    if (!plan->second) continue;
    const auto notice = [word, bytes = plan->second->recipe_bytes()](wire::Channel& channel) {
      const size_t spare =
          wire::kDataBytes - sizeof(wire::Envelope) - sizeof bytes - wire::kMacBytes - word->size();
      channel.send_twice(wire::PassedRecipe{
          bytes, {static_cast<uint16_t>(spare)}, wire::parse<wire::Word>(*word).value()});
    };
    requests_.push(follower.channel, plan->second, notice, now);
  }
}

void PageDesk::advance(Instant now) {
  followers_.remove_if([&](const Follower& each) { return each.expires <= now; });
  const ledger::Entry& tip = setup_.host.tip();
  if (std::exchange(pushed_work_, tip.work) < tip.work && followers_.size() > 0 &&
      tip.work >= setup_.tracker.best_tip().work)
    push_recipes(tip, now);
  tell(now);
}

}  // namespace tessera::neighbours

#include "front/push_plans.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "transfer/coding/recipe.h"
#include "transfer/coding/repair.h"
#include "wire/page_push.h"

namespace tessera::front {
namespace {

using wire::Part;

constexpr double kExpectedLoss = 0.005;
// With this, a recipe of 30 datagrams survives the loss of any four.
constexpr double kRecipeLoss = 0.02;
// Each has two recipes at most, which take about 0.1 ms to write.
constexpr size_t kMostHoldings = 128;
// A mempool lacks a few in a hundred of the transactions that came too late for a page. To spare it
// a round trip is worth sending this much of them to a node, and more to the few pools.
constexpr uint32_t kPublicBytesToNode = 12'000;
constexpr uint32_t kPublicBytesToPool = 100'000;

// A client asks for a body from its start, so its end can be sent unasked without overlap.
uint32_t tail_of(const wire::Subscribe& terms, const wire::BlockInfo& info) {
  if (terms.sketch && info.sketch_bytes > 0) return 0;
  const uint32_t budget = terms.body_datagrams * wire::kPieceBytes;
  // Less would not make up for its send.
  return budget < info.body_bytes / 128 ? 0 : std::min(budget, info.body_bytes);
}

}  // namespace

PushPlans::PushPlans(Arrival tip, const ledger::Block* told, const Pages& forecast)
    : tip_(std::move(tip)), forecast_(forecast), used_{forecast.current().forecast, UINT32_MAX, 0} {
  const ledger::Block& block = *tip_.prepared->block();
  boost::unordered_flat_set<ledger::Hash, std::hash<ledger::Hash>> shared;
  if (told != nullptr && transfer::are_rivals(told->header(), block.header())) {
    for (const ledger::BlockTx& tx : told->transactions()) shared.insert(tx.wtxid);
  }
  const std::vector<const Pages::Places*>& located = forecast.locate(tip_.prepared->block());
  origins_.reserve(located.size());
  for (const ledger::BlockTx& tx : std::span(block.transactions()).subspan(1)) {
    const Pages::Places* places = located[origins_.size() + 1];
    // What only one side of a race has came mostly too late for the other, and is in mempools.
    const bool is_public = !shared.empty() || places != nullptr || sent_as_public(origins_.size());
    origins_.push_back({places, is_public, shared.contains(tx.wtxid)});
    if (places == nullptr) {
      late_bytes_ += sent_as_public(origins_.size() - 1) ? tx.size : 0;
      continue;
    }
    used_.begin = std::min({used_.begin, places->front().page, places->back().page});
    used_.end = std::max(used_.end, places->front().page + 1);
  }
}

uint32_t PushPlans::tail_bytes(const wire::Subscribe& terms, const transfer::SendPlan& plan) {
  return tail_of(terms, plan.prepared().info());
}

transfer::SendPlanPtr PushPlans::ordinary(const wire::Subscribe& terms) {
  if (!terms.sketch && terms.body_datagrams == 0) return nullptr;
  transfer::SendPlanPtr& known =
      ordinary_[{terms.sketch, terms.body_datagrams, terms.damaged_pieces}];
  if (known) return known;
  const wire::BlockInfo& info = tip_.prepared->info();
  const uint32_t budget = terms.body_datagrams * wire::kPieceBytes;
  auto plan = std::make_shared<transfer::SendPlan>(tip_.prepared);
  if (!terms.sketch || info.sketch_bytes == 0) {
    if (tail_of(terms, info) > 0)
      plan->add(Part::body, {{info.body_bytes - tail_of(terms, info), info.body_bytes}});
    return known = plan;
  }
  plan->add_protected(Part::sketch, {{0, info.sketch_bytes}}, kExpectedLoss);
  // What few had sent to the relay, the client will lack too. If most of the block was news, that
  // says more about the relay's mempool than about the client's. But a pool that asks for more
  // than a node may would rather be sent it than wait a round trip. A body that came whole before
  // its sketch was used counts as news to the last byte, whatever was known of it.
  const bool takes_all = terms.body_datagrams > kMostNodeDatagrams;
  if (tip_.novel.bytes() < (takes_all ? info.body_bytes : info.body_bytes / 2)) {
    plan->add(Part::body, transfer::RangeSet(tip_.novel).take_front(budget, SIZE_MAX));
    plan->add_repair(Part::body,
                     transfer::RepairCode(info.body_bytes).symbols_for(terms.damaged_pieces));
  }
  return known = plan;
}

const Pages::Place* PushPlans::Origin::place_on(const wire::PageRange& pages) const {
  if (places == nullptr) return nullptr;
  for (const Pages::Place& place : *places) {
    if (pages.contains(place.page)) return &place;
  }
  return nullptr;
}

PushPlans::Kind PushPlans::Origin::kind(const Holding& holding) const {
  if (place_on(holding.pages) != nullptr) return kAtHand;
  const wire::PageRange pushed{0, holding.pages.end, holding.pushed_end};
  return in_rival || place_on(pushed) != nullptr ? kAtHand : is_public ? kPublic : kNews;
}

transfer::SendPlanPtr PushPlans::write_recipe(const Holding& holding, bool whole) const {
  const wire::PageRange& pages = holding.pages;
  std::vector<uint32_t> first_numbers{0};
  for (uint32_t page = pages.begin; page < pages.end; ++page) {
    first_numbers.push_back(first_numbers.back() + forecast_.page(page).transactions().size());
  }
  const ledger::Block& block = *tip_.prepared->block();
  transfer::RecipeWriter writer(block, pages);
  for (size_t i = 0; const Origin& origin : origins_) {
    const ledger::BlockTx& transaction = block.transactions()[++i];
    if (const Pages::Place* place = origin.place_on(pages)) {
      writer.refer(first_numbers[place->page - pages.begin] + place->position);
    } else if (whole && origin.kind(holding) != kAtHand) {
      writer.include(transaction);
    } else {
      writer.name(transaction);
    }
  }
  auto plan = std::make_shared<transfer::SendPlan>(tip_.prepared);
  plan->add_recipe(writer.finish(), kRecipeLoss);
  return plan;
}

transfer::SendPlanPtr PushPlans::recipe(const wire::Follow* follow, Allowance allowance) {
  if (follow == nullptr || follow->held.forecast != used_.forecast ||
      tip_.prepared->info().sketch_bytes == 0) {
    return nullptr;
  }
  const uint32_t end = std::min(follow->held.end, used_.end);
  Holding holding{{used_.forecast, std::min(std::max(follow->held.begin, used_.begin), end), end}};
  holding.pushed_end =
      std::clamp(std::min(allowance.pushed_end, used_.end), end, end + wire::kUnreportedPages);
  if (!sizes_.contains(holding)) {
    if (sizes_.size() == kMostHoldings) return nullptr;
    Sizes& sum = sizes_[holding];
    for (size_t i = 0; const Origin& origin : origins_)
      sum.at(origin.kind(holding)) += tip_.prepared->block()->transactions()[++i].size;
  }
  const auto [at_hand, late, news] = sizes_.at(holding);
  const bool whole = late <= allowance.public_bytes && news + late <= allowance.bytes;
  if (!transfer::worth_referring(at_hand, tip_.prepared->info().body_bytes) ||
      (allowance.all_or_none && !whole))
    return nullptr;
  transfer::SendPlanPtr& plan = recipes_[{holding, whole}];
  if (!plan) plan = write_recipe(holding, whole);
  return plan;
}

transfer::SendPlanPtr PushPlans::full(const wire::Subscribe& terms, const wire::Follow* follow,
                                      bool pool, uint32_t pushed_end) {
  const uint32_t budget = terms.body_datagrams * wire::kPieceBytes;
  const bool far = follow != nullptr && follow->rtt_ms * 1ms >= wire::kFarFollower;
  const uint32_t public_bytes = !terms.sketch || far ? budget
                                : pool               ? kPublicBytesToPool
                                                     : kPublicBytesToNode;
  // A pool that may have to ask is sent no less than if it had no pages.
  const bool all_or_none = pool && terms.sketch && !tip_.rival_at;
  transfer::SendPlanPtr plan = recipe(follow, {budget, public_bytes, all_or_none, pushed_end});
  if (plan || tip_.rival_at) return plan;
  // What is news to the relay may only be late, and in that mempool.
  const bool sketch_only =
      follow != nullptr && terms.sketch && !pool && late_bytes_ / 2 > kPublicBytesToNode;
  return ordinary(sketch_only ? wire::Subscribe{.sketch = true} : terms);
}

transfer::SendPlanPtr PushPlans::brief(const wire::Follow* follow, uint32_t pushed_end) {
  return recipe(follow, {.pushed_end = pushed_end});
}

std::optional<wire::RivalNotice> PushPlans::rival_notice(uint32_t recipe_bytes) const {
  if (!tip_.rival_at) return std::nullopt;
  return wire::RivalNotice{recipe_bytes, *tip_.rival_at, tip_.prepared->info()};
}

}  // namespace tessera::front

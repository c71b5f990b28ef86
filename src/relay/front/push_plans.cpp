#include "front/push_plans.h"

#include "transfer/coding/recipe.h"
#include "transfer/coding/repair.h"
#include "wire/page_push.h"

namespace tessera::front {
namespace {

using wire::Part;

constexpr double kExpectedLoss = 0.005;
// With this, a recipe of 30 datagrams survives the loss of any four.
constexpr double kRecipeLoss = 0.02;
// Each takes about 0.1 ms to write.
constexpr size_t kMostRecipes = 128;
// A mempool lacks a few in a hundred of the transactions that came too late for a page. To spare it
// a round trip is worth sending this much of them to a node, and more to the few pools.
constexpr uint32_t kPublicBytesToNode = 12'000;
constexpr uint32_t kPublicBytesToPool = 100'000;

// A mempool lacks some of so many, so it must ask in any case. What is news to the relay may be
// just as late, and in that mempool too.
constexpr bool must_ask(size_t late_bytes, uint32_t allowed) { return late_bytes / 2 > allowed; }

// A client asks for a body from its start, so its end can be sent unasked without overlap.
uint32_t tail_of(const wire::Subscribe& terms, const wire::BlockInfo& info) {
  if (terms.sketch && info.sketch_bytes > 0) return 0;
  return std::min(terms.body_datagrams * wire::kPieceBytes, info.body_bytes);
}

}  // namespace

PushPlans::PushPlans(Arrival tip, const Pages& forecast)
    : tip_(std::move(tip)), forecast_(forecast), used_{forecast.current().forecast, UINT32_MAX, 0} {
  for (const ledger::BlockTx& tx : std::span(tip_.prepared->block()->transactions()).subspan(1)) {
    const Pages::Places* places = places_.emplace_back(forecast.places_of(tx.wtxid));
    if (places == nullptr) {
      late_bytes_ += sent_as_public(places_.size() - 1) ? tx.size : 0;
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
    if (budget > 0)
      plan->add(Part::body, {{info.body_bytes - tail_of(terms, info), info.body_bytes}});
    return known = plan;
  }
  plan->add_protected(Part::sketch, {{0, info.sketch_bytes}}, kExpectedLoss);
  // What few had sent to the relay, the client will lack too. If most of the block was news, that
  // says more about the relay's mempool than about the client's.
  if (tip_.novel.bytes() < info.body_bytes / 2) {
    plan->add(Part::body, transfer::RangeSet(tip_.novel).take_front(budget, SIZE_MAX));
    plan->add_repair(Part::body,
                     transfer::RepairCode(info.body_bytes).symbols_for(terms.damaged_pieces));
  }
  return known = plan;
}

std::optional<Bytes> PushPlans::write_recipe(const wire::PageRange& pages,
                                             Allowance allowance) const {
  std::vector<uint32_t> first_numbers{0};
  for (uint32_t page = pages.begin; page < pages.end; ++page) {
    first_numbers.push_back(first_numbers.back() + forecast_.page(page).transactions().size());
  }
  const auto number_of = [&](size_t index) -> std::optional<uint32_t> {
    if (places_[index] == nullptr) return std::nullopt;
    for (const auto& [page, position] : *places_[index]) {
      if (pages.contains(page)) return first_numbers[page - pages.begin] + position;
    }
    return std::nullopt;
  };
  const ledger::Block& block = *tip_.prepared->block();
  const auto transactions = std::span(block.transactions()).subspan(1);
  const auto is_public = [&](size_t index) {
    return places_[index] != nullptr || sent_as_public(index);
  };
  // The follower finds these by their names, if it has the page by now.
  const auto is_pushed = [&](size_t index) {
    return allowance.pushed_pages && places_[index] != nullptr &&
           places_[index]->front().page - pages.end < wire::kUnreportedPages;
  };
  size_t referred = 0;
  size_t public_bytes = 0;
  size_t news = 0;
  for (size_t i = 0; i < transactions.size(); ++i) {
    if (!number_of(i) && is_pushed(i)) continue;
    (number_of(i) ? referred : is_public(i) ? public_bytes : news) += transactions[i].size;
  }
  if (!transfer::worth_referring(referred, block.bytes().size())) return std::nullopt;

  const bool with_public =
      public_bytes <= allowance.public_bytes && news + public_bytes <= allowance.bytes;
  if (allowance.public_bytes < allowance.bytes && must_ask(public_bytes, allowance.public_bytes))
    allowance.bytes = 0;
  if (allowance.all_or_none && !with_public) return std::nullopt;
  transfer::RecipeWriter writer(block, pages);
  for (size_t i = 0; i < transactions.size(); ++i) {
    if (const auto number = number_of(i)) {
      writer.refer(*number);
    } else if (!is_pushed(i) && transactions[i].size <= allowance.bytes &&
               (with_public || !is_public(i))) {
      allowance.bytes -= transactions[i].size;
      writer.include(transactions[i]);
    } else {
      writer.name(transactions[i]);
    }
  }
  return writer.finish();
}

transfer::SendPlanPtr PushPlans::recipe(const wire::Follow* follow, Allowance allowance) {
  if (follow == nullptr || follow->held.forecast != used_.forecast ||
      tip_.prepared->info().sketch_bytes == 0) {
    return nullptr;
  }
  const wire::PageRange pages{used_.forecast, std::max(follow->held.begin, used_.begin),
                              std::min(follow->held.end, used_.end)};
  if (pages.begin >= pages.end) return nullptr;
  if (const auto known = recipes_.find({pages, allowance}); known != recipes_.end())
    return known->second;
  if (recipes_.size() >= kMostRecipes) return nullptr;
  std::shared_ptr<transfer::SendPlan> plan;
  if (std::optional<Bytes> bytes = write_recipe(pages, allowance)) {
    plan = std::make_shared<transfer::SendPlan>(tip_.prepared);
    plan->add_recipe(std::move(*bytes), kRecipeLoss);
  }
  return recipes_[{pages, allowance}] = plan;
}

transfer::SendPlanPtr PushPlans::full(const wire::Subscribe& terms, const wire::Follow* follow,
                                      bool pool) {
  if (tip_.rival_at) return brief(follow);
  const uint32_t budget = terms.body_datagrams * wire::kPieceBytes;
  const uint32_t public_bytes = !terms.sketch ? budget
                                : pool        ? kPublicBytesToPool
                                              : kPublicBytesToNode;
  // A pool that may have to ask is sent no less than if it had no pages.
  transfer::SendPlanPtr plan =
      recipe(follow, {budget, public_bytes, pool && terms.sketch,
                      !pool && follow != nullptr && follow->wish == wire::kReportForPushes});
  if (plan) return plan;
  const bool sketch_only =
      follow != nullptr && terms.sketch && !pool && must_ask(late_bytes_, public_bytes);
  return ordinary(sketch_only ? wire::Subscribe{.sketch = true} : terms);
}

transfer::SendPlanPtr PushPlans::brief(const wire::Follow* follow) { return recipe(follow, {}); }

std::optional<wire::RivalNotice> PushPlans::rival_notice(uint32_t recipe_bytes) const {
  if (!tip_.rival_at) return std::nullopt;
  return wire::RivalNotice{recipe_bytes, *tip_.rival_at, tip_.prepared->info()};
}

}  // namespace tessera::front

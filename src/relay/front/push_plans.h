// What each subscriber is sent behind the notice of a new tip. Subscribers on equal terms share a
// plan.
//
// A follower whose pages hold a quarter of the block gets a recipe. Any other subscriber gets the
// sketch and what was news to the relay, or with no mempool the end of the body.
//
// Of a tip's rival a follower gets a recipe that includes no transaction, since it has just been
// sent most of those with the tip. Other subscribers get nothing.
#pragma once

#include "front/context.h"
#include "front/pages.h"
#include "transfer/serve/transmission.h"

namespace tessera::front {

// The pages must not catch up while this lasts.
class PushPlans {
 public:
  PushPlans(Arrival tip, const Pages& forecast);

  // Null if nothing is to be sent. `follow` may be null.
  transfer::SendPlanPtr full(const wire::Subscribe& terms, const wire::Follow* follow, bool pool);
  // For a port that has no time for that: a recipe that includes no transaction, or null.
  transfer::SendPlanPtr brief(const wire::Follow* follow);

  // What goes before a plan's recipe, if the block is a rival.
  std::optional<wire::RivalNotice> rival_notice(uint32_t recipe_bytes) const;

  // If not 0, the plan is just this much of the end of the body.
  static uint32_t tail_bytes(const wire::Subscribe& terms, const transfer::SendPlan& plan);

 private:
  // How much of what the pages lack a recipe includes.
  struct Allowance {
    uint32_t bytes = 0;
    uint32_t public_bytes = 0;  // Those that most mempools hold: all, if they are at most this.
    bool all_or_none = false;   // There is no recipe unless it includes them all.
    bool pushed_pages = false;  // It may hold pages that it has not yet reported.

    auto operator<=>(const Allowance&) const = default;
  };

  // By its place after the coinbase.
  bool sent_as_public(size_t index) const {
    return index + 1 < tip_.is_public.size() && tip_.is_public[index + 1] != 0;
  }
  transfer::SendPlanPtr ordinary(const wire::Subscribe& terms);
  transfer::SendPlanPtr recipe(const wire::Follow* follow, Allowance allowance);
  std::optional<Bytes> write_recipe(const wire::PageRange& pages, Allowance allowance) const;

  Arrival tip_;
  const Pages& forecast_;
  std::vector<const Pages::Places*> places_;  // of each transaction after the coinbase
  wire::PageRange used_;                      // the pages that hold any
  size_t late_bytes_ = 0;                     // of the public ones that are on no page
  std::map<std::tuple<bool, uint16_t, uint16_t>, transfer::SendPlanPtr> ordinary_;
  std::map<std::pair<wire::PageRange, Allowance>, transfer::SendPlanPtr> recipes_;
};

}  // namespace tessera::front

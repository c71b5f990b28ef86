// What each subscriber is sent behind the notice of a new tip. Subscribers on equal terms share a
// plan.
//
// A follower whose pages hold a quarter of the block gets a recipe. Any other subscriber gets the
// sketch and what was news to the relay, or with no mempool the end of the body.
//
// A follower has just been sent the tip, so the recipe of its rival only names what they share.
// Other subscribers get nothing of a rival.
#pragma once

#include "front/context.h"
#include "front/pages.h"
#include "transfer/serve/transmission.h"

namespace tessera::front {

inline constexpr uint16_t kMostNodeDatagrams = 324;

// The pages must not catch up while this lasts.
class PushPlans {
 public:
  // `told` is the tip that was last pushed, or null.
  PushPlans(Arrival tip, const ledger::Block* told, const Pages& forecast);

  // Null if nothing is to be sent. `follow` may be null. It should by now have the pages before
  // `pushed_end`, though it has not said so.
  transfer::SendPlanPtr full(const wire::Subscribe& terms, const wire::Follow* follow, bool pool,
                             uint32_t pushed_end = 0);
  // For a port that has no time for that: a recipe that includes no transaction, or null.
  transfer::SendPlanPtr brief(const wire::Follow* follow, uint32_t pushed_end);

  // What goes before a plan's recipe, if the block is a rival.
  std::optional<wire::RivalNotice> rival_notice(uint32_t recipe_bytes) const;

  // If not 0, the plan is just this much of the end of the body.
  static uint32_t tail_bytes(const wire::Subscribe& terms, const transfer::SendPlan& plan);

 private:
  // A recipe is *whole*, and includes all that is not at hand, if that fits these. Otherwise it
  // includes nothing: its follower must ask anyway, and knows better what it lacks.
  struct Allowance {
    uint32_t bytes = 0;
    uint32_t public_bytes = 0;  // of those, what most mempools hold
    bool all_or_none = false;   // There is no recipe unless it is whole.
    uint32_t pushed_end = 0;
  };
  // The pages that a follower has reported. It finds by name what is on those that follow.
  struct Holding {
    wire::PageRange pages;
    uint32_t pushed_end = 0;

    auto operator<=>(const Holding&) const = default;
  };
  // What a transaction is to a follower, and so many bytes of each kind.
  enum Kind : uint8_t { kAtHand, kPublic, kNews };
  using Sizes = std::array<uint32_t, 3>;
  struct Origin {
    const Pages::Places* places = nullptr;
    bool is_public = false;  // Most mempools should hold it.
    bool in_rival = false;

    const Pages::Place* place_on(const wire::PageRange& pages) const;
    Kind kind(const Holding& holding) const;
  };

  // By its place after the coinbase.
  bool sent_as_public(size_t index) const {
    return index + 1 < tip_.is_public.size() && tip_.is_public[index + 1] != 0;
  }
  transfer::SendPlanPtr ordinary(const wire::Subscribe& terms);
  transfer::SendPlanPtr recipe(const wire::Follow* follow, Allowance allowance);
  transfer::SendPlanPtr write_recipe(const Holding& holding, bool whole) const;

  Arrival tip_;
  const Pages& forecast_;
  std::vector<Origin> origins_;  // of each transaction after the coinbase
  wire::PageRange used_;         // the pages that hold any
  size_t late_bytes_ = 0;        // of the public ones that are on no page
  std::map<std::tuple<bool, uint16_t, uint16_t>, transfer::SendPlanPtr> ordinary_;
  std::map<Holding, Sizes> sizes_;
  std::map<std::pair<Holding, bool>, transfer::SendPlanPtr> recipes_;
};

}  // namespace tessera::front

// Joins the following of a forecast to the rest of a client, and says whose it follows.
//
// 1. It follows the relay that pushes to it first. While it hears none it follows a neighbour,
//    which PageParents chooses.
// 2. A node follows nobody while that relay is crowded, or while it does not gain: see
// ForecastGain.
//    A serving node gains whenever others follow it. A pool always follows.
#pragma once

#include "client/forecast/follower.h"
#include "client/forecast/gain.h"
#include "client/forecast/page_parents.h"
#include "client/relays/subscriptions.h"
#include "neighbours/neighbours.h"

namespace tessera::client {

class ForecastSide {
 public:
  // All of them must outlive it.
  struct Parts {
    Context& context;
    Subscriptions& subscriptions;
    transfer::Fetcher& fetcher;
    transfer::Tracker& tracker;
    neighbours::Neighbours& neighbours;
  };

  explicit ForecastSide(const Parts& parts) : parts_(parts) {}

  // Both return false for what is not of a forecast.
  bool from_relay(const Contact& contact, transfer::Source& source, const wire::Sealed& sealed,
                  Instant arrived);
  bool from_neighbour(const wire::Sealed& sealed, Instant arrived);
  // That relay has told of a new tip without a recipe, so its forecast has missed the block.
  void on_plain_notice(const Contact& from);
  // Of a new tip. It has its block.
  void on_download_ended(const transfer::Download& download, Instant now);
  // `busy`: a block is being fetched.
  Instant advance(bool busy, Instant now);

  ForecastFollower& follower() { return follower_; }
  const ForecastFollower& follower() const { return follower_; }

 private:
  neighbours::PageDesk* desk() const;
  void on_recipe(const wire::PassedRecipe& notice, Instant now);
  bool hears(const Contact* relay, Instant now);
  ForecastFollower::Upstream choose(Instant now);

  Parts parts_;
  ForecastFollower follower_{parts_.context, desk()};
  PageParents parents_{parts_.neighbours.neighbourhood(), desk() != nullptr};
  ForecastGain gain_;
  Instant lost_at_ = kLongAgo;       // the last answer of a relay that has failed it
  bool parent_was_useless_ = false;  // for the last block
  Instant changed_at_ = kLongAgo;    // to its upstream
};

}  // namespace tessera::client

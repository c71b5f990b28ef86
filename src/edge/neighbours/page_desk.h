// Passes the forecast that a serving client holds on to the clients that follow it, which hear no
// relay. It does for them what a front does: it lists each page, and pushes each block as a recipe.
//
// 1. It lists pages under their relay's signature, and tells of each once it has it, with its
// sketch.
// 2. Once it has a new tip, a follower is pushed a recipe for the pages that it has reported. That
//    includes all else, unless that is more than the follower's terms or its part of the port
//    allow. With too few pages there is none, and the follower takes the body as any other.
// 3. Blocks come first: see Requests. A follower that the DailyBudget has no data for is refused.
//
// Followers have Places, and what they are told is rationed like any reply.
#pragma once

#include "neighbours/requests.h"
#include "transfer/push/pusher.h"
#include "wire/signed_pages.h"

namespace tessera::neighbours {

class PageDesk {
 public:
  // A steady flow of 400 KB a second to each takes half of the default port.
  static constexpr size_t kMostFollowers = 32;

  PageDesk(const Setup& setup, ServingPort& port, const Stock& stock, const Bodies& bodies,
           Requests& requests, transfer::Pusher& pusher)
      : setup_(setup),
        port_(port),
        stock_(stock),
        bodies_(bodies),
        requests_(requests),
        pusher_(pusher) {}

  // These two are of the forecast that this client follows itself.
  void on_list(const wire::PageList& list, const wire::PageSeal& seal);
  // `hops` counts this client too.
  void set_held(const wire::PageRange& held, uint8_t hops);

  void on_follow(wire::Channel& channel, const wire::Follow& follow, Instant now);
  // Null unless it is a page that it has.
  transfer::PreparedBlockPtr find(const ledger::Hash& hash);
  void advance(Instant now);

  // Then advance() is due.
  bool has_news() const { return followers_.size() > 0 && (told_ != held_ || told_hops_ != hops_); }
  // Someone follows it, or has lately tried to and may try again.
  bool is_wanted(Instant now) const { return now < asked_at_ + 4 * wire::kNeighbourFollowLife; }

 private:
  struct Page {
    wire::PageInfo info;
    ledger::Hash hash;
    ledger::Hash link;  // before it
    ledger::Hash link_after;
    std::optional<wire::Signature> signature;  // if a list has ended with it
    transfer::PreparedBlockPtr prepared;       // once it is asked for
  };
  struct Follower {
    wire::Channel channel;
    wire::Follow said;
    Instant expires;
  };

  transfer::PreparedBlockPtr prepared(uint32_t number);
  bool affords(const wire::Channel& channel, Instant now) const;
  void send_list(wire::Channel& channel, const wire::PageRange& held, uint32_t ready_end,
                 bool with_sketch);
  void tell(Instant now);
  void push_recipes(const ledger::Entry& tip, Instant now);

  const Setup& setup_;
  ServingPort& port_;
  const Stock& stock_;
  const Bodies& bodies_;
  Requests& requests_;
  transfer::Pusher& pusher_;
  Places<Follower> followers_{kMostFollowers};
  Instant asked_at_ = kLongAgo;

  wire::RelayId relay_ = 0;
  wire::PageRange current_;
  uint32_t oldest_ = 0;
  std::map<uint32_t, Page> pages_;  // of that forecast, as far as they have been listed
  wire::PageRange held_;
  uint8_t hops_ = wire::SignedPages::kTooManyHops;
  wire::PageRange told_;
  uint8_t told_hops_ = hops_;
  ledger::Work pushed_work_;
};

}  // namespace tessera::neighbours

// Tells subscribed clients of a new announcement without waiting for their polls: pools first, then
// nodes by their places in the Order, at the rate of the port. The table is bounded, and only
// proven senders enter it. Polls are the guarantee, so nothing here needs to be reliable.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "front/followers.h"
#include "front/push_plans.h"
#include "transfer/push/pusher.h"

namespace tessera::front {

class Subscribers final : transfer::Pusher::Owner {
 public:
  Subscribers(Context& context, Pages& forecast);

  // Returns whether the client is new here.
  bool on_subscribe(const wire::Channel& channel, bool pool, const wire::Subscribe& terms,
                    Instant now, bool carried = false);
  // It has moved to another front.
  void remove(const wire::Credential& client, const wire::Endpoint& address);
  void on_follow(wire::Channel& channel, bool pool, const wire::Follow& follow, Instant now);
  // `tip` is set if the tip, or its first rival, is new and the block at hand.
  void tell(Bytes signed_announcement, const ledger::Work& work, std::optional<Arrival> tip,
            Instant now);
  // Down the lanes, with no announcement.
  void push(const transfer::Parcel& parcel, Instant now);
  void stop_telling();
  Instant advance(Instant now);

  // Whether a new block is being told of.
  bool pushing() const {
    return (news_ && !news_->nodes_told) || !to_pools_.idle() || !to_nodes_.idle() ||
           (pusher_.backlogged() && !pusher_.overdrawn());
  }
  transfer::Pusher& pusher() { return pusher_; }
  size_t followers() const { return followers_.size(); }
  uint64_t recipes_pushed() const { return recipes_pushed_; }
  size_t pools() const { return pools_.size(); }
  size_t nodes() const { return nodes_.size(); }
  // Those that last subscribed through a neighbour. They are counted once a second.
  size_t carried_pools() const { return carried_pools_; }
  size_t carried_nodes() const { return carried_nodes_; }

 private:
  struct Subscriber {
    wire::Channel channel;
    wire::Subscribe terms;
    Instant expires;
    bool carried = false;
    uint16_t burst_datagrams = 0;  // what its line takes at once
  };
  using Table = boost::unordered_flat_map<uint64_t, Subscriber>;
  struct News {
    std::shared_ptr<const Bytes> announcement;
    ledger::Work work;
    std::optional<PushPlans> plans;  // for a new tip
    bool nodes_told = false;
  };

  void limit_sites(uint64_t pool);
  bool may_push(const wire::Channel& to, Instant now) const override;
  uint32_t rank(const wire::Channel& to, Instant now) const override;
  void on_pushed(const wire::Channel& to, const transfer::Cargo& cargo, uint32_t datagrams,
                 Instant now) override;
  bool is_herd(const wire::Manifest& manifest) const;
  bool has_spare_notices(Instant now) const;
  void tell_one(Subscriber& subscriber, transfer::SendPlanPtr plan, transfer::SendQueue& queue,
                Instant now);
  void tell_pools(bool herd, Instant now);
  void tell_nodes(bool backups, Instant now);
  void sweep(Instant now);

  Context& context_;
  const Pages& forecast_;
  Followers followers_;
  Table pools_;
  Table nodes_;
  size_t carried_pools_ = 0;
  size_t carried_nodes_ = 0;
  Instant now_ = kLongAgo;  // of the last advance()
  uint64_t recipes_pushed_ = 0;
  uint32_t admitted_limit_ = UINT32_MAX;  // Later nodes found the table full.
  transfer::SendQueue to_pools_;
  transfer::SendQueue to_nodes_;
  transfer::Pusher pusher_;
  std::optional<News> news_;
  ledger::BlockPtr told_;      // last
  bool recipes_wait_ = false;  // in `to_nodes_`
  Instant backups_at_ = kNever;
  Instant sweep_at_ = kLongAgo;
};

}  // namespace tessera::front

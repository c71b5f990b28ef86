// Tells subscribed clients of a new announcement without waiting for their polls: pools first, then
// nodes by their places in the Order, at the rate of the port. The table is bounded, and only
// proven senders enter it. Polls are the guarantee, so nothing here needs to be reliable.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "slowpath/context.h"
#include "transfer/dispatcher.h"

namespace tessera::slowpath {

// A block that has just been accepted, and the part of it that was news to this relay.
struct Arrival {
  transfer::PreparedBlockPtr prepared;
  transfer::RangeSet novel;
};

class Subscribers {
 public:
  explicit Subscribers(Context& context);

  void on_subscribe(const wire::Channel& channel, bool pool, const wire::Subscribe& terms,
                    Instant now);
  // `tip` is set if the tip is new and its block at hand.
  void tell(Bytes signed_announcement, const ledger::Work& work, std::optional<Arrival> tip,
            Instant now);
  void stop_telling();
  Instant advance(Instant now);

  size_t pools() const { return pools_.size(); }
  size_t nodes() const { return nodes_.size(); }

 private:
  struct Subscriber {
    wire::Channel channel;
    wire::Subscribe terms;
    Instant expires;
  };
  using Table = boost::unordered_flat_map<uint64_t, Subscriber>;
  struct News {
    std::shared_ptr<const Bytes> announcement;
    ledger::Work work;
    std::optional<Arrival> tip;
    std::map<std::tuple<bool, uint16_t, uint16_t>, transfer::SendPlanPtr> plans;
    bool nodes_told = false;
  };

  transfer::SendPlanPtr plan_for(const wire::Subscribe& terms);
  void tell_one(Subscriber& subscriber, bool with_data, transfer::Dispatcher& dispatcher);
  void tell_nodes(bool backups, Instant now);
  void sweep(Instant now);

  Context& context_;
  Table pools_;
  Table nodes_;
  uint32_t admitted_limit_ = UINT32_MAX;  // Later nodes found the table full.
  transfer::Dispatcher to_pools_;
  transfer::Dispatcher to_nodes_;
  std::optional<News> news_;
  Instant backups_at_ = kNever;
  Instant sweep_at_ = kLongAgo;
};

}  // namespace tessera::slowpath

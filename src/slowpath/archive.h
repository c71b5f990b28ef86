// Serves what the fast path's cache does not have: headers, descriptions, and blocks from the
// store.
//
// Old blocks pass through a few places of their own and leave at a part of the port's rate, so no
// one who catches up can push the tip out of the cache or make another client late.
#pragma once

#include <list>

#include "slowpath/quarantine.h"

namespace tessera::slowpath {

class Archive {
 public:
  Archive(Context& context, Inventory& inventory, const Quarantine& quarantine,
          transfer::Dispatcher& to_peers, std::function<void()> on_damage);

  // Loads the tip and the blocks around it into the fast path's cache.
  void warm_cache();
  // Keeps a block at hand that peers are about to ask for.
  void keep(transfer::ParcelPtr parcel);

  void on_get_headers(wire::Channel& channel, const wire::GetHeaders& request, Instant now);
  void on_describe(wire::Channel& channel, const wire::Describe& request) const;
  void on_request(wire::Channel& channel, const wire::Request& request);
  Instant advance(Instant now);

 private:
  struct Waiting {
    wire::Channel channel;
    wire::Request request;
  };
  using Loaded = std::function<void(const store::ValidBlock&, const transfer::ParcelPtr&)>;

  void load(const ledger::Hash& hash, Loaded loaded);
  void on_loaded(const ledger::Hash& hash, const transfer::ParcelPtr& parcel);
  transfer::ParcelPtr at_hand(const ledger::Hash& hash);
  void serve(wire::Channel& channel, const wire::Request& request, transfer::ParcelPtr parcel);

  Context& context_;
  Inventory& inventory_;
  const Quarantine& quarantine_;
  transfer::Dispatcher& to_peers_;
  transfer::Dispatcher to_clients_;
  std::function<void()> on_damage_;
  std::list<transfer::ParcelPtr> parcels_;  // the latest used first
  size_t parcel_bytes_ = 0;
  std::map<ledger::Hash, std::vector<Waiting>> loading_;
  transfer::Pacer header_budget_;
};

}  // namespace tessera::slowpath

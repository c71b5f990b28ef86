// The coded objects of a rehearsal, so that its clients share one copy of each stripe.
//
// A body is coded from the true block, and a head once a client has restored it. Either stands for
// a manifest's object only if all its digests are the manifest's. A client gets a shared stripe
// only by writing enough pieces, each equal to the true one. Otherwise the real checks run on its
// bytes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>

#include "ledger/block.h"
#include "transfer/coding/stripe_buffer.h"

namespace tessera::swarm {

struct Counters;

// Any thread may use it, and what it returns, since every stripe of that is coded. That lasts as
// long as it does.
class KnownObjects {
 public:
  // Both give null unless the object is `info`'s. `block` may be null.
  transfer::CodedObjectPtr find(const wire::ObjectInfo& info, const ledger::BlockPtr& block);
  transfer::CodedObjectPtr add(const wire::ObjectInfo& info, ByteView bytes);

 private:
  std::mutex mutex_;
  std::map<ledger::Hash, transfer::CodedObjectPtr> bodies_;
  std::map<wire::ObjectInfo, transfer::CodedObjectPtr> objects_;
};

// Those that one thread's clients have met.
class SharedObjects {
 public:
  // As KnownObjects::find().
  transfer::CodedObjectPtr find(KnownObjects& all, const wire::ObjectInfo& info,
                                const ledger::BlockPtr& block);
  // The stripe of which this datagram probably ends in a piece; empty if there is none.
  ByteView stripe_for(ByteView datagram) const;

 private:
  std::map<wire::ObjectInfo, transfer::CodedObjectPtr> objects_;
  boost::unordered_flat_map<uint64_t, const Bytes*> by_piece_;
};

std::unique_ptr<transfer::StripeBuffer> make_comparing_stripe(const transfer::CodedObject& truth,
                                                              size_t index, Counters& counters);

}  // namespace tessera::swarm

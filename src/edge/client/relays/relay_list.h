// A client's contacts, one for each relay of its roster, and how they follow a change of that.
//
// A contact keeps its place and its address in memory for good. A relay that leaves the roster
// leaves a contact with no paths, so there are never more than kMaxRelays.
#pragma once

#include <deque>

#include "client/freshness.h"
#include "client/submit/relay_taker.h"
#include "client/submit/submitter.h"
#include "transfer/tracking/tracker.h"

namespace tessera::client {

class RelayList {
 public:
  // All of them must outlive it.
  struct Parts {
    Context& context;
    std::deque<Contact>& contacts;
    std::deque<RelayTaker>& takers;  // one for each contact
    Freshness& freshness;
    transfer::Tracker& tracker;
    Submitter& submitter;
  };

  explicit RelayList(const Parts& parts) : parts_(parts) {}

  // Brings all the parts into line with the context's roster. A relay whose addresses and key in
  // use have stayed is not disturbed.
  void follow_roster(Instant now);

 private:
  void renew(size_t place, const wire::RosterRelay& relay, Instant now);
  void tell_tracker(std::optional<wire::RelayId> without = std::nullopt) const;

  Parts parts_;
  std::vector<transfer::SourcePtr> former_paths_;  // An answer that waits may still point to one.
};

}  // namespace tessera::client

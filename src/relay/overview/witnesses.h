// Whether a client's silence means anything: it does only while some relay that it would report to
// is serving, and is heard here. So a relay that stops, or is cut off from the mesh, or is of a
// release that sends no news, makes nobody seem lost.
//
// A relay's *watch* is the time for which it has advertised and its news have come without a break.
#pragma once

#include <map>

#include "overview/messages.h"
#include "overview/record.h"
#include "wire/roster.h"

namespace tessera::overview {

class Witnesses {
 public:
  // Three of its news in a row.
  static constexpr Duration kBreak = 3500ms;

  struct Relay {
    Vitals vitals;
    FrontsNews site;
    Instant site_heard = kLongAgo;
    Instant heard = kLongAgo;
    Instant watching_since = kNever;
    uint32_t run = 0;
    uint32_t serial = 0;
    double lost = 0;  // of its last news
  };

  void set_roster(const wire::Roster& roster);
  // Also for this relay's own. False for a repeat, and for a relay that is not on the roster.
  bool on_news(wire::RelayId from, const News& news, Instant now);
  void on_fronts(wire::RelayId from, const FrontsNews& news, Instant now);
  // Call it before missed_since().
  void review(Instant now);

  // Since when it would have been heard if it had a path to a relay. kNever if nobody can tell.
  Instant missed_since(const Client& client) const;
  Instant watching_since(wire::RelayId relay) const;
  const std::map<wire::RelayId, Relay>& relays() const { return relays_; }

 private:
  std::map<wire::RelayId, Relay> relays_;
  Instant all_watching_since_ = kNever;
};

}  // namespace tessera::overview

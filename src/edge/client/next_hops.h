// Where a serving client sends what it carries toward a relay.
//
// 1. Straight to the relay, while that answers.
// 2. Otherwise to the neighbour that says it is nearest to that relay: the guide, or the quickest.
//    The client's own carrier comes after one that reaches the relay, and before the rest.
// 3. Each carrier on the way asks for a nearer one than the last did. So word of a way that is gone
//    sends nothing round in circles.
// 4. If none knows a way, to the guide. With no guide it goes to the relay all the same, which may
//    be reached though it is not heard.
// 5. No answer comes back by a carrier, so it polls a hop that it uses: a relay as if it relied on
//    that, and a neighbour that it has not heard lately.
// 6. A neighbour that it does not hear may yet have a way. So while it is asked to carry toward a
//    relay that neither it nor another neighbour reaches, it tries those as its own carriers.
//
// A neighbour can lie, and draw what it then drops. The sender gets past it by a sidestep, or by
// another first carrier.
#pragma once

#include "client/relays/contact.h"
#include "neighbours/neighbours.h"

namespace tessera::client {

class NextHops {
 public:
  // It brings `contacts_due` forward when it has called for a poll.
  NextHops(std::deque<Contact>& contacts, neighbours::Neighbours& neighbours, Instant& contacts_due)
      : contacts_(contacts), neighbours_(neighbours), contacts_due_(contacts_due) {}

  // Nothing if the roster has no such relay, or if nothing leads to its addresses of that family.
  std::optional<neighbours::Hop> toward(const wire::CarriedHead& head, const wire::Endpoint& sender,
                                        Instant now);
  wire::Ways ways() const;
  // The neighbours that rule 6 tries for this relay. Mostly none.
  std::vector<wire::Path> leads_to(const Contact& contact, Instant now) const;

 private:
  neighbours::Neighbour* nearest_to(const wire::Way& way, const wire::Endpoint& sender) const;

  std::deque<Contact>& contacts_;
  neighbours::Neighbours& neighbours_;
  Instant& contacts_due_;
  std::map<wire::RelayId, Instant> asked_;  // to carry toward each, when it last was
};

}  // namespace tessera::client

// When clients' loss of the relays is an incident, and when that is over.
//
// 1. An incident begins when there are Grounds among the clients that have lately been missed for
//    kSilence. By then all victims of the same cause are overdue, so those are judged with them,
//    and the incident has its full size from the start.
// 2. Whoever is lost within a minute of its beginning joins it. Later losses are another incident,
//    so one that lasts hides no new one.
// 3. A client leaves it when it is heard directly, or when those that remain give no grounds for
//    it. Those that went away meanwhile so do not keep it open. After a day of silence it is
//    taken to have gone. A client that stops keeps its place for a minute, for its heir.
// 4. It ends with its last client.
//
// Limits. Beyond kMostLasting, losses join the newest. Of kMostKept incidents the smallest that has
// ended gives way, and older ones keep only their largest networks.
#pragma once

#include <functional>

#include "overview/blame.h"

namespace tessera::overview {

class Incidents {
 public:
  static constexpr size_t kMostLasting = 16;
  static constexpr size_t kMostKept = 256;
  // Each pool's share, by the blocks up to that time.
  using Shares = std::function<std::map<std::string, Share>(Instant)>;

  Incidents(wire::RelayId own, Census& census, const Witnesses& witnesses, const Blame& blame,
            Shares shares)
      : own_(own),
        census_(census),
        witnesses_(witnesses),
        blame_(blame),
        shares_(std::move(shares)) {}

  struct Review {
    std::vector<Incident> changed;  // They have begun or ended.
    std::vector<Client> gone;       // The census has forgotten them.
  };
  // Call it once a second, after Census::find_heirs().
  Review review(Instant now);
  // Takes a record's incidents and clients.
  void merge(const Record& record);

  const std::deque<Incident>& all() const { return incidents_; }
  // Whom it holds at present.
  Extent extent_of(const Incident& incident, Instant now) const;
  void check() const;

 private:
  using Clients = std::vector<Client*>;

  void weigh_pools(const Clients& clients, Instant at);
  void strike(const Clients& lost, const Clients& overdue, Instant now);
  Incident& incident_for(Instant since, Instant now);
  void release(const Incident& incident, Clients& members, Instant now);
  Extent extent_of(std::span<const Client* const> members, const Causes& earlier,
                   Instant now) const;
  void trim(Instant now);

  wire::RelayId own_;
  Census& census_;
  const Witnesses& witnesses_;
  const Blame& blame_;
  Shares shares_;
  std::deque<Incident> incidents_;
  uint32_t last_id_ = 0;
};

}  // namespace tessera::overview

// Every client that some relay has heard lately: where it is, and by which route.
//
// 1. A client speaks only for itself. Its network is that of an address which it has proven, and
//    only relays ever see its tag.
// 2. A newcomer is the *heir* of a client that fell silent in the same network, or under the same
//    pool's key and site, and replaces it once it has outlived it.
//    So a restart is no loss, and ends none. A pool's standby in that network and site is an heir
//    too.
// 3. A network counts for kMostPerNetwork nodes, and an AS for a quarter of the table. Nobody is
//    pushed out to make room, so a crowd cannot make the relays forget others.
// 4. A client that returns after it was forgotten is still known to have missed the blocks since.
//    Until then it has *vanished*. The latest 16,000 of those at least are kept.
//
// A full table takes 55 MB.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>

#include "directory/as_map.h"
#include "overview/messages.h"
#include "overview/record.h"

namespace tessera::overview {

// One report is missing, though each relay passes on what it hears within a second.
inline constexpr Duration kOverdue = wire::kReportPeriod + 4s;
// Two or three are.
inline constexpr Duration kSilence = 20s;

// As of its last report, unless that is too long ago.
inline Route route_of(const Client& client, Instant now) {
  return now < client.heard + (client.route == Route::relay ? kOverdue : kSilence) ? client.route
                                                                                   : Route::none;
}

// The largest first.
std::vector<Group> groups_of(std::span<const Client* const> clients, Instant now);

class Census {
 public:
  static constexpr size_t kMostClients = 1 << 18;
  static constexpr uint32_t kMostPerNetwork = 256;
  static constexpr uint32_t kMostPerPool = 64;

  void set_map(std::shared_ptr<const directory::AsMap> map) { map_ = std::move(map); }
  Prefix prefix_of(wire::Network network) const;
  // Adds a group of nobody for each further AS that announces the prefix of one.
  void add_origins(std::vector<Group>& groups) const;

  // `pool` is empty for a node. Null if there is no room. The pointer lasts until the next change.
  Client* on_sighting(const Sighting& sighting, std::string_view pool, uint8_t witness, Instant at);
  // False if it has left.
  bool has(uint64_t tag) const { return find(tag) != nullptr; }
  const Client* find(uint64_t tag) const;
  // It is no later than a report that has been taken.
  bool is_old(const wire::Report& report) const;
  // From a record. What is known here stands if it is newer. `site` is null for a node.
  void adopt(const Client& client, const Site* site);
  struct Succession {
    Client gone;
    Client heir;
  };
  // Applies the second rule.
  std::vector<Succession> find_heirs(Instant now);
  void forget(uint64_t tag);
  void on_vanished(const Vanished& client);
  std::vector<Vanished> vanished() const;

  auto clients() { return std::views::values(clients_); }
  auto clients() const { return std::views::values(clients_); }
  size_t size() const { return clients_.size(); }
  const std::map<uint64_t, Site>& sites() const { return sites_; }
  Site& site_of(const Client& client) { return sites_.at(client.tag); }
  // A pool's sites count for equal parts of it.
  Share mining_of(const Client& client) const;
  uint32_t in_prefix(const Prefix& prefix) const { return by_prefix_.of(prefix.key()); }
  uint32_t in_as(const Prefix& prefix) const { return by_owner_.of(prefix.owner()); }
  uint32_t in_largest_as() const;
  void check() const;

 private:
  struct Counts {
    boost::unordered_flat_map<uint64_t, uint32_t> counts;

    uint32_t of(uint64_t key) const;
    void add(uint64_t key, int change);
  };

  struct Absent {
    Instant known_since;
    uint32_t height = 0;
  };

  bool has_room(const Client& client, const Site* site) const;
  Client* add(const Client& client, const Site* site);
  void count(const Client& client, int change);
  void move(Client& client, wire::Network network);
  uint64_t estate_of(const Client& client) const;

  std::shared_ptr<const directory::AsMap> map_;
  boost::unordered_flat_map<uint64_t, Client> clients_;
  std::map<uint64_t, Site> sites_;
  // By tag. When the first is full, it replaces the second.
  std::array<boost::unordered_flat_map<uint64_t, Absent>, 2> absent_;
  boost::unordered_flat_map<uint64_t, Instant> vanished_;  // when last heard, by tag
  Counts by_network_;
  Counts by_prefix_;
  Counts by_owner_;
  Counts by_pool_;
};

}  // namespace tessera::overview

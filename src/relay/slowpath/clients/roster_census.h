// Counts clients by the serial of their roster, so that an operator knows when a revocation is
// complete. Nothing acts on it.
//
// It needs no message of its own: a client asks each relay in turn for the edition after the one
// that it has. A subscriber that has not asked counts as serial 0, as one without signers never
// does. A client is forgotten once it has missed three turns. A client takes 64 bytes;
// one that finds the table full is not counted, and the counts then say that they are incomplete.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "slowpath/slow_path.h"
#include "wire/roster_messages.h"

namespace tessera::slowpath {

class RosterCensus {
 public:
  RosterCensus(const wire::Roster& roster, size_t most_clients) : most_clients_(most_clients) {
    reload(roster);
  }

  void reload(const wire::Roster& roster);

  void on_subscribe(const wire::Channel& client, Instant now) { find(client, now); }
  void on_ask(const wire::Channel& client, const wire::AskRoster& ask, Instant now);
  // False if no edition of this relay's would follow from the client's.
  bool on_ask(const wire::Channel& client, const wire::AskNextRoster& ask, Instant now);
  // Counts anew, once a second at most. The heartbeats wake the slow path often enough for it.
  void advance(Instant now);

  const Report::Census& counts() const { return counts_; }

 private:
  struct Held {
    uint32_t serial = 0;
    uint64_t id = 0;  // 0: the client has not said

    bool is_among(const std::vector<uint64_t>& ids) const {
      return serial <= ids.size() && (serial == 0 || id == 0 || id == ids[serial - 1]);
    }
  };
  struct Client {
    Held held;
    Instant heard;
  };
  // Null if it is not to be counted.
  Client* find(const wire::Channel& client, Instant now);

  size_t most_clients_;
  std::vector<uint64_t> ids_;  // of the roster's editions
  Duration life_{};
  boost::unordered_flat_map<uint64_t, Client> clients_;
  Instant turned_away_ = kLongAgo;
  Instant count_at_ = kLongAgo;
  Report::Census counts_;
};

}  // namespace tessera::slowpath

// What each relay's disk holds, across crashes and damage, and the two rules that only the
// simulator can check, since it sees disks: a crash loses nothing that counted as held (P3), and a
// relay whose disk was harmed announces less only if no witness was in reach (P4).
#pragma once

#include <set>

#include "sim/blocks.h"
#include "sim/condition_log.h"
#include "wire/statements.h"

namespace tessera::sim {

class Observer;
class RelayHost;

class Disks {
 public:
  Disks(World& world, Observer& observer, ConditionLog& log)
      : world_(world), observer_(observer), log_(log) {}

  void on_started(const RelayHost& relay);
  void on_stopped(const RelayHost& relay);
  // `floor`: the work that the disk still says it was about to announce.
  void on_harmed(const RelayHost& relay, bool emptied, const ledger::Work& floor);
  void on_held(const RelayHost& relay, const Block& block);
  void on_announced(const RelayHost& relay, const ledger::Work& work);
  // These three make witnesses.
  void on_poll(const RelayHost& relay, HostId from);
  void on_peer_packet(const RelayHost& relay, const Packet& packet);
  void on_client_told(uint32_t client, wire::RelayId relay, const ledger::Work& work);
  const ledger::Work& told(uint32_t client, wire::RelayId relay) {
    return clients_[client][relay].work;
  }
  // Tells the log whose resync the disks hold up. Call it after the log's own update.
  void update(Time now);

 private:
  struct Seen {
    ledger::Work work;
    Time time{};
  };
  struct Relay {
    std::set<const Block*> held;     // validated and on disk
    std::set<const Block*> damaged;  // of those, unknown to the relay
    ledger::Work most_held;
    ledger::Work most_intact;  // that it can serve with all its ancestors
    ledger::Work announced;    // the most, ever
    ledger::Work must_reach;   // or more, if a harmed disk says that it was about to announce that
    Time started{};
    bool has_announced = false;  // since then
    bool emptied = false;        // by the last harm, so that it must know
    bool just_harmed = false;    // and it has not started since
    bool ever_harmed = false;
    Hosts polled;            // within a poll period of that start
    PerRelay<bool> heard{};  // at the last update
    PerRelay<Seen> seen;     // the most that this process has seen each peer announce
    PerRelay<Seen> asked;    // the same, as it was at the first inquiry since that peer's start
  };

  void find_most(Relay& relay) const;
  std::optional<std::string> reachable_witness(size_t relay, const ledger::Work& work);

  World& world_;
  Observer& observer_;
  ConditionLog& log_;
  PerRelay<Relay> relays_;
  std::map<uint32_t, PerRelay<Seen>> clients_;
};

}  // namespace tessera::sim

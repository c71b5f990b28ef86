// Reads off the simulated machines and taps which faults are in force, and keeps that as the
// conditions by which the run is judged.
#pragma once

#include <deque>
#include <utility>

#include "check/conditions.h"
#include "sim/network.h"
#include "wire/roster.h"

namespace tessera::sim {

class ClientHost;
class World;

template <class T>
using PerRelay = std::array<T, wire::kMaxRelays>;

// When something has been true.
class Trail {
 public:
  void update(bool holds, Time now) {
    if (holds) since_ = std::min(since_, now);
    if (!holds && since_ != kForever) past_ |= check::Span{std::exchange(since_, kForever), now};
  }
  // kForever while it is false.
  Time since() const { return since_; }
  explicit operator bool() const { return since_ != kForever; }
  check::Spans spans() const { return past_ | check::Span{since_}; }

 private:
  check::Spans past_;
  Time since_ = kForever;
};

class ConditionLog {
 public:
  struct ConnectionTrail {
    void update(Harm harm, Time now);
    check::Connection connection() const { return {whole.spans(), impaired.spans()}; }

    Trail whole;
    Trail impaired;
  };
  struct Relay {
    Trail fast_running;
    Trail slow_running;
    Trail unfit;
    PerRelay<ConnectionTrail> mesh;
    // The rest follows from its process's life and its disk, and is kept by Disks.
    std::vector<check::Span> crashes{check::kAlways};
    std::vector<check::Span> disk_losses{check::Span{0s, 0s}};  // A new disk is not trusted either.
    std::vector<Time> recoveries;
    Trail work_lost;
    Trail misled;
    Trail forgetful;
  };
  // Of one of a client's machines on the network.
  struct Links {
    PerRelay<ConnectionTrail> relays;
    PerRelay<ConnectionTrail> from_relays;  // in that direction alone
    struct Server {
      Trail both_ways;  // It is honest and known, and can be reached so.
      Trail outward;
      Trail may_carry;  // It runs, and some datagrams may reach it.
    };
    std::map<uint32_t, Server> servers;  // all that it ever knew
  };
  // From its start until it loses its state. After that its machine runs another.
  struct Client {
    const ClientHost* host = nullptr;
    Trail running;
    Trail unfit;
    Trail following;
    Time first_tip = kForever;
    Links own;
    std::vector<Links> hidden;
  };

  explicit ConditionLog(World& world) : world_(world) {}

  void update(Time now);
  // Only what concerns this client.
  void update(const ClientHost& host, Time now);
  check::Conditions conditions(Time end) const;

  // Its index in `clients`.
  uint32_t number_of(const ClientHost& host);
  void forget(const ClientHost& host) { numbers_.erase(&host); }
  // Since when both slow paths have run, with a whole link between them.
  Time hears_since(size_t relay, size_t peer) const;

  PerRelay<Relay> relays;
  std::deque<Client> clients;
  std::map<HostId, Time> liars;  // and since when
  Time tip_withheld = check::kForever;

 private:
  void update_links(Links& links, const ClientHost& client, HostId host,
                    std::span<const wire::Endpoint> known, Time now);
  void add_links(const Client& client, uint32_t number, check::Conditions& all) const;
  // Of one machine, which runs during `started`. Returns its connections to the relays.
  std::vector<check::Connection> add_links(const Links& links,
                                           const scenario::ServerLinks::Link& blank,
                                           const check::Spans& started,
                                           check::Conditions& all) const;

  World& world_;
  std::map<const ClientHost*, uint32_t> numbers_;
};

}  // namespace tessera::sim

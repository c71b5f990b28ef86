// Who is live and who can reach whom, since when. It is worked out from the faults in force and
// from what the disks hold, never from whether anyone succeeded. docs/promises.md has the rules.
#pragma once

#include "sim/blocks.h"
#include "sim/network.h"

namespace tessera::sim {

class World;

// When a condition that is true now became true.
class Since {
 public:
  void update(bool holds, Time now) { time_ = holds ? std::min(time_, now) : kForever; }
  // kForever while it is false.
  Time time() const { return time_; }
  explicit operator bool() const { return time_ != kForever; }

 private:
  Time time_ = kForever;
};

inline constexpr size_t kMaxSimulatedRelays = 8;
template <class T>
using PerRelay = std::array<T, kMaxSimulatedRelays>;

inline constexpr Duration kResyncTime = 3s;
inline constexpr Duration kHealTime = 1s;
// A relay has this long to notice that a peer has gone, before its clients must.
inline constexpr Duration kNoticeTime = 3s;

class Liveness {
 public:
  struct Relay {
    // The checker sets these five.
    bool announced_since_start = false;
    bool distrusted = true;  // its disk is new or was harmed, and it has not resynced since
    ledger::Work announced;  // the most, ever
    ledger::Work held;       // the most on its disk
    ledger::Work intact;     // the most that it can serve with all its ancestors

    // The most that it has announced, or that a harmed disk says it was about to.
    ledger::Work must_reach;
    Since able_to_resync;
    Since live;
    PerRelay<Since> hears;      // a direct link, with both slow paths running
    PerRelay<Since> connected;  // through live relays
    Since hears_half;
    Since hears_less;
  };
  struct Client {
    Since running;
    PerRelay<Since> path;               // both ways and unharmed, to a running relay
    std::array<Since, kMaxHosts> link;  // the same, to an honest server that it knows; by its index
    PerRelay<Since> silent;             // for whatever reasons, one after another
    PerRelay<Time> attested{};          // when the latest attestation that it has taken was signed
    Time cut_off_since = kForever;      // nothing new can come from any relay
    Time isolated_since = kForever;     // nor from any that may hear half of the roster
  };

  explicit Liveness(World& world) : world_(world) {}

  void update();

  // Since when a client has had one and the same chain of honest servers to each relay. A server
  // counts from the time that `counts_from` gives for its index.
  PerRelay<Time> chains(size_t client, const std::function<Time(size_t)>& counts_from) const;

  // Added to every deadline, in a run that has a long chain to move at once.
  Duration catch_up{};
  PerRelay<Relay> relays;
  std::array<Client, kMaxHosts> clients;

 private:
  using Relays = std::bitset<kMaxSimulatedRelays>;

  // Those that can be reached through relays that count.
  Relays reach(size_t from, const std::function<bool(size_t)>& counts) const;
  void update_hearing(size_t relay);
  bool can_resync(size_t relay) const;
  void update_live(size_t relay);
  void update_connected(size_t relay);
  void update_client(size_t client);

  World& world_;
};

// Whether a machine with this error takes a block that was mined just now.
bool clock_is_usable(Duration skew, const ledger::ChainParams& params);

}  // namespace tessera::sim

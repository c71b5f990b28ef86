// What can happen to datagrams on their way: the network's faults, and attacks made on the path.
#pragma once

#include "model/on_path.h"
#include "sim/blocks.h"
#include "sim/network.h"
#include "wire/roster.h"
#include "wire/statements.h"

namespace tessera::sim {

class World;

// Each acts on one direction, from any of `from` to any of `to`.
Tap cut(Hosts from, Hosts to);
Tap heavy_loss(World& world, Hosts from, Hosts to, double loss);
Tap delay(World& world, Hosts from, Hosts to, Duration by = model::kAttackDelay);
// Changes one byte of every datagram.
Tap tamper(World& world, Hosts from, Hosts to);
// Drops blocks' bytes, and lets announcements and all else through.
Tap block_bodies(Hosts from, Hosts to);
// Drops what clients send to any but one of each relay's addresses, the one with this index.
Tap take_addresses_but(const World& world, size_t spared);
inline constexpr Duration kSpareAddressTime = 2s;  // for a client to find that one
// The sender lies at random: a share of its messages are altered, and then sealed again.
Tap garble(World& world, Hosts from, Hosts to, double share);

// Datagrams that an attacker has copied down.
using Recording = std::shared_ptr<std::vector<Packet>>;
// Copies, from now on, what travels unharmed.
Recording record(World& world, Hosts from, Hosts to);
// For each datagram, delivers a copy of one that went the same way earlier: `instead` of it, or
// beside it. If that sets off a storm, the run fails.
Tap replay(World& world, Hosts from, Hosts to, const Recording& recording, bool instead);

// How a relay lies to its clients. It signs and seals its lies with its real keys.
enum class Lie : uint8_t {
  corrupt_data,   // every piece of every block is wrong
  wrong_digests,  // it announces true tips with false digests
  wrong_size,     // or with a false size
  huge_size,      // or with the largest size allowed
  inflated_work,  // or with more work than they have
  withheld_tip,   // it announces a block with real work that no one is ever given
  old_tip,        // it announces the end of the prefix, however far the chain has got
};
inline constexpr size_t kLies = 7;
Tap lying_relay(World& world, wire::RelayId relay, Lie lie);
// It announces whatever `falsify` makes of its holdings.
using Falsify = std::function<void(wire::Holdings&)>;
Tap lying_relay(World& world, wire::RelayId relay, Falsify falsify);

// The same tap with its directions swapped.
Tap reversed(Tap tap);

// Keeps taps in force until it is destroyed or lifted.
class Interference {
 public:
  Interference(Network& network, const std::vector<Tap>& taps);
  Interference(const Interference&) = delete;
  Interference& operator=(const Interference&) = delete;
  ~Interference() { lift(); }

  void lift();

 private:
  Network& network_;
  std::vector<TapId> taps_;
};
inline std::vector<Tap> both_ways(const Tap& tap) { return {tap, reversed(tap)}; }

}  // namespace tessera::sim

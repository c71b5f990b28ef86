// A relay that shows its clients a chain of its own making. It announces that chain's tip, lists
// its headers, signs its checkpoints and describes its blocks, all with its real keys, and serves
// none.
#pragma once

#include "sim/network.h"
#include "wire/roster.h"

namespace tessera::sim {

class World;

enum class Imposture : uint8_t {
  fake_chain,  // blocks of the least work on a made-up parent, at a great height and work
  siblings,    // over a thousand siblings of the best block so far
};
std::vector<Tap> impostor(World& world, wire::RelayId relay, Imposture imposture);

}  // namespace tessera::sim

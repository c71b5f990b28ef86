// What the relays hear of the pools, and so how much mining power is dark.
//
// A pool signs that it is alive, so no relay can pretend to hear it. A client gets three relays'
// findings over its own nonce, so no relay or neighbour can make one up or repeat an old one.
#pragma once

#include "wire/channel.h"
#include "wire/nonce_tree.h"

namespace tessera::wire {

// Signed by a pool, about once a second.
struct Life {
  static constexpr uint8_t kKind = 0x6f;
  enum class State : uint8_t {
    served,   // It gets the relays' blocks, and they get its own.
    cut_off,  // It does not, though this may get through.
    leaving,  // It stops on purpose.
  };
  int64_t time_ms = 0;  // its wall clock, but never less than before in one run
  State state = State::served;
  uint32_t run = 0;  // tells apart the programs that share a key

  TESSERA_FIELDS(time_ms, state, run)
};
using SignedLife =
    std::array<uint8_t, sizeof(Life::time_ms) + 1 + sizeof(Life::run) + sizeof(Signature)>;

// Sealed, from a pool to a relay. It needs no pass, draws no answer, and may ride on a poll.
struct Alive {
  static constexpr Type kType = Type::alive;
  SignedLife life{};
  uint64_t pass_to = 0;  // Bit I: the pool does not reach relay I itself.

  TESSERA_FIELDS(life, pass_to)
};

// How a relay passes those on to a peer.
struct Lives {
  static constexpr Type kType = Type::lives;
  struct Passed {
    uint64_t pool = 0;  // overview::mark_of() its name
    SignedLife life{};

    TESSERA_FIELDS(pool, life)
  };
  List<Passed, 13> lives;

  TESSERA_FIELDS(lives)
};

// A pool is *dark* once no relay has heard it, or had a block from it, for the last of these.
inline constexpr std::array<Duration, 4> kUnheardFor{3s, 6s, 12s, 20s};
// The percent of the mining power that has been unheard for each of those, rounded up.
using Unheard = std::array<uint8_t, kUnheardFor.size()>;

// Signed by a relay: "this was so after `root` was chosen".
struct Finding {
  static constexpr uint8_t kKind = 0x6b;
  RelayId relay = 0;
  Nonce root{};  // of a NonceTree
  Unheard unheard{};

  TESSERA_FIELDS(relay, root, unheard)
};
using SignedFinding =
    std::array<uint8_t, sizeof(RelayId) + sizeof(Nonce) + sizeof(Unheard) + sizeof(Signature)>;

// Sealed. A serving port asks on, and a relay asks its peers. It may ride on a poll.
struct AskSurvey {
  static constexpr Type kType = Type::ask_survey;
  Nonce nonce{};
  uint8_t hops = 0;  // serving clients that have passed it on

  TESSERA_FIELDS(nonce, hops)
};

struct Survey {
  static constexpr Type kType = Type::survey;
  static constexpr size_t kLongestBranch =
      (kMaxPayload - 3 * sizeof(SignedFinding)) / sizeof(Nonce) - 2;
  Nonce nonce{};
  Branch branch;  // from `nonce` to the findings' root
  // Of different relays. The median of three lies between two honest ones.
  List<SignedFinding, 3> findings;

  TESSERA_FIELDS(nonce, branch, findings)
};

}  // namespace tessera::wire

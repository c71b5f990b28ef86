// What may undo a deposit: how much mining power the relays do not hear, and which chains vie.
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

// Two branches part above `height`, and the lesser has the work of the best chain up to `level`.
// That stays true whichever wins, and takes no header to tell. All zero: none.
struct Fork {
  uint32_t height = 0;
  uint32_t level = 0;

  bool operator==(const Fork&) const = default;
};
// The closest first, and each forks lower than the one before. The last stands for all the rest.
using Forks = std::array<Fork, 4>;

// Signed by a relay: "this was so after `root` was chosen".
struct Finding {
  static constexpr uint8_t kKind = 0x6b;
  RelayId relay = 0;
  Nonce root{};  // of a NonceTree
  Unheard unheard{};
  Forks forks{};  // also those that its validator has not judged

  TESSERA_FIELDS(relay, root, unheard, forks)
};
using SignedFinding = std::array<uint8_t, sizeof(RelayId) + sizeof(Nonce) + sizeof(Unheard) +
                                              sizeof(Forks) + sizeof(Signature)>;

// What a client makes of a survey. No one relay can have moved it.
struct Conclusion {
  Instant as_of;  // The relays signed for it after this.
  Unheard unheard{};
  std::vector<Fork> forks{};
  uint32_t disputed_level = 0;  // the highest of a fork that one of only two relays has named

  uint8_t percent() const { return unheard.back(); }
};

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

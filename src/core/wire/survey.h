// What may undo a deposit: how much mining power has not built on a block, and which chains vie.
//
// A pool's site signs the block that it mines on. Nobody can sign a hash before its block exists,
// so a delay, a replay or a wrong clock proves nothing false. A relay's finding names a block too,
// and so is true by itself. It is over the client's nonce only so that its forks are recent.
#pragma once

#include "wire/nonce_tree.h"
#include "wire/pool_mark.h"

namespace tessera::wire {

// Signed by a pool, and repeated about once a second.
struct Life {
  static constexpr uint8_t kKind = 0x70;
  ledger::Hash block;
  SiteMark site = 0;      // none for a program that only submits
  bool is_claim = false;  // The site has mined the block. Otherwise it mines on it.

  bool operator==(const Life&) const = default;

  TESSERA_FIELDS(block, site, is_claim)
};
using SignedLife =
    std::array<uint8_t, sizeof(Life::block) + sizeof(SiteMark) + 1 + sizeof(Signature)>;

inline Signature signature_of(const SignedLife& life) {
  return Reader(std::span(life).last<sizeof(Signature)>()).get<Signature>();
}
inline SignedLife with_signature(const Life& life, const Signature& signature) {
  SignedLife bytes;
  Writer out(bytes);
  encode(out, life);
  out.put(signature);
  return bytes;
}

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
    PoolMark pool = 0;
    SignedLife life{};

    TESSERA_FIELDS(pool, life)
  };
  List<Passed, 10> lives;

  TESSERA_FIELDS(lives)
};

// A site is *dark* once it has for so long signed no block with the work of the relay's tip. That
// names the reason for a hold, and makes no block safe or unsafe.
inline constexpr Duration kDarkAfter = 20s;
// With a fifth of the power, a branch overtakes six blocks in 1.4 tries of 100.
inline constexpr uint8_t kUsualLimitPercent = 20;

// Two branches part above `height`, and the lesser has the work of the best chain up to `level`.
// That stays true whichever wins, and takes no header to tell.
struct Fork {
  uint32_t height = 0;
  uint32_t level = 0;

  bool operator==(const Fork&) const = default;
};
// The closest first, and each forks lower than the one before. The last stands for all the rest.
using Forks = List<Fork, 4>;

// Adds the forks as far as both name them: a lower height and a higher level are worse.
inline void add_shared(const Forks& ones, const Forks& others, std::vector<Fork>& to) {
  for (const Fork& one : ones) {
    for (const Fork& other : others) {
      const Fork shared{std::max(one.height, other.height), std::min(one.level, other.level)};
      if (int64_t{shared.level} - shared.height >= 2 && std::ranges::count(to, shared) == 0)
        to.push_back(shared);
    }
  }
}

// Who is for the blocks of one chain. Each percent is of the mining power, and is rounded up.
struct Count {
  static constexpr uint8_t kUnknown = 0xff;
  // So much has signed neither the block `depth` below the tip nor a descendant of that.
  struct Step {
    uint16_t depth = 0;
    uint8_t against = 0;

    bool operator==(const Step&) const = default;

    TESSERA_FIELDS(depth, against)
  };
  // It names the highest block that is within each of these, if there is one.
  static constexpr std::array<uint8_t, 8> kLimits{100, 50, 33, 25, kUsualLimitPercent, 10, 5, 0};

  ledger::Hash tip;
  List<Step, kLimits.size()> steps{};  // the highest first
  uint8_t dark = kUnknown;
  uint8_t unlisted = kUnknown;  // It can sign nothing, and so is against every block.

  // Of the highest block that no more than `limit` percent are against.
  std::optional<uint32_t> depth_within(double limit) const {
    for (const Step& step : steps) {
      if (step.against <= limit) return step.depth;
    }
    return std::nullopt;
  }

  TESSERA_FIELDS(tip, steps, dark, unlisted)
};

// Signed by a relay: "this was so after `root` was chosen".
struct Finding {
  static constexpr uint8_t kKind = 0x71;
  RelayId relay = 0;
  Nonce root{};  // of a NonceTree
  Count count;
  Forks forks{};  // also those that its validator has not judged

  TESSERA_FIELDS(relay, root, count, forks)
};
// Without the root, which a survey's branch gives. It has 104 bytes while all are on the tip.
struct SignedFinding {
  RelayId relay = 0;
  Count count;
  Forks forks{};
  Signature signature{};

  // From what sign() returns.
  static SignedFinding of(ByteView bytes) {
    Reader in(bytes);
    Finding finding;
    decode(in, finding);
    return {finding.relay, finding.count, finding.forks, in.get<Signature>()};
  }
  Finding over(const Nonce& root) const { return {relay, root, count, forks}; }
  // For verify().
  Bytes bytes(const Nonce& root) const {
    Bytes all(encoded_size(*this) + sizeof root);
    Writer out(all);
    encode(out, over(root));
    out.put(signature);
    return all;
  }

  TESSERA_FIELDS(relay, count, forks, signature)
};

// What a client makes of a survey.
struct Conclusion {
  Instant as_of;  // The relays signed for it after this.
  List<Finding, 3> findings{};
  size_t quorum = 2;  // So many must vouch for a block.
  // No one relay can have moved these.
  std::vector<Fork> forks{};
  std::optional<uint8_t> dark_percent{};
  std::optional<uint8_t> unlisted_percent{};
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
  Nonce nonce{};
  Branch branch;  // from `nonce` to the findings' root
  // Of different relays. Of three, two are honest.
  List<SignedFinding, 3> findings;

  TESSERA_FIELDS(nonce, branch, findings)
};

}  // namespace tessera::wire

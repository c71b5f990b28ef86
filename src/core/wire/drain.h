// How a relay that drains learns who still needs it.
//
// It tells each client that polls. The client tries whether its other relays get a full datagram
// through, since a path may carry polls and no blocks, and says in each poll what it has found. The
// relay answers only those that need it.
#pragma once

#include "wire/messages.h"
#include "wire/tip_age.h"

namespace tessera::wire {

// It goes with the reply to a poll, or in its place.
struct Draining {
  static constexpr Type kType = Type::draining;
  uint64_t nonce = 0;  // the poll's
  Pass pass = 0;

  TESSERA_FIELDS(nonce, pass)
};

struct AskFull {
  static constexpr Type kType = Type::ask_full;
  uint64_t nonce = 0;

  TESSERA_FIELDS(nonce)
};

// It is as large as a datagram of a block.
struct Full {
  static constexpr Type kType = Type::full;
  uint64_t nonce = 0;  // as asked
  std::array<uint8_t, kMaxPayload - sizeof(nonce)> padding{};

  TESSERA_FIELDS(nonce, padding)
};

// Why a client needs the relay that it polls.
enum class Need : uint8_t {
  unsaid,
  only_relay,  // No other serves it.
  blocks,      // Another answers its polls, but is not seen to bring it blocks.
  none,
};

// A poll says it by its edition, which then lacks kEditionMark. The 0.5.0 relays and clients that
// know the middle two say and take them so.
inline constexpr uint64_t kNeedsBlocksEdition = 2;
inline constexpr uint64_t kNeedsNothingEdition = 3;

inline void say(Need need, Poll& poll) {
  if (need == Need::only_relay) poll.edition = std::max<uint64_t>(poll.edition & ~kEditionMark, 1);
  if (need == Need::blocks) poll.edition = kNeedsBlocksEdition;
  if (need == Need::none) poll.edition = kNeedsNothingEdition;
}

inline Need need_of(const Poll& poll) {
  if (poll.edition == 0 || (poll.edition & kEditionMark) != 0) return Need::unsaid;
  if (poll.edition == kNeedsNothingEdition) return Need::none;
  return poll.edition == kNeedsBlocksEdition ? Need::blocks : Need::only_relay;
}

inline bool has_edition(const Poll& poll, uint64_t edition) {
  return (poll.edition | kEditionMark) == (edition | kEditionMark);
}

}  // namespace tessera::wire

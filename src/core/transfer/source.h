// One path to someone who may have blocks, and what has been learned about it.
#pragma once

#include <memory>

#include "transfer/link.h"
#include "wire/channel.h"

namespace tessera::transfer {

struct Source {
  wire::Channel channel;
  std::shared_ptr<Link> link;
  bool usable = false;  // Its owner says that it can be asked now.
  Duration rtt = 150ms;
  bool scarce = false;  // Others can go elsewhere, and this receiver cannot, so it goes first.
  Duration handicap{};  // Its owner would rather it were spared.
  uint32_t misses = 0;  // requests in a row that went unanswered

  void note_wait(Duration wait, Instant now) {
    queue_empty_at = now + std::min<Duration>(wait, 3s);
  }
  // How long a request would queue there, if nobody has added to the queue since it last said.
  Duration expected_wait(Instant now) const { return std::max(queue_empty_at - now, Duration{}); }
  // One lost request should not send a client to a far relay. After three, any queue is better.
  bool seems_dead() const { return misses >= 3; }
  Duration cost(Instant now) const {
    const Duration doubt = seems_dead() ? misses * 2s : misses * misses * 40ms;
    return rtt + handicap + expected_wait(now) + doubt;
  }

  Instant queue_empty_at = kLongAgo;
};
using SourcePtr = std::shared_ptr<Source>;

// A token's low 16 bits number the request. The rest is secret from anyone off the path.
inline constexpr uint64_t kRequestNumberMask = 0xffff;

// The token of data that is sent unasked, from the session in which its sender speaks.
inline uint64_t push_token(const wire::Session& session, const ledger::Hash& block) {
  return wire::siphash(session.secret, block.bytes) | kRequestNumberMask;
}
inline bool is_push_token(uint64_t token) { return (~token & kRequestNumberMask) == 0; }

}  // namespace tessera::transfer

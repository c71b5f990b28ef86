// A client's part in a relay's drain, for one contact: whether that relay drains, and whether it
// gets a full datagram through. wire/drain.h has the messages.
//
// While any relay drains, the client asks it and all that serve for a full datagram. It needs the
// draining one until another has brought one. But if the draining one brings none either, the fault
// is the client's own line, and that relay is of no use to it.
#pragma once

#include "transfer/fetch/source.h"
#include "wire/drain.h"
#include "wire/stamps.h"

namespace tessera::client {

class Farewell {
 public:
  // What the relays that do not drain can do for the client.
  enum class Successor : uint8_t { none, answers, carries };

  // These two take when the question was sent.
  void on_draining(Instant asked) { told_ = std::max(told_, asked); }
  void on_full(Instant asked);
  // Asks by each path if that is due, and returns when it next is.
  Instant probe(std::span<const transfer::SourcePtr> paths, const wire::Stamps& stamps,
                Instant now);

  bool drains(Instant now) const { return now < told_ + kToldLife; }
  bool carries(Instant now) const { return now < carried_ + kCarriedLife; }
  // Of a relay that drains.
  wire::Need need(Successor successor, bool lacks_a_block) const;

 private:
  // Two of the rarest regular polls.
  static constexpr Duration kToldLife = 9s;
  static constexpr Duration kCarriedLife = 30s;

  Instant told_ = kLongAgo;
  Instant carried_ = kLongAgo;
  Instant asked_ = kLongAgo;
  uint32_t unanswered_ = 0;
};

}  // namespace tessera::client

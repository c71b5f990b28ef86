// Someone to whom a client can offer a block: a relay, or a neighbour that passes it on.
#pragma once

#include "transfer/fetch/source.h"
#include "wire/roster.h"

namespace tessera::client {

class OneWay;

class Taker {
 public:
  virtual ~Taker() = default;

  // Nothing for a neighbour. Only a relay's word says that a block is delivered or rejected.
  virtual std::optional<wire::RelayId> relay() const = 0;
  // Of a neighbour: how many are likelier to have a way to the relays. Nothing if it has none.
  virtual std::optional<uint32_t> rank() const { return 0; }
  // Those on which it has a session, whether or not they work.
  virtual std::span<const transfer::SourcePtr> paths() const = 0;
  // The one of these on which it should answer soonest; null if it answers on none.
  virtual transfer::Source* best_path(Instant now) const = 0;
  // Of a relay's path: its ways through neighbours. Null if there are none.
  virtual OneWay* one_way(const transfer::Source& /*path*/) const { return nullptr; }
  // A session in which a relay may be listening instead, having changed its key.
  virtual std::optional<wire::Session> other_session() const { return std::nullopt; }
  // A relay has answered its last regular poll, or a quick repeat of it.
  virtual bool seems_sound(Instant /*now*/) const { return false; }
  // A relay's last word was that this block is its tip.
  virtual bool has_tip(const ledger::Hash& /*block*/) const { return false; }
  // What was sent since then got no answer, perhaps for want of a new pass. Poll, unless a poll
  // has gone out since.
  virtual void mend(Instant sent, Instant now) = 0;
  // What was sent before this was probably lost: the pass was bad, or the path was cut.
  virtual Instant mended() const = 0;
};

// One of a taker's paths.
struct TakerPath {
  const Taker* taker = nullptr;
  transfer::Source* path = nullptr;

  bool operator==(const TakerPath&) const = default;
};

}  // namespace tessera::client

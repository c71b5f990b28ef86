// A relay as a taker of blocks.
#pragma once

#include "client/relays/contact.h"
#include "client/submit/taker.h"
#include "client/timers.h"

namespace tessera::client {

class RelayTaker final : public Taker {
 public:
  explicit RelayTaker(Contact& contact) : contact_(contact) {}

  std::optional<wire::RelayId> relay() const override { return contact_.id(); }
  std::span<const transfer::SourcePtr> paths() const override {
    if (!contact_.has_session()) return {};
    return contact_.sources();
  }
  transfer::Source* best_path(Instant now) const override {
    // A welcome brings a pass, so a new client need not wait for a poll. Of several paths it does
    // not know which the pass is for.
    const bool just_admitted = paths().size() == 1 && paths().front()->channel.pass != 0 &&
                               contact_.last_answered() == kLongAgo;
    return just_admitted ? paths().front().get() : contact_.best_source(now);
  }
  OneWay* one_way(const transfer::Source& path) const override { return contact_.one_way_of(path); }
  std::optional<wire::Session> other_session() const override { return contact_.other_session(); }
  bool seems_sound(Instant now) const override {
    return now < contact_.answer_due() + kHurriedPeriod;
  }
  bool has_tip(const ledger::Hash& block) const override { return contact_.held_tip() == block; }
  void mend(Instant sent, Instant now) override { contact_.poll_unless_polled_since(sent, now); }
  Instant mended() const override { return contact_.mended(); }

 private:
  Contact& contact_;
};

}  // namespace tessera::client

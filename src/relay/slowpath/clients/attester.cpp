#include "slowpath/clients/attester.h"

namespace tessera::slowpath {

// A hundredth of the time for which an attestation proves anything.
constexpr Duration kSigningGap = wire::kWordLife / 100;

void Attester::on_ask(const wire::Channel& channel, const wire::AskAttestation& ask, Instant now) {
  if (!open_) {
    const std::array<uint64_t, 2> own{context_.random(), context_.random()};
    open_.emplace(context_.limits.attestation_places, std::bit_cast<wire::Nonce>(own));
  }
  open_->add(channel, ask.nonce, now);
}

void Attester::sign(const wire::Announcement& current) {
  wire::Attestation attestation{.relay = current.relay,
                                .time_ms = context_.wall.time_since_epoch().count(),
                                .root = held_->close(),
                                .tip = current.holdings.tip.header,
                                .work = current.holdings.work};
  if (current.hears_half())
    attestation.mark = attestation.sides_mark(current.holdings.sides_digest());
  if (current.hears_all()) attestation.mark |= wire::Attestation::kHearsAll;
  if (lag_.behind()) attestation.peers_work = lag_.awaited();
  held_->answer(wire::sign(attestation, context_.roster().chain, context_.signing_key()), {}, 0);
  context_.count("attestations");
}

// It attests just what a poll would be told.
Instant Attester::advance(Instant now) {
  const ledger::Work awaited = lag_.awaited();
  if (!held_ && open_ && now >= sign_at_) {
    held_ = std::exchange(open_, std::nullopt);
    held_for_ = awaited;
  }
  if (held_) {
    const fastpath::Bulletin& bulletin = context_.fronts.bulletin();
    if (bulletin.advertising(now)) {
      const auto announcement = *wire::peek<wire::Announcement>(bulletin.announcement());
      if (!lag_.behind() && announcement.holdings.work < std::min(held_for_, awaited))
        return kNever;
      sign(announcement);
    }
    held_.reset();
    sign_at_ = now + kSigningGap;
  }
  return open_ ? sign_at_ : kNever;
}

}  // namespace tessera::slowpath

#include "slowpath/clients/attester.h"

namespace tessera::slowpath {

// A hundredth of the time for which an attestation proves anything.
constexpr Duration kSigningGap = 45ms;

void Attester::on_ask(const wire::Channel& channel, const wire::AskAttestation& ask, Instant now) {
  if (batch_.full()) sign(now);
  batch_.add(channel, ask.nonce);
}

// It attests just what a poll would be told, and only if that would prove freshness.
void Attester::sign(Instant now) {
  transfer::AttestationBatch batch = std::exchange(batch_, {});
  sign_at_ = now + kSigningGap;
  const fastpath::Bulletin bulletin = context_.cache.bulletin();
  if (!current_ || !bulletin.advertising(now)) return;
  const wire::Announcement current = *wire::peek<wire::Announcement>(bulletin.announcement());
  const wire::Attestation attestation{.relay = current.relay,
                                      .time_ms = context_.wall.time_since_epoch().count(),
                                      .hears_half = current.hears_half(),
                                      .root = batch.close({}),
                                      .tip = current.holdings.tip.header,
                                      .work = current.holdings.work};
  batch.answer(wire::sign(attestation, context_.roster().chain, context_.signing_key()), {}, 0);
  context_.count("attestations");
}

Instant Attester::advance(bool current, Instant now) {
  current_ = current;
  if (!batch_.empty() && now >= sign_at_) sign(now);
  return batch_.empty() ? kNever : sign_at_;
}

}  // namespace tessera::slowpath

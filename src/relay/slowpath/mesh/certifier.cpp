#include "slowpath/mesh/certifier.h"

namespace tessera::slowpath {
namespace {

// Longer than a round trip, or a burst of blocks would move the checkpoint on before any vote came.
constexpr Duration kLeastCollectingTime = 500ms;
// A peer that lags by a block may not sign yet, and says nothing.
constexpr Duration kVoteTimeout = 150ms;

}  // namespace

Certifier::Certifier(Context& context, const Inventory& inventory, Mesh& mesh)
    : context_(context),
      inventory_(inventory),
      mesh_(mesh),
      held_(wire::Certificate::from_bytes(context.certificate, context.roster())) {
  if (!held_.complete(context_.roster())) held_ = {};
}

void Certifier::reload() {
  held_.check_again(context_.roster());
  if (!held_.complete(context_.roster())) held_ = {};
  collecting_ = {};
  collecting_since_ = kLongAgo;
  answers_.clear();
  last_vote_ = {};
}

// A relay that has started from a snapshot has no header below that.
ledger::Height Certifier::wanted_height() const {
  return std::max(wire::checkpoint_height(inventory_.tip().height),
                  inventory_.tree().root()->height);
}

std::optional<ledger::Anchor> Certifier::signable(ledger::Height height) const {
  const ledger::Entry& tip = inventory_.tip();
  const ledger::Entry* entry = ledger::HeaderTree::ancestor(&tip, height);
  if (entry == nullptr || height == 0 || height + wire::kForkWindow > tip.height) {
    return std::nullopt;
  }
  return inventory_.tree().anchor_at(entry);
}

// After a shorter branch has won, side blocks may fork below it.
bool Certifier::suits(const wire::Certificate& certificate) const {
  return certificate.is_on(inventory_.tip()) &&
         (certificate.anchor().height + wire::kForkWindow <= inventory_.tip().height ||
          certificate.anchor().height <= wanted_height());
}

wire::Votes Certifier::own_vote(const ledger::Anchor& anchor) {
  if (last_vote_.anchor != anchor) {
    last_vote_ = {anchor,
                  {wire::vote_for(anchor, context_.identity.id, context_.roster().chain,
                                  context_.signing_key())}};
  }
  return last_vote_;
}

void Certifier::on_ask(Peer& peer, const wire::AskVote& ask) {
  if (const auto anchor = signable(ask.height)) peer.channel().send(own_vote(*anchor));
  if (held_.anchor().work > ask.certified) held_.send(peer.channel());
}

void Certifier::on_votes(const Peer& peer, const wire::Votes& message) {
  const bool wanted = message.anchor == collecting_.anchor();
  wire::CheckpointAnswer& answer = answers_[peer.id];
  if ((!wanted && message.anchor.work <= held_.anchor().work) || !answer.admit(message)) return;
  wire::Certificate& certificate = wanted ? collecting_ : answer.certificate;
  certificate.add(message, context_.roster());
  consider(certificate);
}

void Certifier::consider(const wire::Certificate& certificate) {
  // One at another relay's snapshot is not as deep as this relay's own.
  const ledger::Height height = certificate.anchor().height;
  if (height % wire::kCheckpointInterval != 0 && height > wanted_height()) return;
  if (certificate.complete(context_.roster()) && suits(certificate) &&
      certificate.anchor().work >= held_.anchor().work) {
    held_ = certificate;
    to_keep_ = held_.to_bytes();
    writer_.on_changed();
  }
}

void Certifier::advance(Instant now) {
  writer_.advance(now, [&](const Host::OnWritten& done) {
    context_.host.keep(Host::Memo::certificate, to_keep_, done);
  });
  const ledger::Entry& tip = inventory_.tip();
  const ledger::Height height = wanted_height();
  if (height == 0) return;
  if (!suits(held_)) held_ = {};
  const bool outdated = collecting_.anchor().height != height || !collecting_.is_on(tip);
  if (outdated && now >= collecting_since_ + kLeastCollectingTime) {
    const std::optional<ledger::Anchor> anchor = signable(height);
    if (!anchor) return;
    collecting_since_ = now;
    retry_ = {};
    collecting_.add(own_vote(*anchor), context_.roster());
    consider(collecting_);
  }
  if ((mesh_.heard_mask() & ~std::exchange(asked_mask_, mesh_.heard_mask())) != 0) retry_ = {};
  const bool complete = collecting_.complete(context_.roster());
  if (now < (complete ? retry_.recheck_at() : retry_.retransmit_at(kVoteTimeout))) return;
  retry_.on_asked(now);
  for (auto& [id, peer] : mesh_.peers()) {
    if (!peer.heard() || (complete && collecting_.signed_by(id))) continue;
    answers_[id].on_asked();
    peer.channel().send(wire::AskVote{collecting_.anchor().height, held_.anchor().work});
  }
}

}  // namespace tessera::slowpath

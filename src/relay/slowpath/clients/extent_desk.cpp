#include "slowpath/clients/extent_desk.h"

namespace tessera::slowpath {

// It calls a quarter as often as it attests, and so sends no more for this than for that.
void ExtentDesk::on_ask(const wire::Channel& client, const wire::AskExtents& ask, Instant now) {
  for_clients_.on_ask(client, ask, 4 * context_.limits.attestation_places,
                      context_.roster().relays.size(), now);
}

// All may be in one network, which has a quarter of the places.
void ExtentDesk::on_ask(Peer& peer, const wire::AskExtents& ask) {
  asked_by_peers_ = for_peers_.due() == kNever ? ask.asked : asked_by_peers_ & ask.asked;
  for_peers_.on_ask(peer.channel(), ask, 8 * context_.roster().relays.size(), 1, kLongAgo);
}

void ExtentDesk::on_answer(const wire::SignedExtent& answer) {
  const auto is_valid = [&](ByteView bytes) {
    return wire::verify<wire::Extent>(bytes, context_.roster()).has_value();
  };
  for_clients_.on_answer(answer, is_valid);
  for_peers_.on_answer(answer, is_valid);
}

Bytes ExtentDesk::sign(const wire::Nonce& root) const {
  const wire::Extent extent{.relay = context_.identity.id,
                            .root = root,
                            .heard = mesh_.heard_mask(),
                            .work = inventory_.tip().work,
                            .root_height = inventory_.tree().root()->height,
                            .lowest_block = inventory_.lowest_block()};
  return wire::sign(extent, context_.roster().chain, context_.signing_key());
}

Instant ExtentDesk::advance(transfer::RollCall& roll, uint64_t asked, Instant now) {
  if (std::optional<wire::AskExtents> question = roll.take_question(now)) {
    if (&roll == &for_clients_) question->hops = 0;
    question->asked = asked | mesh_.heard_mask();
    for (auto& [id, peer] : mesh_.peers()) {
      if (peer.heard() && !transfer::RelaySet(asked)[id]) peer.channel().send(*question);
    }
    on_answer({.nonce = question->nonce, .statement = sign(question->nonce)});
  }
  return roll.due();
}

Instant ExtentDesk::advance(Instant now) {
  const Instant next = advance(for_clients_, 0, now);
  return std::min(next, advance(for_peers_, asked_by_peers_, now));
}

}  // namespace tessera::slowpath

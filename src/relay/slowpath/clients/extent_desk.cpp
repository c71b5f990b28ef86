#include "slowpath/clients/extent_desk.h"

namespace tessera::slowpath {

// It calls a quarter as often as it attests, and so sends no more for this than for that.
void ExtentDesk::on_ask(const wire::Channel& client, const wire::AskExtents& ask, Instant now) {
  roll_.on_ask(client, ask, 4 * context_.limits.attestation_places, context_.roster().relays.size(),
               now);
}

void ExtentDesk::on_ask(Peer& peer, const wire::AskExtents& ask) {
  peer.channel().send(wire::SignedExtent{.nonce = ask.nonce, .statement = sign(ask.nonce)});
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

Instant ExtentDesk::advance(Instant now) {
  if (const std::optional<wire::AskExtents> question = roll_.take_question(now)) {
    for (auto& [id, peer] : mesh_.peers()) {
      if (peer.heard()) peer.channel().send(*question);
    }
    on_answer({.nonce = question->nonce, .statement = sign(question->nonce)});
  }
  return roll_.due();
}

}  // namespace tessera::slowpath

#include "wire/checkpoint.h"

namespace tessera::wire {

Vote vote_for(const ledger::Anchor& anchor, RelayId relay, const ledger::ChainParams& chain,
              const SecretKey& key) {
  const Bytes statement = sign(Checkpoint{relay, anchor}, chain, key);
  return {relay, Reader(ByteView(statement).last(sizeof(Signature))).get<Signature>()};
}

bool Certificate::is_valid(const Vote& vote, const Roster& roster) const {
  DatagramBuffer buffer;
  Writer statement(buffer);
  encode(statement, Checkpoint{vote.relay, anchor_});
  statement.put(vote.signature);
  return verify<Checkpoint>(statement.written(), roster).has_value();
}

void Certificate::add(const Votes& message, const Roster& roster) {
  if (message.anchor != anchor_) *this = Certificate(message.anchor);
  for (const Vote& vote : message.votes) {
    if (!signed_by(vote.relay) && is_valid(vote, roster)) signatures_[vote.relay] = vote.signature;
  }
}

void Certificate::check_again(const Roster& roster) {
  std::erase_if(signatures_,
                [&](const auto& held) { return !is_valid({held.first, held.second}, roster); });
}

Bytes Certificate::to_bytes() const {
  Bytes bytes;
  append_plain(bytes, anchor_);
  for (const auto& [relay, signature] : signatures_) append_plain(bytes, Vote{relay, signature});
  return bytes;
}

Certificate Certificate::from_bytes(ByteView bytes, const Roster& roster) {
  Reader in(bytes);
  Certificate certificate(in.get<ledger::Anchor>());
  while (in.ok() && in.rest().size() >= sizeof(Vote)) {
    const auto vote = in.get<Vote>();
    certificate.signatures_[vote.relay] = vote.signature;
  }
  certificate.check_again(roster);
  return certificate;
}

bool Certificate::is_on(const ledger::Entry& tip) const {
  const ledger::Entry* entry = ledger::HeaderTree::ancestor(&tip, anchor_.height);
  return entry != nullptr && entry->header == anchor_.header;
}

uint32_t Certificate::send(Channel& channel) const {
  uint32_t datagrams = 1;
  Votes message{anchor_};
  for (const auto& [relay, signature] : signatures_) {
    if (message.votes.size() == message.votes.capacity()) {
      channel.send(std::exchange(message, {anchor_}));
      ++datagrams;
    }
    message.votes.push_back({relay, signature});
  }
  channel.send(message);
  return datagrams;
}

}  // namespace tessera::wire

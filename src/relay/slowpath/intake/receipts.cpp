#include "slowpath/intake/receipts.h"

#include "wire/branch.h"

namespace tessera::slowpath {
namespace {

using fastpath::SenderKind;

// Submitters repeat their offers, so a waiter that is forgotten only hears later.
constexpr size_t kMostWaiters = 512;
constexpr Duration kWaitLife = 1500ms;
// 2,000 receipts a second take 4% of a core.
constexpr Duration kNodesCost = 500us;
constexpr Duration kPoolsCost = 100us;
// A block that is not held by then has missed its deadline.
constexpr Duration kOverdue = 2s;
constexpr size_t kPeersAsked = 2;
constexpr size_t kMostReasonBytes = 400;

}  // namespace

void send_status(wire::Channel& channel, uint64_t nonce, const ledger::Hash& block,
                 wire::OfferStatus::State state, std::string_view reason) {
  channel.pass = wire::Stamps::shorten(nonce);
  channel.send(wire::OfferStatus{block, state, bytes_of_text(reason.substr(0, kMostReasonBytes))});
  channel.pass = 0;
}

void Receipts::answer(Waiter& waiter, const Quarantine::Item* withheld) {
  const auto sign = [&](const auto& word) {
    return wire::sign(word, context_.roster().chain, context_.signing_key());
  };
  const wire::RelayId self = context_.identity.id;
  const Bytes bytes = withheld != nullptr
                          ? sign(wire::Withholding{self, waiter.block, waiter.nonce,
                                                   withheld->arrival.prepared->info().body_bytes})
                          : sign(wire::Receipt{self, waiter.block, waiter.nonce});
  waiter.channel.send(wire::SignedReceipt{bytes});
  if (waiter.party.kind == SenderKind::peer) return;
  std::vector<Peer*> peers;
  for (auto& [id, peer] : mesh_.peers()) {
    if (peer.heard()) peers.push_back(&peer);
  }
  if (peers.size() > kPeersAsked) {
    // The nearest, and the others in turn by their numbers. Their order by distance keeps changing.
    const auto nearest = std::ranges::min_element(
        peers, {}, [](const Peer* peer) { return peer->source->path.rtt(); });
    std::rotate(peers.begin(), nearest, nearest + 1);
    peers[1] = peers[1 + waiter.turn % (peers.size() - 1)];
    peers.resize(kPeersAsked);
  }
  waiter.owed = UINT64_MAX;  // Those that were asked for an earlier nonce may yet answer.
  for (Peer* peer : peers) peer->channel().send(wire::AskReceipt{waiter.block, waiter.nonce});
}

bool Receipts::may_sign_for(const Party& party, Instant now) {
  if (party.kind == SenderKind::peer) return true;  // It asks for those whom it has charged.
  const Ration::Asker asker{party};
  if (!signing_.allows(asker, now)) return false;
  signing_.spend(asker, party.is_node() ? kNodesCost : kPoolsCost, now);
  return true;
}

// The oldest of the ticket that has most in the network or pool that has most. Among equals, a
// node's.
void Receipts::forget_one() {
  boost::unordered_flat_map<uint64_t, size_t> networks;
  boost::unordered_flat_map<uint64_t, size_t> tickets;
  for (const Waiter& waiter : waiters_) {
    ++networks[waiter.party.network];
    ++tickets[waiter.party.ticket];
  }
  waiters_.erase(std::ranges::max_element(waiters_, {}, [&](const Waiter& waiter) {
    return std::tuple(networks[waiter.party.network], tickets[waiter.party.ticket],
                      waiter.party.is_node());
  }));
}

void Receipts::reject(wire::Channel& channel, const Party& party, const wire::Offer& offer,
                      std::string_view reason, Instant now) {
  // Only a node passes offers on.
  if (offer.nonce == 0 || !party.is_node() || !may_sign_for(party, now)) return;
  const wire::Rejection rejection{context_.identity.id, offer.nonce, offer.info,
                                  bytes_of_text(reason.substr(0, kMostReasonBytes))};
  const Bytes bytes = wire::sign(rejection, context_.roster().chain, context_.signing_key());
  channel.send(wire::SignedReceipt{bytes});
}

void Receipts::vouch(wire::Channel& channel, const Party& party, const wire::AskSizes& ask,
                     Instant now) {
  if (!may_sign_for(party, now)) return;
  wire::BodySizes sizes{context_.identity.id};
  for (const ledger::Hash& block : ask.blocks) {
    if (const auto info = inventory_.describe(block))
      sizes.bodies.push_back({block, info->body_bytes});
  }
  const Bytes bytes = wire::sign(sizes, context_.roster().chain, context_.signing_key());
  channel.send(wire::SignedSizes{bytes});
}

void Receipts::vouch(wire::Channel& channel, const Party& party, const wire::AskCatalogue& ask,
                     Instant now) {
  if (!may_sign_for(party, now)) return;
  wire::Catalogue catalogue{context_.identity.id};
  for (const ledger::Hash& block : ask.blocks) {
    if (const auto info = inventory_.describe(block))
      catalogue.entries.push_back(wire::Catalogue::Entry::of(*info));
  }
  if (catalogue.entries.empty()) return;
  const Bytes bytes = wire::sign(catalogue, context_.roster().chain, context_.signing_key());
  channel.send(wire::Word{wire::Catalogue::kKind, bytes});
}

void Receipts::ask(const wire::Channel& channel, const Party& party, const ledger::Hash& block,
                   uint64_t nonce, Instant now) {
  if (nonce == 0 || !may_sign_for(party, now)) return;
  Waiter waiter{block, channel, party, nonce, now + kWaitLife};
  waiter.channel.counter = static_cast<uint32_t>(context_.random());
  const auto earlier = std::ranges::find_if(waiters_, [&](const Waiter& other) {
    return other.block == block && other.channel.path == channel.path &&
           other.channel.session.credential.id == channel.session.credential.id;
  });
  if (earlier != waiters_.end()) {
    if (earlier->nonce == nonce) return;  // A first offer comes twice.
    waiter.turn = earlier->turn + 1;
    waiters_.erase(earlier);
  }
  const bool held = inventory_.describe(block).has_value();
  const Quarantine::Item* item = held ? nullptr : quarantine_.find(block);
  if (held || (item != nullptr && item->waits_because == wire::kSideBranchReason)) {
    answer(waiter, item);
  } else if (item != nullptr && party.is_node() && now >= item->since + kOverdue) {
    // The node may pass on another's offer, who hears no status and must not take its way for bad.
    const wire::Withholding waits{context_.identity.id, block, nonce, wire::Withholding::kWaits};
    waiter.channel.send(
        wire::SignedReceipt{wire::sign(waits, context_.roster().chain, context_.signing_key())});
  }
  if (held && party.kind == SenderKind::peer) return;
  std::erase_if(waiters_, [&](const Waiter& other) { return other.expires < now; });
  if (waiters_.size() == kMostWaiters) forget_one();
  waiters_.push_back(waiter);
}

void Receipts::on_peer_receipt(wire::RelayId peer, ByteView signed_receipt) {
  const std::optional<wire::Receipt> receipt = wire::peek_answer(signed_receipt);
  if (!receipt || receipt->relay != peer) return;
  const uint64_t bit = uint64_t{1} << peer;
  for (Waiter& waiter : waiters_) {
    // A submitter's later nonces lie just above its earlier ones.
    const bool theirs = waiter.nonce - receipt->nonce < static_cast<uint64_t>(kWaitLife.count());
    if ((waiter.owed & bit) != 0 && waiter.block == receipt->block && theirs) {
      waiter.owed &= ~bit;
      waiter.channel.send(wire::SignedReceipt{signed_receipt});
    }
  }
}

void Receipts::tell(const ledger::Hash& block, wire::OfferStatus::State state,
                    std::string_view reason) {
  for (Waiter& waiter : waiters_) {
    if (waiter.party.kind != SenderKind::peer && waiter.block == block) {
      send_status(waiter.channel, waiter.nonce, block, state, reason);
    }
  }
}

void Receipts::advance(Instant now) {
  for (const ledger::Hash& block : std::exchange(newly_held_, {})) {
    for (Waiter& waiter : waiters_) {
      if (waiter.block == block && now <= waiter.expires) answer(waiter);
    }
  }
}

}  // namespace tessera::slowpath

#include "neighbours/offers.h"

#include <ranges>

#include "wire/carried.h"

namespace tessera::neighbours {
namespace {

using State = wire::OfferStatus::State;

constexpr size_t kPlaces = 8;
// An honest carrier brings invalid blocks too, which must not hold up the valid one behind them.
constexpr ptrdiff_t kPlacesOfANetwork = 3;
// A place is safe for this long after it last got anywhere. A block needs no more to go on a hop.
constexpr Duration kSafeFor = 700ms;
// By then the block has been saved, or its offerer tries others.
constexpr Duration kKeptFor = 10s;
// An offer is repeated sooner, until its block is saved.
constexpr Duration kBusyFor = 2s;

}  // namespace

bool Offers::has_work(const ledger::Header& header) const {
  const ledger::Entry* parent = setup_.tree.find(header.parent);
  if (parent == nullptr || parent->height + wire::kForkWindow < setup_.host.tip().height)
    return false;
  const ledger::HeaderVerdict verdict = setup_.tree.check(header, wall_);
  return verdict == ledger::HeaderVerdict::ok || verdict == ledger::HeaderVerdict::known;
}

std::optional<wire::BlockInfo> Offers::in_hand(const ledger::Hash& hash) const {
  for (const Place& place : places_) {
    if (place.hash == hash && place.info) return place.info;
  }
  return stock_.describe(hash);
}

void Offers::release(const Place& place) {
  fetcher_.cancel_if(
      [&](const transfer::Fetcher::Job& job) { return job.offerer == place.source; });
  if (place.info) setup_.host.stop_carrying(place.hash);
}

Offers::Place* Offers::find_place(const wire::Channel& channel, const wire::BlockInfo& offered,
                                  Instant now) {
  for (const transfer::Fetcher::Job& job : fetcher_.jobs()) {
    Place& place = *std::ranges::find(places_, job.offerer, &Place::source);
    place.active = std::max(place.active, job.download->last_progress());
  }
  const wire::Network network = wire::network_of(channel.path.remote);
  const auto own = [&](const Place& each) { return each.network == network; };
  auto place = std::ranges::find_if(places_, [&](const Place& each) {
    return own(each) && each.offered.header == offered.header;
  });
  if (place != places_.end() && place->offered == offered &&
      place->source->channel.path == channel.path) {
    return &*place;
  }
  const bool has_its_share = std::ranges::count_if(places_, own) >= kPlacesOfANetwork;
  if (place == places_.end() && !has_its_share && places_.size() < kPlaces) {
    place = places_.emplace(place);
  } else {
    if (place == places_.end()) {
      place = std::ranges::min_element(places_, {}, [&](const Place& each) {
        return std::pair(has_its_share && !own(each), each.active);
      });
    }
    if (now < place->active + kSafeFor && !stock_.holds(place->hash)) return nullptr;
    release(*place);
  }
  *place = {network, offered.header.hash(), offered,
            std::make_shared<transfer::Source>(
                transfer::Source{channel, std::make_shared<transfer::Link>(), true}),
            now};
  return &*place;
}

void Offers::on_offer(wire::Channel& channel, const wire::Offer& offer, Instant now) {
  const ledger::Hash hash = offer.info.header.hash();
  const auto answer = [&](State state) { channel.send(wire::OfferStatus{hash, state}); };
  const bool whole = in_hand(hash).has_value();
  if (!whole) {
    const bool sound =
        transfer::plausible(offer.info, setup_.roster->chain) && has_work(offer.info.header);
    Place* place = sound ? find_place(channel, offer.info, now) : nullptr;
    if (place == nullptr) return answer(State::deferred);
    transfer::Source& source = *place->source;
    source.channel.session = channel.session;
    if (!source.path.measured()) {
      source.path = transfer::PathEstimator(std::clamp<Duration>(offer.rtt_ms * 1ms, 1ms, 1s));
    }
    const uint64_t token = offer.data_follows ? transfer::push_token(channel.session, hash) : 0;
    fetcher_.fetch_from_offerer(offer.info, hash, place->source, {token}, now);
  }
  answer(whole ? State::received : State::fetching);
  busy_until_ = now + kBusyFor;

  if (offer.nonce == 0) return;
  // An offer goes up once, so a loop ends. Its receipts go down each way by which it came, since
  // the first may be through a rogue. Offers that leave together have the same nonce.
  Waiter waiter{channel, hash, offer.nonce};
  for (const Waiter& each : waiters_) {
    if (each.nonce != offer.nonce || each.hash != hash) continue;
    if (each.channel.path == channel.path) return;
    waiter.receipts = each.receipts;
    waiter.passed_up = each.passed_up;
  }
  for (const Bytes& receipt : waiter.receipts) channel.send(wire::SignedReceipt{receipt});
  waiters_.push_back(waiter);
  if (whole) return pass_up(hash, now);
  // A relay has stood for every header in the tree, so receipts need not wait for the body.
  if (setup_.tree.find(hash) != nullptr) pass_up_({.info = offer.info, .nonce = offer.nonce}, now);
}

// The latest offer of each offerer is enough.
void Offers::pass_up(const ledger::Hash& hash, Instant now) {
  std::vector<wire::Path> passed;
  for (auto& waiter : std::views::reverse(waiters_)) {
    if (waiter.hash != hash || std::exchange(waiter.passed_up, true) ||
        std::ranges::count(passed, waiter.channel.path) > 0) {
      continue;
    }
    passed.push_back(waiter.channel.path);
    pass_up_({.info = *in_hand(hash), .nonce = waiter.nonce}, now);
  }
}

void Offers::on_download_ended(const transfer::Fetcher::Job& job, Instant now) {
  if (!job.download->block()) return;
  const transfer::PreparedBlockPtr block = setup_.assembler.prepare(job.download->block());
  Place& place = *std::ranges::find(places_, job.offerer, &Place::source);
  place.info = block->info();
  place.active = now;
  ++carried_;
  place.source->channel.send(wire::OfferStatus{place.hash, State::received});
  // It may have come down meanwhile, and then nothing would end the carrying.
  if (!stock_.holds(place.hash)) setup_.host.carry(block, now);
  pass_up(place.hash, now);
}

// The same one may come by several ways, and round a loop.
void Offers::on_receipt(ByteView signed_receipt) {
  auto receipt = wire::peek<wire::Receipt>(signed_receipt);
  if (const auto rejection = wire::peek<wire::Rejection>(signed_receipt))
    receipt = {rejection->relay, rejection->offered.header.hash(), rejection->nonce};
  if (!receipt) return;
  const Bytes bytes(signed_receipt.begin(), signed_receipt.end());
  for (Waiter& waiter : waiters_) {
    if (waiter.nonce != receipt->nonce || waiter.hash != receipt->block ||
        waiter.receipts.size() >= 2 * setup_.roster->relays.size() ||
        std::ranges::count(waiter.receipts, bytes) > 0) {
      continue;
    }
    waiter.receipts.push_back(bytes);
    waiter.channel.send(wire::SignedReceipt{signed_receipt});
  }
}

Instant Offers::advance(Instant now, WallTime wall) {
  wall_ = wall;
  const Instant next = fetcher_.advance(now);
  std::erase_if(places_, [&](const Place& place) {
    if (now < place.active + kKeptFor) return false;
    release(place);
    return true;
  });
  return next;
}

}  // namespace tessera::neighbours

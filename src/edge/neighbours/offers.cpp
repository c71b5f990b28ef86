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
// A block that the next hop has is not fetched again for this long, and one that it does not take
// holds up the rest of its branch no longer.
constexpr Duration kHandingOn = 3s;
// An offer is repeated sooner, until its block is saved.
constexpr Duration kBusyFor = 2s;
// Receipts for a block that the relays have take less.
constexpr Duration kSavedIn = 1s;
// A first upload that brings this much in each kSafeFor, or 2.3 Mbit/s, never has to yield.
constexpr double kBytesOfASafeSpell = 200'000;
// By each of the two rations. An offerer needs two. Each brings up to four receipts, and a client
// checks a hundred signatures a second from one neighbour.
constexpr double kPassedPerSecond = 10;
// Of one of two bodies. A block's place is gone before its fifth.
constexpr Duration kFirstTurn = 1s;
// Carriers would otherwise hand each other a block that no relay judges, for ever.
constexpr uint32_t kMostUnaskedFetches = 2;
// As for the submitter.
constexpr size_t kRejectionsNeeded = 2;
constexpr ptrdiff_t kReceiptsNeeded = 2;
constexpr ptrdiff_t kWithholdingsNeeded = 2;

}  // namespace

bool Offers::is_whole(const wire::BlockInfo& offered) const {
  return has_come_down(offered.header.hash()) ||
         std::ranges::any_of(places_, [&](const Place& each) {
           return each.info && each.info->header == offered.header &&
                  (each.info->body_bytes == offered.body_bytes ||
                   !bodies_.has_two_forms(*each.block->block()));
         });
}

// The body that whoever is offered the block will get.
std::optional<wire::BlockInfo> Offers::in_hand(const ledger::Hash& hash) const {
  const Place* latest = nullptr;
  for (const Place& place : places_) {
    if (place.hash == hash && place.info && (latest == nullptr || place.carried)) latest = &place;
  }
  return latest != nullptr && !stock_.holds(hash) ? latest->info : stock_.describe(hash);
}

Instant Offers::carry_by_turns(Instant now) {
  Instant next = kNever;
  for (Place& place : places_) {
    // It may have come down meanwhile, and then nothing would end the carrying.
    if (!place.info || place.carried || place.rejections.size() >= kRejectionsNeeded ||
        has_come_down(place.hash)) {
      continue;
    }
    const auto other = std::ranges::find_if(
        places_, [&](const Place& each) { return each.hash == place.hash && each.carried; });
    if (other != places_.end() && place.turns > 0 && now < other->turn_ends) {
      next = std::min(next, other->turn_ends);
      continue;
    }
    if (other != places_.end()) other->carried = false;
    place.carried = true;
    place.turn_ends = now + kFirstTurn * (1 << place.turns++);
    place.lacks_branch = branches_.needs_pages(place.hash);
    setup_.host.carry(place.block, branches_.branch_of(place.info->header), now);
    next = now;
  }
  return next;
}

// If it came before its branch did.
void Offers::carry_anew(const ledger::Hash& hash) {
  for (Place& place : places_) {
    if (place.hash == hash && place.lacks_branch && std::exchange(place.carried, false))
      setup_.host.stop_carrying(hash);
  }
}

void Offers::release(const Place& place) {
  fetcher_.cancel_if(
      [&](const transfer::Fetcher::Job& job) { return job.offerer == place.source; });
  if (place.carried) setup_.host.stop_carrying(place.hash);
}

void Offers::charge_places(Instant now) {
  const Instant since = std::exchange(charged_, std::max(charged_, now));
  for (const transfer::Fetcher::Job& job : fetcher_.jobs()) {
    Place& place = *std::ranges::find(places_, job.offerer, &Place::source);
    place.active = std::max(place.active, job.download->last_progress());
    place.received_bytes = job.download->bytes_received();
    held_seconds_.charge(place.network, to_seconds(charged_ - since), now);
  }
}

// In seconds.
double Offers::debt_of(const Place& place, Instant now) const {
  if (place.info) return 0;
  return held_seconds_.of(place.network, now) / (1 + place.received_bytes / kBytesOfASafeSpell);
}

// It would be the tip as soon as a relay had it.
bool Offers::is_ahead(const ledger::Header& header) const {
  const ledger::Entry* parent = setup_.tree.find(header.parent);
  return parent != nullptr && parent->work + ledger::work_of(header.bits) > setup_.host.tip().work;
}

bool Offers::yields(const Place& place, wire::Network network, const ledger::Header& header,
                    Instant now) const {
  if (has_come_down(place.hash)) return true;
  if (is_signed(place.hash) != is_signed(header.hash())) return is_signed(place.hash);
  // On a slow line an upload may only wait for the offerer's others. Its children need it first.
  const auto keeps_it = [&](const Place& each) {
    const bool counts =
        &each == &place || (!place.info && each.source->channel.path == place.source->channel.path);
    return counts && now < each.active + kHandingOn;
  };
  if (place.network == network && !is_signed(header.parent))
    return is_handed_on(place) || std::ranges::none_of(places_, keeps_it);
  // Relays may withhold a race's losers for long, and these are offered all that time.
  if ((place.network == network || is_handed_on(place)) &&
      is_ahead(header) != is_ahead(place.offered.header))
    return is_ahead(header) || now >= place.active + kHandingOn;
  const double held = held_seconds_.of(network, now);
  const double safe = to_seconds(kSafeFor);
  return debt_of(place, now) > 2 * held + safe ||
         (now >= place.active + kSafeFor && held <= held_seconds_.of(place.network, now) + safe);
}

Offers::Place* Offers::find_place(const wire::Channel& channel, const wire::BlockInfo& offered,
                                  Instant now) {
  charge_places(now);
  const ledger::Hash hash = offered.header.hash();
  const wire::Network network = wire::network_of(channel.path.remote);
  const auto own = [&](const Place& each) { return each.network == network; };
  auto place = std::ranges::find_if(places_, [&](const Place& each) {
    return own(each) && each.offered.header == offered.header && !each.info;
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
        return std::tuple(has_its_share && !own(each), !yields(each, network, offered.header, now),
                          !is_signed(each.hash), -debt_of(each, now), each.active);
      });
    }
    if (!yields(*place, network, offered.header, now)) return nullptr;
    OfferedBranches::Offered* former = branches_.find(place->hash);
    if (former != nullptr && is_handed_on(*place)) former->handed_on = now;
    release(*place);
  }
  *place = {network, hash, offered,
            std::make_shared<transfer::Source>(
                transfer::Source{channel, std::make_shared<transfer::Line>(), true}),
            now};
  return &*place;
}

void Offers::fetch(Place& place, const wire::Channel& channel, const wire::Offer& offer,
                   Instant now) {
  transfer::Source& source = *place.source;
  source.channel.session = channel.session;
  if (!source.path.measured())
    source.path = transfer::PathEstimator(std::clamp<Duration>(offer.rtt_ms * 1ms, 1ms, 1s),
                                          leeway_of(channel.path));
  const uint64_t token = offer.data_follows ? transfer::push_token(channel.session, place.hash) : 0;
  fetcher_.fetch_from_offerer(offer.info, place.hash, place.source, {token}, now);
}

// False if it has no place. It then waits for one, until its offer is no longer repeated.
bool Offers::take(OfferedBranches::Offered& offered, const wire::Channel& channel,
                  const wire::Offer& offer, Instant now) {
  Place* place = branches_.has_turn(offered, now) ? find_place(channel, offer.info, now) : nullptr;
  offered.waits_until = place != nullptr || is_signed(offered.hash) ? kLongAgo : now + kBusyFor;
  if (place == nullptr) return false;
  offered.placed = true;
  fetch(*place, channel, offer, now);
  return true;
}

bool Offers::awaits_a_new_one(const wire::Path& offerer, Instant now) {
  const auto is_coming = [&](const Place& place) {
    if (place.info || place.source->channel.path != offerer) return false;
    const OfferedBranches::Offered* offered = branches_.find(place.hash);
    return offered != nullptr && !offered->came;
  };
  return std::ranges::any_of(places_, is_coming) || branches_.one_waits(offerer, now);
}

// Each place that is spare goes to a child of a block in hand, which need not be offered again.
void Offers::take_waiting(Instant now) {
  if (std::ranges::none_of(places_, [&](const Place& each) { return is_handed_on(each); })) return;
  for (OfferedBranches::Offered& each : branches_) {
    const auto is_parent = [&](const Place& place) {
      return place.hash == each.anchor.header.parent;
    };
    if (now >= each.waits_until || std::ranges::none_of(places_, is_parent)) continue;
    each.offer.data_follows = false;
    const Instant until = each.waits_until;
    if (!take(each, each.channel, each.offer, now)) each.waits_until = until;
  }
}

void Offers::on_offer(wire::Channel& channel, const wire::Offer& offer, Instant now) {
  const ledger::Hash hash = offer.info.header.hash();
  const auto answer = [&](State state) { channel.send(wire::OfferStatus{hash, state}); };
  const auto ask_for_pages = [&] {
    channel.send(wire::OfferStatus{hash, State::deferred, bytes_of_text(wire::kDeepForkReason)});
  };
  // The offer goes on, since the relays may hold that branch as one that has lost.
  branches_.needs_pages(hash) ? ask_for_pages() : carry_anew(hash);
  if (OfferedBranches::Offered* asked = offer.nonce != 0 ? branches_.find(hash) : nullptr)
    asked->unasked_fetches = 0;
  const bool whole = is_whole(offer.info);
  bool went_ahead = false;
  if (!whole) {
    OfferedBranches::Offered* offered = transfer::plausible(offer.info, setup_.roster->chain)
                                            ? branches_.on_offer(channel, offer, now, wall_)
                                            : nullptr;
    if (offered == nullptr || offered->unasked_fetches >= kMostUnaskedFetches)
      return answer(State::deferred);
    if (!offered->worth_fetching) return ask_for_pages();
    went_ahead = offered->offer.info == offer.info && offered->handed_on != kLongAgo &&
                 (now < offered->handed_on + kHandingOn || awaits_a_new_one(channel.path, now));
    if (!went_ahead && !take(*offered, channel, offer, now) && !branches_.may_be_held(hash))
      return answer(State::deferred);
  }
  // Whoever only passes on an offer that has come before waits for nothing but its receipts.
  // Nor does one who has just been told.
  const bool is_echo =
      has_come_down(hash) && std::ranges::any_of(waiters_, [&](const Waiter& each) {
        return each.hash == hash && (each.nonce == offer.nonce ||
                                     (offer.nonce != 0 && each.channel.path == channel.path &&
                                      now < each.told_whole + kBusyFor));
      });
  if (!is_echo) answer(whole ? State::received : State::fetching);
  busy_until_ = now + kBusyFor;

  if (offer.nonce == 0) return send_rejections(channel, offer.info);
  // An offer goes up once, so a loop ends. Its receipts go down each way by which it came, since
  // the first may be through a rogue. Offers that leave together have the same nonce.
  waiters_.remove_if([&](const Waiter& each) { return now >= each.expires; });
  Waiter waiter{channel, hash, offer.nonce, now + kKeptFor};
  if (whole && !is_echo) waiter.told_whole = now;
  const auto first = std::ranges::find(waiters_, hash, &Waiter::hash);
  if (first != waiters_.end() && first->expires + kSavedIn <= waiter.expires && has_come_down(hash))
    stalled_until_ = now + kBusyFor;
  for (const Waiter& each : waiters_) {
    if (each.nonce != offer.nonce || each.hash != hash) continue;
    if (each.channel.path == channel.path) return;
    waiter.receipts = each.receipts;
    waiter.passed_up = each.passed_up;
  }
  for (const auto& [verdict, receipt] : waiter.receipts) channel.send(wire::SignedReceipt{receipt});
  waiters_.add(waiter);
  if (whole) return pass_up(hash, now);
  // A relay has stood for every header in the tree, so receipts need not wait for the body.
  if (went_ahead || branches_.may_be_held(hash)) pass_up(waiter, offer.info, now);
}

void Offers::pass_up(const Waiter& waiter, const wire::BlockInfo& info, Instant now) {
  const auto takes = [&](Usage& passed, uint64_t key) {
    const bool admitted = passed.within_share(key, kPassedPerSecond, now);
    if (admitted) passed.charge(key, 1, now);
    return admitted;
  };
  if (takes(passed_by_network_, wire::network_of(waiter.channel.path.remote)) ||
      takes(passed_by_block_, Reader(waiter.hash.bytes).get<uint64_t>())) {
    pass_up_({.info = info, .nonce = waiter.nonce}, now);
  }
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
    pass_up(waiter, *in_hand(hash), now);
  }
}

void Offers::on_download_ended(const transfer::Fetcher::Job& job, Instant now) {
  if (!job.download->block()) return;
  const ledger::BlockPtr& whole = job.download->block();
  const std::optional<transfer::Split> split = splits_.of(*whole);
  const transfer::PreparedBlockPtr block =
      split ? std::make_shared<transfer::PreparedBlock>(whole, *split)
            : setup_.assembler.prepare(whole);
  Place& place = *std::ranges::find(places_, job.offerer, &Place::source);
  place.info = block->info();
  place.block = block;
  place.active = now;
  ++carried_;
  if (OfferedBranches::Offered* offered = branches_.find(place.hash)) {
    offered->came = true;
    ++offered->unasked_fetches;
  }
  place.source->channel.send(wire::OfferStatus{place.hash, State::received});
  carry_by_turns(now);
  pass_up(place.hash, now);
}

void Offers::send_rejections(wire::Channel& carrier, const wire::BlockInfo& offered) const {
  const auto place = std::ranges::find(places_, offered, &Place::info);
  if (place == places_.end() || place->rejections.size() < kRejectionsNeeded) return;
  for (const auto& [relay, bytes] : place->rejections) carrier.send(wire::SignedReceipt{bytes});
}

// The same one may come by several ways, and round a loop.
void Offers::on_receipt(ByteView signed_receipt, Instant now) {
  const auto claimed = wire::peek_answer(signed_receipt);
  if (!claimed) return;
  const auto rejection = wire::peek<wire::Rejection>(signed_receipt);
  if (rejection && setup_.host.may_yet_be_taken(claimed->block, now)) return;
  const bool withheld = wire::peek<wire::Withholding>(signed_receipt).has_value();
  const std::pair verdict(claimed->relay, rejection  ? Word::rejection
                                          : withheld ? Word::withholding
                                                     : Word::receipt);
  const auto holds = [](const auto& each) { return each.first.second == Word::receipt; };
  const auto withholds = [](const auto& each) { return each.first.second == Word::withholding; };
  const auto lacks = [&](const Waiter& waiter) {
    return waiter.nonce == claimed->nonce && waiter.hash == claimed->block &&
           !waiter.receipts.contains(verdict) &&
           std::ranges::count_if(waiter.receipts, holds) < kReceiptsNeeded &&
           !(withheld && std::ranges::count_if(waiter.receipts, withholds) >= kWithholdingsNeeded);
  };
  const auto learns = [&](const Place& place) {
    return rejection && place.info == rejection->offered &&
           place.rejections.size() < kRejectionsNeeded &&
           !place.rejections.contains(rejection->relay);
  };
  if (std::ranges::none_of(waiters_, lacks) && std::ranges::none_of(places_, learns)) return;
  if (rejection  ? !wire::verify<wire::Rejection>(signed_receipt, *setup_.roster)
      : withheld ? !wire::verify<wire::Withholding>(signed_receipt, *setup_.roster)
                 : !wire::verify<wire::Receipt>(signed_receipt, *setup_.roster)) {
    return;
  }
  for (Waiter& waiter : waiters_) {
    if (!lacks(waiter)) continue;
    append(waiter.receipts[verdict], signed_receipt);
    waiter.channel.send(wire::SignedReceipt{signed_receipt});
    if (std::ranges::count_if(waiter.receipts, holds) >= kReceiptsNeeded)
      branches_.on_saved(waiter.hash, now);
  }
  for (Place& place : places_) {
    if (!learns(place)) continue;
    append(place.rejections[rejection->relay], signed_receipt);
    if (place.rejections.size() == kRejectionsNeeded && std::exchange(place.carried, false))
      setup_.host.stop_carrying(place.hash);
  }
}

Instant Offers::advance(Instant now, WallTime wall) {
  wall_ = wall;
  charge_places(now);
  take_waiting(now);
  const Instant next = std::min(fetcher_.advance(now), branches_.advance(pass_up_, now));
  std::erase_if(places_, [&](const Place& place) {
    if (now < place.active + kKeptFor) return false;
    release(place);
    return true;
  });
  return std::min(next, carry_by_turns(now));
}

}  // namespace tessera::neighbours

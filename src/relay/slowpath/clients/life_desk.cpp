#include "slowpath/clients/life_desk.h"

#include "wire/dispatch.h"

namespace tessera::slowpath {
namespace {

using overview::Claim;

constexpr Duration kReviewPeriod = 200ms;
// Signs that come within this share a datagram to a peer.
constexpr Duration kGathering = 50ms;
// A pool that hears nothing sends the same sign in many ways.
constexpr Duration kLeastGap = 400ms;
// Blocks that may be on their way from the peers.
constexpr ledger::Height kMostBehind = 2;
// A check takes 60 us, so pools may have a tenth of the time for those, and peers another.
constexpr Duration kCheckCost = 600us;
constexpr Duration kAnswerCost = 4ms;
// A full window has 330 KB, and is then written with every block.
constexpr double kKeptBytesPerS = 23'000;
constexpr Duration kLeastKeepPeriod = 1s;

}  // namespace

bool LifeDesk::affords(const fastpath::Sender& sender, Duration cost, Instant now) {
  const Ration::Asker who{Party::of(sender, {})};
  if (!checks_.allows(who, now)) {
    context_.count("signs_put_off");
    return false;
  }
  checks_.spend(who, cost, now);
  return true;
}

std::optional<bool> LifeDesk::verify(wire::PoolMark pool, const wire::SignedLife& life,
                                     const fastpath::Sender& sender, Instant now) {
  const wire::RosterPool* listed = context_.pool(pool);
  if (listed == nullptr) return false;
  for (const wire::PublicKey& key : listed->keys.all()) {
    if (!affords(sender, kCheckCost, now)) return std::nullopt;
    if (wire::signed_by<wire::Life>(life, context_.roster().chain, key)) return true;
  }
  return false;
}

Claim LifeDesk::claim_of(const ledger::Hash& block, wire::PoolMark pool, Claim::Proof proof) const {
  const ledger::Entry* entry = inventory_.find_validated(block);
  return {
      .block = block, .height = entry != nullptr ? entry->height : 0, .pool = pool, .proof = proof};
}

// A relay that is behind has not heard of old blocks either. One peer may only say that it is
// ahead.
bool LifeDesk::is_new_to_all(const ledger::Hash& block) const {
  const auto is_ahead = [&](const auto& each) {
    return each.second.heard() &&
           each.second.holdings.height > inventory_.tip().height + kMostBehind;
  };
  const auto ahead = static_cast<size_t>(std::ranges::count_if(mesh_.peers(), is_ahead));
  return listening_since_ != kNever &&
         (ahead == 0 || ahead < std::min<size_t>(mesh_.peers_heard(), 2)) &&
         !intake_.has_heard_of(block);
}

void LifeDesk::on_offer(const wire::Offer& offer, wire::PoolMark pool) {
  const ledger::Hash block = offer.info.header.hash();
  if (offer.claim == wire::Claim::passed_on ||
      !ledger::has_claimed_work(offer.info.header, block, context_.roster().chain))
    return;
  const Claim claim = claim_of(
      block, pool, offer.claim == wire::Claim::mined ? Claim::Proof::offer : Claim::Proof::brought);
  overview::Owners& owners = mining_.owners();
  if (owners.is_news(claim, true) && owners.is_news(claim, is_new_to_all(block)))
    owners.take(claim);
}

// An honest peer passes on only a claim that was in time, and an honest pool makes only true ones.
bool LifeDesk::take(wire::PoolMark pool, const wire::SignedLife& life,
                    const fastpath::Sender& sender, Instant now) {
  const auto [block, site, is_claim] = wire::peek<wire::Life>(life).value();
  if (!is_claim) {
    if (!mining_.has_taken(pool, life) && verify(pool, life, sender, now) != true) return false;
    mining_.on_life(pool, life, chain(), now);
    return true;
  }
  Claim claim = claim_of(block, pool, Claim::Proof::signature);
  claim.site = site;
  claim.signature = wire::signature_of(life);
  overview::Owners& owners = mining_.owners();
  if (!owners.is_news(claim, true) || verify(pool, life, sender, now) != true ||
      !owners.is_news(claim, sender.kind == fastpath::SenderKind::peer || is_new_to_all(block)))
    return false;
  owners.take(claim);
  return true;
}

// A claim goes to all, and at once if it can still be ahead of its block.
void LifeDesk::pass_on(wire::PoolMark pool, const wire::Alive& alive, Instant now) {
  const wire::Life life = wire::peek<wire::Life>(alive.life).value();
  if (!life.is_claim && (alive.pass_to == 0 || !mining_.has_taken(pool, alive.life) ||
                         !passed_on_.try_emplace({pool, life.site}, now).second))
    return;
  const bool is_urgent = life.is_claim && !intake_.has_heard_of(life.block);
  for (auto& [id, peer] : mesh_.peers()) {
    if (peer.heard() && (life.is_claim || (alive.pass_to >> id & 1) != 0))
      tell(peer, {pool, alive.life}, is_urgent, now);
  }
}

void LifeDesk::tell(Peer& peer, const wire::Lives::Passed& sign, bool at_once, Instant now) {
  tell_at_ = std::min(tell_at_, now + kGathering);
  wire::Lives& untold = untold_[peer.id];
  untold.lives.push_back(sign);
  if (at_once || untold.lives.size() == untold.lives.capacity())
    peer.channel().send(std::exchange(untold, {}));
}

bool LifeDesk::from_pool(const wire::Sealed& sealed, const fastpath::Sender& sender, Instant now) {
  if (context_.pool(sender.member) == nullptr) return false;
  wire::dispatch(sealed, [&](const wire::Offer& offer) { on_offer(offer, sender.member); });
  return wire::dispatch(sealed, [&](const wire::Alive& alive) {
    if (take(sender.member, alive.life, sender, now)) pass_on(sender.member, alive, now);
  });
}

bool LifeDesk::from_peer(Peer& peer, const wire::Sealed& sealed, const fastpath::Sender& sender,
                         Instant now) {
  return wire::dispatch(
      sealed,
      [&](const wire::Lives& lives) {
        for (const auto& [pool, life] : lives.lives) take(pool, life, sender, now);
      },
      [&](const overview::AskMiners& ask) {
        if (!affords(sender, kAnswerCost, now)) return;
        peer.channel().send(exchange_.answer(ask, chain()));
        if (ask.from > 0) return;
        const std::vector<wire::Lives::Passed> signs = mining_.signs_of_siblings();
        for (const auto& sign : signs) tell(peer, sign, &sign == &signs.back(), now);
      },
      [&](const overview::Miners& page) {
        if (mesh_.is_old(peer, sealed.envelope.pass, now)) return;
        exchange_.on_answer(peer.id, page, chain(), [&](const Claim& claim) {
          return verify(claim.pool, claim.life(), sender, now);
        });
        ask(peer, now);
      });
}

overview::Origin LifeDesk::on_accepted(const ledger::Entry& entry) {
  mining_.owners().on_validated(entry);
  const Claim* claim = mining_.owners().find(entry.hash);
  const wire::RosterPool* pool = claim != nullptr ? context_.pool(claim->pool) : nullptr;
  return pool != nullptr ? overview::Origin{pool->name, claim->counts()} : overview::Origin{};
}

void LifeDesk::ask(Peer& peer, Instant now) {
  if (listening_since_ == kNever || !peer.heard()) return;
  if (const auto question = exchange_.take_question(peer.id, chain(), now))
    peer.channel().send(*question);
}

// From the blocks on this relay's own disk, which are all that an earlier release has kept.
void LifeDesk::seed() {
  for (const overview::Block& block : block_log_.history().blocks) {
    const Claim claim{block.hash, block.height, wire::mark_of(block.pool), 0, Claim::Proof::offer};
    if (!block.pool.empty() && mining_.owners().is_news(claim, true)) mining_.owners().take(claim);
  }
}

void LifeDesk::keep(Instant now) {
  if (now < keep_at_ || listening_since_ == kNever) return;
  if (std::exchange(changes_kept_, mining_.changes()) != mining_.changes()) writer_.on_changed();
  writer_.advance(now, [&](const Host::OnWritten& done) {
    const Bytes record = mining_.record();
    keep_at_ = now + std::max(kLeastKeepPeriod,
                              from_seconds(static_cast<double>(record.size()) / kKeptBytesPerS));
    context_.host.keep(Host::Memo::miners, record, done);
  });
}

void LifeDesk::review(Instant now) {
  review_at_ = now + kReviewPeriod;
  if (!std::exchange(has_record_, true)) seed();
  overview::Mining::Watch watch{listening_since_};
  for (auto& [id, peer] : mesh_.peers()) {
    ask(peer, now);
    watch.lacks_claims |= peer.heard() && exchange_.awaits(id, now);
  }
  mining_.review(chain(), watch, now);
  std::erase_if(passed_on_, [&](const auto& each) { return now >= each.second + kLeastGap; });
  keep(now);
}

Instant LifeDesk::advance(bool listens, Instant now) {
  const Instant since = listens ? std::min(listening_since_, now) : kNever;
  if (std::exchange(listening_since_, since) != since || now >= review_at_) review(now);
  if (now < tell_at_) return tell_at_;
  for (const auto& [id, untold] : std::exchange(untold_, {})) {
    if (!untold.lives.empty() && mesh_.peers().contains(id))
      mesh_.peers().at(id).channel().send(untold);
  }
  return tell_at_ = kNever;
}

}  // namespace tessera::slowpath

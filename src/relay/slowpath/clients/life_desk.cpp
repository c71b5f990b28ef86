#include "slowpath/clients/life_desk.h"

#include "wire/dispatch.h"

namespace tessera::slowpath {
namespace {

using State = wire::Life::State;
using Way = overview::Mining::Way;

constexpr Duration kReviewPeriod = 200ms;
// Signs that come within this share a datagram to a peer.
constexpr Duration kGathering = 50ms;
// A pool that hears nothing sends the same sign in many ways.
constexpr Duration kLeastGap = 400ms;

}  // namespace

void LifeDesk::reload() {
  pools_.clear();
  roster_ = context_.identity.roster;
  for (const wire::RosterPool& listed : roster_->pools)
    pools_[overview::mark_of(listed.name)] = {&listed};
}

void LifeDesk::take(const Pool& pool, const wire::SignedLife& signed_life, Way way, Instant now) {
  const wire::Life life = wire::peek<wire::Life>(signed_life).value();
  const std::string& name = pool.listed->name;
  const auto signs = [&](const wire::PublicKey& key) {
    return wire::signed_by<wire::Life>(signed_life, roster_->chain, key);
  };
  if (way != Way::signed_only ||
      (life.state != State::cut_off && mining_.is_news(name, life, now) &&
       std::ranges::any_of(pool.listed->keys.all(), signs)))
    mining_.on_life(name, life, way, now);
}

void LifeDesk::pass_on(Pool& pool, const wire::Alive& alive, Instant now) {
  const bool is_last = wire::peek<wire::Life>(alive.life).value().state == State::leaving;
  if (alive.pass_to == 0 || (now < pool.passed_on + kLeastGap && !is_last)) return;
  pool.passed_on = now;
  tell_at_ = std::min(tell_at_, now + kGathering);
  for (auto& [id, peer] : mesh_.peers()) {
    if ((alive.pass_to >> id & 1) == 0 || !peer.heard()) continue;
    wire::Lives& untold = untold_[id];
    untold.lives.push_back({overview::mark_of(pool.listed->name), alive.life});
    if (untold.lives.size() == untold.lives.capacity())
      peer.channel().send(std::exchange(untold, {}));
  }
}

bool LifeDesk::from_pool(const wire::Sealed& sealed, const fastpath::Sender& sender, bool carried,
                         Instant now) {
  // The keyring takes a new roster a moment before the slow path does.
  if (sender.member >= roster_->pools.size()) return false;
  const std::string& name = roster_->pools[sender.member].name;
  const Way way = !sender.proven ? Way::signed_only : carried ? Way::carried : Way::direct;
  if (sender.proven && sealed.type() == wire::Type::subscribe)
    mining_.on_subscribed(name, way, now);
  wire::dispatch(sealed, [&](const wire::Offer& offer) {
    if (offer.claim == wire::Claim::mined) mining_.on_claim(offer.info.header.hash(), name, now);
  });
  return wire::dispatch(sealed, [&](const wire::Alive& alive) {
    Pool& pool = pools_.at(overview::mark_of(name));
    take(pool, alive.life, way, now);
    pass_on(pool, alive, now);
  });
}

void LifeDesk::on_lives(const wire::Lives& lives, Instant now) {
  for (const auto& [mark, life] : lives.lives) {
    if (const auto pool = pools_.find(mark); pool != pools_.end())
      take(pool->second, life, Way::signed_only, now);
  }
}

void LifeDesk::on_ask(Peer& peer, const overview::AskMiners& ask, Instant now) const {
  peer.channel().send(exchange_.answer(ask, now));
}

void LifeDesk::on_miners(const Peer& peer, const overview::Miners& page, Instant now) {
  exchange_.on_answer(peer.id, page, now - peer.source->path.rtt() / 2);
  review_at_ = now;
}

void LifeDesk::ask_peers(Instant now) {
  std::vector<wire::RelayId> heard;
  for (const auto& [id, peer] : mesh_.peers()) {
    if (peer.heard()) heard.push_back(id);
  }
  for (const auto& [id, ask] : exchange_.advance(heard, mesh_.peers().size(), now))
    mesh_.peers().at(id).channel().send(ask);
}

Instant LifeDesk::advance(bool listens, Instant now) {
  const Instant since = listens ? std::min(listening_since_, now) : kNever;
  if (std::exchange(listening_since_, since) != since || now >= review_at_) {
    review_at_ = now + kReviewPeriod;
    if (listens) ask_peers(now);
    mining_.review(listening_since_, now);
  }
  if (now < tell_at_) return tell_at_;
  for (const auto& [id, untold] : std::exchange(untold_, {})) {
    if (!untold.lives.empty() && mesh_.peers().contains(id))
      mesh_.peers().at(id).channel().send(untold);
  }
  return tell_at_ = kNever;
}

}  // namespace tessera::slowpath

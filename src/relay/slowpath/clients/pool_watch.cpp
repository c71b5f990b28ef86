#include "slowpath/clients/pool_watch.h"

namespace tessera::slowpath {
namespace {

// A pool renews its subscription every 7.5 s, from each of its processes and paths.
constexpr Duration kProbePeriod = 5s;

}  // namespace

void PoolWatch::reload(Instant now) {
  std::map<std::string, Pool> before;
  for (const Pool& pool : pools_) before.emplace(pool.shown.name, pool);
  pools_.clear();
  offers_.clear();
  for (const wire::RosterPool& listed : context_.roster().pools) {
    pools_.push_back(before.try_emplace(listed.name, Pool{{listed.name}, now}).first->second);
  }
}

void PoolWatch::on_heard(size_t pool, bool carried, Instant now) {
  if (Pool* found = find(pool)) {
    found->heard = now;
    if (!carried) found->heard_directly = now;
    found->shown.ever_heard = true;
  }
}

void PoolWatch::probe(size_t pool, wire::Channel& channel, Instant now) {
  Pool* found = find(pool);
  if (found == nullptr || now < found->probed + kProbePeriod) return;
  found->probed = now;
  found->token = context_.seed + static_cast<uint64_t>(now.time_since_epoch().count());
  channel.send(wire::UploadRequest{{.token = found->token}});
}

void PoolWatch::on_status(size_t pool, const wire::RequestStatus& status, Instant now) {
  Pool* found = find(pool);
  if (found == nullptr || status.token != found->token) return;
  ++found->token;
  found->shown.rtt = now - found->probed;
}

void PoolWatch::on_offer(size_t pool, const ledger::Hash& block, wire::Claim claim) {
  if (find(pool) == nullptr || claim == wire::Claim::passed_on) return;
  const Offer offer{block, pool, claim == wire::Claim::mined};
  const auto first = std::ranges::find(offers_, block, &Offer::block);
  if (first == offers_.end()) {
    offers_.push_back(offer);
  } else if (offer.claimed && !first->claimed) {
    *first = offer;
  }
}

void PoolWatch::on_accepted(const ledger::Hash& block) {
  const auto offer = std::ranges::find(offers_, block, &Offer::block);
  if (offer == offers_.end()) return;
  Report::Pool& pool = pools_[offer->pool].shown;
  ++(offer->claimed ? pool.blocks : pool.unknown_blocks);
}

overview::Origin PoolWatch::origin_of(const ledger::Hash& block) const {
  const auto offer = std::ranges::find(offers_, block, &Offer::block);
  if (offer == offers_.end()) return {};
  return {pools_[offer->pool].shown.name, offer->claimed};
}

std::vector<Report::Pool> PoolWatch::report(Instant now) const {
  std::vector<Report::Pool> shown;
  for (const Pool& pool : pools_) {
    shown.emplace_back(pool.shown).silent_for = now - std::max(pool.heard, silent_until_);
    shown.back().cut_off_for = now - std::max(pool.heard_directly, silent_until_);
  }
  return shown;
}

}  // namespace tessera::slowpath

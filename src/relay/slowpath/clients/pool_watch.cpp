#include "slowpath/clients/pool_watch.h"

namespace tessera::slowpath {
namespace {

// A pool renews its subscription every 7.5 s, from each of its processes and paths.
constexpr Duration kProbePeriod = 5s;

}  // namespace

void PoolWatch::reload(Instant now) {
  std::erase_if(pools_, [&](const auto& each) { return context_.pool(each.first) == nullptr; });
  for (const wire::RosterPool& listed : context_.roster().pools)
    pools_.try_emplace(wire::mark_of(listed.name), Pool{{listed.name}, now});
}

PoolWatch::Pool* PoolWatch::find(wire::PoolMark pool) {
  const auto found = pools_.find(pool);
  return found != pools_.end() ? &found->second : nullptr;
}

void PoolWatch::on_heard(wire::PoolMark pool, bool carried, Instant now) {
  if (Pool* found = find(pool)) {
    found->heard = now;
    if (!carried) found->heard_directly = now;
    found->shown.ever_heard = true;
  }
}

void PoolWatch::probe(wire::PoolMark pool, wire::Channel& channel, Instant now) {
  Pool* found = find(pool);
  if (found == nullptr || now < found->probed + kProbePeriod) return;
  found->probed = now;
  found->token = context_.seed + static_cast<uint64_t>(now.time_since_epoch().count());
  channel.send(wire::UploadRequest{{.token = found->token}});
}

void PoolWatch::on_status(wire::PoolMark pool, const wire::RequestStatus& status, Instant now) {
  Pool* found = find(pool);
  if (found == nullptr || status.token != found->token) return;
  ++found->token;
  found->shown.rtt = now - found->probed;
}

void PoolWatch::on_accepted(const overview::Origin& origin) {
  if (Pool* found = find(wire::mark_of(origin.pool)))
    ++(origin.claimed ? found->shown.blocks : found->shown.unknown_blocks);
}

std::vector<Report::Pool> PoolWatch::report(Instant now) const {
  std::vector<Report::Pool> shown;
  for (const wire::RosterPool& listed : context_.roster().pools) {
    const Pool& pool = pools_.at(wire::mark_of(listed.name));
    shown.emplace_back(pool.shown).silent_for = now - std::max(pool.heard, silent_until_);
    shown.back().cut_off_for = now - std::max(pool.heard_directly, silent_until_);
  }
  return shown;
}

}  // namespace tessera::slowpath

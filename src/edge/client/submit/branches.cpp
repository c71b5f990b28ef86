#include "client/submit/branches.h"

namespace tessera::client {
namespace {

// 112 headers a round trip, in under 10 KB.
constexpr size_t kBurstPages = 8;
// Offers are repeated no less often.
constexpr Duration kPause = 400ms;

}  // namespace

void Branches::send(uint64_t id, Showing& showing, wire::Channel& channel, Instant now) {
  const BranchPtr branch = showing.branch.lock();
  // The last is sent again, in case the taker has since forgotten them all.
  showing.sent = std::min(showing.taken, branch->size() - 1);
  showing.sent_at = now;
  for (size_t pages = 0; pages < kBurstPages && showing.sent < branch->size(); ++pages) {
    wire::BranchPage page{id, static_cast<uint32_t>(showing.sent)};
    while (page.headers.size() < page.headers.capacity() && showing.sent < branch->size())
      page.headers.push_back((*branch)[showing.sent++]);
    channel.send(page);
  }
}

void Branches::on_deferred(const TakerPath& route, const BranchPtr& branch,
                           const ledger::Header& deferred, Instant now) {
  std::erase_if(showings_, [](const auto& entry) { return entry.second.branch.expired(); });
  auto found = std::ranges::find_if(showings_, [&](const auto& entry) {
    return entry.second.taker == route.taker && entry.second.branch.lock() == branch;
  });
  if (found == showings_.end())
    found = showings_.emplace(next_id_++, Showing{branch, route.taker}).first;
  Showing& showing = found->second;
  if (now < showing.sent_at + kPause + route.path->path.rtt()) return;
  const auto place = std::ranges::find(*branch, deferred);
  if (place == branch->end()) return;
  showing.taken = std::max(showing.taken, static_cast<size_t>(place - branch->begin()) + 1);
  send(found->first, showing, route.path->channel, now);
}

void Branches::on_taken(const TakerPath& route, const wire::BranchTaken& taken, Instant now) {
  const auto found = showings_.find(taken.branch);
  if (found == showings_.end() || found->second.taker != route.taker) return;
  Showing& showing = found->second;
  const BranchPtr branch = showing.branch.lock();
  if (!branch) return;
  if (taken.count == 0) {
    // Otherwise an earlier page was lost.
    if (taken.start <= showing.taken) showing.taken = 0;
    return;
  }
  const size_t end = size_t{taken.start} + taken.count;
  if (end <= showing.taken || end > showing.sent) return;
  showing.taken = end;
  if (end == showing.sent && end < branch->size())
    send(found->first, showing, route.path->channel, now);
}

}  // namespace tessera::client

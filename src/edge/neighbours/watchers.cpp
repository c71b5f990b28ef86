#include "neighbours/watchers.h"

#include <ranges>

namespace tessera::neighbours {
namespace {

// Blocks that come on each other's heels.
constexpr ptrdiff_t kMostSuperseded = 8;
constexpr ptrdiff_t kLatestPolls = 64;

}  // namespace

void Watchers::on_announcement(const wire::Announcement& announcement,
                               ByteView signed_announcement) {
  const wire::Holdings& holdings = announcement.holdings;
  const ledger::Header& tip = holdings.tip.header;
  if (!ledger::has_claimed_work(tip, tip.hash(), setup_.tree.params())) return;
  auto& latest = latest_[announcement.relay];
  // One that was overtaken on its way here may still be all that there is to tell of the next tip.
  const bool overtaken = std::pair(holdings.work, announcement.seq) < latest;
  if (overtaken && holdings.work <= setup_.host.tip().work) return;
  if (!overtaken) latest = {holdings.work, announcement.seq};

  const uint64_t relay = uint64_t{!overtaken} << announcement.relay;
  for (Item& item : items_) item.relays &= ~relay;
  const auto same = std::ranges::find_if(items_, [&](const Item& item) {
    return item.mark == mark_of(holdings) && item.info == holdings.tip;
  });
  if (same != items_.end()) {
    same->relays |= relay;
  } else {
    items_.push_back({relay, mark_of(holdings), holdings.tip.header.hash(), holdings.tip,
                      holdings.work,
                      Bytes(signed_announcement.begin(), signed_announcement.end())});
  }
  // One that no relay stands by any more is kept until its watchers have been told of all of it,
  // and of one as good. What follows it may never come.
  ledger::Work told;
  for (const Item& item : items_) {
    if (item.relays != 0 && item.told == Told::whole) told = std::max(told, item.work);
  }
  std::erase_if(items_, [&](const Item& item) {
    return item.relays == 0 && item.told == Told::whole &&
           (item.work <= told || item.work < setup_.host.tip().work);
  });
  if (std::ranges::count(items_, 0U, &Item::relays) > kMostSuperseded) {
    items_.erase(std::ranges::find(items_, 0U, &Item::relays));
  }
}

void Watchers::subscribe(const wire::Channel& channel, const wire::Watch& watch, Instant now) {
  watchers_.remove_if([&](const Watcher& watcher) {
    return watcher.expires <= now || watcher.channel.path.remote == channel.path.remote;
  });
  if (watch.interest != Interest::none)
    watchers_.add({channel, watch.interest, now + wire::kWatchLife, watch.nonce});
}

// A greeting follows its poll at once, so only the latest polls are looked at.
bool Watchers::has_polled(const wire::Path& path, uint64_t nonce) const {
  return std::ranges::any_of(
      watchers_ | std::views::reverse | std::views::take(kLatestPolls), [&](const Watcher& each) {
        return each.nonce == nonce && each.channel.path.remote == path.remote;
      });
}

std::vector<wire::Endpoint> Watchers::dependents(Instant now) const {
  std::vector<wire::Endpoint> addresses;
  for (const Watcher& watcher : watchers_) {
    if (now < watcher.expires && watcher.interest >= Interest::news)
      addresses.push_back(watcher.channel.path.remote);
  }
  return addresses;
}

wire::Have Watchers::have_of(const Item& item) const {
  return {.segments = stock_.segments(item.tip, item.info),
          .wait_ms = wire::to_wire_ms(requests_.wait()),
          .announcement = item.announcement};
}

void Watchers::on_watch(wire::Channel& channel, const wire::Watch& watch, Instant now) {
  subscribe(channel, watch, now);
  channel.send(wire::Watching{watch.nonce});
  for (const Item& item : items_) {
    // The tip of a relay that is cut off from the others may be a race's loser.
    const ledger::Entry* tip = setup_.tree.find(item.tip);
    const bool lost =
        tip != nullptr && ledger::HeaderTree::ancestor(&setup_.host.tip(), tip->height) != tip;
    if (wants(watch.interest, item) && (item.work >= watch.work || lost) &&
        std::ranges::count(watch.settled, item.mark) == 0) {
      channel.send(have_of(item));
    }
  }
}

Instant Watchers::advance(Instant now) {
  for (Item& item : items_) {
    if (item.told == Told::whole) continue;
    const Told due = stock_.holds(item.tip) ? Told::whole : Told::news;
    if (item.told == due) continue;
    if (waves_.free_at() > now + 200ms) return waves_.free_at();
    waves_.charge(1, now);
    item.told = due;
    const wire::Have have = have_of(item);
    for (Watcher& watcher : watchers_) {
      if (now >= watcher.expires || !wants(watcher.interest, item)) continue;
      port_.ration(Ration::brief, watcher.channel.path, now, [&] { watcher.channel.send(have); });
    }
  }
  return kNever;
}

}  // namespace tessera::neighbours

#include "neighbours/watchers.h"

namespace tessera::neighbours {
namespace {

// A watcher waits for a pushed sketch no longer than its path's margin.
constexpr Duration kLongestPushWait = 15ms;
// Blocks that come on each other's heels.
constexpr ptrdiff_t kMostSuperseded = 8;
// Each wave costs every watcher a wake-up, so those for a part of a block keep this far apart, and
// each tells of this many times as much as the last.
constexpr Duration kWaveGap = 70ms;
constexpr int kGrowth = 5;

}  // namespace

void Watchers::on_announcement(const wire::Announcement& announcement,
                               ByteView signed_announcement) {
  const wire::Holdings& holdings = announcement.holdings;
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
    if (item.relays != 0 && item.told == transfer::kAllSegments) told = std::max(told, item.work);
  }
  std::erase_if(items_, [&](const Item& item) {
    return item.relays == 0 && item.told == transfer::kAllSegments &&
           (item.work <= told || item.work < setup_.host.tip().work);
  });
  if (std::ranges::count(items_, 0U, &Item::relays) > kMostSuperseded) {
    items_.erase(std::ranges::find(items_, 0U, &Item::relays));
  }
}

void Watchers::subscribe(const wire::Channel& channel, Interest interest, Instant now) {
  std::erase_if(watchers_, [&](const Watcher& watcher) {
    return watcher.expires <= now || watcher.channel.path.remote == channel.path.remote;
  });
  if (interest == Interest::none) return;
  const Watcher watcher{channel, interest, now + wire::kWatchLife};
  if (watchers_.size() < kMostWatchers) return watchers_.push_back(watcher);

  const auto network = [](const Watcher& each) { return network_of(each.channel.path.remote); };
  const auto places_of = [&](const Watcher& one) {
    return std::ranges::count(watchers_, network(one), network);
  };
  Watcher& drawn = watchers_[setup_.entropy.word() % watchers_.size()];
  if (places_of(drawn) > places_of(watcher) + 1) drawn = watcher;
}

wire::Have Watchers::have_of(const Item& item, Instant now) const {
  return {.segments = stock_.segments(item.tip, item.info),
          .wait_ms = wire::to_wire_ms(queue_.wait(now)),
          .announcement = item.announcement};
}

void Watchers::on_watch(wire::Channel& channel, const wire::Watch& watch, Instant now) {
  subscribe(channel, watch.interest, now);
  channel.send(wire::Watching{watch.nonce});
  for (const Item& item : items_) {
    if (watch.interest != Interest::none && item.told != 0 && item.work >= watch.work &&
        std::ranges::count(watch.settled, item.mark) == 0) {
      channel.send(have_of(item, now));
    }
  }
}

void Watchers::tell(const Item& item, bool new_tip, Instant now) {
  const bool whole = item.told == transfer::kAllSegments;
  wire::Have have = have_of(item, now);
  wire::Request push{.block = item.tip,
                     .part = wire::Part::sketch,
                     .patience_ms = UINT16_MAX,
                     .ranges = {{0, item.info.sketch_bytes}}};
  const bool pushable =
      new_tip && item.info.sketch_bytes > 0 && item.info.sketch_bytes <= wire::kMaxRequestBytes;
  // Those that depend on this client come first.
  for (const Interest interest :
       {Interest::sketch, Interest::first, Interest::segments, Interest::blocks}) {
    if (interest == Interest::blocks && !whole) break;
    for (Watcher& watcher : watchers_) {
      if (watcher.interest != interest || watcher.expires <= now) continue;
      have.sketch_follows =
          pushable && interest == Interest::sketch && queue_.wait(now) < kLongestPushWait;
      interest >= Interest::first&& whole ? watcher.channel.send_twice(have)
                                          : watcher.channel.send(have);
      if (!have.sketch_follows) continue;
      push.token = transfer::push_token(watcher.channel.session, item.tip);
      queue_.add(watcher.channel, push, now);
    }
  }
}

Instant Watchers::advance(Instant now) {
  Instant next = kNever;
  for (Item& item : items_) {
    if (item.told == transfer::kAllSegments) continue;
    const transfer::Segments segments = stock_.segments(item.tip, item.info);
    const bool whole = segments == transfer::kAllSegments;
    if (!whole && std::popcount(segments) < std::max(kGrowth * std::popcount(item.told), 1))
      continue;
    if (!whole && now < item.told_at + kWaveGap) {
      next = std::min(next, item.told_at + kWaveGap);
      continue;
    }
    if (waves_.free_at() > now + 200ms) return waves_.free_at();
    waves_.charge(1, now);
    item.told = segments;
    item.told_at = now;
    tell(item, whole && std::exchange(last_whole_, item.tip) != item.tip, now);
  }
  return next;
}

}  // namespace tessera::neighbours

#include "neighbours/watchers.h"

#include <ranges>

namespace tessera::neighbours {
namespace {

// Blocks that come on each other's heels.
constexpr ptrdiff_t kMostSuperseded = 8;
constexpr ptrdiff_t kLatestPolls = 64;
// For each relay. A watcher checks a hundred signatures a second from one neighbour, and what seven
// liars sign must leave room for the eighth's.
constexpr double kWavesPerSecond = 12;
constexpr Duration kWavesAhead = 1500ms;
// By then most clients have the block, and the wave takes nothing from its delivery.
constexpr Duration kLateness = 500ms;
// A path that returns leaves the block 4 s of its 5. By the end the watcher has polled.
constexpr Duration kRepeatGap = 1s;
constexpr Duration kRepeatedFor = wire::kWatchLife / 3;

}  // namespace

bool Watchers::is_false(const wire::Holdings& holdings) const {
  const ledger::Header& tip = holdings.tip.header;
  if (!ledger::has_claimed_work(tip, tip.hash(), setup_.tree.params())) return true;
  const ledger::Entry* parent = setup_.tree.find(tip.parent);
  return parent != nullptr && (holdings.height != parent->height + 1 ||
                               holdings.work != parent->work + ledger::work_of(tip.bits));
}

bool Watchers::misdescribes(const Item& item) const {
  const std::optional<wire::BlockInfo> own = stock_.describe(item.tip);
  return own && (own->body_bytes != item.info.body_bytes || own->digests != item.info.digests);
}

void Watchers::on_announcement(const wire::Announcement& announcement, ByteView signed_announcement,
                               bool late) {
  const wire::Holdings& holdings = announcement.holdings;
  if (is_false(holdings)) return;
  auto& latest = latest_[announcement.relay];
  // One that was overtaken on its way here may still be all that there is to tell of the next tip.
  const bool overtaken = std::pair(holdings.work, announcement.seq) < latest;
  if (overtaken && holdings.work <= setup_.host.tip().work) return;
  if (!overtaken) latest = {holdings.work, announcement.seq};

  const uint64_t relay = uint64_t{!overtaken} << announcement.relay;
  for (Item& item : items_) item.relays &= ~relay;
  const uint64_t mark = mark_of(holdings);
  auto same = std::ranges::find(items_, mark, &Item::mark);
  if (same == items_.end()) {
    same = items_.insert(same, {0, mark, holdings.tip.header.hash(), holdings.tip, holdings.work});
    same->came_late = late;
  }
  same->relays |= relay;
  same->sides.assign(holdings.sides.begin(), holdings.sides.end());
  std::erase_if(same->words, [&](const Word& each) { return each.relay == announcement.relay; });
  same->words.push_back({announcement.relay, may_be_alone(announcement),
                         Bytes(signed_announcement.begin(), signed_announcement.end())});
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

Watchers::Watcher* Watchers::subscribe(const wire::Channel& channel, const wire::Watch& watch,
                                       Instant now) {
  watchers_.remove_if([&](const Watcher& watcher) {
    return watcher.expires <= now || watcher.channel.path.remote == channel.path.remote;
  });
  if (watch.interest == Interest::none) return nullptr;
  watchers_.add({channel, watch.interest, now + wire::kWatchLife, watch.nonce});
  return &*std::prev(watchers_.end());
}

// A greeting follows its poll at once, so only the latest polls are looked at.
bool Watchers::has_polled(const wire::Path& path, uint64_t nonce) const {
  return std::ranges::any_of(
      watchers_ | std::views::reverse | std::views::take(kLatestPolls), [&](const Watcher& each) {
        return each.nonce == nonce && each.channel.path.remote == path.remote;
      });
}

bool Watchers::tells_of_side_above(const ledger::Entry& entry) const {
  const auto is_above = [&](const ledger::Hash& side) {
    return ledger::HeaderTree::ancestor(setup_.tree.find(side), entry.height) == &entry;
  };
  return std::ranges::any_of(
      items_, [&](const Item& item) { return std::ranges::any_of(item.sides, is_above); });
}

std::vector<wire::Endpoint> Watchers::dependents(Instant now) const {
  std::vector<wire::Endpoint> addresses;
  for (const Watcher& watcher : watchers_) {
    if (now < watcher.expires && wants_news(watcher.interest))
      addresses.push_back(watcher.channel.path.remote);
  }
  return addresses;
}

wire::Have Watchers::have_of(const Item& item, uint64_t lot) const {
  return {.segments = stock_.holds(item.tip) ? transfer::kAllSegments : transfer::Segments{},
          .wait_ms = wire::to_wire_ms(requests_.wait()),
          .announcement = item.words[lot % item.words.size()].announcement};
}

void Watchers::on_watch(wire::Channel& channel, const wire::Watch& watch, bool wants_ways,
                        Instant now) {
  channel.pass = setup_.host.ways().bits;
  Watcher* watcher = subscribe(channel, watch, now);
  if (watcher != nullptr) watcher->wants_ways = wants_ways;
  channel.send(wire::Watching{watch.nonce});
  // A new client owes all blocks from the first tip that it hears of. A relay that has stopped
  // leaves its last word here.
  std::vector<std::reference_wrapper<const Item>> best_first(items_.begin(), items_.end());
  std::ranges::stable_sort(best_first, std::greater(), &Item::work);
  for (const Item& item : best_first) {
    // The tip of a relay that is cut off from the others may be a race's loser.
    const ledger::Entry* tip = setup_.tree.find(item.tip);
    const bool lost =
        tip != nullptr && ledger::HeaderTree::ancestor(&setup_.host.tip(), tip->height) != tip;
    if (tip != nullptr && !lost && item.work < best_first.front().get().work &&
        tip->height + wire::kForkWindow < setup_.host.tip().height)
      continue;
    if (wants(watch.interest, item) && (item.work >= watch.work || lost) &&
        std::ranges::count(watch.settled, item.mark) == 0 && !misdescribes(item)) {
      channel.send(have_of(item, watch.nonce));
      if (wants_news(watch.interest) && item.words.size() > 1)
        channel.send(have_of(item, watch.nonce + 1));
      await_note(*watcher, item, now);
    }
  }
}

void Watchers::await_note(Watcher& watcher, const Item& item, Instant now) const {
  if (item.told != Told::whole) return;
  std::erase_if(watcher.unnoted, [&](uint64_t mark) {
    return mark == item.mark || std::ranges::count(items_, mark, &Item::mark) == 0;
  });
  watcher.unnoted.push_back(item.mark);
  watcher.told = now;
}

void Watchers::on_noted(const wire::Path& path, const wire::Noted& noted) {
  for (Watcher& watcher : watchers_) {
    if (watcher.channel.path.remote == path.remote) std::erase(watcher.unnoted, noted.mark);
  }
}

void Watchers::tell(Watcher& watcher, const auto& message, Instant now) {
  watcher.channel.pass = ways_.bits;
  if (now < watcher.expires)
    port_.ration(Ration::brief, watcher.channel.path, now, [&] { watcher.channel.send(message); });
}

// A lost way fades through every nearness, at all servers. To tell each step cost 35 sends for each
// client in a hijack. Those who use this hop ask, and a Have tells the others for nothing.
void Watchers::review(Instant now) {
  ways_ = setup_.host.ways();
  port_.set_time(now);
  for (Watcher& watcher : watchers_) {
    if (watcher.wants_ways && ways_.corrects({watcher.channel.pass}))
      tell(watcher, wire::Watching{}, now);
  }
}

// The time is the port's and not an item's, which a run of blocks would replace before it came.
Instant Watchers::follow_up(Instant now) {
  const auto lone_word = [](const Item& item) -> size_t {
    return std::ranges::find(item.words, true, &Word::may_be_alone) - item.words.begin();
  };
  const auto is_repeated = [&](const Item& item) {
    return lone_word(item) < item.words.size() && stock_.holds(item.tip);
  };
  const bool repeats = std::ranges::any_of(items_, is_repeated);
  const auto due = [&] {
    return std::min(late_wave_at_, repeats ? followed_up_ + kRepeatGap : kNever);
  };
  if (now < due()) return due();
  ways_ = setup_.host.ways();
  late_wave_at_ = kNever;
  bool has_waved = false;
  for (Item& item : items_) {
    // It was whole later than the one whose wave this is, and the next block may yet spare it.
    if (item.has_rest && std::exchange(has_waved, true) && item.superseded) {
      late_wave_at_ = now + kLateness / 2;
      continue;
    }
    const bool first = std::exchange(item.has_rest, false);
    const bool again = is_repeated(item);
    if (!first && !again) continue;
    const wire::Have have = have_of(item, lone_word(item));
    for (Watcher& watcher : watchers_) {
      const Duration since = now - watcher.told;
      if (std::ranges::count(watcher.unnoted, item.mark) > 0 &&
          ((first && item.lets_wait(watcher.interest)) ||
           (again && since >= kRepeatGap / 2 && since < kRepeatedFor)))
        tell(watcher, have, now);
    }
  }
  followed_up_ = now;
  return due();
}

Instant Watchers::advance(Instant now) {
  Instant next = kNever;
  for (Item& item : items_) {
    const Told due = item.told == Told::whole || stock_.holds(item.tip) ? Told::whole : Told::news;
    const bool only_seconds = item.told == due;
    if (only_seconds && (due != Told::whole || item.seconded || item.words.size() < 2)) continue;
    const auto waves = [&](const Word& signer) -> transfer::Pacer& {
      return waves_.try_emplace(signer.relay, kWavesPerSecond).first->second;
    };
    const auto signer = std::ranges::min_element(item.words, {}, [&](const Word& each) {
      return std::pair(only_seconds && each.relay == item.first_told, waves(each).free_at());
    });
    const Duration ahead = only_seconds ? 0s : kWavesAhead;
    if (waves(*signer).free_at() > now + ahead) {
      next = std::min(next, waves(*signer).free_at() - ahead);
      continue;
    }
    waves(*signer).charge(1, now);
    item.told = due;
    if (!item.first_told) item.first_told = signer->relay;
    item.seconded |= signer->relay != item.first_told;
    if (misdescribes(item)) continue;
    ways_ = setup_.host.ways();
    const wire::Have have = have_of(item, signer - item.words.begin());
    if (due == Told::whole && !only_seconds) {
      for (Item& other : items_)
        other.has_rest &= !other.superseded || other.tip != item.info.header.parent;
      item.has_rest = true;
      item.superseded = late_wave_at_ != kNever &&
                        std::ranges::max_element(items_, {}, &Item::work)->work > item.work;
      late_wave_at_ = std::min(late_wave_at_, item.came_late ? now : now + kLateness);
    }
    for (Watcher& watcher : watchers_) {
      if (only_seconds ? !wants_news(watcher.interest) : !wants(watcher.interest, item)) continue;
      if (!item.lets_wait(watcher.interest)) tell(watcher, have, now);
      if (!only_seconds) await_note(watcher, item, now);
    }
  }
  return std::min(next, follow_up(now));
}

}  // namespace tessera::neighbours

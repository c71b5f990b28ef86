#include "client/hidden/handover.h"

#include <algorithm>

#include "client/submit/uploads.h"

namespace tessera::client {
namespace {

template <class Range, class Value>
bool has(const Range& range, const Value& value) {
  return std::ranges::find(range, value) != range.end();
}

// When the last poll that it has answered was sent.
Instant last_answer(const RelayView& relay, Instant now) {
  Instant last = kLongAgo;
  for (const PathView& path : relay.paths) {
    if (path.answered_ago) last = std::max(last, now - *path.answered_ago);
  }
  return last;
}

bool names_as_leaf(const wire::Holdings& holdings, const ledger::Block& block) {
  return holdings.tip.header == block.header() || has(holdings.sides, block.hash());
}

bool names(const wire::Holdings& holdings, const ledger::Block& block) {
  return names_as_leaf(holdings, block) || holdings.tip.header.parent == block.hash();
}

bool descends(const ledger::Entry* end, const ledger::Entry* block) {
  return end != nullptr && block != nullptr &&
         ledger::HeaderTree::ancestor(end, block->height) == block;
}

bool surely_lacks(const wire::Holdings& holdings, const ledger::Hash& block,
                  const ledger::HeaderTree& tree) {
  const ledger::Entry* entry = tree.find(block);
  const auto is_without = [&](const ledger::Hash& hash) {
    const ledger::Entry* end = tree.find(hash);
    return end != nullptr && entry->height + wire::kForkWindow > end->height &&
           !descends(end, entry);
  };
  return entry != nullptr && holdings.side_count == holdings.sides.size() &&
         is_without(holdings.tip.header.hash()) && std::ranges::all_of(holdings.sides, is_without);
}

bool knows_parent(const Client& client, const ledger::Block& block) {
  return client.headers().find(block.header().parent) != nullptr;
}

// Through neighbours it may reach any, and so it may if its only one lies.
bool may_reach_others(const Client& client, const std::set<wire::RelayId>& relays, Instant now) {
  if (relays.empty()) return true;
  const bool knows_its_relays = client.hops(now) == 0 && relays.size() >= 2 &&
                                std::ranges::none_of(client.neighbours(), &NeighbourView::answers);
  return std::ranges::any_of(client.relays(now), [&](const RelayView& relay) {
    return !relays.contains(relay.id) && (relay.reachable || !knows_its_relays);
  });
}

}  // namespace

void Handover::submit(ledger::BlockPtr block, SubmitOptions options, bool came, bool is_new,
                      Instant now, WallTime wall) {
  open_.push_back({std::move(block), std::move(options), now, now, wall});
  Open& open = open_.back();
  open.came = came;
  open.is_new = is_new;
  if (connected_since_ != kNever) open.resumed = connected_since_;
  const auto claim = std::ranges::find_if(
      claims_, [&](const auto& each) { return each.first == open.block->hash(); });
  if (claim != claims_.end() && !open.options.rejected) open.options.foreign = !claim->second;
  branches_.add(*open.block, open.options.branch);
}

void Handover::claim(const ledger::Hash& block, bool is_pools) {
  claims_.push_front({block, is_pools});
  for (Open& open : open_) {
    if (open.block->hash() == block) open.options.foreign = !is_pools;
  }
}

void Handover::set_connected(bool connected, Instant now) {
  if (connected == (connected_since_ != kNever)) return;
  connected_since_ = connected ? now : kNever;
  for (Open& open : open_) {
    if (connected && open.outages++ < kMostOutages) open.resumed = now;
  }
}

// Each byte buys time, for its block and for those that share the uplink behind it.
void Handover::note_headway(std::span<const Way> ways, Instant now) {
  std::vector<Duration> bought(ways.size());
  for (Open& open : open_) {
    const Duration longest = open.options.timeout / 2;
    const double least_rate = std::max(
        kTrickle, static_cast<double>(open.block->bytes().size()) / to_seconds(longest + 1ms));
    for (const size_t client : open.tried) {
      const size_t taken = ways[client].client->bytes_taken(open.block->hash());
      const size_t more = taken - std::min(taken, std::exchange(open.taken[client], taken));
      bought[client] += from_seconds(static_cast<double>(more) / least_rate);
      if (bought[client] == 0s) continue;
      open.headway_until =
          std::min({std::max(open.headway_until, now) + bought[client], now + kPatience,
                    std::max(open.handed, open.resumed) + longest});
      if (open.headway_until == now + kPatience) open.outages = 0;
    }
  }
}

// They cannot be saved sooner than it, and the ways that they have been given are at work.
void Handover::let_descendants_wait(const Open& open, Instant now) {
  ledger::Hash parent = open.block->hash();
  for (Open& each : open_) {
    if (each.block->header().parent != parent) continue;
    parent = each.block->hash();
    if (each.tried.size() < open.tried.size()) return;
    if (each.tried.size() > 1) {
      each.handed = now;
    } else if (each.delivered) {
      each.moved_up = now;
    }
  }
}

void Handover::on_delivered(const ledger::Hash& block, Instant now) {
  bool got_through = false;
  for (Open& open : open_) {
    if (got_through) open.moved_up = now;
    if (open.block->hash() != block || open.ended || std::exchange(open.delivered, true)) continue;
    if (open.tried.size() == 1) {
      open.moved_up = now;
      got_through = true;
    }
    let_descendants_wait(open, now);
    listener_.on_delivered(block);
  }
}

void Handover::on_withheld(const ledger::Hash& block, wire::RelayId relay) {
  for (Open& open : open_) {
    if (open.block->hash() == block) open.withholders.insert(relay);
  }
}

void Handover::on_submitted(size_t client, const SubmitResult& result, Instant now) {
  const auto open = std::ranges::find_if(open_, [&](const Open& each) {
    return each.block->hash() == result.block && has(each.waiting, client);
  });
  if (open == open_.end()) return;
  std::erase(open->waiting, client);
  const bool final = result.state != SubmitResult::State::timed_out || open->waiting.empty();
  if (final && !std::exchange(open->ended, true)) {
    SubmitResult told = result;
    if (open->is_out() && now < lost_at(*open) && result.state == SubmitResult::State::timed_out)
      told.reason = "it has got out, and came back to a hidden address; no second relay is heard";
    if (result.state == SubmitResult::State::saved) let_descendants_wait(*open, now);
    if (result.state != SubmitResult::State::timed_out) kept_in_.erase(result.block);
    listener_.on_submitted(told);
  }
  if (open->waiting.empty()) open_.erase(open);
}

void Handover::on_announcement(size_t client, const wire::Announcement& announcement, Instant now) {
  const wire::Holdings& holdings = announcement.holdings;
  for (Open& open : open_) {
    if (open.ended || !names(holdings, *open.block)) continue;
    open.announcers.insert(announcement.relay);
    open.recent |= open.is_new && names_as_leaf(holdings, *open.block);
    on_delivered(open.block->hash(), now);
  }
  clocks_.on_announcement(announcement, now);
  Heard& last = heard_[{client, announcement.relay}];
  if (holdings.work > last.word.holdings.work || announcement.seq > last.word.seq)
    last = {announcement, now};
}

void Handover::add_holder(Open& open, wire::RelayId relay, Instant now) {
  if (has(open.holders, relay)) return;
  open.holders.push_back(relay);
  const ledger::Hash& block = open.block->hash();
  on_delivered(block, now);
  open.ended = open.holders.size() == 2;
  if (!open.ended) return;
  let_descendants_wait(open, now);
  listener_.on_submitted({block, SubmitResult::State::saved, open.holders});
}

void Handover::on_block(size_t client, const ledger::Entry& block) {
  for (Open& open : open_) {
    if (open.block->hash() != block.hash) continue;
    open.recent |= open.is_new;
    open.came |= !has(open.tried, client);
  }
}

void Handover::review(size_t index, const Client& client, const Client& own, Instant now) {
  const ledger::HeaderTree& tree = client.headers();
  for (const RelayView& relay : client.relays(now)) {
    const auto found = heard_.find({index, relay.id});
    if (found == heard_.end()) continue;
    const auto& [word, heard_at] = found->second;
    const wire::Holdings& holdings = word.holdings;
    const ledger::Hash tip = holdings.tip.header.hash();
    const Instant answered =
        relay.advertising && relay.held_tip == tip ? last_answer(relay, now) : kLongAgo;
    const std::optional<KeptRun> kept = client.kept_by(relay.id);
    std::vector ends{tree.find(tip)};
    for (const ledger::Hash& side : holdings.sides) ends.push_back(tree.find(side));
    for (Open& open : open_) {
      if (open.ended) continue;
      const bool is_current = answered >= open.submitted ||
                              (client.status() == Status::fresh && heard_at >= open.submitted &&
                               word.time_ms * 1ms >= open.submitted_wall.time_since_epoch() &&
                               !clocks_.is_older(word, open.submitted));
      if (!is_current && heard_at + (index > 0 ? kLongPatience : 0s) <= open.submitted) continue;
      const ledger::Entry* entry = tree.find(open.block->hash());
      const bool named = names(holdings, *open.block);
      const auto is_above = [&](const ledger::Entry* end) { return descends(end, entry); };
      if (!named && std::ranges::none_of(ends, is_above)) continue;
      open.announcers.insert(relay.id);
      open.vouched = std::max({open.vouched, heard_at, answered});
      const bool is_leaf = names_as_leaf(holdings, *open.block);
      open.recent |= open.is_new && is_leaf;
      // No relay prunes so near its tip.
      const bool is_kept = named || entry->height + wire::kForkWindow > holdings.height ||
                           (kept && kept->heard >= open.submitted &&
                            kept->lowest <= entry->height && is_above(tree.find(kept->tip)));
      // A relay goes on announcing a tip that it has found damaged, so a receipt decides if it can.
      if (is_current && (is_leaf || (open.recent && is_kept)) &&
          !own.is_answered_by(open.block->hash(), relay.id, now))
        add_holder(open, relay.id, now);
    }
  }
  for (Open& open : open_)
    open.came |= !has(open.tried, index) && descends(&client.tip(), tree.find(open.block->hash()));
}

// A relay that is gone never takes back its last word. Neighbours do not say which relays they
// reach, so by way of them a word counts until the others have spoken long after it.
Handover::Held Handover::held_in_reach(size_t index, const Client& client, Instant now) const {
  Instant latest = kLongAgo;
  for (const auto& [from, heard] : heard_) {
    if (from.first == index) latest = std::max(latest, heard.at);
  }
  const bool direct = client.route() == Route::relay;
  Held held;
  for (const RelayView& relay : client.relays(now)) {
    const auto found = heard_.find({index, relay.id});
    if (found == heard_.end()) continue;
    if (relay.advertising || (!direct && found->second.at + kPatience >= latest))
      held[relay.id] = &found->second.word.holdings;
  }
  return held;
}

void Handover::note_lack(Open& open, std::span<const Way> ways, Instant now) const {
  std::optional<ledger::Work> its;
  std::optional<ledger::Work> theirs;
  for (const Way& way : ways) {
    if (const ledger::Entry* entry = way.client->headers().find(open.block->hash()))
      its = entry->work;
    if (way.works) theirs = std::max(theirs, std::optional(way.client->relays_work()));
  }
  std::set<wire::RelayId> may_hold;
  std::optional<ledger::Work> lackers;  // the most work of those that surely lack it
  for (size_t index = 0; index < ways.size(); ++index) {
    if (!ways[index].works) continue;
    const Client& client = *ways[index].client;
    for (const auto& [relay, holdings] : held_in_reach(index, client, now)) {
      if (surely_lacks(*holdings, open.block->hash(), client.headers())) {
        lackers = std::max(lackers, std::optional(holdings->work));
      } else {
        may_hold.insert(relay);
      }
    }
  }
  const bool is_at_one = may_hold.size() == 1 && open.announcers.size() < 2 && lackers >= its;
  const bool lacked = its > theirs || (lackers && (may_hold.empty() || is_at_one));
  if (theirs) open.lacked_since = lacked ? std::min(open.lacked_since, now) : kNever;
}

// By their last word to any address.
std::set<wire::RelayId> Handover::unheard_by(const std::set<wire::RelayId>& relays) const {
  uint64_t heard = 0;
  for (const wire::RelayId relay : relays) {
    const Heard* last = nullptr;
    for (const auto& [from, each] : heard_) {
      if (from.second == relay && (last == nullptr || each.at > last->at)) last = &each;
    }
    heard |= last != nullptr ? last->word.heard : UINT64_MAX;
  }
  std::set<wire::RelayId> unheard;
  for (size_t relay = 0; relay < wire::kMaxRelays; ++relay) {
    if ((heard >> relay & 1) == 0) unheard.insert(static_cast<wire::RelayId>(relay));
  }
  return unheard;
}

Instant Handover::lost_at(const Open& open) {
  if (open.lacked_since == kNever) return kNever;
  return std::max(open.lacked_since + kPatience,
                  std::min(open.lacked_since, open.vouched) + kLongPatience);
}

Instant Handover::caught_up_at(const Open& open) {
  if (open.way_found == kNever) return kNever;
  return open.way_found + (open.announcers.empty() ? kPatience : kLongPatience);
}

// The blocks between it and one of the pool's need not have been submitted yet.
bool Handover::is_for_the_pool(const Open& open, const Client& hidden) const {
  const auto awaits_a_parent = [&](const Open& own) {
    const auto is_its_parent = [&](const Open& each) {
      return !each.ended && each.block->hash() == own.block->header().parent;
    };
    const ledger::Entry* parent = hidden.headers().find(own.block->header().parent);
    return !own.options.foreign && !own.ended &&
           (parent == nullptr || parent->work > hidden.relays_work() ||
            std::ranges::any_of(open_, is_its_parent));
  };
  return !open.options.foreign || std::ranges::any_of(open_, awaits_a_parent);
}

bool Handover::may_get_further(const Open& open, std::span<const Way> ways, size_t index,
                               Instant now) const {
  const Client& hidden = *ways[index].client;
  const WallTime wall =
      open.submitted_wall + std::chrono::floor<WallTime::duration>(now - open.submitted);
  std::set<wire::RelayId> useless;
  bool tried_in_earnest = false;  // by a way that is as good as any other through neighbours
  for (const size_t tried : open.tried) {
    const Client& client = *ways[tried].client;
    useless.merge(client.sated_relays(open.block->hash(), now));
    tried_in_earnest |= ways[tried].works && (tried > 0 || client.hops(now) > 0);
  }
  const std::set<wire::RelayId> apart = unheard_by(useless);
  if (useless.size() >= 2 && !knows_parent(hidden, *open.block))
    useless.insert(apart.begin(), apart.end());
  if (!tried_in_earnest) return may_reach_others(hidden, useless, now);
  if (hidden.status() == Status::fresh && branches_.is_adrift(*open.block, hidden, wall))
    return false;
  if (useless.size() < 2) return may_reach_others(hidden, useless, now);
  return std::ranges::any_of(hidden.relays(now), [&](const RelayView& relay) {
    return !useless.contains(relay.id) &&
           (relay.reachable ||
            (apart.contains(relay.id) && held_in_reach(index, hidden, now).contains(relay.id)));
  });
}

bool Handover::is_worth_an_address(const Open& open, std::span<const Way> ways, size_t index,
                                   Instant now) const {
  const Client& hidden = *ways[index].client;
  if (open.is_out() && now < lost_at(open)) return false;
  const bool is_behind =
      hidden.status() != Status::fresh || hidden.relays_work() > hidden.tip().work;
  if (is_behind && now < caught_up_at(open)) return false;
  return open.withholders.size() < 2 && !branches_.is_deep_loser(*open.block, hidden) &&
         may_get_further(open, ways, index, now);
}

// A relay has had a block whose header is known.
std::optional<ledger::Hash> Handover::kept_in(const ledger::HeaderTree& known, Instant now) const {
  for (const auto& [block, until] : kept_in_) {
    if (now < until && known.find(block) == nullptr) return block;
  }
  return std::nullopt;
}

std::optional<Handover::Step> Handover::next(std::span<const Way> ways, Instant now) {
  std::erase_if(kept_in_, [&](const auto& each) { return each.second <= now; });
  note_headway(ways, now);
  for (Open& open : open_) {
    const Duration left = open.submitted + open.options.timeout - now;
    std::optional<size_t> best;
    for (size_t client = 0; client < ways.size(); ++client) {
      if (!ways[client].works || has(open.tried, client)) continue;
      if (!best || (ways[client].exposed && !ways[*best].exposed)) best = client;
    }
    if (!best && !open.was_due) open.way_found = kNever;
    if (open.ended || !best || left <= 0s) continue;
    open.way_found = std::min(open.way_found, now);
    const bool is_due = !open.delivered && knows_parent(*ways[*best].client, *open.block);
    open.word_due = is_due ? ways[0].client->word_due(open.block->hash()) : kNever;
    if (open.is_out()) note_lack(open, ways, now);
    const bool stranded =
        std::ranges::none_of(open.tried, [&](size_t client) { return ways[client].works; }) &&
        (ways[*best].exposed || (open.announcers.empty() && now >= stranded_at(open)));
    if (!stranded && now < stalls_at(open)) continue;
    const bool is_spared = now < spared_until(open, stranded) || ways[*best].heard + kLately < now;
    if (!ways[*best].exposed && is_spared) continue;
    open.was_due = true;
    if (!ways[*best].exposed && !is_worth_an_address(open, ways, *best, now)) continue;
    if (!ways[*best].exposed && !is_for_the_pool(open, *ways[*best].client)) {
      kept_in_[open.block->hash()] = now + left + kResubmitTime;
      continue;
    }
    kept_in_.erase(open.block->hash());
    open.way_found = kNever;
    open.was_due = false;
    open.tried.push_back(*best);
    open.waiting.push_back(*best);
    open.handed = now;
    Step step{*best, open.block, open.options};
    step.options.timeout = left;
    return step;
  }
  return std::nullopt;
}

std::optional<std::pair<ledger::Hash, std::vector<size_t>>> Handover::next_to_withdraw() {
  for (Open& open : open_) {
    const auto submits_it_anew = [&](const Open& other) {
      return !other.ended && other.block->hash() == open.block->hash();
    };
    if (!open.ended || open.withdrawn || open.tried.size() == 1 ||
        std::ranges::any_of(open_, submits_it_anew))
      continue;
    open.withdrawn = true;
    return std::pair(open.block->hash(), open.waiting);
  }
  return std::nullopt;
}

void Handover::tell_of_blocks_out(Client& own, Instant now) {
  for (Open& open : open_) {
    const bool is_out = open.is_out() && now < lost_at(open);
    own.set_seen(open.block->hash(), is_out, now);
    open.doubt_at = is_out ? std::min(open.doubt_at, now + kPatience) : kNever;
    if (!open.ended && now >= open.doubt_at && !std::exchange(open.doubted, true))
      listener_.on_unconfirmed(open.block->hash());
  }
}

Instant Handover::deadline(Instant now) const {
  Instant next = kNever;
  for (const Open& open : open_) {
    for (const Instant at :
         {stranded_at(open), stalls_at(open), spared_until(open, true), spared_until(open, false),
          caught_up_at(open), lost_at(open), open.doubt_at}) {
      if (!open.ended && at > now) next = std::min(next, at);
    }
  }
  return next;
}

}  // namespace tessera::client

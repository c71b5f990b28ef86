#include "client/hidden/handover.h"

#include <algorithm>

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

bool names_as_leaf(const wire::Holdings& holdings, const ledger::Hash& block) {
  return holdings.tip.header.hash() == block || has(holdings.sides, block);
}

bool names(const wire::Holdings& holdings, const ledger::Hash& block) {
  return names_as_leaf(holdings, block) || holdings.tip.header.parent == block;
}

// No relay prunes so near its tip.
bool holds(const ledger::Entry* tip, const ledger::Entry* block) {
  return tip != nullptr && block != nullptr && block->height + wire::kForkWindow > tip->height &&
         ledger::HeaderTree::ancestor(tip, block->height) == block;
}

}  // namespace

void Handover::submit(ledger::BlockPtr block, SubmitOptions options, bool came, Instant now,
                      WallTime wall) {
  open_.push_back({std::move(block), std::move(options), now, now, wall});
  Open& open = open_.back();
  open.came = came;
  open.known_work = known_work_;
  for (const auto& [relay, last] : announced_) {
    const auto& [holdings, heard] = last;
    if (now >= heard + kLongPatience || !names(holdings, open.block->hash())) continue;
    open.announcers[relay] = holdings.tip.header.hash();
    open.recent |= names_as_leaf(holdings, open.block->hash());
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
    listener_.on_delivered(block);
  }
}

void Handover::on_withheld(const ledger::Hash& block, wire::RelayId relay) {
  for (Open& open : open_) {
    if (open.block->hash() == block) open.withholders.insert(relay);
  }
}

void Handover::on_submitted(size_t client, const SubmitResult& result) {
  const auto open = std::ranges::find_if(open_, [&](const Open& each) {
    return each.block->hash() == result.block && has(each.waiting, client);
  });
  if (open == open_.end()) return;
  std::erase(open->waiting, client);
  const bool final = result.state != SubmitResult::State::timed_out || open->waiting.empty();
  if (final && !std::exchange(open->ended, true)) {
    SubmitResult told = result;
    if (open->is_out() && result.state == SubmitResult::State::timed_out)
      told.reason = "it has got out, and came back to a hidden address; no second relay is heard";
    listener_.on_submitted(told);
  }
  if (open->waiting.empty()) open_.erase(open);
}

void Handover::on_announcement(size_t client, const wire::Announcement& announcement, bool fresh,
                               Instant now) {
  const wire::Holdings& holdings = announcement.holdings;
  for (Open& open : open_) {
    const ledger::Hash& block = open.block->hash();
    if (open.ended || !names(holdings, block)) continue;
    open.announcers[announcement.relay] = holdings.tip.header.hash();
    open.recent |= names_as_leaf(holdings, block);
    on_delivered(block, now);
    if (fresh && announcement.time_ms * 1ms >= open.submitted_wall.time_since_epoch() &&
        !clocks_.is_older(announcement, open.submitted)) {
      add_holder(open, announcement.relay, now);
    }
  }
  clocks_.on_announcement(announcement, now);
  known_work_ = std::max(known_work_, holdings.work);
  if (client > 0) announced_[announcement.relay] = {holdings, now};
}

void Handover::add_holder(Open& open, wire::RelayId relay, Instant now) {
  if (!open.recent || has(open.holders, relay)) return;
  open.holders.push_back(relay);
  const ledger::Hash& block = open.block->hash();
  on_delivered(block, now);
  open.ended = open.holders.size() == 2;
  if (open.ended) listener_.on_submitted({block, SubmitResult::State::saved, open.holders});
}

void Handover::on_block(size_t client, const ledger::Entry& block) {
  for (Open& open : open_) {
    if (open.block->hash() != block.hash) continue;
    open.recent |= block.work >= open.known_work;
    open.came |= !has(open.tried, client);
  }
}

void Handover::review(const Client& client, Instant now) {
  for (const RelayView& relay : client.relays(now)) {
    if (!relay.advertising) continue;
    const Instant answered = last_answer(relay, now);
    const ledger::Entry* tip = client.headers().find(relay.held_tip);
    for (Open& open : open_) {
      if (open.ended || answered < open.submitted) continue;
      const ledger::Hash& block = open.block->hash();
      const auto announced = open.announcers.find(relay.id);
      const bool names_it =
          announced != open.announcers.end() && announced->second == relay.held_tip;
      if (names_it || holds(tip, client.headers().find(block))) add_holder(open, relay.id, now);
    }
  }
}

std::optional<Handover::Step> Handover::next(std::span<const Way> ways, Instant now) {
  for (Open& open : open_) {
    const Duration left = open.submitted + open.options.timeout - now;
    std::optional<size_t> best;
    for (size_t client = 0; client < ways.size(); ++client) {
      if (!ways[client].works || has(open.tried, client)) continue;
      if (!best || (ways[client].exposed && !ways[*best].exposed)) best = client;
    }
    if (open.ended || !best || left <= 0s || !(open.is_worth_an_address() || ways[*best].exposed))
      continue;
    const bool stranded =
        std::ranges::none_of(open.tried, [&](size_t client) { return ways[client].works; }) &&
        (ways[*best].exposed || (open.announcers.empty() && now >= open.handed + kPatience));
    if (!stranded && now < stalls_at(open)) continue;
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

Instant Handover::deadline(Instant now) const {
  Instant next = kNever;
  for (const Open& open : open_) {
    for (const Instant at : {open.handed + kPatience, stalls_at(open)}) {
      if (!open.ended && at > now) next = std::min(next, at);
    }
  }
  return next;
}

}  // namespace tessera::client

#include "transfer/tracker.h"

namespace tessera::transfer {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::HeaderVerdict;

// Blocks under way at once. Small blocks need the number, to fill a long round trip.
constexpr size_t kMostActive = 32;
constexpr size_t kMostActiveBytes = size_t{24} << 20;
// Blocks that nobody can supply just now are looked past, up to this many.
constexpr size_t kMostConsidered = 512;
// A download that has stood still for this long does not count against those bytes.
constexpr Duration kStalled = 700ms;
constexpr Duration kSecondOpinion = 700ms;
// That wait doubles each time: behind full ports every client's downloads last long at once.
constexpr uint32_t kMostDoublings = 4;
constexpr uint32_t kOpinionsSkipped = 2;
constexpr Duration kRetry = 250ms;
constexpr uint32_t kFruitlessScans = 4;
// One reply's worth, so that a lost or late page costs one round trip and not one for each page.
constexpr size_t kMostPagesAhead = 24;

Duration reply_time(const Source& path) { return path.path.timeout() + path.path.margin(); }

}  // namespace

void Tracker::set_relays(const std::map<wire::RelayId, std::vector<SourcePtr>>& paths) {
  std::erase_if(holders_, [&](const auto& holder) { return !paths.contains(holder.first); });
  std::vector<SourcePtr> all;
  for (const auto& [relay, sources] : paths) {
    holders_[relay].bit = uint64_t{1} << relay;
    holders_[relay].paths = sources;
    all.insert(all.end(), sources.begin(), sources.end());
  }
  fetcher_.set_relays(std::move(all));
}

Source* Tracker::best_path(const Holder& holder, Instant now) {
  return transfer::best_path(holder.paths, now);
}

HeaderVerdict Tracker::add_header(const ledger::Header& header, const ledger::Hash& hash) {
  if (tree_.find(hash) != nullptr) return HeaderVerdict::known;
  const HeaderVerdict verdict = tree_.add(header, wall_);
  if (verdict == HeaderVerdict::ok) owner_.on_header(*tree_.find(hash));
  return verdict;
}

void Tracker::want(const Entry& entry) {
  for (const Entry* at = &entry; at != nullptr && owner_.wants(*at); at = at->parent) {
    if (!wanted_.try_emplace({at->height, at->hash}, Wanted{.entry = at}).second) break;
    poke();
  }
}

void Tracker::fetch(const Holder& holder, const wire::BlockInfo& info, const Entry& entry,
                    const Push& push, Instant now) {
  want(entry);
  if (!owner_.wants(entry) || owner_.has_arrived(entry) || !owner_.has_room_for(entry) ||
      !plausible(info, tree_.params())) {
    return;
  }
  wanted_.at({entry.height, entry.hash}).described_by |= holder.bit;
  const bool urgent = &entry == holder.tip && entry.work >= tree_.best()->work;
  for (const SourcePtr& path : holder.paths) {
    const uint64_t token = path == push.path ? push_token(path->channel.session, entry.hash) : 0;
    fetcher_.fetch_from_relay(info, entry.hash, path, {token, push.tail_bytes}, urgent, now);
  }
}

void Tracker::on_holdings(wire::RelayId relay, const wire::Holdings& holdings, const Push& push,
                          Instant now) {
  Holder& holder = holders_.at(relay);
  const bool same = holder.holdings && holder.holdings->inventory == holdings.inventory &&
                    holder.holdings->tip == holdings.tip;
  if (same && !push.path) return;
  holder.holdings = holdings;
  resolve(holder, push, now);
}

void Tracker::resolve(Holder& holder, const Push& push, Instant now) {
  const wire::Holdings& holdings = *holder.holdings;
  const ledger::Hash hash = holdings.tip.header.hash();
  const HeaderVerdict verdict = add_header(holdings.tip.header, hash);
  const Entry* tip = tree_.find(hash);
  holder.resolve_at = kNever;
  const auto again_in = [&](Duration wait) {
    holder.resolve_at = now + wait;
    wake_at(holder.resolve_at);
  };
  if (tip == nullptr) {
    if (verdict == HeaderVerdict::too_early) again_in(wall_ == WallTime{} ? 0ms : kRetry);
    if (verdict == HeaderVerdict::parent_unknown) scan_deeper(holder, holdings.height, now);
    return;
  }
  holder.tip = tip;
  owner_.on_tip_heard(*tip, now);
  fetch(holder, holdings.tip, *tip, push, now);

  Source* path = best_path(holder, now);
  for (const ledger::Hash& side : holdings.sides) {
    if (const Entry* entry = tree_.find(side)) {
      want(*entry);
    } else {
      if (!holder.scan) holder.questions.push_back(side);
      again_in(path != nullptr ? std::max(reply_time(*path), kRetry) : kRetry);
    }
  }
  send_questions(holder, now);
  if (holder.resolve_at == kNever) {
    holder.depth = holder.fruitless_scans = 0;
    holder.gave_way = false;
  }
  if (holdings.side_count > holdings.sides.size() &&
      holder.scanned_inventory != holdings.inventory) {
    start_scan(holder, tip->height - std::min(tip->height, wire::kForkWindow), now);
  }
}

// Reads headers from below `below`, further down each time that those before did not connect.
void Tracker::scan_deeper(Holder& holder, ledger::Height below, Instant now) {
  if (holder.scan) return;
  // Relays announce the same blocks, so another's headers will probably do. It gets one chance.
  const auto scans = [](const auto& other) { return other.second.scan.has_value(); };
  if (std::ranges::any_of(holders_, scans) && !std::exchange(holder.gave_way, true)) {
    holder.resolve_at = now + kRetry;
    return wake_at(holder.resolve_at);
  }
  const ledger::Height top = std::min(below, tree_.best()->height + 1);
  // A relay whose whole chain connects nothing, time after time, is not worth reading at full
  // speed.
  if (holder.depth > top && ++holder.fruitless_scans > kFruitlessScans) {
    holder.fruitless_scans = 0;
    holder.resolve_at = now + 10 * kRetry;
    return wake_at(holder.resolve_at);
  }
  start_scan(holder, top - std::min(top, holder.depth), now);
  if (holder.depth <= top) holder.depth = std::max<uint32_t>(8 * holder.depth, 8);
}

void Tracker::start_scan(Holder& holder, ledger::Height from, Instant now) {
  if (holder.scan) return;
  from = std::max(from, tree_.root()->height + 1);
  holder.scan = Scan{.from = from, .cursor = {from, 0}, .ask_at = now};
  if (holder.holdings &&
      from + wire::kForkWindow <=
          std::max(holder.holdings->height, tree_.root()->height + 1 + wire::kForkWindow)) {
    holder.scanned_inventory = holder.holdings->inventory;
  }
  poke();
}

void Tracker::scan(wire::RelayId relay, ledger::Height from, Instant now) {
  start_scan(holders_.at(relay), from, now);
}

bool Tracker::scanning(wire::RelayId relay) const { return holders_.at(relay).scan.has_value(); }

void Tracker::on_headers(wire::RelayId relay, const wire::Headers& headers, Instant now) {
  Holder& holder = holders_.at(relay);
  if (!holder.scan || headers.from < holder.scan->cursor) return;
  holder.scan->ahead.try_emplace(headers.from, headers);
  while (holder.scan) {
    auto& ahead = holder.scan->ahead;
    ahead.erase(ahead.begin(), ahead.lower_bound(holder.scan->cursor));
    if (ahead.size() > kMostPagesAhead) ahead.erase(std::prev(ahead.end()));
    const auto page = ahead.extract(holder.scan->cursor);
    if (page.empty()) return;
    take_page(holder, page.mapped(), now);
  }
}

void Tracker::take_page(Holder& holder, const wire::Headers& headers, Instant now) {
  const ledger::Height their_height = holder.holdings ? holder.holdings->height : 0;
  bool connects = false;
  for (const ledger::Header& header : headers.headers) {
    const ledger::Hash hash = header.hash();
    const HeaderVerdict verdict = add_header(header, hash);
    if (verdict == HeaderVerdict::too_early) holder.scanned_inventory = 0;
    if (verdict == HeaderVerdict::ok) holder.fruitless_scans = 0;
    const Entry* entry = tree_.find(hash);
    if (entry == nullptr) continue;
    connects = true;
    if (all_sides_ || entry->height + wire::kForkWindow >= their_height) want(*entry);
  }
  using Then = wire::Headers::Then;
  if (headers.then == Then::done || !connects || headers.next <= headers.from) {
    holder.scan.reset();
    if (holder.holdings) holder.resolve_at = now;
    return poke();
  }
  holder.scan->cursor = headers.next;
  holder.scan->ask_at = headers.then == Then::ask_again ? now : now + 50ms;
  wake_at(holder.scan->ask_at);
}

void Tracker::on_description(wire::RelayId relay, const wire::Description& description,
                             Instant now) {
  Holder& holder = holders_.at(relay);
  const auto& sides = holder.holdings ? holder.holdings->sides : decltype(wire::Holdings::sides){};
  const bool listed = std::ranges::find(sides, description.block) != sides.end();
  const bool sound = description.held && description.info.header.hash() == description.block;
  if (sound && listed &&
      add_header(description.info.header, description.block) == HeaderVerdict::parent_unknown) {
    holder.depth = std::max<uint32_t>(holder.depth, 8);
    scan_deeper(holder, description.height, now);
  }
  const Entry* entry = tree_.find(description.block);
  if (entry == nullptr) return;
  const auto wanted = wanted_.find({entry->height, entry->hash});
  if (sound && (listed || wanted != wanted_.end())) {
    fetch(holder, description.info, *entry, {}, now);
  } else if (wanted != wanted_.end()) {
    ++wanted->second.denials;
    if (wanted->second.tries < holders_.size()) wanted->second.ask_at = now;
    wanted->second.asked = kLongAgo;
    poke();
  }
}

void Tracker::advance_scan(Holder& holder, Instant now) {
  Scan& scan = *holder.scan;
  if (now >= scan.ask_at) {
    Source* path = best_path(holder, now);
    if (path != nullptr) path->channel.send(wire::GetHeaders{scan.cursor});
    scan.ask_at = now + (path != nullptr ? reply_time(*path) : kRetry);
  }
  wake_at(scan.ask_at);
}

bool Tracker::beyond_window(const Entry& entry) const {
  return entry.height + wire::kForkWindow < tree_.best()->height;
}

void Tracker::send_questions(Holder& holder, Instant now) {
  if (holder.questions.empty()) return;
  Source* path = best_path(holder, now);
  wire::Describe message;
  for (const ledger::Hash& block : holder.questions) {
    message.blocks.push_back(block);
    if (message.blocks.size() < message.blocks.capacity() && &block != &holder.questions.back())
      continue;
    if (path != nullptr) path->channel.send(message);
    message.blocks.clear();
  }
  holder.questions.clear();
}

// The relays that have not described the block: first those that should have it, then the nearest.
std::vector<Tracker::Holder*> Tracker::describers(const Wanted& wanted, Instant now) {
  const Entry& entry = *wanted.entry;
  std::vector<Holder*> choices;
  for (auto& [relay, holder] : holders_) {
    if (holder.holdings && (wanted.described_by & holder.bit) == 0 &&
        best_path(holder, now) != nullptr) {
      choices.push_back(&holder);
    }
  }
  std::ranges::stable_sort(choices, {}, [&](const Holder* holder) {
    const auto& sides = holder->holdings->sides;
    const bool likely =
        (holder->tip != nullptr && HeaderTree::ancestor(holder->tip, entry.height) == &entry) ||
        std::ranges::find(sides, entry.hash) != sides.end();
    return std::pair(!likely, best_path(*holder, now)->cost(now));
  });
  return choices;
}

// Silence may mean that everyone is asking at once, so each try waits longer.
void Tracker::ask_description(Wanted& wanted, Instant now) {
  std::vector<Holder*> choices = describers(wanted, now);
  // All have spoken; start afresh.
  if (choices.empty() && std::exchange(wanted.described_by, 0) != 0)
    choices = describers(wanted, now);
  wanted.ask_at = now + kRetry;
  if (choices.empty()) return;
  const uint32_t turn = wanted.tries++;
  Holder& holder = *choices[turn % choices.size()];
  holder.questions.push_back(wanted.entry->hash);
  if (turn > 0 && &holder != choices.front())
    choices.front()->questions.push_back(wanted.entry->hash);
  wanted.asked = now;
  wanted.ask_at = now + reply_time(*best_path(holder, now)) + std::min<uint32_t>(turn, 4) * 100ms;
}

// A download that lasts may be of a false description, so others are asked for theirs, ever more
// rarely. Once two relays have described the block, only a conspiracy is left to fear.
void Tracker::ask_second_opinion(Wanted& wanted, Instant now) {
  if (wanted.opinion_at == kNever) wanted.opinion_at = now + kSecondOpinion;
  if (now >= wanted.opinion_at) {
    // A full port never makes a relay deny the bytes, so then there is no reason to hold back.
    const bool doubted = std::ranges::any_of(fetcher_.jobs(), [&](const Fetcher::Job& job) {
      return !job.offerer && job.download->hash() == wanted.entry->hash &&
             job.download->contradicted();
    });
    if (doubted || std::popcount(wanted.described_by) < 2 || wanted.opinions >= kOpinionsSkipped) {
      ask_description(wanted, now);
    }
    const uint32_t doublings = doubted ? 0 : std::min(wanted.opinions++, kMostDoublings);
    wanted.opinion_at = now + kSecondOpinion * (1 << doublings);
  }
  wake_at(wanted.opinion_at);
}

void Tracker::advance_wanted(Instant now) {
  size_t active = 0;
  size_t bytes = 0;
  for (const Fetcher::Job& job : fetcher_.jobs()) {
    if (!job.offerer && now < job.download->last_progress() + kStalled) {
      bytes += job.download->info().body_bytes;
    }
  }
  size_t considered = 0;
  for (auto it = wanted_.begin();
       it != wanted_.end() && active < kMostActive && considered < kMostConsidered;) {
    Wanted& wanted = it->second;
    const Entry& entry = *wanted.entry;
    const bool gone = wanted.denials >= 2 * holders_.size() && beyond_window(entry);
    if (gone || !owner_.wants(entry)) {
      it = wanted_.erase(it);
      if (gone) owner_.on_unavailable(entry, now);
      continue;
    }
    ++it;
    ++considered;
    if (owner_.has_arrived(entry)) continue;
    const std::optional<Instant> progress = fetcher_.last_progress(entry.hash);
    if (progress) {
      ask_second_opinion(wanted, now);
      wake_at(*progress + Fetcher::kIdleLimit);  // to start afresh
    } else if (now < wanted.ask_at) {
      wake_at(wanted.ask_at);
    } else if (bytes < kMostActiveBytes && owner_.has_room_for(entry)) {
      wanted.described_by = 0;  // Whatever they said led nowhere.
      ask_description(wanted, now);
      wake_at(wanted.ask_at);
    } else {
      wake_at(now + kRetry);
    }
    if (wanted.denials == 0 && (progress || wanted.asked != kLongAgo)) ++active;
  }
}

Instant Tracker::advance(Instant now, WallTime wall) {
  wall_ = wall;
  if (now < due_) return due_;
  for (auto& [relay, holder] : holders_) {
    if (now >= holder.resolve_at) resolve(holder, {}, now);
  }
  due_ = kNever;
  for (auto& [relay, holder] : holders_) {
    wake_at(holder.resolve_at);
    if (holder.scan) advance_scan(holder, now);
  }
  advance_wanted(now);
  for (auto& [relay, holder] : holders_) send_questions(holder, now);
  return due_;
}

}  // namespace tessera::transfer

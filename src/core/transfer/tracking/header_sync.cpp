#include "transfer/tracking/header_sync.h"

#include "transfer/tracking/header_pages.h"
#include "transfer/tracking/turns.h"
#include "wire/neighbour_messages.h"

namespace tessera::transfer {

using ledger::Entry;
using ledger::HeaderVerdict;

// Twice the side blocks that one announcement names.
constexpr size_t kMostSought = 16;
// The first read below a fork takes three or four datagrams, and the second covers the fork window.
constexpr uint64_t kDeepening = 4;
constexpr uint64_t kFirstDepth = wire::kForkWindow / kDeepening;
constexpr uint32_t kMostRoundsPerRecheck = kSilenceLimit / kRetryLimit;

// Two side headers for each block of the best chain; one block in a hundred is a side block. Held
// blocks count apart, or headers whose bodies never come would keep the real chain out.
uint64_t HeaderSync::earned() {
  return earned_ = std::max(earned_, uint64_t{tree_.best()->height} + owner_.held_height());
}

HeaderSync::Account& HeaderSync::account(HolderId id) {
  return accounts_.try_emplace(id, Account{.spent = is_relay(id) ? 0 : spent_by_departed_})
      .first->second;
}

void HeaderSync::on_removed(HolderId id) {
  spent_by_departed_ = std::max(spent_by_departed_, account(id).spent);
  accounts_.erase(id);
  tasks_.erase(id);
  scans_.erase(id);
}

void HeaderSync::on_tree_replaced() {
  accounts_.clear();
  scans_.clear();
  spent_by_departed_ = 0;
  leads_until_ = kLongAgo;
  for (auto& [id, task] : tasks_)
    task = {.holdings = task.holdings,
            .formerly_named = task.formerly_named,
            .former_claim = task.former_claim};
}

// A header that the holder cannot afford counts as one without work.
HeaderVerdict HeaderSync::add(HolderId id, const ledger::Header& header, const ledger::Hash& hash) {
  if (tree_.find(hash) != nullptr) return HeaderVerdict::known;
  const Entry* parent = tree_.find(header.parent);
  const bool side = rationed_ && parent != nullptr &&
                    parent->work + ledger::work_of(header.bits) <= tree_.best()->work;
  if (side && account(id).spent >= earned() + kMostSideHeaders) return HeaderVerdict::no_work;
  const HeaderVerdict verdict = tree_.add(header, hash, wall_);
  if (verdict != HeaderVerdict::ok) {
    owner_.on_refused(verdict);
    return verdict;
  }
  if (side) {
    account(id).spent = std::max(account(id).spent, earned()) + 1;
    last_side_height_ = parent->height + 1;
    last_side_at_ = wall_;
  }
  owner_.on_header(*tree_.find(hash));
  return verdict;
}

std::vector<ledger::Hash> HeaderSync::Task::sides() const {
  std::vector<ledger::Hash> all(holdings->sides.begin(), holdings->sides.end());
  for (const auto& [block, replaced] : formerly_named) {
    if (std::ranges::count(all, block) == 0) all.push_back(block);
  }
  return all;
}

void HeaderSync::remember_unknown(Task& task, Instant now) const {
  auto& former = task.formerly_named;
  std::erase_if(former, [&](const auto& each) { return now >= each.second + kSilenceLimit; });
  if (!task.holdings) return;
  if (task.holdings->work > tree_.best()->work) task.former_claim = task.holdings;
  std::vector<ledger::Hash> named(task.holdings->sides.begin(), task.holdings->sides.end());
  named.push_back(task.holdings->tip.header.hash());
  for (const ledger::Hash& block : named) {
    std::erase_if(former, [&](const auto& each) { return each.first == block; });
    if (tree_.find(block) != nullptr) continue;
    if (former.size() == kMostSought) former.erase(former.begin());
    former.emplace_back(block, now);
  }
}

const wire::Holdings& HeaderSync::claim_of(const Task& task) const {
  const auto is_its_tip = [&](const auto& named) {
    return named.first == task.former_claim->tip.header.hash();
  };
  const bool stands = task.former_claim && task.holdings->work <= tree_.best()->work &&
                      std::ranges::any_of(task.formerly_named, is_its_tip);
  return stands ? *task.former_claim : *task.holdings;
}

bool HeaderSync::on_holdings(HolderId id, const wire::Holdings& holdings, Instant now) {
  const uint64_t digest = wire::mark_of(holdings);
  if (std::exchange(account(id).holdings, digest) == digest) return false;
  Task& task = tasks_[id];
  if (!is_relay(id)) remember_unknown(task, now);
  task.holdings = holdings;
  task.stranded = false;
  connect(id, task, now);
  if (!task.holdings && !task.reader) tasks_.erase(id);
  return true;
}

// Takes from the holdings what it can, and drops them if that is all.
void HeaderSync::connect(HolderId id, Task& task, Instant now) {
  const wire::Holdings& holdings = *task.holdings;
  const ledger::Hash hash = holdings.tip.header.hash();
  const HeaderVerdict verdict = add(id, holdings.tip.header, hash);
  const Entry* tip = tree_.find(hash);
  // A read for a side block goes on, though the new holdings may name another.
  const std::optional<Orphan> orphan = std::exchange(task.orphan, std::nullopt);
  if (orphan && tip != nullptr && tree_.find(orphan->parent) != nullptr) {
    task.reader.reset();
    task.depth.reset();
  }
  if (verdict == HeaderVerdict::parent_unknown)
    task.orphan = {holdings.height - 1, holdings.tip.header.parent};
  if (tip == nullptr) return;
  owner_.on_tip(id, *tip, holdings.tip, now);
  const bool all = tell_sides(id, task);
  // Only a relay's headers can tell of the side blocks that did not fit into the holdings.
  if (is_relay(id) && holdings.side_count > holdings.sides.size() &&
      account(id).sides_read != holdings.inventory) {
    if (task.reader) return;
    account(id).sides_read = holdings.inventory;
    start_reading(task, tip->height - std::min(tip->height, wire::kForkWindow));
    return;
  }
  if (all) task = {.reader = std::move(task.reader)};
}

bool HeaderSync::tell_sides(HolderId id, const Task& task) {
  bool all = true;
  for (const ledger::Hash& side : task.sides()) {
    const Entry* entry = tree_.find(side);
    if (entry != nullptr) owner_.on_side(id, *entry);
    all &= entry != nullptr;
  }
  return all;
}

bool HeaderSync::seeks_a_side() const {
  const auto is_unknown = [&](const ledger::Hash& side) { return tree_.find(side) == nullptr; };
  return std::ranges::any_of(tasks_, [&](const auto& each) {
    return each.second.holdings && std::ranges::any_of(each.second.sides(), is_unknown);
  });
}

void HeaderSync::seek_sides(HolderId id, const Task& task, Instant now) {
  std::vector<ledger::Hash> unknown;
  std::ranges::copy_if(task.sides(), std::back_inserter(unknown),
                       [&](const ledger::Hash& side) { return tree_.find(side) == nullptr; });
  // A holder that is being asked about them, or read, has one timeout to bring them.
  const bool reads = std::ranges::any_of(
      tasks_, [](const auto& other) { return other.second.reader.has_value(); });
  const auto is_sought = [&](const ledger::Hash& side) {
    return std::ranges::any_of(accounts_, [&](const auto& other) {
      return std::ranges::count(other.second.sought, side) > 0;
    });
  };
  if (task.retry.times() == 1 && (reads || std::ranges::all_of(unknown, is_sought))) return;
  questions_.describe(id, unknown, now);
  std::vector<ledger::Hash>& sought = account(id).sought;
  for (const ledger::Hash& side : unknown) {
    std::erase(sought, side);
    if (sought.size() == kMostSought) sought.erase(sought.begin());
    sought.push_back(side);
  }
}

bool HeaderSync::on_description(HolderId id, const wire::Description& description, Instant now) {
  const auto found = tasks_.find(id);
  // One that is about to be sought counts as well.
  const bool listed = found != tasks_.end() && found->second.holdings &&
                      std::ranges::count(found->second.sides(), description.block) > 0 &&
                      tree_.find(description.block) == nullptr;
  if (std::erase(account(id).sought, description.block) == 0 && !listed) return false;
  const HeaderVerdict verdict = add(id, description.info.header, description.block);
  if (const Entry* entry = tree_.find(description.block)) owner_.on_side(id, *entry);
  if (found == tasks_.end() || !found->second.holdings) return true;
  Task& task = found->second;
  if (verdict == HeaderVerdict::parent_unknown) {
    task.orphan = {description.height - 1, description.info.header.parent};
  } else {
    connect(id, task, now);
  }
  return true;
}

HeaderReader HeaderSync::reader_from(ledger::Height from, ledger::Height expected_end) const {
  return {wire::Cursor{std::max(from, tree_.root()->height + 1)}, expected_end};
}

void HeaderSync::start_reading(Task& task, ledger::Height from) const {
  task.saw_early = false;
  task.reader = reader_from(from, task.holdings->height);
}

void HeaderSync::read(HolderId id, ledger::Height from) { scans_.try_emplace(id, Scan{from}); }

HeaderSync::Task* HeaderSync::task_that_reads(HolderId id) {
  const auto task = tasks_.find(id);
  return task != tasks_.end() && task->second.reader ? &task->second : nullptr;
}

HeaderSync::Added HeaderSync::add_page(HolderId id, const wire::Headers& page,
                                       ledger::Height their_height) {
  Added added;
  for (const ledger::Header& header : page.headers) {
    const ledger::Hash hash = header.hash();
    added.early |= add(id, header, hash) == HeaderVerdict::too_early;
    const Entry* entry = tree_.find(hash);
    if (entry == nullptr) continue;
    added.connects = true;
    if (!rationed_ || entry->height + wire::kForkWindow >= their_height) {
      owner_.on_listed(id, *entry);
    }
  }
  return added;
}

void HeaderSync::scan_page(HolderId id, const wire::Headers& page, Instant now) {
  const auto found = scans_.find(id);
  if (found == scans_.end() || !found->second.reader) return;
  Scan& scan = found->second;
  scan.reader->on_page(page);
  while (const auto next = scan.reader->take(now)) {
    scan.next = next->next.height;
    if (add_page(id, *next, tree_.best()->height).connects && !scan.reader->ended()) continue;
    scans_.erase(found);
    return;
  }
}

void HeaderSync::on_headers(HolderId id, const wire::Headers& page, Instant now) {
  if (task_that_reads(id) == nullptr) return scan_page(id, page, now);
  Task& task = tasks_.at(id);
  task.reader->on_page(page);
  while (const auto next = task.reader ? task.reader->take(now) : std::nullopt) {
    take_page(id, task, *next, now);
  }
}

void HeaderSync::take_page(HolderId id, Task& task, const wire::Headers& page, Instant now) {
  const Entry* best = tree_.best();
  const ledger::Height their_height = task.holdings ? task.holdings->height : best->height;
  const size_t known = tree_.size();
  const auto [connects, early] = add_page(id, page, their_height);
  task.saw_early |= early;
  // A side branch that is still growing is read on from here, and not from further back.
  if (tree_.size() > known && tree_.best() == best) task.depth.reset();
  if (tree_.best()->height > best->height) task.extended += tree_.best()->height - best->height;
  if (task.extended >= kHeadersPerReply) {
    task.extended = 0;
    leader_ = id;
    leads_until_ = now + kRetryLimit;
  }
  // A branch that forks below the read shows at once, and no later page would connect it. It may be
  // another than the orphan's, so only a shallow read makes way for a deeper one.
  const auto is_loose = [&](const ledger::Header& header) {
    return tree_.find(header.parent) == nullptr;
  };
  const bool too_shallow =
      task.orphan && task.depth && *task.depth <= wire::kForkWindow && !task.saw_early &&
      std::min(task.orphan->read_from, best->height + 1) > tree_.root()->height + 1 + *task.depth &&
      tree_.size() == known && std::ranges::any_of(page.headers, is_loose);
  if (connects && !too_shallow && !task.reader->ended()) return;
  task.reader.reset();
  if (task.saw_early) account(id).sides_read = 0;
  if (task.holdings && !task.orphan && !task.saw_early) return connect(id, task, now);
  // One orphan may never connect, and the read has brought the headers of other sides too.
  if (task.holdings && tree_.find(task.holdings->tip.header.hash()) != nullptr)
    tell_sides(id, task);
}

// The first holder with an unknown parent is asked at once, the next three after one timeout, and
// so on.
uint32_t HeaderSync::next_turn() const {
  auto ahead = std::ranges::count_if(
      tasks_, [](const auto& other) { return other.second.turn && !other.second.exhausted; });
  uint32_t turn = 0;
  for (int64_t width = 1; ahead >= width; width *= kWidening, ++turn) ahead -= width;
  return turn;
}

// The unknown parent is most likely on the best chain, or on a side branch that is growing now.
uint64_t HeaderSync::first_depth(ledger::Height top) const {
  if (top > tree_.best()->height) return 0;
  const bool growing = wall_ < last_side_at_ + kSilenceLimit && last_side_height_ < top;
  return growing ? std::min<uint64_t>(top - 1 - last_side_height_, wire::kForkWindow) : kFirstDepth;
}

// Starts a read below the orphan, or leaves that to a later round.
void HeaderSync::read_deeper(HolderId id, Task& task, Instant now) {
  const ledger::Height top = std::min(task.orphan->read_from, tree_.best()->height + 1);
  const ledger::Height known = top - std::min(top, tree_.root()->height + 1);
  if (task.saw_early || task.depth >= (rationed_ ? std::min(known, kMostSideHeaders) : known)) {
    task.stranded = !std::exchange(task.saw_early, false);
    if (task.stranded) owner_.on_unexplained(id, claim_of(task), true, now);
    task.depth.reset();
    task.exhausted = task.resting = true;
  }
  task.resting |= is_led(id, now);
  if (task.resting) return task.retry.postpone(now);
  const uint64_t deeper =
      task.depth ? std::max(kDeepening * *task.depth, kFirstDepth) : first_depth(top);
  task.depth = static_cast<uint32_t>(std::min<uint64_t>(deeper, top));
  start_reading(task, top - *task.depth);
}

Instant HeaderSync::seek_parent(HolderId id, Task& task, Instant now) {
  if (!task.turn) {
    task.turn = next_turn();
    task.retry = {};
  }
  const bool far = owner_.is_far(task.holdings->height);
  const auto waits = [&] { return task.retry.times() <= *task.turn; };
  const auto due = [&] {
    if (waits()) return task.retry.retransmit_at(questions_.holders().at(id).timeout(now));
    return far || task.resting ? task.retry.retransmit_at() : kNever;
  };
  if (now >= due()) {
    const uint32_t round = task.retry.times() - *task.turn;
    task.retry.on_asked(now);
    if (waits()) return due();
    const bool rechecks = takes_turn(round, kMostRoundsPerRecheck);
    if (far && (rechecks || owner_.awaits_checkpoint(id)))
      owner_.on_unexplained(id, *task.holdings, false, now);
    task.resting &= (task.stranded && !rechecks) || is_led(id, now);
  }
  const bool reads = !waits() && !task.resting && !(far && owner_.awaits_checkpoint(id));
  if (reads && !task.reader) read_deeper(id, task, now);
  return due();
}

Instant HeaderSync::advance(HolderId id, Task& task, Instant now) {
  const Holder& holder = questions_.holders().at(id);
  if (task.reader && task.orphan && is_led(id, now)) {
    task.reader.reset();
    task.depth.reset();
  }
  const auto unsettled = [&] { return task.holdings && !task.reader && !task.orphan; };
  if (unsettled() && now >= task.retry.retransmit_at(holder.timeout(now))) {
    task.retry.on_asked(now);
    // Holdings that take turns may have no orphan when a round comes. It must still end the rest.
    task.resting &= task.stranded;
    connect(id, task, now);
    if (unsettled()) seek_sides(id, task, now);
  }
  const Instant next = task.orphan   ? seek_parent(id, task, now)
                       : unsettled() ? task.retry.retransmit_at(holder.timeout(now))
                                     : kNever;
  return task.reader ? std::min(next, advance(id, *task.reader, now)) : next;
}

Instant HeaderSync::advance(HolderId id, HeaderReader& reader, Instant now) {
  return reader.advance(questions_.holders().at(id), now, [&](wire::Cursor from) {
    questions_.ask(id, wire::GetHeaders{from}, now);
  });
}

Instant HeaderSync::advance(Instant now) {
  Instant next = kNever;
  for (auto it = tasks_.begin(); it != tasks_.end();) {
    Task& task = it->second;
    // Another holder may have brought the parent meanwhile.
    if (task.orphan && tree_.find(task.orphan->parent) != nullptr) connect(it->first, task, now);
    next = std::min(next, advance(it->first, task, now));
    it = task.holdings || task.reader ? std::next(it) : tasks_.erase(it);
  }
  for (auto& [id, scan] : scans_) {
    if (task_that_reads(id) != nullptr) {
      scan.reader.reset();
      continue;
    }
    if (!scan.reader) scan.reader = reader_from(scan.next, tree_.best()->height);
    next = std::min(next, advance(id, *scan.reader, now));
  }
  return next;
}

}  // namespace tessera::transfer

#include "slowpath/intake/quarantine.h"

#include <fmt/format.h>

#include "store/misfit.h"

namespace tessera::slowpath {
namespace {

using ledger::Entry;
using ledger::Hash;
using ledger::HeaderTree;
using ledger::HeaderVerdict;

// A third of them is over a second of catching up at 1,600 blocks a second, which outlasts the
// repair of a lost datagram on a far link.
constexpr size_t kMostItems = 6144;
constexpr size_t kMostBytes = size_t{160} << 20;
// Catching up may fill this share, which leaves room for what is on its way and for offers.
constexpr size_t kCatchUpShare = 3;
// A run of 64 keeps up with 1,600 blocks a second while a sync takes under 30 ms. The newest blocks
// go one by one, so that none of them waits for another, and pruning gets its turns. But a silent
// relay is of use only once it has them all, so its run is whatever catching up has brought.
constexpr size_t kMostRunBlocks = 64;
constexpr size_t kMostRunBytes = 1 << 20;
constexpr ledger::Height kTakenSingly = 112;
// To describe less takes under 0.2 ms, which is not worth a job.
constexpr size_t kLeastBytesToLookAhead = 500'000;
// To write more after the verdict takes longer than the second sync that it saves.
constexpr size_t kMostLateCandidateBytes = 2'000'000;
constexpr size_t kMostVerdicts = 1 << 14;
constexpr Duration kRetry = 200ms;
// A block that has waited this long is forgotten. If it matters, someone still has it.
constexpr Duration kLongestWait = 3h;
// A deep fork has this long to overtake in an external validator, unless it has the best header.
constexpr Duration kDeepForkWait = 2min;
constexpr size_t kMostMisfits = 4;
constexpr Duration kRestAfterMisfit = 1s;

size_t size_of(const Quarantine::Item& item) { return item.arrival.prepared->info().body_bytes; }
const Hash& hash_of(const Quarantine::Item& item) { return item.arrival.prepared->hash(); }
const Hash& parent_of(const Quarantine::Item& item) {
  return item.arrival.prepared->info().header.parent;
}

}  // namespace

const Quarantine::Item* Quarantine::find(const Hash& hash) const {
  const auto found = items_.find(hash);
  return found != items_.end() ? &found->second : nullptr;
}

void Quarantine::vouch_for(const Hash& hash) {
  Item& item = items_.at(hash);
  item.vouched = true;
  item.retry_at = kLongAgo;
  changed_.push_back(hash);
}

const Quarantine::Item* Quarantine::next_in_line() const {
  if (validating_.empty()) return nullptr;
  const auto children = children_of(hash_of(*validating_.back()));
  return children.empty() ? nullptr : children.front();
}

const std::string* Quarantine::verdict_on(const Hash& hash) const {
  const auto found = verdicts_.find(hash);
  return found != verdicts_.end() ? &found->second : nullptr;
}

const std::string* Quarantine::verdict_on_body(const wire::BlockInfo& info) const {
  for (const auto& [wrong, reason] : wrong_bodies_) {
    // Not by the digests, which an offerer may misstate.
    if (wrong.header == info.header && wrong.body_bytes == info.body_bytes) return &reason;
  }
  return nullptr;
}

// Higher blocks do not count, or offered ones that wait for this very block would hold it up. Nor
// do those that wait for the validator to see it.
bool Quarantine::has_room_for(const Entry& entry) const {
  if (inventory_.validated(*entry.parent)) return true;
  if (entry.height >= inventory_.tip().height + kMostItems / kCatchUpShare) return false;
  const bool seen = is_shelved(entry);
  size_t items = by_height_.size() - (seen ? 0 : inconclusive_items_);
  size_t bytes = bytes_by_height_ - (seen ? 0 : inconclusive_bytes_);
  for (auto top = by_height_.rbegin();
       items >= kMostItems / kCatchUpShare || bytes >= kMostBytes / kCatchUpShare; ++top) {
    if (top->first.first <= entry.height) return false;
    if (!seen && top->second->inconclusive) continue;
    --items;
    bytes -= size_of(*top->second);
  }
  return true;
}

bool Quarantine::has_room_for_misfit() const { return misfits_.size() < kMostMisfits; }

void Quarantine::set_inconclusive(Item& item, bool inconclusive) {
  if (std::exchange(item.inconclusive, inconclusive)) {
    --inconclusive_items_;
    inconclusive_bytes_ -= size_of(item);
  }
  if (inconclusive) {
    ++inconclusive_items_;
    inconclusive_bytes_ += size_of(item);
  }
}

void Quarantine::erase(Item& item) {
  const Hash hash = hash_of(item);
  set_inconclusive(item, false);
  misfits_.erase(hash);
  if (hash == held_back_) held_back_because_.clear();
  if (item.entry != nullptr) {
    line_.erase(&item);
    by_height_.erase({item.entry->height, hash});
    bytes_by_height_ -= size_of(item);
  }
  children_.erase(item.among_children);
  bytes_ -= size_of(item);
  items_.erase(hash);
  review_children_of(hash);
}

bool Quarantine::holds_better_tip() const {
  return std::ranges::any_of(by_height_ | std::views::values, [&](const Item* item) {
    return item->rooted && item->entry->work > inventory_.tip().work;
  });
}

void Quarantine::make_room(const Item* added) {
  const Entry& tip = inventory_.tip();
  const Entry* window =
      HeaderTree::ancestor(&tip, tip.height - std::min(tip.height, wire::kForkWindow));
  const auto descends = [](const Item& item, const Entry* from) {
    return from != nullptr && HeaderTree::ancestor(item.entry, from->height) == from;
  };
  // Peers and their clients need a new tip, however long this relay's own store has been stuck.
  const Entry* best = inventory_.tree().best();
  const auto is_news = [&](const Item& item) {
    return item.entry == best ||
           (&item == added && item.entry != nullptr && item.entry->work == best->work);
  };
  // Of other blocks that can be validated the newest goes, as the others are its ancestors or
  // ahead.
  const auto worth = [&](const auto& entry) {
    const Item& item = entry.second;
    const int64_t height = item.entry != nullptr ? item.entry->height : INT64_MAX;
    const Duration since = item.since.time_since_epoch();
    return std::tuple(item.validating, is_news(item), item.rooted && descends(item, &tip),
                      item.rooted && descends(item, window), item.rooted, !item.inconclusive,
                      item.rooted ? 0 : -height, item.from.kind != fastpath::SenderKind::node,
                      item.rooted ? -since : since);
  };
  while (items_.size() > kMostItems || bytes_ > kMostBytes) {
    const auto least = std::ranges::min_element(items_, {}, worth);
    const Hash hash = least->first;
    if (least->second.inconclusive) shelved_.insert(least->second.entry);
    erase(least->second);
    context_.count("pushed_out");
    owner_.on_lost(hash);
  }
}

void Quarantine::expect(const ledger::BlockPtr& block) {
  if (!items_.empty() || block->bytes().size() < kLeastBytesToLookAhead ||
      block->header().parent != inventory_.tip().hash)
    return;
  context_.host.run(
      Host::Worker::validation, [&chain = context_.chain, block] { chain.look_ahead(*block); },
      [](Instant /*now*/) {});
}

void Quarantine::add(Arrival arrival, Origin from, Instant now) {
  const Hash hash = arrival.prepared->hash();
  if (const auto other = items_.find(hash); other != items_.end() && from.described) {
    Item& waiting = other->second;
    // The two bodies of a hash differ in size.
    if (waiting.body_unknown && !waiting.vouched && !waiting.validating &&
        size_of(waiting) != arrival.prepared->info().body_bytes)
      erase(waiting);
  }
  const auto [place, added] =
      items_.try_emplace(hash, Item{std::move(arrival), std::move(from), now});
  if (!added) return;
  Item& item = place->second;
  bytes_ += size_of(item);
  item.among_children = children_.emplace(parent_of(item), &item);
  review_all_at_ = std::min(review_all_at_, now + kRetry);
  changed_.push_back(hash);
  review_changed(now);
  // A new copy of a damaged block takes no time, and may spare a side block a long search.
  if (const Item* first = first_in_line();
      first != nullptr && validating() &&
      (extends_tip(*first->entry) || first->repairs ||
       first->entry->work > validating_.front()->entry->work)) {
    side_validation_.request_stop();
  }
  make_room(find(hash));
}

void Quarantine::condemn(const Hash& hash, const std::string& reason, std::string_view sender) {
  if (!verdicts_.try_emplace(hash, reason).second) return;
  verdict_order_.push_back(hash);
  if (verdict_order_.size() > kMostVerdicts) {
    verdicts_.erase(verdict_order_.front());
    verdict_order_.pop_front();
  }
  changed_.push_back(hash);
  review_children_of(hash);
  context_.count("rejected");
  context_.host.on_rejected(hash, reason);
  context_.host.on_refused({hash, sender, reason});
  owner_.on_invalid(hash, reason);
}

// Whether it can be validated now. Otherwise it is condemned, or notes why it waits.
bool Quarantine::is_ready(Item& item, Instant now) {
  const Hash& hash = hash_of(item);
  const ledger::Header& header = item.arrival.prepared->info().header;
  if (verdict_on(header.parent) != nullptr) {
    condemn(hash, fmt::format("its parent {} is invalid", header.parent.hex()), item.from.name);
    return false;
  }
  if (item.entry == nullptr) {
    ledger::HeaderTree& tree = inventory_.tree();
    const HeaderVerdict verdict =
        tree.find(hash) != nullptr ? HeaderVerdict::ok : tree.add(header, context_.block_clock);
    if (verdict == HeaderVerdict::too_early || verdict == HeaderVerdict::parent_unknown) {
      item.waits_because = to_string(verdict);
      return false;
    }
    if (verdict != HeaderVerdict::ok) {
      if (context_.has_validator) {
        ask_about_misfit(item, verdict, now);
      } else {
        condemn(hash, std::string(to_string(verdict)), item.from.name);
      }
      return false;
    }
    item.entry = tree.find(hash);
    shelved_.erase(item.entry);
    item.waits_because.clear();
    by_height_.emplace(std::pair(item.entry->height, hash), &item);
    bytes_by_height_ += size_of(item);
  }
  const Item* parent = find(header.parent);
  const bool parent_valid = inventory_.validated(*item.entry->parent);
  item.rooted = !item.inconclusive && (parent_valid || (parent != nullptr && parent->rooted));
  // An external validator judges the loser of a race only once it has been shown a child.
  const bool parent_done =
      parent_valid || (parent != nullptr ? parent->inconclusive : is_shelved(*item.entry->parent));
  if (!parent_done) {
    item.waits_because = parent != nullptr ? parent->waits_because : "its parent block is missing";
  }
  return parent_done && now >= item.retry_at;
}

void Quarantine::ask_about_misfit(Item& item, HeaderVerdict verdict, Instant now) {
  if (item.answered) return;
  item.waits_because = store::misfit_because(verdict);
  if (inventory_.find_validated(parent_of(item)) == nullptr) return;
  misfits_.insert(hash_of(item));
  if (now < next_misfit_at_) return;
  next_misfit_at_ = kNever;
  const auto outcome = std::make_shared<store::Outcome>();
  context_.host.run(
      Host::Worker::validation,
      [&chain = context_.chain, block = item.arrival.prepared->block(), outcome] {
        *outcome = chain.accept(block);
      },
      [this, hash = hash_of(item), outcome](Instant done) {
        next_misfit_at_ = done + kRestAfterMisfit;
        on_misfit(hash, *outcome);
      });
}

void Quarantine::on_misfit(const Hash& hash, const store::Outcome& outcome) {
  const auto found = items_.find(hash);
  if (found == items_.end()) return;
  Item& item = found->second;
  if (outcome.kind == store::Outcome::Kind::invalid)
    return condemn(hash, outcome.reason, item.from.name);
  if (outcome.kind == store::Outcome::Kind::wrong_body) {
    wrong_bodies_.push_back({item.arrival.prepared->info(), outcome.reason});
    return erase(item);
  }
  item.answered = outcome.misfit || outcome.inconclusive;
  if (item.answered) misfits_.erase(hash);
  if (!outcome.misfit) return;
  held_back_ = hash;
  held_back_because_ = item.waits_because = outcome.reason;
}

bool Quarantine::is_outdated(const Item& item, Instant now) const {
  const Entry& tip = inventory_.tip();
  const Entry* best = inventory_.tree().best();
  return item.inconclusive && item.entry->height + wire::kForkWindow < tip.height &&
         now > item.since + kDeepForkWait &&
         (best->work <= tip.work || HeaderTree::ancestor(best, item.entry->height) != item.entry);
}

// A block whose parent is unjudged is merely shown again.
Quarantine::Rank Quarantine::rank_of_retry(const Item& item) const {
  const Entry& entry = *item.entry;
  const Entry* best = inventory_.tree().best();
  const ledger::Work& held = inventory_.tip().work;
  if (item.inconclusive && !inventory_.validated(*entry.parent)) return Rank::idle;
  if (item.repairs) return Rank::toward_more_work;
  if (best->work > held && HeaderTree::ancestor(best, entry.height) == &entry)
    return Rank::toward_best_header;
  return std::max(entry.work, item.shown_work) > held ? Rank::toward_more_work : Rank::idle;
}

void Quarantine::review(Item& item, Instant now) {
  const Hash& hash = hash_of(item);
  const std::tuple before(item.entry, item.rooted, item.waits_because);
  if (item.entry != nullptr) line_.erase(&item);
  const bool ready = verdict_on(hash) == nullptr && is_ready(item, now);
  const bool outdated = ready && is_outdated(item, now);
  const bool pruned = item.entry != nullptr && !inventory_.can_build_on(*item.entry->parent);
  if (verdict_on(hash) != nullptr || outdated || pruned || now > item.since + kLongestWait)
    return erase(item);
  if (ready) {
    item.repairs = inventory_.damaged(*item.entry);
    item.rank = item.retry_at == kLongAgo ? Rank::untried : rank_of_retry(item);
    item.turn = item.retry_at;
    line_.insert(&item);
  }
  if (before != std::tie(item.entry, item.rooted, item.waits_because)) review_children_of(hash);
}

void Quarantine::review_children_of(const Hash& hash) {
  for (const Item* child : children_of(hash)) changed_.push_back(hash_of(*child));
}

void Quarantine::review_changed(Instant now) {
  for (; !changed_.empty(); changed_.pop_front()) {
    const auto found = items_.find(changed_.front());
    if (found == items_.end() || found->second.validating) continue;
    context_.count("quarantine_reviews");
    review(found->second, now);
  }
}

bool Quarantine::GoesBefore::operator()(const Item* a, const Item* b) const {
  return std::tie(a->rank, a->turn, b->repairs, b->entry->work, a->since, a->entry->hash) <
         std::tie(b->rank, b->turn, a->repairs, a->entry->work, b->since, b->entry->hash);
}

const Quarantine::Item* Quarantine::first_in_line() const {
  for (const Item* child : children_of(inventory_.tip().hash)) {
    if (child->entry != nullptr && line_.contains(child) && child->rank == Rank::untried)
      return child;
  }
  if (line_.empty()) return nullptr;
  // New side blocks, however many, take only every other turn from a retry that may gain work.
  const Item* first = *line_.begin();
  if (last_was_retry_ || rank_of_retry(*first) != Rank::idle) return first;
  const auto retry =
      std::ranges::find_if(line_, [](const Item* item) { return item->rank != Rank::untried; });
  return retry != line_.end() && (*retry)->rank != Rank::idle ? *retry : first;
}

void Quarantine::add_run() {
  const bool silent = !owner_.announces();
  const size_t most_blocks =
      std::min(longest_run_, silent ? kMostItems / kCatchUpShare : kMostRunBlocks);
  const size_t most_bytes = silent ? kMostBytes / kCatchUpShare : kMostRunBytes;
  const ledger::Height singly = silent ? 0 : kTakenSingly;
  const ledger::Height highest = by_height_.rbegin()->first.first;
  size_t bytes = size_of(*validating_.front());
  while (validating_.size() < most_blocks) {
    const auto children = children_of(hash_of(*validating_.back()));
    Item* next = children.empty() ? nullptr : children.front();
    if (next == nullptr || !next->rooted || next->entry->height + singly > highest) return;
    bytes += size_of(*next);
    if (bytes > most_bytes) return;
    validating_.push_back(next);
  }
}

// Coding takes less time than storing, so the manifest is ready with the verdict. Whoever needs it
// first does it, and the other waits. A block of one stripe is not worth a job.
void Quarantine::code_meanwhile(Item& item) {
  if (item.coding.valid() || item.retry_at != kLongAgo ||
      size_of(item) <= transfer::StripeLayout::kBytesPerStripe)
    return;
  item.coding = std::async(std::launch::deferred, [arrival = item.arrival]() mutable {
    arrival.code();
    return arrival.objects;
  });
  context_.host.run(
      Host::Worker::archive,
      [coding = item.coding, bytes = size_of(item), &host = context_.host] {
        coding.wait();
        host.on_coded(bytes);
      },
      [](Instant /*now*/) {});
}

void Quarantine::validate(Item& item, Instant started) {
  const Entry& entry = *item.entry;
  line_.erase(&item);
  validating_ = {&item};
  validating_since_ = started;
  last_was_retry_ = item.rank != Rank::untried;
  if (extends_tip(entry)) add_run();
  std::vector<store::NewBlock> blocks;
  for (Item* each : validating_) {
    each->validating = true;
    const transfer::PreparedBlock& prepared = *each->arrival.prepared;
    blocks.push_back({prepared.block(), Inventory::note_for(prepared.info())});
  }
  std::optional<Bytes> record;
  if (blocks.size() == 1 && owner_.announces() && entry.work > floor_.work())
    record = floor_.record_with(entry.work);
  // A block that could not be stored before will hardly be now.
  const bool is_news = extends_tip(entry) && item.retry_at == kLongAgo;
  const ledger::BlockPtr candidate = record && is_news ? blocks[0].block : nullptr;
  if (candidate && !context_.has_validator) floor_.candidate().propose(candidate, entry.work);
  side_validation_ = extends_tip(entry) ? std::stop_source(std::nostopstate) : std::stop_source();
  const bool vouched =
      item.vouched || (item.repairs && context_.chain.note(entry.hash) == blocks[0].note);
  const auto tell_valid = [this, &entry, candidate](Instant now) {
    if (candidate && context_.has_validator && candidate->bytes().size() <= kMostLateCandidateBytes)
      floor_.candidate().propose(candidate, entry.work);
    owner_.on_valid(entry, now);
  };
  std::function<void()> on_valid;
  if (is_news) on_valid = [&host = context_.host, tell_valid] { host.post(tell_valid); };
  const auto outcomes = std::make_shared<std::vector<store::Outcome>>();
  context_.host.run(
      Host::Worker::validation,
      [&chain = context_.chain, blocks = std::move(blocks), record, vouched, on_valid,
       interrupt = side_validation_.get_token(), outcomes] {
        if (blocks.size() > 1) {
          for (store::ValidBlock& block : chain.accept_run(blocks))
            outcomes->push_back({store::Outcome::Kind::accepted, std::move(block)});
        }
        if (outcomes->empty())
          outcomes->push_back(
              chain.accept(blocks[0].block, blocks[0].note, record, interrupt, vouched, on_valid));
      },
      [this, record, outcomes](Instant now) {
        if (record && outcomes->front().block) floor_.on_stored(*record, now);
        on_outcomes(*outcomes, now);
      });
  if (!owner_.announces()) return;
  code_meanwhile(item);
  context_.fronts.stage(*item.arrival.prepared);
}

// Blocks of a run beyond the last outcome wait again.
void Quarantine::on_outcomes(const std::vector<store::Outcome>& outcomes, Instant now) {
  const std::vector<Item*> items = std::exchange(validating_, {});
  if (outcomes.size() > 1) context_.count("runs_accepted");
  if (items.size() > 1 && outcomes.size() == 1) {
    longest_run_ = items.size() / 2;
  } else if (outcomes.front().block) {
    longest_run_ = 2 * std::min(longest_run_, kMostItems);
  }
  for (size_t i = 0; i < items.size(); ++i) {
    items[i]->validating = false;
    changed_.push_back(hash_of(*items[i]));
    if (i < outcomes.size()) on_outcome(*items[i], outcomes[i], now);
  }
}

const Entry* Quarantine::being_judged() const {
  if (!validating()) return nullptr;
  const Item& item = *validating_.front();
  const bool is_shown_again =
      last_was_retry_ && (item.inconclusive || !inventory_.validated(*item.entry->parent));
  return is_shown_again ? nullptr : item.entry;
}

void Quarantine::on_unavailable(Item& item, const store::Outcome& outcome, Instant now) {
  const Entry& entry = *item.entry;
  const bool overtakes = !item.inconclusive && entry.work > inventory_.tip().work;
  for (const Entry* below = entry.parent; overtakes && !inventory_.validated(*below);
       below = below->parent) {
    const auto found = items_.find(below->hash);
    if (found == items_.end()) continue;
    Item& ancestor = found->second;
    // The validator judges the branch once it has overtaken, so its first block need wait no more.
    if (ancestor.shown_work <= inventory_.tip().work && inventory_.validated(*below->parent)) {
      ancestor.retry_at = std::min(ancestor.retry_at, now);
      changed_.push_back(below->hash);
    }
    ancestor.shown_work = std::max(ancestor.shown_work, entry.work);
  }
  item.waits_because = outcome.reason;
  item.coding = {};  // It would treble what a waiting block takes.
  set_inconclusive(item, outcome.inconclusive);
  item.body_unknown = outcome.body_unknown;
  if (item.body_unknown) owner_.on_body_unknown(entry.hash);
  // The validator may have lost the parent in a crash.
  if (!item.inconclusive && shelved_.erase(entry.parent) > 0) owner_.on_lost(entry.parent->hash);
  const bool can_wait = (item.body_unknown && !item.vouched) ||
                        (item.inconclusive && entry.work <= inventory_.tip().work);
  item.retry_at = now + (can_wait ? 5 * kRetry : kRetry);
  retries_.emplace(item.retry_at, entry.hash);
  review_children_of(entry.hash);
  for (const Entry* damaged : inventory_.find_damage()) owner_.on_lost(damaged->hash);
  if (!outcome.inconclusive && inventory_.can_build_on(*entry.parent)) {
    held_back_ = entry.hash;
    held_back_because_ = outcome.reason;
  } else if (entry.hash == held_back_) {
    held_back_because_.clear();
  }
}

void Quarantine::on_outcome(Item& item, const store::Outcome& outcome, Instant now) {
  const Entry& entry = *item.entry;
  floor_.candidate().on_outcome(entry.hash, outcome.kind);
  if (outcome.interrupted) return;
  if (outcome.kind == store::Outcome::Kind::unavailable) return on_unavailable(item, outcome, now);
  held_back_because_.clear();
  Arrival arrival = item.arrival;
  if (outcome.block && item.coding.valid()) arrival.objects = item.coding.get();
  const std::string sender = item.from.name;
  const Stages stages{item.from.receiving, validating_since_ - item.since, now - validating_since_};
  erase(item);
  if (outcome.kind == store::Outcome::Kind::invalid)
    return condemn(entry.hash, outcome.reason, sender);
  if (outcome.kind == store::Outcome::Kind::wrong_body) {
    wrong_bodies_.push_back({arrival.prepared->info(), outcome.reason});
    context_.count("bad_bodies");
    context_.host.on_refused({entry.hash, sender, outcome.reason});
    return owner_.on_lost(entry.hash);
  }

  for (Item* child : children_of(entry.hash)) {
    child->retry_at = kLongAgo;
    child->waits_because.clear();
  }
  inventory_.add(entry);
  context_.fronts.publish(*outcome.block, *arrival.prepared, &entry == &inventory_.tip());
  context_.count("accepted");
  context_.host.on_held(entry);
  context_.host.on_timed(stages);
  owner_.on_accepted(entry, std::move(arrival), now);
  if (!outcome.regained.empty()) regain(outcome.regained, now);
}

void Quarantine::regain(std::span<const ledger::Header> headers, Instant now) {
  const Entry* tip_before = &inventory_.tip();
  for (const ledger::Header& header : headers) {
    const Entry& entry = *inventory_.tree().add_checked(header, header.hash());
    inventory_.add(entry);
    review_children_of(entry.hash);
    context_.count("regained");
    context_.host.on_held(entry);
    owner_.on_held(entry, now);
  }
  if (&inventory_.tip() != tip_before) owner_.on_tip_regained(now);
}

Instant Quarantine::advance(Instant now) {
  if (!validating_.empty()) {
    if (floor_.writing() && !floor_.covers(inventory_.tip().work)) side_validation_.request_stop();
    return kNever;
  }
  while (!retries_.empty() && retries_.begin()->first <= now)
    changed_.push_back(retries_.extract(retries_.begin()).mapped());
  if (now >= review_all_at_) {
    review_all_at_ = items_.empty() ? kNever : now + kRetry;
    std::ranges::copy(items_ | std::views::keys, std::back_inserter(changed_));
  }
  review_changed(now);
  if (const Item* first = first_in_line()) {
    if (now < floor_.awaits_copy_until()) return floor_.awaits_copy_until();
    validate(items_.at(hash_of(*first)), now);
    return now;
  }
  return std::min(review_all_at_, retries_.empty() ? kNever : retries_.begin()->first);
}

}  // namespace tessera::slowpath

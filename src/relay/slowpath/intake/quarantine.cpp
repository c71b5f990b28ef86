#include "slowpath/intake/quarantine.h"

#include <fmt/format.h>

namespace tessera::slowpath {
namespace {

using ledger::Entry;
using ledger::Hash;
using ledger::HeaderVerdict;

constexpr size_t kMostItems = 1024;
constexpr size_t kMostBytes = size_t{160} << 20;
// Catching up may fill this share, which leaves room for what is on its way and for offers.
constexpr size_t kCatchUpShare = 3;
constexpr size_t kMostVerdicts = 1 << 14;
constexpr Duration kRetry = 200ms;
// A block that has waited this long is forgotten. If it matters, someone still has it.
constexpr Duration kLongestWait = 3h;

size_t size_of(const Quarantine::Item& item) { return item.arrival.prepared->info().body_bytes; }
const Hash& parent_of(const Quarantine::Item& item) {
  return item.arrival.prepared->info().header.parent;
}

}  // namespace

const Quarantine::Item* Quarantine::find(const Hash& hash) const {
  const auto found = items_.find(hash);
  return found != items_.end() ? &found->second : nullptr;
}

const Quarantine::Item* Quarantine::next_in_line() const {
  if (!validating_) return nullptr;
  for (const auto& [hash, item] : items_) {
    if (parent_of(item) == *validating_) return &item;
  }
  return nullptr;
}

const std::string* Quarantine::verdict_on(const Hash& hash) const {
  const auto found = verdicts_.find(hash);
  return found != verdicts_.end() ? &found->second : nullptr;
}

// Higher blocks do not count, or offered ones that wait for this very block would hold it up.
const std::string* Quarantine::verdict_on_body(const wire::BlockInfo& info) const {
  for (const auto& [wrong, reason] : wrong_bodies_) {
    // Not by the digests, which an offerer may misstate.
    if (wrong.header == info.header && wrong.body_bytes == info.body_bytes) return &reason;
  }
  return nullptr;
}

bool Quarantine::has_room_for(const Entry& entry) const {
  if (inventory_.validated(*entry.parent)) return true;
  if (entry.height >= inventory_.tip().height + kMostItems / kCatchUpShare) return false;
  if (items_.size() < kMostItems / kCatchUpShare && bytes_ < kMostBytes / kCatchUpShare)
    return true;
  size_t items = 0;
  size_t bytes = 0;
  for (const auto& [hash, item] : items_) {
    const Entry* other = inventory_.tree().find(hash);
    if (other == nullptr || other->height > entry.height) continue;
    ++items;
    bytes += size_of(item);
  }
  return items < kMostItems / kCatchUpShare && bytes < kMostBytes / kCatchUpShare;
}

void Quarantine::erase(Items::iterator item) {
  bytes_ -= size_of(item->second);
  items_.erase(item);
}

// Whether it and its waiting ancestors lead down to a validated block, none of them early.
bool Quarantine::rooted(const Item& item, std::map<const Item*, bool>& known) const {
  if (const auto found = known.find(&item); found != known.end()) return found->second;
  const Item* parent = find(parent_of(item));
  const bool sound = inventory_.tree().find(item.arrival.prepared->hash()) != nullptr &&
                     !item.inconclusive &&
                     (inventory_.find_validated(parent_of(item)) != nullptr ||
                      (parent != nullptr && rooted(*parent, known)));
  return known[&item] = sound;
}

bool Quarantine::holds_better_tip() const {
  std::map<const Item*, bool> known;
  return std::ranges::any_of(items_, [&](const auto& item) {
    const Entry* entry = inventory_.tree().find(item.first);
    return entry != nullptr && entry->work > inventory_.tip().work && rooted(item.second, known);
  });
}

void Quarantine::make_room() {
  while (items_.size() > kMostItems || bytes_ > kMostBytes) {
    std::map<const Item*, bool> known;
    // Of blocks that can be validated the newest goes, as the others are its ancestors or ahead.
    const auto worth = [&](const auto& entry) {
      const Item& item = entry.second;
      const bool sound = rooted(item, known);
      return std::tuple(entry.first == validating_, sound,
                        item.from.kind != fastpath::SenderKind::node,
                        sound ? -item.since.time_since_epoch() : item.since.time_since_epoch());
    };
    const auto least = std::ranges::min_element(items_, {}, worth);
    const Hash hash = least->first;
    erase(least);
    context_.count("pushed_out");
    owner_.on_lost(hash);
  }
}

void Quarantine::add(Arrival arrival, Origin from, Instant now) {
  const Hash hash = arrival.prepared->hash();
  const auto [item, added] =
      items_.try_emplace(hash, Item{std::move(arrival), std::move(from), now});
  if (!added) return;
  bytes_ += size_of(item->second);
  due_ = kLongAgo;
  const Entry* entry = ready_entry(hash, item->second, now);
  if (entry != nullptr && is_urgent(*entry)) side_validation_.request_stop();
  make_room();
}

void Quarantine::condemn(const Hash& hash, const std::string& reason, std::string_view sender) {
  if (!verdicts_.try_emplace(hash, reason).second) return;
  verdict_order_.push_back(hash);
  if (verdict_order_.size() > kMostVerdicts) {
    verdicts_.erase(verdict_order_.front());
    verdict_order_.pop_front();
  }
  due_ = kLongAgo;
  context_.count("rejected");
  context_.host.on_rejected(hash, reason);
  context_.host.on_refused({hash, sender, reason});
  owner_.on_invalid(hash, reason);
}

// The block's entry if it can be validated now. Otherwise it is condemned, or notes why it waits.
const Entry* Quarantine::ready_entry(const Hash& hash, Item& item, Instant now) {
  const ledger::Header& header = item.arrival.prepared->info().header;
  if (verdict_on(header.parent) != nullptr) {
    condemn(hash, fmt::format("its parent {} is invalid", header.parent.hex()), item.from.name);
    return nullptr;
  }
  ledger::HeaderTree& tree = inventory_.tree();
  const Entry* entry = tree.find(hash);
  if (entry == nullptr) {
    const HeaderVerdict verdict = tree.add(header, context_.wall);
    if (verdict == HeaderVerdict::too_early || verdict == HeaderVerdict::parent_unknown) {
      item.waits_because = to_string(verdict);
      return nullptr;
    }
    if (verdict != HeaderVerdict::ok) {
      condemn(hash, std::string(to_string(verdict)), item.from.name);
      return nullptr;
    }
    entry = tree.find(hash);
    item.waits_because.clear();
    due_ = kLongAgo;  // Its children can now join the tree.
  }
  // An external validator judges the loser of a race only once it has been shown a child.
  const Item* parent = find(header.parent);
  const bool parent_done =
      inventory_.validated(*entry->parent) || (parent != nullptr && parent->inconclusive);
  if (!parent_done) {
    item.waits_because = parent != nullptr ? parent->waits_because : "its parent block is missing";
  }
  return parent_done && now >= item.retry_at ? entry : nullptr;
}

bool Quarantine::goes_before(const Entry& a, const Entry& b) const {
  return std::tuple(is_urgent(a), a.work, find(b.hash)->since) >
         std::tuple(is_urgent(b), b.work, find(a.hash)->since);
}

void Quarantine::validate(const Entry& entry, const Item& item, Instant started) {
  validating_ = entry.hash;
  validating_since_ = started;
  const auto outcome = std::make_shared<store::Outcome>();
  std::optional<Bytes> record;
  if (owner_.announces() && entry.work > floor_.work()) record = floor_.record_with(entry.work);
  side_validation_ = extends_tip(entry) ? std::stop_source(std::nostopstate) : std::stop_source();
  const transfer::PreparedBlock& prepared = *item.arrival.prepared;
  context_.host.run(
      Host::Worker::validation,
      [&chain = context_.chain, block = prepared.block(),
       note = Inventory::note_for(prepared.info()), record,
       interrupt = side_validation_.get_token(),
       outcome] { *outcome = chain.accept(block, note, record, interrupt); },
      [this, &entry, record, outcome](Instant now) {
        if (record && outcome->kind == store::Outcome::Kind::accepted) floor_.on_stored(*record);
        on_outcome(entry, *outcome, now);
      });
}

void Quarantine::on_outcome(const Entry& entry, const store::Outcome& outcome, Instant now) {
  const auto found = items_.find(entry.hash);
  Item& item = found->second;
  validating_.reset();
  due_ = kLongAgo;
  if (outcome.interrupted) return;
  if (outcome.kind == store::Outcome::Kind::unavailable) {
    item.waits_because = outcome.reason;
    item.inconclusive = outcome.inconclusive;
    item.retry_at =
        now + (outcome.inconclusive && entry.work <= inventory_.tip().work ? 5 * kRetry : kRetry);
    if (!outcome.inconclusive) held_back_because_ = outcome.reason;
    for (const Entry* damaged : inventory_.find_damage()) owner_.on_lost(damaged->hash);
    return;
  }
  held_back_because_.clear();
  Arrival arrival = item.arrival;
  const std::string sender = item.from.name;
  const Stages stages{item.from.receiving, validating_since_ - item.since, now - validating_since_};
  erase(found);
  if (outcome.kind == store::Outcome::Kind::invalid)
    return condemn(entry.hash, outcome.reason, sender);
  if (outcome.kind == store::Outcome::Kind::wrong_body) {
    wrong_bodies_.push_back({arrival.prepared->info(), outcome.reason});
    context_.count("bad_bodies");
    context_.host.on_refused({entry.hash, sender, outcome.reason});
    return owner_.on_lost(entry.hash);
  }

  for (auto& [hash, other] : items_) {
    if (parent_of(other) != entry.hash) continue;
    other.retry_at = kLongAgo;
    other.waits_because.clear();
  }
  inventory_.add(entry);
  context_.cache.publish(*outcome.block, arrival.prepared->bytes(wire::Part::sketch),
                         &entry == &inventory_.tip(),
                         arrival.prepared->bytes(wire::Part::body_repair));
  context_.count("accepted");
  context_.host.on_held(entry);
  context_.host.on_timed(stages);
  owner_.on_accepted(entry, std::move(arrival), now);
}

Instant Quarantine::advance(Instant now) {
  if (validating_) {
    // The cache will want the repair data. It is made in this later call, once the forwards are
    // out.
    find(*validating_)->arrival.prepared->bytes(wire::Part::body_repair);
    return kNever;
  }
  const Entry* best = nullptr;
  while (now >= due_) {
    due_ = items_.empty() ? kNever : now + kRetry;
    best = nullptr;
    for (auto it = items_.begin(); it != items_.end();) {
      const auto current = it++;
      Item& item = current->second;
      const Entry* entry =
          verdict_on(current->first) == nullptr ? ready_entry(current->first, item, now) : nullptr;
      const bool outdated = item.inconclusive && entry != nullptr &&
                            entry->height + wire::kForkWindow < inventory_.tip().height;
      if (verdict_on(current->first) != nullptr || outdated || now > item.since + kLongestWait) {
        erase(current);
      } else if (entry != nullptr && (best == nullptr || goes_before(*entry, *best))) {
        best = entry;
      }
    }
  }
  if (items_.empty()) held_back_because_.clear();
  if (best != nullptr) validate(*best, *find(best->hash), now);
  return validating_ ? now : due_;
}

}  // namespace tessera::slowpath

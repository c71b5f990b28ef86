#include "slowpath/mesh/audit.h"

#include <fmt/format.h>

namespace tessera::slowpath {
namespace {

using ledger::Entry;

// A difference that lasts this long is no block in transit.
constexpr Duration kAuditAfter = 600ms;
constexpr Duration kLookPeriod = 50ms;
// What P2 allows a block.
constexpr Duration kNoProgress = 5s;
// Above any tip, so only the anchor comes.
constexpr wire::GetChain kAskLowestBlock{UINT32_MAX, true};

}  // namespace

void Audit::scan(const Peer& peer, ledger::Height from) {
  tracker_.scan(peer.id, std::max(from, inventory_.lowest_block()));
  context_.count("audits");
}

// The headers of a peer that is far ahead may not connect yet.
void Audit::scan_all(const Peer& peer, Comparison& comparison) {
  scan(peer, comparison.lowest_block.value_or(0));
  comparison.audited_difference = comparison.difference;
  if (peer.holdings.work <= inventory_.tip().work)
    comparison.headers = std::max(comparison.headers, Comparison::Headers::being_read);
}

void Audit::on_holdings(Peer& peer, Instant now) {
  if (!peer.heard()) return;
  Comparison& comparison = comparisons_[peer.id];
  const uint64_t difference = peer.holdings.inventory - inventory_.holdings().inventory;
  // Old blocks that only this peer has may have been given up meanwhile.
  const bool was_away = std::exchange(comparison.heard, now) + transfer::kSilenceLimit < now;
  if (std::exchange(comparison.difference, difference) != difference) {
    comparison.audit_at = now + kAuditAfter;
    comparison.audits = 0;
  }
  if (difference == 0 || was_away) comparison.audited_difference = 0;
  if (was_away) comparison.audited_laggard.reset();
  if (difference == 0) comparison.headers = Comparison::Headers::known;
  if (difference == comparison.audited_difference || tracker_.scanning(peer.id)) return;
  if (now >= comparison.audit_at || (!complete() && !comparison.lowest_block))
    peer.channel().send(kAskLowestBlock);
  if (now < comparison.audit_at) return;
  comparison.audit_at = now + kAuditAfter;
  const ledger::Height top = std::min(peer.holdings.height, inventory_.tip().height);
  if (comparison.audits++ == 0) return scan(peer, top - std::min(top, 2 * wire::kForkWindow));
  // While one of the two stands still, each block of the other makes a new difference.
  const wire::Holdings& own = inventory_.holdings();
  const uint64_t laggard = (own.work < peer.holdings.work ? own : peer.holdings).inventory;
  const bool is_stuck = std::exchange(comparison.audited_laggard, laggard) == laggard &&
                        own.work != peer.holdings.work;
  if (!is_stuck) return scan_all(peer, comparison);
  comparison.audited_difference = difference;
}

void Audit::on_anchor(const Peer& peer, const wire::ChainAnchor& anchor) {
  const auto found = comparisons_.find(peer.id);
  if (found != comparisons_.end()) found->second.lowest_block = anchor.lowest_block;
}

void Audit::on_header(const Entry& entry) {
  if (!complete()) lacking_.push_back(&entry);
}

void Audit::on_description(const Peer& peer, const wire::Description& description) {
  const Entry* entry = complete() ? nullptr : inventory_.tree().find(description.block);
  if (entry == nullptr || (description.held && !denied_by_.contains(entry))) return;
  const uint64_t bit = uint64_t{1} << peer.id;
  uint64_t& deniers = denied_by_[entry];
  deniers = description.held ? deniers & ~bit : deniers | bit;
}

uint64_t Audit::awaited_peers() const {
  uint64_t mask = 0;
  for (const auto& [id, peer] : mesh_.peers())
    mask |= uint64_t{refill_.contain(id) ||
                     (comparisons_.contains(id) && (has_lost_data_ || peer.heard()))}
            << id;
  return mask;
}

// Returns how many branches have a next block that may still come. Unless data was lost, what has
// more work than the tip is the concern of lag.h.
size_t Audit::seek_blocks() {
  const uint64_t peers = awaited_peers();
  size_t branches = 0;
  for (const Entry* entry : lacking_) {
    if ((entry->work > inventory_.tip().work && !has_lost_data_) ||
        !inventory_.validated(*entry->parent) || !inventory_.can_build_on(*entry->parent) ||
        quarantine_.verdict_on(entry->hash) != nullptr)
      continue;
    const Quarantine::Item* item = quarantine_.find(entry->hash);
    if (item != nullptr ? item->inconclusive
                        : quarantine_.is_shelved(*entry) || (peers & ~denied_by_[entry]) == 0)
      continue;
    if (!tracker_.seeks(*entry)) tracker_.want(*entry);
    ++branches;
  }
  return branches;
}

std::string Audit::read_peers() {
  const uint64_t peers = awaited_peers();
  std::string obstacle;
  for (const auto& [id, peer] : mesh_.peers()) {
    if ((peers >> id & 1) == 0) continue;
    Comparison& comparison = comparisons_[id];
    if (comparison.headers == Comparison::Headers::known) continue;
    if (!tracker_.scanning(id)) {
      if (comparison.headers == Comparison::Headers::being_read) {
        comparison.headers = Comparison::Headers::known;
        continue;
      }
      scan_all(peer, comparison);
      comparison.headers = Comparison::Headers::being_read;
    }
    obstacle = fmt::format("it is comparing its blocks with those of relay {}", id);
  }
  return obstacle;
}

void Audit::advance(bool resynced, bool disk_trusted, const OlderChain& older, Instant now) {
  has_lost_data_ |= !disk_trusted;
  const uint64_t self = uint64_t{1} << context_.identity.id;
  refill_.set(has_lost_data_ && !complete() ? awaited_peers() | self : 0, now);
  if (complete() || !resynced || now < look_at_) return;
  look_at_ = now + kLookPeriod;
  const auto has_come = [&](const Entry* entry) { return inventory_.validated(*entry); };
  if (std::erase_if(lacking_, has_come) > 0 || last_progress_ == kNever) last_progress_ = now;
  incomplete_because_ = seek_blocks() > 0 ? "it is fetching blocks" : read_peers();
  if (complete()) incomplete_because_ = older.incomplete_because(awaited_peers());
  last_progress_ = std::max(last_progress_, older.last_progress());
  if (!has_lost_data_ && now > last_progress_ + kNoProgress) incomplete_because_.clear();
  if (complete()) {
    lacking_ = decltype(lacking_)();
    denied_by_.clear();
  } else if (const uint64_t unheard = awaited_peers() & ~mesh_.heard_mask(); unheard != 0) {
    incomplete_because_ += fmt::format(
        ", and no longer hears relay {} (take a relay that is gone for good off the roster)",
        std::countr_zero(unheard));
  }
}

}  // namespace tessera::slowpath

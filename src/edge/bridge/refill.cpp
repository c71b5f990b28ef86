#include "bridge/refill.h"

namespace tessera::bridge {

using ledger::Entry;
using ledger::Hash;
using State = client::SubmitResult::State;

void Refill::note_lags(const Entry* base_of_news, Instant now) {
  const ChainView& chain = relays_.chain();
  const std::vector<RelayTip>& tips = relays_.relay_tips();
  std::map<Whom, Lag> lags;
  for (const RelayTip& each : tips) {
    const Entry* entry = chain.find(each.tip);
    const bool lacks_base =
        entry != nullptr && base_of_news != nullptr &&
        ledger::HeaderTree::ancestor(entry, base_of_news->height) != base_of_news;
    const ledger::Work work = entry != nullptr ? entry->work : each.work;
    if (lacks_base || work < chain.tip().work) lags[each.relay] = {each.tip, now, work};
  }
  if (tips.size() >= lags.size() + 2) lags.clear();
  if (tips.empty() && relays_.in_step() && base_of_news != nullptr && base_of_news->height > 0) {
    lags[std::nullopt] = {base_of_news->hash, now, chain.tip().work};
  }
  for (auto& [whom, lag] : lags) {
    const auto before = lags_.find(whom);
    if (before != lags_.end() && before->second.tip == lag.tip) lag.since = before->second.since;
  }
  lags_ = std::move(lags);
}

void Refill::advance(const Entry* base_of_news, Instant now) {
  note_lags(base_of_news, now);
  if (round_) {
    const bool is_over =
        round_->asked ? now - round_->asked_at >= kAnswerTime : !round_->must_ask && queue_.empty();
    if (is_over || !lags_.contains(round_->whom)) end_round();
  }
  if (round_) {
    lags_.at(round_->whom).since = now;  // The next round is another's.
  } else if (!lags_.empty()) {
    const auto& [whom, lag] =
        *std::ranges::min_element(lags_, {}, [](const auto& each) { return each.second.since; });
    if (now - lag.since >= patience_) round_ = {.whom = whom, .tip = whom ? lag.tip : Hash{}};
  }
  if (round_ && !scout_.advance(lags_.at(round_->whom).work, now)) return;
  queue_.advance(now);
  if (round_ && round_->must_ask && !queue_.has_listed()) ask(now);
}

void Refill::end_round() {
  round_.reset();
  queue_.drop_listed();
  scout_.clear();
}

// Then only the genesis block is left to begin from.
bool Refill::is_past_root() const {
  return round_->depth + relays_.chain().root().height > relays_.chain().tip().height;
}

void Refill::ask(Instant now) {
  const ChainView& chain = relays_.chain();
  Locator locator;
  if (round_->base) {
    locator.hashes = {*round_->base};
  } else if (const Entry* tip = chain.find(round_->tip)) {
    locator.hashes = chain.locator(0, tip);
  } else {
    if (!is_past_root()) locator.hashes = chain.locator(round_->depth + 1);
    if (round_->whom) locator.hashes.insert(locator.hashes.begin(), round_->tip);
  }
  // Neighbours are not given a whole chain on a guess.
  if (locator.hashes.empty()) return end_round();
  node_.send("getheaders", encode(locator));
  round_->asked = std::move(locator);
  round_->asked_at = now;
  round_->must_ask = false;
}

bool Refill::on_headers(const std::vector<ledger::Header>& headers) {
  if (!awaits_headers()) return false;
  if (headers.empty()) {
    round_->asked.reset();
    return true;
  }
  const ChainView& chain = relays_.chain();
  const Hash& start = headers.front().parent;
  const bool is_shared = std::ranges::count(round_->asked->hashes, start) > 0;
  // That is where a node begins that has no block of the locator.
  if (!is_shared && start != relays_.params().genesis.hash()) return false;
  round_->asked.reset();
  // The list ends at the node's tip, unless it is full.
  if (!has_old_blocks_ && headers.size() > Version::kRecentBlocks) return true;
  const bool knows_tip = chain.find(round_->tip) != nullptr;
  if (is_shared ? round_->base || knows_tip || start == round_->tip : is_past_root()) {
    list(headers);
  } else if (is_shared) {
    round_->probe = headers.front().hash();
    queue_.list(*round_->probe, {});
  }
  return true;
}

void Refill::list(const std::vector<ledger::Header>& headers) {
  const ChainView& chain = relays_.chain();
  const Entry* parent = chain.find(headers.front().parent);
  ledger::Work work = parent != nullptr ? parent->work : ledger::Work{};
  for (const ledger::Header& header : headers) work = work + ledger::work_of(header.bits);
  scout_.on_listed(headers, work);
  for (const ledger::Header& header : headers) {
    const Hash hash = header.hash();
    const Entry* entry = chain.find(hash);
    if (entry == nullptr && chain.find(header.parent) != nullptr) return;
    queue_.list(hash, entry != nullptr ? entry->work : ledger::Work{});
    round_->base = hash;
  }
  round_->must_ask = headers.size() == kMaxHeaders;
}

bool Refill::on_block(const ledger::BlockPtr& block, Instant now) {
  if (!queue_.take(*block, now)) return false;
  if (!round_) {
    queue_.forget(block->hash());
    return true;
  }
  client::SubmitOptions options{.branch = scout_.branch()};
  if (round_->whom) options.first = {*round_->whom};
  if (round_->probe == block->hash()) options.timeout = kProbeTime;
  relays_.refill(block, std::move(options));
  return true;
}

void Refill::on_submitted(const client::SubmitResult& result) {
  if (queue_.sets_aside(result)) return;
  const ledger::Work work = queue_.work_at(result.block).value_or(ledger::Work{});
  queue_.forget(result.block);
  if (!round_) return;
  const bool is_held = result.state == State::saved ||
                       (round_->whom ? std::ranges::count(result.receipts, *round_->whom) > 0
                                     : !result.receipts.empty());
  if (round_->probe == result.block) {
    round_->probe.reset();
    round_->must_ask = true;
    if (is_held) {
      round_->base = result.block;
    } else if (result.state == State::rejected) {
      end_round();
    } else {
      // The step that would pass the root ends there first.
      const uint64_t deepest = relays_.chain().tip().height - relays_.chain().root().height;
      const uint64_t next = 4 * round_->depth + 1;
      round_->depth = round_->depth < deepest ? std::min(next, deepest) : next;
    }
    return;
  }
  if (is_held) return;
  // Relays leave a deep fork unjudged until they have seen it overtake their tip, so it must go on.
  const Entry* tip = relays_.chain().find(round_->tip);
  if (result.state == State::rejected || tip == nullptr || work > tip->work) end_round();
}

}  // namespace tessera::bridge

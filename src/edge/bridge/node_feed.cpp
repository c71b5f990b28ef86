#include "bridge/node_feed.h"

#include <spdlog/spdlog.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <numeric>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using Kind = NodeVerdict::Kind;

constexpr Duration kRetryAfter = 1s;
constexpr Duration kLongestBackoff = 30s;
// Three tries, if each fails at once.
constexpr Duration kSuspectAfter = 2s;
// No race lasts longer.
constexpr uint32_t kMostPassedBy = 6;

}  // namespace

void NodeFeed::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  add({entry.work, entry.hash}, {block});
}

void NodeFeed::add(const Place& place, const Waiting& waiting) {
  if (!waiting_.try_emplace(place, waiting).second) return;
  waiting_bytes_ += waiting.block->bytes().size();
  while (waiting_bytes_ > kMostWaitingBytes || waiting_.size() > kMostWaitingBlocks) {
    drop(std::prev(waiting_.end(), waiting_.size() > 1 ? 2 : 1)->first);
  }
  start();
}

void NodeFeed::on_tip(const ledger::Entry& entry, Instant from) {
  held_until_ = from;
  tip_work_ = entry.work;
  start();
}

void NodeFeed::on_behind(const ledger::Entry& tip, ledger::Height first, ledger::Height enough) {
  const Instant now = monotonic_now();
  lag_.tip = tip.hash;
  lag_.height = tip.height;
  lag_.enough = enough;
  if (std::exchange(lag_.first, first) != first) {
    lag_.backoff = kRetryAfter;
    lag_.not_before = now + kRetryAfter;
  }
  const bool is_under_way = tip.work > tip_work_ || is_waiting(tip.hash);
  if (!lag_.next && !is_under_way && now >= lag_.not_before) {
    lag_.next = first;
    lag_.backoff = std::min(2 * lag_.backoff, kLongestBackoff);
    lag_.not_before = now + lag_.backoff;
  }
  fetch_lacking();
}

void NodeFeed::fetch_lacking() {
  if (!lag_.next || is_fetching()) return;
  const ledger::Height from = std::max(*lag_.next, lag_.first);
  lag_.next.reset();
  if (from > lag_.enough) return;  // More blocks would not move it either.
  for (ledger::Height height = from; height < from + kMostFetched; ++height) {
    if (height > lag_.height) return;
    const std::optional<ledger::Hash> block = handlers_.ancestor(lag_.tip, lag_.height - height);
    if (!block || is_waiting(*block) || !fetch(*block)) return;
  }
  lag_.next = from + kMostFetched;
}

asio::awaitable<NodeVerdict> NodeFeed::submit_now(ledger::BlockPtr block, std::string more_params) {
  const Instant now = monotonic_now();
  std::erase_if(out_of_turn_, [&](const auto& call) { return now >= call.second; });
  out_of_turn_.emplace(block->hash(), now + kTurnTime);
  NodeVerdict verdict = co_await node_.submit(block, more_params, kSubmitTime);
  verdict = co_await doubt(verdict, block, false);
  out_of_turn_.erase(block->hash());
  handlers_.judged(block, verdict);
  if (verdict.has_block()) {
    note_taken(block->hash(), verdict);
  } else {
    spdlog::warn("the node at {} did not take the pool's block {}: {:?}", node_.name(),
                 block->hash().hex(), verdict.text);
  }
  const Place place{{}, block->hash()};
  if (!verdict.is_final()) add(place, {block, std::move(more_params)});
  if (verdict.kind == Kind::orphan) co_await note_orphan(place);
  start();
  co_return verdict;
}

asio::awaitable<void> NodeFeed::await_taken(ledger::Hash block, Instant deadline) {
  if (is_taken(block)) co_return;
  const auto timer =
      std::make_shared<asio::steady_timer>(pause_.get_executor(), deadline - monotonic_now());
  std::erase_if(awaited_, [](const auto& each) { return each.second.expired(); });
  awaited_.emplace(block, timer);
  co_await timer->async_wait(asio::as_tuple(asio::use_awaitable));
}

bool NodeFeed::is_taken(const ledger::Hash& block) const {
  return std::ranges::count(taken_, block, &Taken::block) > 0;
}

bool NodeFeed::has_accepted(const ledger::Hash& block) const {
  return std::ranges::any_of(
      taken_, [&](const Taken& each) { return each.block == block && each.accepted; });
}

// A node may call a block known that it cannot connect: bcoin an orphan, and Bitcoin Core one above
// a bare header. A node that does not say what it has is doubted only about a former orphan.
asio::awaitable<NodeVerdict> NodeFeed::doubt(NodeVerdict verdict, ledger::BlockPtr block,
                                             bool trusts_silence) {
  const bool was_orphan = std::ranges::count(orphans_, block->hash()) > 0;
  if (verdict.kind == Kind::orphan && !was_orphan) orphans_.push_back(block->hash());
  const ledger::Hash parent = block->header().parent;
  if (verdict.kind == Kind::known && !is_taken(parent)) {
    const std::optional<bool> has_parent = co_await node_.has_block(parent, kTurnTime);
    if (!has_parent.value_or(!was_orphan || trusts_silence)) verdict.kind = Kind::orphan;
  }
  // bcoin also calls a block that it has refused a duplicate.
  if (verdict.had_block() && std::ranges::count(given_again_, block->hash()) > 0) {
    const std::optional<bool> has_it = co_await node_.has_block(block->hash(), kTurnTime);
    if (has_it == false) verdict = {Kind::refused, "it has discarded the block before"};
  }
  co_return verdict;
}

void NodeFeed::note_taken(const ledger::Hash& block, const NodeVerdict& verdict) {
  taken_.push_back({block, verdict.kind == Kind::accepted});
  for (auto [each, end] = awaited_.equal_range(block); each != end; ++each) {
    if (const auto timer = each->second.lock()) timer->cancel();
  }
  release_children(block);
}

bool NodeFeed::is_waiting(const ledger::Hash& block) const {
  return std::ranges::any_of(waiting_,
                             [&](const auto& each) { return each.first.second == block; });
}

bool NodeFeed::is_coming(const ledger::Hash& block) const {
  const auto found = expected_.find(block);
  return found != expected_.end() && monotonic_now() < found->second;
}

bool NodeFeed::is_fetching() const {
  return std::ranges::any_of(expected_, [&](const auto& each) { return is_coming(each.first); });
}

bool NodeFeed::fetch(const ledger::Hash& block) {
  std::erase_if(expected_, [&](const auto& each) { return !is_coming(each.first); });
  if (!is_coming(block) && !handlers_.fetch(block)) return false;
  forget_taken(block);
  if (expected_.try_emplace(block, monotonic_now() + kTurnTime).second)
    given_again_.push_back(block);
  return true;
}

// How far below `top`, which the node lacks, is the lowest block that it is known to lack.
asio::awaitable<uint32_t> NodeFeed::depth_of_gap(ledger::Hash top) {
  uint32_t lacked = 0;
  std::optional<uint32_t> beyond;
  while (!beyond || *beyond > lacked + 1) {
    const uint32_t depth = beyond ? std::midpoint(lacked, *beyond) : 2 * lacked + 1;
    const std::optional<ledger::Hash> block = handlers_.ancestor(top, depth);
    std::optional<bool> held;
    if (block) held = co_await node_.has_block(*block, kTurnTime);
    if (held == false) {
      lacked = depth;
    } else {
      beyond = depth;
    }
  }
  co_return lacked;
}

asio::awaitable<void> NodeFeed::note_orphan(Place place) {
  if (!waiting_.contains(place)) co_return;
  Waiting& orphan = waiting_.at(place);
  const ledger::Hash parent = orphan.block->header().parent;
  // A node that has crashed may have lost what it took. Or it holds that as an orphan too.
  if (is_taken(parent)) orphans_.push_back(parent);
  forget_taken(parent);
  if (is_waiting(parent)) {
    orphan.not_before = kNever;
    co_return;
  }
  // A pool's block may have no parent anywhere.
  if (orphan.backoff == kLongestBackoff && place.first == ledger::Work{}) co_return drop(place);
  orphan.backoff = std::clamp(2 * orphan.backoff, kRetryAfter, kLongestBackoff);
  orphan.not_before = monotonic_now() + orphan.backoff;
  const uint32_t lowest = co_await depth_of_gap(parent);
  for (uint32_t step = 0; step < kMostFetched && step <= lowest; ++step) {
    const std::optional<ledger::Hash> block = handlers_.ancestor(parent, lowest - step);
    if (block && is_waiting(*block)) continue;
    if (!block || !fetch(*block)) break;
    if (waiting_.contains(place)) waiting_.at(place).last_fetched = *block;
  }
}

void NodeFeed::forget_taken(const ledger::Hash& block) {
  taken_.erase(std::ranges::remove(taken_, block, &Taken::block).begin(), taken_.end());
}

// A child that goes again has its parent fetched again, so a refusal leaves its backoff running.
void NodeFeed::release_children(const ledger::Hash& parent) {
  const bool taken = is_taken(parent);
  for (auto& [place, each] : waiting_) {
    const bool is_child = each.block->header().parent == parent;
    if (taken && each.last_fetched == parent) each.backoff = {};
    if (taken ? is_child || each.last_fetched == parent : is_child && each.not_before == kNever)
      each.not_before = kLongAgo;
  }
}

void NodeFeed::drop(Place place) {
  expected_.erase(place.second);
  if (const auto gone = waiting_.extract(place))
    waiting_bytes_ -= gone.mapped().block->bytes().size();
  release_children(place.second);
}

Instant NodeFeed::due_at(const std::pair<const Place, Waiting>& entry) const {
  if (entry.first.first > tip_work_) return kNever;
  const auto parent = expected_.find(entry.second.block->header().parent);
  return std::max(entry.second.not_before, parent != expected_.end() ? parent->second : kLongAgo);
}

// Whatever stands in the way of large blocks is least likely to stop this one.
std::optional<NodeFeed::Place> NodeFeed::smallest_after(const Place& place) const {
  std::optional<Place> smallest;
  size_t least = SIZE_MAX;
  for (auto each = waiting_.upper_bound(place); each != waiting_.end(); ++each) {
    if (each->first.second == place.second) continue;  // The relays' copy of a pool's block.
    if (due_at(*each) > monotonic_now() || each->second.block->bytes().size() >= least) continue;
    smallest = each->first;
    least = each->second.block->bytes().size();
  }
  return smallest;
}

// The node has answered for `later`, and not for this one. What the relays have is fetched again.
bool NodeFeed::is_given_up(const Place& place, const Place& later,
                           const ledger::Hash& laters_parent) {
  const auto is_from_relays = [](const Place& each) { return each.first != ledger::Work{}; };
  const auto found = waiting_.find(place);
  if (found == waiting_.end() || is_from_relays(place)) return true;
  if (is_from_relays(later) && laters_parent == place.second) return true;
  return is_taken(later.second) && ++found->second.passed_by == kMostPassedBy;
}

asio::awaitable<bool> NodeFeed::give(Place place) {
  const auto found = waiting_.find(place);
  if (found == waiting_.end()) co_return true;
  const ledger::Hash& hash = place.second;
  if (is_taken(hash)) {
    drop(place);
    co_return true;
  }
  const Waiting waiting = found->second;
  found->second.was_sent = true;
  arrivals_.on_call(hash);
  NodeVerdict verdict = co_await node_.submit(waiting.block, waiting.more_params, kTurnTime);
  // The node may have had the parent from another peer, and the bridge may not have it to give.
  verdict = co_await doubt(verdict, waiting.block, waiting.backoff == kLongestBackoff);
  handlers_.judged(waiting.block, verdict);
  if (verdict.has_block()) {
    failure_.clear();
    if (verdict.kind == Kind::accepted) arrivals_.on_taken(hash, node_.name(), true);
    if (verdict.had_block()) arrivals_.on_needless_call(hash);
    if (verdict.had_block() && !waiting.was_sent && std::ranges::count(given_again_, hash) == 0)
      arrivals_.on_had_before(hash, monotonic_now());
    note_taken(hash, verdict);
  } else {
    const std::string failure =
        fmt::format("did not take block {}: {:?}", hash.hex(), verdict.text);
    if (failure_.empty() || verdict.is_final()) {
      spdlog::warn("the node at {} {}", node_.name(), failure);
    }
    failure_ = failure;
  }
  if (verdict.kind == Kind::orphan) co_await note_orphan(place);
  if (verdict.is_final()) drop(place);
  if (verdict.is_final() && !verdict.has_block()) lag_.next.reset();
  fetch_lacking();
  co_return verdict.is_about_block();
}

void NodeFeed::start() {
  pause_.cancel();
  if (!std::exchange(feeding_, true)) co_spawn(pause_.get_executor(), feed(), asio::detached);
}

asio::awaitable<void> NodeFeed::pause_until(Instant end) {
  pause_.expires_after(end - monotonic_now());
  co_await pause_.async_wait(asio::as_tuple(asio::use_awaitable));
}

asio::awaitable<void> NodeFeed::feed() {
  Instant failing_since = kNever;
  while (!waiting_.empty()) {
    const Instant now = monotonic_now();
    const auto due = [&](const auto& each) { return std::max({due_at(each), held_until_, now}); };
    const auto next = std::ranges::min_element(waiting_, {}, due);
    const Place place = next->first;
    const auto call = out_of_turn_.find(place.second);
    const Instant turn = std::max(due(*next), call != out_of_turn_.end() ? call->second : now);
    if (turn == kNever) break;
    if (turn > now) {
      co_await pause_until(turn);
      continue;
    }
    failing_since = std::min(failing_since, now);
    bool answers = co_await give(place);
    const auto later = answers ? std::nullopt : smallest_after(place);
    if (later && monotonic_now() - failing_since >= kSuspectAfter) {
      const ledger::Hash laters_parent = waiting_.at(*later).block->header().parent;
      const bool answers_for_later = co_await give(*later);
      // The node may have come back just then.
      if (answers_for_later) answers = co_await give(place);
      if (answers_for_later && !answers && is_given_up(place, *later, laters_parent)) {
        drop(place);
        answers = true;
      }
    }
    if (answers) {
      failing_since = kNever;
    } else {
      co_await pause_until(monotonic_now() + kRetryAfter);
    }
  }
  feeding_ = false;
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)

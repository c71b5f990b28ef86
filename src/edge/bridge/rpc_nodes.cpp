#include "bridge/rpc_nodes.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using Kind = NodeVerdict::Kind;

constexpr std::string_view kBcoinsDuplicate = "rejected: duplicate";
// The winner of an ordinary race is believed before the relays have judged it.
constexpr ledger::Height kDeepestUnjudgedFork = 6;

}  // namespace

RpcNodes::Node::Node(RpcNodes& all, const rpc::NodeAccess& access, Arrivals& arrivals,
                     NodeFeed::Handlers handlers)
    : rpc(access.url, access.credentials),
      feed(all.executor_, rpc, arrivals,
           {std::move(handlers.ancestor), std::move(handlers.fetch),
            std::bind_front(&RpcNodes::on_judged, &all, std::ref(*this))}),
      pause_(all.executor_) {}

RpcNodes::RpcNodes(asio::any_io_executor executor, const std::vector<rpc::NodeAccess>& nodes,
                   bool watched, const ChainView& chain, const RejectedBranches& rejected,
                   Arrivals& arrivals, const NodeFeed::Handlers& for_feeds, Handlers handlers)
    : executor_(std::move(executor)),
      chain_(chain),
      rejected_(rejected),
      handlers_(std::move(handlers)) {
  for (const rpc::NodeAccess& access : nodes)
    nodes_.emplace_back(*this, access, arrivals, for_feeds);
  for (Node& node : nodes_) {
    node.ask_at_ = watched || nodes.size() > 1 ? kLongAgo : monotonic_now() + NodeFeed::kTurnTime;
    co_spawn(executor_, watch(node), asio::detached);
  }
}

const ledger::Entry* RpcNodes::deepest_fork() const {
  const ChainView& chain = chain_.furthest();
  const ledger::Height depth =
      std::min(kDeepestUnjudgedFork, chain.tip().height - chain.root().height);
  return ledger::HeaderTree::ancestor(&chain.tip(), chain.tip().height - depth);
}

const ledger::Entry* RpcNodes::strays_from(const Node& node) const {
  if (chain_.furthest().find(node.tip_.hash) != nullptr) return nullptr;
  if (node.rejected_) return rejected_.fork_of(*node.rejected_);
  return node.forks_deep_ ? deepest_fork() : nullptr;
}

// A tip that the relays do not know is placed by its height.
RpcNodes::Rank RpcNodes::rank_of(const Node& node) const {
  if (node.failed_) return {};
  const ChainView& chain = chain_.furthest();
  // One that has yet to answer may be sound, so it goes before any that is known not to be.
  if (node.tip_ == NodeTip{})
    return {true, chain.tip().work, false, std::numeric_limits<ledger::Height>::max()};
  const auto& [hash, height] = node.tip_;
  if (const ledger::Entry* entry = chain.find(hash)) return {true, entry->work, true, height};
  if (const ledger::Entry* fork = strays_from(node)) return {true, fork->work, false, height};
  return {true, height >= chain.tip().height ? chain.tip().work : ledger::Work{}, true, height};
}

std::pair<RpcNodes::Rank, bool> RpcNodes::rank_of(const Node& node, Instant now) const {
  return {rank_of(node), !node.is_down(now)};
}

bool RpcNodes::is_outdone(const Node& node, const Tried& tried) const {
  return std::ranges::any_of(nodes_, [&, now = monotonic_now()](const Node& other) {
    return rank_of(other, now) > rank_of(node, now) && std::ranges::count(tried, &other) == 0;
  });
}

bool RpcNodes::best_is_rejected() const {
  const auto best =
      std::ranges::max_element(nodes_, {}, [&](const Node& node) { return rank_of(node); });
  return best != nodes_.end() && best->rejected_ && strays_from(*best) != nullptr;
}

bool RpcNodes::is_any_up(Instant now) const {
  return std::ranges::any_of(nodes_, [&](const Node& node) { return !node.is_down(now); });
}

RpcNodes::Node* RpcNodes::choose(const Tried& tried) {
  const Instant now = monotonic_now();
  const bool all_down = !is_any_up(now);
  const auto is_left = [&](const Node& node) { return std::ranges::count(tried, &node) == 0; };
  // This one may only be busy, and is worth waiting for if the others cannot answer.
  const auto favourite = std::ranges::max_element(
      nodes_, {}, [&](const Node& node) { return std::pair(is_left(node), rank_of(node)); });
  Node* best = nullptr;
  for (Node& node : nodes_) {
    const bool may_answer = !node.is_down(now) || (&node == &*favourite && !node.failed_);
    if (!is_left(node) || !(may_answer || all_down)) continue;
    if (best == nullptr || rank_of(node, now) > rank_of(*best, now)) best = &node;
  }
  return best;
}

RpcNodes::Node& RpcNodes::choose_only() {
  const Instant now = monotonic_now();
  const auto best =
      std::ranges::max_element(nodes_, {}, [&](const Node& node) { return rank_of(node, now); });
  return *std::find_if(nodes_.begin(), best, [&](const Node& node) {
    return !node.is_down(now) && node.behind_since_ > now - Handover::kTimeForNode;
  });
}

std::optional<NodeTip> RpcNodes::best_tip() {
  const Node* best = choose({});
  if (best == nullptr || best->is_down() || best->tip_ == NodeTip{}) return std::nullopt;
  return best->tip_;
}

std::vector<NodeTip> RpcNodes::tips() const {
  std::vector<NodeTip> tips;
  for (const Node& node : nodes_) {
    if (!node.failed_ && (strays_from(node) == nullptr || !is_outdone(node)))
      tips.push_back(node.tip_);
  }
  return tips;
}

bool RpcNodes::are_ranked_since(Instant time) const {
  return std::ranges::all_of(
      nodes_, [&](const Node& node) { return node.is_down() || node.ranked_ >= time; });
}

void RpcNodes::ask_now(Node& node) {
  node.ask_at_ = kLongAgo;
  node.pause_.cancel();
}

void RpcNodes::set_hurried(bool hurried) {
  if (!std::exchange(hurried_, hurried) && hurried) std::ranges::for_each(nodes_, ask_now);
}

void RpcNodes::on_glimpse(Node& node, const ledger::Hash& tip) {
  if (tip == node.tip_.hash || node.failed_) return;
  // An answer may be outdated, so only a step up to the relays' tip is taken as it is.
  const NodeTip awaited{chain_.tip().hash, chain_.tip().height};
  tip == awaited.hash&& awaited.height > node.tip_.height ? set_tip(node, awaited) : ask_now(node);
}

void RpcNodes::on_refused(Node& node, const ledger::Hash& block) {
  node.refused_ = block;
  const auto is_out = [&](const Node& each) { return each.failed_ || each.refused_ == block; };
  handlers_.on_refused(block, std::ranges::all_of(nodes_, is_out));
}

void RpcNodes::on_judged(Node& node, const ledger::BlockPtr& block, const NodeVerdict& verdict) {
  if (verdict.kind == Kind::refused) on_refused(node, block->hash());
  if (!verdict.is_final()) return;
  if (hurried_ && verdict.text == kBcoinsDuplicate) node.doubted_ = block;
  if (verdict.kind == Kind::accepted && block->header().parent == node.tip_.hash) {
    set_tip(node, NodeTip{block->hash(), node.tip_.height + 1});
  } else {
    ask_now(node);
  }
}

void RpcNodes::tell_feed(Node& node) const {
  const ledger::Entry& tip = chain_.tip();
  const ledger::Entry* own = chain_.find(node.tip_.hash);
  if (node.failed_ || (own != nullptr ? own->work >= tip.work : node.tip_.height >= tip.height))
    return node.feed.on_not_behind();
  if (own == nullptr) {  // It lies below the root, or is a rival of the relays' block.
    const auto first = std::max({node.tip_.height, chain_.root().height, ledger::Height{1}});
    return node.feed.on_behind(tip, first, first + 1);
  }
  const ledger::Height first = ledger::HeaderTree::fork_point(own, &tip)->height + 1;
  ledger::Height enough = first;
  while (ledger::HeaderTree::ancestor(&tip, enough)->work <= own->work) ++enough;
  node.feed.on_behind(tip, first, enough);
}

void RpcNodes::set_tip(Node& node, const std::optional<NodeTip>& tip) {
  node.failed_ = !tip;
  node.tip_ = tip.value_or(NodeTip{});
  for (Node& each : nodes_) {
    each.behind_since_ = is_outdone(each) ? std::min(each.behind_since_, monotonic_now()) : kNever;
  }
  tell_feed(node);
  handlers_.on_change();
}

asio::awaitable<std::optional<NodeTip>> RpcNodes::ask_tip(Node& node) {
  const std::optional<ledger::Hash> best = co_await node.rpc.best_block(NodeFeed::kTurnTime);
  if (!best) co_return std::nullopt;
  if (const ledger::Entry* entry = chain_.find(*best)) co_return NodeTip{*best, entry->height};
  if (best == node.tip_.hash) co_return node.tip_;
  const auto height = co_await node.rpc.height_of(*best, NodeFeed::kTurnTime);
  if (!height) co_return std::nullopt;
  co_return NodeTip{*best, *height};
}

asio::awaitable<std::optional<ledger::Header>> RpcNodes::find_rejected(Node& node, NodeTip tip) {
  if (chain_.furthest().find(tip.hash) != nullptr) co_return std::nullopt;
  std::vector<ledger::Header> suspects = rejected_.firsts();
  if (node.rejected_) suspects.insert(suspects.begin(), *node.rejected_);
  for (const ledger::Header& block : suspects) {
    const ledger::Entry* parent = rejected_.fork_of(block);
    if (parent == nullptr || parent->height >= tip.height) continue;
    const auto there = co_await node.rpc.hash_at(parent->height + 1, NodeFeed::kTurnTime);
    if (!there) co_return node.rejected_;
    if (there == block.hash()) co_return block;
  }
  co_return std::nullopt;
}

asio::awaitable<bool> RpcNodes::forks_deep(Node& node, NodeTip tip) {
  const ledger::Entry* deepest = deepest_fork();
  if (size() == 1 || tip.height < chain_.furthest().tip().height ||
      chain_.furthest().find(tip.hash) != nullptr)
    co_return false;
  const NodeTip theirs{deepest->hash, deepest->height};
  const auto there = co_await node.rpc.hash_at(theirs.height, NodeFeed::kTurnTime);
  co_return there ? *there != theirs.hash : node.forks_deep_;
}

// bcoin gives its reason for a rejection once, perhaps to a peer, and from then on says
// "duplicate". It also says that of a block which it is about to validate, but a second call waits
// for the end of that.
asio::awaitable<bool> RpcNodes::has_discarded(Node& node, ledger::BlockPtr block) {
  const ledger::Hash parent = block->header().parent;
  if (node.tip_.hash != parent) co_return false;
  const NodeVerdict again = co_await node.rpc.submit(block, "", NodeFeed::kTurnTime);
  const std::optional<ledger::Hash> best = co_await node.rpc.best_block(NodeFeed::kTurnTime);
  co_return best == parent && (again.kind == Kind::refused || again.text == kBcoinsDuplicate);
}

asio::awaitable<void> RpcNodes::watch(Node& node) {
  for (;;) {
    while (monotonic_now() < node.ask_at_) {
      node.pause_.expires_after(node.ask_at_ - monotonic_now());
      co_await node.pause_.async_wait(asio::as_tuple(asio::use_awaitable));
    }
    node.ask_at_ = kNever;
    node.asked_ = monotonic_now();
    const ledger::Hash before = node.tip_.hash;
    const std::optional<NodeTip> tip = co_await ask_tip(node);
    if (tip) {
      node.rejected_ = co_await find_rejected(node, *tip);
      node.forks_deep_ = co_await forks_deep(node, *tip);
    }
    node.ranked_ = std::exchange(node.asked_, kNever);
    // A verdict may have overtaken the answer.
    if (node.tip_.hash == before) set_tip(node, tip);
    if (const ledger::BlockPtr block = std::exchange(node.doubted_, nullptr)) {
      const bool discarded = co_await has_discarded(node, block);
      if (discarded) on_refused(node, block->hash());
    }
    const Duration period = hurried_ && !node.failed_ ? kHurriedPeriod : kWatchPeriod;
    node.ask_at_ = std::min(node.ask_at_, monotonic_now() + period);
  }
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)

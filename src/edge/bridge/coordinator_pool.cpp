// The coordinator's part in giving a pool new work.
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>

#include "bridge/coordinator.h"
#include "bridge/node_peers.h"
#include "neighbours/clock_lag.h"

namespace tessera::bridge {
namespace {

// In the client's mempool. No node has this id.
constexpr uint64_t kTemplatesSource = 0;
// A day of blocks, which GainLog can take at once.
constexpr ledger::Height kMostRecordedAtOnce = 2880;
// They are also asked whenever a peer connects. This is for one that did not answer then.
constexpr Duration kFindRpcsPeriod = 30s;

}  // namespace

// On the client's thread, and before any notice, so that a call which that prompts finds the tip.
void Coordinator::note_new_tip(const ledger::Entry& entry) {
  const ledger::HeaderTree& tree = runner_.headers();
  const ledger::Entry* present = tree.find(entry.hash);
  if (entry.work <= noted_work_ || present == nullptr) return;
  noted_work_ = entry.work;
  boost::asio::post(io_, [this, tip = NewTip::of(*present, tree),
                          noticed = notifier_.is_news(entry), now = monotonic_now()] {
    router_.on_tip(tip, noticed);
    record_tip(tip.hash, tip.height, now);
  });
}

void Coordinator::record_tip(const ledger::Hash& tip, ledger::Height height, Instant heard) {
  if (std::ranges::count(recorded_, tip) > 0) return;
  recorded_.push_back(tip);
  if (!status_) return;  // The tip at the start is no news.
  gains_.add({tip, wall_now(), height, params().block_interval_s});
  const auto is_pools = [&](const OwnBlocks::Block& block) {
    return block.hash == tip && block.way == Way::pool;
  };
  if (compare_peer_ && std::ranges::none_of(own_blocks_.recent(), is_pools))
    compare_peer_->on_relays_tip(tip, heard);
}

// After an outage only the last block is announced, and the others were later still.
void Coordinator::record_tips_up_to(const ledger::Entry& tip, Instant heard) {
  using ledger::HeaderTree;
  const ledger::Entry* fork = was_fresh_ ? HeaderTree::fork_point(&tip, &chain_.tip()) : nullptr;
  const ledger::Height count = fork != nullptr ? tip.height - fork->height : 1;
  for (ledger::Height depth = std::min(count, kMostRecordedAtOnce); depth-- > 0;) {
    const ledger::Entry* block = HeaderTree::ancestor(&tip, tip.height - depth);
    record_tip(block->hash, block->height, heard);
  }
}

// The header stays out of the client's tree, since no relay may ever hold that block.
void Coordinator::on_validated(const ledger::Header& header) {
  const ledger::HeaderTree& known = runner_.headers();
  const ledger::Entry* parent = known.find(header.parent);
  if (!instant_templates_ || parent == nullptr || parent->work < std::max(noted_work_, early_work_))
    return;
  ledger::HeaderTree tree(known.params(), known.anchor_at(parent));
  if (tree.add(header, wall_now() + neighbours::kMostClockLag) != ledger::HeaderVerdict::ok) return;
  early_work_ = tree.best()->work;
  boost::asio::post(
      io_, [this, tip = NewTip::of(*tree.best(), tree), noticed = notifier_.is_news(*tree.best())] {
        router_.on_tip(tip, noticed);
      });
  notifier_.on_tip_announced(*tree.best());
}

void Coordinator::on_tip_announced(const ledger::Entry& entry) {
  note_new_tip(entry);
  notifier_.on_tip_announced(entry);
}

void Coordinator::on_page(const ledger::BlockPtr& page) {
  boost::asio::post(io_, [this, page] { forecast_.on_page(page); });
}

void Coordinator::read_mempools(const std::vector<rpc::NodeAccess>& nodes) {
  mempools_.emplace(nodes, params(), [this](size_t node, auto read, auto fetched) {
    // A rival's block has many that no template has shown, and its body is waited for.
    runner_.add_transactions(std::move(fetched), kTemplatesSource);
    boost::asio::post(io_, [this, node, read = std::move(read)] {
      router_.filler().on_read(std::next(rpc_nodes_.begin(), static_cast<ptrdiff_t>(node))->rpc,
                               read);
    });
  });
}

void Coordinator::on_template(const NodeTemplate& passed) {
  fees_.on_template(passed.head);
  std::vector<ledger::TxPtr> transactions = passed.take_unseen(seen_);
  if (transactions.empty()) return;
  runner_.add_transactions(transactions, kTemplatesSource);
  if (sends_templates_) ahead_.send(std::move(transactions), client::Audience::relays);
}

// It is below the bridge's own if the only relay that had that has gone.
const ledger::Entry* Coordinator::settled_relays_tip() const {
  if (!in_step_ || !refilled_.is_unused()) return nullptr;
  const ledger::Entry* best = nullptr;
  for (const RelayTip& relay : relay_tips_) {
    const ledger::Entry* held = chain_.find(relay.tip);
    if (held != nullptr && (best == nullptr || held->work > best->work)) best = held;
  }
  return best != nullptr ? best : &chain_.tip();
}

bool Coordinator::is_foreign(const ledger::Hash& block) const {
  return hides_ && !trusts_node_blocks_ && !pool_blocks_.contains(block);
}

void Coordinator::claim(const ledger::Header& block, bool is_pools) {
  const ledger::Hash hash = block.hash();
  is_pools ? pool_blocks_.on_given(block) : pool_blocks_.on_refused(hash);
  if (!under_way_.contains(hash) && !is_pools) return;
  if (is_pools) {
    held_back_.erase(hash);
  } else {
    held_back_.insert(hash);
  }
  runner_.claim(hash, is_pools);
}

bool Coordinator::depends_on_this_run(const ledger::Hash& block) const {
  return hides_ && !trusts_node_blocks_ && chain_.find(block) == nullptr &&
         (has_spare_ || !pool_blocks_.is_kept(block));
}

bool Coordinator::has_spare_and_way() const {
  return has_spare_ &&
         runner_.snapshot().route.value_or(client::Route::none) != client::Route::none;
}

// A peer tells of its chain only by the blocks that it gives.
ledger::Height Coordinator::top_of_nodes() const {
  ledger::Height top = 0;
  for (const RpcNodes::Node& node : rpc_nodes_) top = std::max(top, node.tip().height);
  for (const OwnBlocks::Block& block : own_blocks_.recent()) {
    if (block.outcome == Outcome::undecided) top = std::max(top, block.height.value_or(0));
  }
  return top;
}

bool Coordinator::submit_from_rpc(ledger::BlockPtr block, bool foreign) {
  if (under_way_.contains(block->hash())) {
    // It may be held back as foreign, and a second submitter ends that.
    if (!foreign && (held_back_.erase(block->hash()) > 0 || is_foreign(block->hash()))) {
      runner_.submit(
          std::move(block), [](const auto&) {}, {.claim = wire::Claim::unknown}, ++last_id_);
    }
    return true;
  }
  if (!submitted_.has_room()) return false;
  const auto parent = under_way_.find(block->header().parent);
  const uint64_t lane = parent != under_way_.end() ? parent->second : ++last_id_;
  const auto done = [share = submitted_.take(block->bytes().size())](const auto&) { return true; };
  submit_in(lane, std::move(block), Way::node, "a node's RPC", done, {.foreign = foreign});
  return true;
}

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
boost::asio::awaitable<void> Coordinator::find_rpcs_of_peers() {
  find_rpcs_at_ = monotonic_now() + kFindRpcsPeriod;
  for (RpcNodes::Node& node : rpc_nodes_) {
    const NodePeers peers = co_await ask_peers(node.rpc);
    rpcs_of_peers_.erase(&node.rpc);
    if (peers.has_bridge) rpcs_of_peers_.insert(&node.rpc);
  }
}

void Coordinator::on_loan_ended(const Handover::EndedLoan& loan) {
  fees_.on_loan_ended(loan.tip.hash);
  co_spawn(io_, record_loan(loan), boost::asio::detached);
}

boost::asio::awaitable<void> Coordinator::record_loan(Handover::EndedLoan loan) {
  RpcNodes::Node* node = rpc_nodes_.choose({});
  if (!loan.confirmed && loan.overtaken && node != nullptr) {
    const auto on_chain = co_await node->rpc.hash_at(loan.tip.height, NodeFeed::kTurnTime);
    loan.confirmed = on_chain == loan.tip.hash;
  }
  ++loans_[loan.confirmed ? 1 : 0];
  // With its height, since the relays may never announce it.
  gains_.add({.block = loan.tip.hash,
              .time = wall_now(),
              .height = loan.tip.height,
              .interval_s = params().block_interval_s,
              .instant = loan.confirmed ? loan.lasted : -loan.lasted});
}
// NOLINTEND(clang-analyzer-core.CallAndMessage)

}  // namespace tessera::bridge

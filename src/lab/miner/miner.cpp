#include "miner/miner.h"

#include <unordered_map>

#include "base/error.h"
#include "base/workers.h"
#include "ledger/rules.h"
#include "miner/flaws.h"

namespace tessera::miner {
namespace {

using ledger::Amount;
using ledger::Hash;

// Signals for the soft forks that some regtest nodes still put to a vote.
constexpr int32_t kBlockVersion = 0x2000'0003;
// 930 KB of outputs, which is within Bitcoin's weight limit.
constexpr size_t kMaxCoinsPerFundingBlock = 30'000;
constexpr size_t kFewestCoins = 8;

// A block that was made, and the wallet's queue of coins after it. Positions in the queue count
// from the genesis, so a block need only keep the coins that it added.
struct Node {
  const Node* previous = nullptr;  // The nearest ancestor that added coins.
  ledger::Anchor anchor;
  bool valid = true;
  OwnCoin reward;
  std::vector<OwnCoin> added;
  uint64_t first_unspent = 0;
  uint64_t end = 0;

  std::deque<OwnCoin> coins() const {
    std::deque<OwnCoin> queue;
    for (const Node* node = this; queue.size() < end - first_unspent; node = node->previous) {
      const size_t count = std::min(node->added.size(), end - first_unspent - queue.size());
      const auto part = std::span(node->added).last(count);
      queue.insert(queue.begin(), part.begin(), part.end());
    }
    return queue;
  }
};

uint64_t mix(uint64_t a, uint64_t b, const Hash& hash = {}) {
  return Reader(ledger::sha256({bytes_of(a), bytes_of(b), hash.bytes}).bytes).get<uint64_t>();
}

}  // namespace

class Miner::Impl {
 public:
  Impl(ledger::ChainParams params, const Options& options)
      : params_(std::move(params)),
        options_(options),
        level_(options.block_bytes / kBytesPerCoin + kFewestCoins),
        workers_(options.threads) {
    tip = params_.genesis.hash();
    nodes_[tip].anchor = ledger::Anchor::genesis(params_);
    const size_t spare_level = options.spare_bytes / kBytesPerCoin + kFewestCoins;
    std::vector<OwnCoin> coins;
    while (coins.size() < level_ + spare_level) {
      fund(std::min(level_ + spare_level - coins.size(), kMaxCoinsPerFundingBlock), coins);
    }
    for (size_t left = options.idle_coins; left > 0;) {
      std::vector<OwnCoin> idle;
      fund(std::min(left, kMaxCoinsPerFundingBlock), idle);
      left -= idle.size();
    }
    const size_t length = std::max<size_t>(prefix.size() + std::max(params_.maturity, 2U) - 1,
                                           options.min_prefix_blocks);
    for (std::vector<OwnCoin> unused; prefix.size() < length;) fund(1, unused);

    const auto spare = std::span(coins).subspan(level_);
    spare_.emplace(std::deque(spare.begin(), spare.end()), spare_level, mix(options.seed, 0),
                   options.bytes_per_unit_of_fee);
    coins.resize(level_);
    Node& last = nodes_.at(tip);
    last.added = std::move(coins);
    last.end = level_;
  }

  Mined mine(const BlockSpec& spec) {
    if (spec.bytes > params_.max_block_bytes) {
      throw InputError("a block of {} bytes is over the limit of {} on the chain \"{}\"",
                       spec.bytes, params_.max_block_bytes, params_.name);
    }
    const Hash parent_hash = spec.parent.value_or(tip);
    const auto found = nodes_.find(parent_hash);
    if (found == nodes_.end() || found->second.end == 0) {
      throw InputError("cannot mine on {}: this miner has no coins there", parent_hash.hex());
    }
    const Node& parent = found->second;

    Wallet wallet(parent.coins(), level_, mix(options_.seed, spec.variant, parent_hash),
                  options_.bytes_per_unit_of_fee);
    const size_t reserved = kEmptyBlockBytes + (spec.flaw == Flaw::none ? 0 : kFlawBytes);
    const size_t room = spec.padded ? 0 : spec.bytes - std::min(spec.bytes, reserved);
    const size_t own = std::min(room, spec.own_bytes);
    std::vector<Draft> drafts = wallet.plan(room - own, spec.huge_transactions);
    if (own > 0)
      std::ranges::move(spare_->split_off(own / kBytesPerCoin + 1).plan(own, false),
                        std::back_inserter(drafts));
    BlockParts parts = start_block(parent, spec.time, 1);
    parts.bytes = spec.bytes;
    parts.transactions = sign(drafts);
    for (const Draft& draft : drafts) parts.coinbase.outputs[0].value += draft.fee();
    for (const auto& [transaction, fee] : spec.given) {
      parts.transactions.push_back(transaction);
      parts.coinbase.outputs[0].value += fee;
    }
    for (Bytes& tx : flawed_transactions(spec.flaw, wallet, parent.reward)) {
      parts.transactions.push_back(ledger::parse_transaction(std::move(tx)));
    }

    Mined mined = finish_block(parent, std::move(parts), spec.flaw);
    Node& node = nodes_.at(mined.hash);
    node.added.assign(wallet.new_coins().begin(), wallet.new_coins().end());
    node.first_unspent = parent.end - wallet.old_coins().size();
    node.end = parent.end + node.added.size();
    return mined;
  }

  std::vector<ledger::TxPtr> spare_transactions(size_t bytes) {
    return sign(spare_->plan(bytes, false));
  }

  std::vector<Priced> priced_transactions(size_t bytes, FeeRates rates) {
    Wallet wallet = spare_->split_off(bytes / kBytesPerCoin + 1);
    wallet.pay_at(rates);
    const std::vector<Draft> drafts = wallet.plan(bytes, false);
    std::vector<Priced> priced;
    for (ledger::TxPtr& transaction : sign(drafts))
      priced.push_back({std::move(transaction), drafts[priced.size()].fee()});
    return priced;
  }

  std::vector<ledger::BlockPtr> prefix;
  Hash tip;

 private:
  // Adds a prefix block whose reward is split into `count` coins.
  void fund(size_t count, std::vector<OwnCoin>& coins) {
    const Node& parent = nodes_.at(tip);
    const uint32_t time = prefix.empty() ? options_.start_time : 0;
    const Mined mined = finish_block(parent, start_block(parent, time, count), Flaw::none);
    prefix.push_back(mined.block);
    const OwnCoin& first = nodes_.at(mined.hash).reward;
    for (uint32_t index = 0; index < count; ++index) {
      coins.push_back({{first.at.txid, index}, index % kKeys, first.value});
    }
  }

  BlockParts start_block(const Node& parent, uint32_t time, size_t outputs) {
    const ledger::HeaderTree tree(params_, parent.anchor);
    const ledger::Height height = parent.anchor.height + 1;
    BlockParts parts;
    parts.header = {.version = kBlockVersion,
                    .parent = tree.root()->hash,
                    .time = std::max(time != 0 ? time : parent.anchor.header.time + 1,
                                     tree.median_time(tree.root()) + 1),
                    .bits = tree.next_bits(tree.root())};
    parts.coinbase.inputs = {{ledger::kNoOutPoint}};
    parts.coinbase.input_script = ledger::height_script(height);
    ledger::append_sized(parts.coinbase.input_script, bytes_of(mix(options_.seed, nodes_.size())));
    const Amount each = params_.reward_at(height) / static_cast<Amount>(outputs);
    for (size_t index = 0; index < outputs; ++index) {
      parts.coinbase.outputs.push_back({each, script_paying(index % kKeys)});
    }
    return parts;
  }

  Mined finish_block(const Node& parent, BlockParts parts, Flaw flaw) {
    ledger::HeaderTree tree(params_, parent.anchor);
    spoil(parts, flaw, params_, tree.median_time(tree.root()));
    Node node{.previous = parent.added.empty() ? parent.previous : &parent,
              .anchor = parent.anchor};
    node.valid = parent.valid && flaw == Flaw::none;
    node.reward.value = parts.coinbase.outputs[0].value;

    Mined mined{.valid = node.valid, .bytes = assemble(std::move(parts), flaw)};
    mined.header = Reader(mined.bytes).get<ledger::Header>();
    mined.hash = mined.header.hash();
    mined.height = parent.anchor.height + 1;
    mined.work = parent.anchor.work + ledger::work_of(mined.header.bits);
    mined.block = ledger::parse_block(mined.bytes).block;
    if (mined.block) node.reward.at.txid = mined.block->transactions()[0].txid;
    if (flaw == Flaw::none && check_size(*mined.block, params_) != ledger::Violation::none) {
      throw InputError("a block of {} bytes is over the weight limit of the chain \"{}\"",
                       mined.bytes.size(), params_.name);
    }

    if (tree.add(mined.header, WallTime::max()) == ledger::HeaderVerdict::ok) {
      node.anchor = tree.anchor_at(tree.best());
    } else {
      node.anchor.header = mined.header;
      node.anchor.height = mined.height;
      node.anchor.work = mined.work;
    }
    if (node.valid && mined.work > nodes_.at(tip).anchor.work) tip = mined.hash;
    nodes_.emplace(mined.hash, std::move(node));
    return mined;
  }

  std::vector<ledger::TxPtr> sign(const std::vector<Draft>& drafts) {
    std::vector<ledger::TxPtr> signed_ones(drafts.size());
    workers_.for_each(drafts.size(), [&](size_t index) {
      signed_ones[index] = ledger::parse_transaction(drafts[index].sign());
    });
    return signed_ones;
  }

  ledger::ChainParams params_;
  Options options_;
  size_t level_;
  Workers workers_;
  std::unordered_map<Hash, Node> nodes_;
  std::optional<Wallet> spare_;
};

Miner::Miner(const ledger::ChainParams& params, const Options& options)
    : impl_(std::make_unique<Impl>(params, options)) {}
Miner::Miner(Miner&&) noexcept = default;
Miner& Miner::operator=(Miner&&) noexcept = default;
Miner::~Miner() = default;

const std::vector<ledger::BlockPtr>& Miner::prefix() const { return impl_->prefix; }
Hash Miner::tip() const { return impl_->tip; }
Mined Miner::mine(const BlockSpec& spec) { return impl_->mine(spec); }

std::vector<ledger::TxPtr> Miner::spare_transactions(size_t bytes) {
  return impl_->spare_transactions(bytes);
}

std::vector<Priced> Miner::priced_transactions(size_t bytes, FeeRates rates) {
  return impl_->priced_transactions(bytes, rates);
}

}  // namespace tessera::miner

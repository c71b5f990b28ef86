#include "ledger/rules.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace tessera::ledger {
namespace {

constexpr size_t kMinCoinbaseScript = 2;
constexpr size_t kMaxCoinbaseScript = 100;

// A lock time below this is a height, and otherwise a time.
constexpr uint32_t kFirstLockTimestamp = 500'000'000;
// The fields of a sequence number (BIP68).
constexpr uint32_t kSequenceUnlocked = 1U << 31;
constexpr uint32_t kSequenceIsTime = 1U << 22;
constexpr uint32_t kSequenceValue = 0xffff;
constexpr uint64_t kSequenceTimeUnitS = 512;

constexpr uint64_t kScriptSigopCost = 4;
constexpr uint64_t kMultisigKeys = 20;

enum Opcode : uint8_t {
  kPushData1 = 0x4c,
  kPushData2 = 0x4d,
  kPushData4 = 0x4e,
  kOne = 0x51,
  kSixteen = 0x60,
  kCheckSig = 0xac,
  kCheckSigVerify = 0xad,
  kCheckMultisig = 0xae,
  kCheckMultisigVerify = 0xaf,
};

struct ScriptScan {
  uint64_t sigops = 0;
  ByteView last_push;
};

// In a script that a spend reveals, a multisig counts as many keys as it states.
ScriptScan scan(ByteView bytes, bool is_revealed) {
  ScriptScan found;
  uint8_t previous = 0;
  for (Reader script(bytes); !script.rest().empty();) {
    const auto opcode = script.get<uint8_t>();
    if (opcode < kPushData1) found.last_push = script.take(opcode);
    if (opcode == kPushData1) found.last_push = script.take(script.get<uint8_t>());
    if (opcode == kPushData2) found.last_push = script.take(script.get<uint16_t>());
    if (opcode == kPushData4) found.last_push = script.take(script.get<uint32_t>());
    if (opcode == kCheckSig || opcode == kCheckSigVerify) ++found.sigops;
    if (opcode == kCheckMultisig || opcode == kCheckMultisigVerify) {
      const bool is_stated = is_revealed && previous >= kOne && previous <= kSixteen;
      found.sigops += is_stated ? previous - kOne + 1 : kMultisigKeys;
    }
    previous = opcode;
  }
  return found;
}

uint64_t sigop_cost(ByteView script) { return scan(script, false).sigops * kScriptSigopCost; }

ByteView last_item(ByteView witness) {
  ByteView item;
  Reader in(witness);
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) item = read_sized(in);
  return item;
}

uint64_t sigop_cost(const TxFields& tx) {
  uint64_t cost = tx.is_coinbase() ? sigop_cost(tx.inputs[0].script) : tx.inputs.size();
  for (const TxOutput& output : tx.outputs) cost += sigop_cost(output.script);
  return cost;
}

// Nothing if an amount or the total is out of range.
template <class Items>
std::optional<Amount> total_value(const Items& items) {
  Amount total = 0;
  for (const auto& item : items) {
    if (item.value < 0 || item.value > kMaxMoney - total) return std::nullopt;
    total += item.value;
  }
  return total;
}

bool is_sequence_locked(uint32_t sequence, const Coin& coin, BlockContext context) {
  if ((sequence & kSequenceUnlocked) != 0) return false;
  const uint64_t wait = sequence & kSequenceValue;
  return (sequence & kSequenceIsTime) != 0
             ? coin.median_time + wait * kSequenceTimeUnitS > context.median_time
             : coin.height + wait > context.height;
}

Violation check_coinbase(const TxFields& tx, Height height) {
  if (!tx.is_coinbase()) return Violation::no_coinbase;
  const ByteView script = tx.inputs[0].script;
  if (script.size() < kMinCoinbaseScript || script.size() > kMaxCoinbaseScript) {
    return Violation::bad_coinbase_size;
  }
  const Bytes start = height_script(height);
  return std::ranges::equal(Reader(script).take(start.size()), start)
             ? Violation::none
             : Violation::bad_coinbase_height;
}

// Takes a block's transactions in order, and keeps the running totals.
class SpendingCheck {
 public:
  SpendingCheck(BlockContext context, const ChainParams& params, const CoinSet& coins)
      : context_(context), params_(params), coins_(coins) {}

  CheckedBlock run(const Block& block) && {
    // An input with its witness takes about 150 bytes, and brings about one output with it.
    const size_t inputs = block.bytes().size() / 150;
    made_by_.reserve(block.transactions().size());
    spent_.reserve(inputs);
    result_.change.created.reserve(inputs);
    result_.change.spent.reserve(inputs);
    result_.first_spent.push_back(0);
    TxFields tx;
    for (const BlockTx& place : block.transactions()) {
      Reader reader(block.bytes(place));
      read_transaction(reader, tx);
      if (const Violation violation = add(tx, place.txid); violation != Violation::none) {
        return {violation};
      }
      result_.first_spent.push_back(result_.change.spent.size());
    }
    if (claimed_ > params_.reward_at(context_.height) + fees_) return {Violation::overpay};
    return std::move(result_);
  }

 private:
  struct ByTxid {
    using is_avalanching = void;
    size_t operator()(const Hash* txid) const { return table_hash(*txid); }
    bool operator()(const Hash* a, const Hash* b) const { return *a == *b; }
  };

  // Null unless an earlier transaction of this block has made it.
  const Coin* find_made(const OutPoint& at) const {
    const auto maker = made_by_.find(&at.txid);
    if (maker == made_by_.end()) return nullptr;
    const auto [begin, end] = maker->second;
    const auto coins = std::span(result_.change.created).first(end).subspan(begin);
    const auto coin = std::ranges::lower_bound(coins, at.index, {},
                                               [](const Coin& each) { return each.at.index; });
    return coin != coins.end() && coin->at.index == at.index ? &*coin : nullptr;
  }

  Violation add(const TxFields& tx, const Hash& txid) {
    const bool first = result_.first_spent.size() == 1;
    const size_t spent_before = result_.change.spent.size();
    Violation violation = first ? check_coinbase(tx, context_.height) : spend_inputs(tx);
    const auto spent = std::span(result_.change.spent).subspan(spent_before);
    if (violation == Violation::none) violation = check_amounts(tx, spent);
    if (violation != Violation::none) return violation;

    if (first) {
      claimed_ = *total_value(tx.outputs);
    } else {
      fees_ += fee_of(tx, spent);
    }
    sigops_ += sigop_cost(tx);
    if (fees_ > kMaxMoney) return Violation::bad_amount;
    if (sigops_ > kMaxSigopCost) return Violation::too_many_sigops;
    if (!is_final(tx, context_)) return Violation::not_final;

    std::vector<Coin>& created = result_.change.created;
    const size_t before = created.size();
    append_coins(created, tx, txid, context_);
    made_by_.try_emplace(&txid, before, created.size());
    return Violation::none;
  }

  Violation spend_inputs(const TxFields& tx) {
    if (tx.is_coinbase()) return Violation::second_coinbase;
    for (const TxInput& input : tx.inputs) {
      const Coin* made = find_made(input.spends);
      const auto stored = made != nullptr ? coins_.end() : coins_.find(input.spends);
      if (made == nullptr && stored == coins_.end()) return Violation::missing_input;
      const Coin& coin = made != nullptr ? *made : *stored;
      const bool is_first = made != nullptr
                                ? spent_made_.insert(made - result_.change.created.data()).second
                                : spent_.insert(&coin).second;
      if (!is_first) return Violation::double_spend;

      if (coin.is_reward && context_.height - coin.height < params_.maturity) {
        return Violation::immature_spend;
      }
      if (tx.version >= 2 && is_sequence_locked(input.sequence, coin, context_)) {
        return Violation::sequence_locked;
      }
      result_.change.spent.push_back(coin);
    }
    return Violation::none;
  }

  BlockContext context_;
  const ChainParams& params_;
  const CoinSet& coins_;
  // These name coins by their places, and so fit the processor's cache. Those of `created` move.
  boost::unordered_flat_map<const Hash*, std::pair<uint32_t, uint32_t>, ByTxid, ByTxid> made_by_;
  boost::unordered_flat_set<ptrdiff_t> spent_made_;
  boost::unordered_flat_set<const Coin*> spent_;  // of `coins_`
  CheckedBlock result_;
  Amount claimed_ = 0;
  Amount fees_ = 0;
  uint64_t sigops_ = 0;
};

}  // namespace

std::string_view to_string(Violation violation) {
  switch (violation) {
    case Violation::none:
      return "ok";
    case Violation::too_large:
      return "the block is over the size limit";
    case Violation::too_heavy:
      return "the block is over the weight limit";
    case Violation::no_coinbase:
      return "the first transaction is not a coinbase";
    case Violation::second_coinbase:
      return "the block has a second coinbase";
    case Violation::bad_coinbase_size:
      return "the coinbase script is not 2 to 100 bytes long";
    case Violation::bad_coinbase_height:
      return "the coinbase does not start with the height";
    case Violation::no_outputs:
      return "a transaction has no outputs";
    case Violation::bad_amount:
      return "an amount is negative or too large";
    case Violation::not_final:
      return "a transaction's lock time has not passed";
    case Violation::too_many_sigops:
      return "the block has too many signature operations";
    case Violation::missing_input:
      return "an input is unknown, already spent or not P2WPKH";
    case Violation::double_spend:
      return "double spend: a coin is spent twice in the block";
    case Violation::immature_spend:
      return "a block reward is spent before it matures";
    case Violation::sequence_locked:
      return "an input's relative lock time has not passed";
    case Violation::overspend:
      return "a transaction pays out more than its inputs";
    case Violation::overpay:
      return "the coinbase overpays: it takes more than reward and fees";
    case Violation::unsupported_spend:
      return "an input is not a plain P2WPKH spend";
    case Violation::wrong_key:
      return "an input's public key does not own its coin";
    case Violation::bad_signature:
      return "an input has a bad signature";
  }
  return "unknown violation";
}

// Each input is taken to reveal a script both in its last push and in its last witness item.
uint64_t most_sigop_cost(const TxFields& tx) {
  uint64_t cost = 0;
  for (const TxOutput& output : tx.outputs) cost += sigop_cost(output.script);
  for (const TxInput& input : tx.inputs) {
    const ScriptScan own = scan(input.script, false);
    cost += (own.sigops + scan(own.last_push, true).sigops) * kScriptSigopCost;
    if (!input.witness.empty())
      cost += std::max<uint64_t>(1, scan(last_item(input.witness), true).sigops);
  }
  return cost;
}

bool is_final(const TxFields& tx, BlockContext context) {
  const uint32_t now = tx.lock_time < kFirstLockTimestamp ? context.height : context.median_time;
  return tx.lock_time < now ||
         std::ranges::all_of(
             tx.inputs, [](const TxInput& in) { return in.sequence == UINT32_MAX; });
}

Height least_age(const TxFields& tx, const TxInput& input) {
  if (tx.version < 2 || (input.sequence & kSequenceUnlocked) != 0) return 0;
  const Height wait = input.sequence & kSequenceValue;
  return (input.sequence & kSequenceIsTime) != 0 ? std::min<Height>(wait, 1) : wait;
}

Violation check_size(const Block& block, const ChainParams& params) {
  if (block.bytes().size() > params.max_block_bytes) return Violation::too_large;
  const bool heavy = params.max_block_weight != 0 && block.weight() > params.max_block_weight;
  return heavy ? Violation::too_heavy : Violation::none;
}

Violation check_amounts(const TxFields& tx, std::span<const Coin> spent) {
  if (tx.outputs.empty()) return Violation::no_outputs;
  const std::optional<Amount> in = total_value(spent);
  const std::optional<Amount> out = total_value(tx.outputs);
  if (!in || !out) return Violation::bad_amount;
  return tx.is_coinbase() || *out <= *in ? Violation::none : Violation::overspend;
}

Amount fee_of(const TxFields& tx, std::span<const Coin> spent) {
  return total_value(spent).value() - total_value(tx.outputs).value();
}

CheckedBlock check_spending(const Block& block, BlockContext context, const ChainParams& params,
                            const CoinSet& coins) {
  return SpendingCheck(context, params, coins).run(block);
}

Bytes height_script(Height height) {
  if (height >= 1 && height <= 16) return {static_cast<uint8_t>(kOne + height - 1)};
  // A push of the shortest signed number.
  const uint64_t number = height;
  const auto size = static_cast<uint8_t>(height == 0 ? 0 : std::bit_width(number) / 8 + 1);
  Bytes script{size};
  append(script, bytes_of(number).first(size));
  return script;
}

}  // namespace tessera::ledger

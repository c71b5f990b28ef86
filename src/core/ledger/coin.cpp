#include "ledger/coin.h"

#include "ledger/block.h"

namespace tessera::ledger {
namespace {

// Witness version 0, then a push of 20 bytes.
constexpr std::array<uint8_t, 2> kP2wpkhPrefix{0, sizeof(KeyHash)};

struct SplitCoin {
  OutPoint at;
  std::array<uint8_t, sizeof(Coin) - sizeof(OutPoint)> rest;
};

}  // namespace

Bytes p2wpkh_script(const KeyHash& owner) {
  Bytes script(kP2wpkhPrefix.begin(), kP2wpkhPrefix.end());
  append(script, owner);
  return script;
}

void append_coins(std::vector<Coin>& coins, const TxFields& tx, const Hash& txid,
                  BlockContext context) {
  for (uint32_t index = 0; index < tx.outputs.size(); ++index) {
    Reader script(tx.outputs[index].script);
    const auto prefix = script.get<std::array<uint8_t, 2>>();
    const auto owner = script.get<KeyHash>();
    if (prefix != kP2wpkhPrefix || !script.finished()) continue;
    coins.push_back({.at = {txid, index},
                     .owner = owner,
                     .value = tx.outputs[index].value,
                     .height = context.height,
                     .is_reward = tx.is_coinbase(),
                     .median_time = context.median_time});
  }
}

OutPointSet earlier_inputs(const Block& block) {
  boost::unordered_flat_set<Hash, std::hash<Hash>> own(block.transactions().size());
  for (const BlockTx& place : block.transactions()) own.insert(place.txid);
  OutPointSet inputs(2 * block.transactions().size());
  TxFields tx;
  for (const BlockTx& place : std::span(block.transactions()).subspan(1)) {
    Reader reader(block.bytes(place));
    read_transaction(reader, tx);
    for (const TxInput& input : tx.inputs) {
      if (!own.contains(input.spends.txid)) inputs.insert(input.spends);
    }
  }
  return inputs;
}

Bytes CoinChange::undo_record() const {
  Bytes record(spent.size() * sizeof(SplitCoin::rest));
  Writer writer(record);
  for (const Coin& coin : spent) writer.write(bytes_of(coin).subspan(sizeof(OutPoint)));
  return record;
}

CoinChange CoinChange::restore(const Block& block, BlockContext context, ByteView undo) {
  CoinChange change;
  Reader record(undo);
  for (const BlockTx& place : block.transactions()) {
    const TxFields tx = fields_of(block.bytes(place));
    append_coins(change.created, tx, place.txid, context);
    if (tx.is_coinbase()) continue;
    for (const TxInput& input : tx.inputs) {
      const SplitCoin coin{input.spends, record.get<decltype(SplitCoin::rest)>()};
      change.spent.push_back(Reader(bytes_of(coin)).get<Coin>());
    }
  }
  return change;
}

}  // namespace tessera::ledger

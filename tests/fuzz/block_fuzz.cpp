// Any bytes as a block, and again with the merkle root repaired so that the rules are reached.
#include "ledger/merkle.h"
#include "ledger/rules.h"

using namespace tessera;
using namespace tessera::ledger;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Bytes bytes(data, data + size);
  parse_block(bytes);

  Reader reader(bytes);
  auto header = reader.get<Header>();
  reader.compact_size();
  std::vector<Hash> txids;
  CoinSet coins;
  for (TxFields tx; !reader.rest().empty();) {
    const TxEncoding encoding = read_transaction(reader, tx);
    if (!reader.ok()) return 0;
    txids.push_back(encoding.txid());
    coins.insert({.at = tx.inputs.at(0).spends, .value = kCoin});
  }
  if (txids.empty()) return 0;
  header.merkle_root = merkle_root(txids).root;
  Writer(bytes).put(header);

  const BlockPtr block = parse_block(bytes).block;
  if (!block) return 0;
  const BlockContext context{1, header.time};
  const CheckedBlock checked = check_spending(*block, context, ChainParams::tessera(), coins);
  if (checked.violation != Violation::none) return 0;
  const CoinChange restored = CoinChange::restore(*block, context, checked.change.undo_record());
  const auto same = [](const Coin& a, const Coin& b) {
    return std::ranges::equal(bytes_of(a), bytes_of(b));
  };
  assert(std::ranges::equal(restored.spent, checked.change.spent, same));
  assert(std::ranges::equal(restored.created, checked.change.created, same));
  return 0;
}

#include "transfer/coding/page.h"

#include "ledger/merkle.h"

namespace tessera::transfer {
namespace {

ledger::Header header_of(const ledger::Hash& merkle_root) {
  ledger::Header header{};
  header.merkle_root = merkle_root;
  return header;
}

// It does nothing but commit to the witnesses.
ledger::TxPtr make_coinbase(std::vector<ledger::Hash> wtxids) {
  const ledger::Hash nonce{};
  Bytes witness{1};
  ledger::append_sized(witness, nonce.bytes);
  Bytes script;
  append(script, ledger::kCommitmentPrefix);
  append_plain(script, ledger::witness_commitment(std::move(wtxids), nonce.bytes));
  return ledger::parse_transaction(ledger::encode(
      {.inputs = {{.spends = ledger::kNoOutPoint, .witness = witness}}, .outputs = {{0, script}}}));
}

}  // namespace

ledger::BlockPtr make_page(std::span<const ledger::TxPtr> transactions) {
  std::vector<ledger::Hash> wtxids(1);
  for (const ledger::TxPtr& transaction : transactions) wtxids.push_back(transaction->wtxid());
  std::vector<ledger::TxPtr> all{make_coinbase(std::move(wtxids))};
  all.insert(all.end(), transactions.begin(), transactions.end());
  std::vector<ledger::Hash> txids(all.size());
  std::ranges::transform(all, txids.begin(), &ledger::Transaction::txid);

  Bytes body;
  append_plain(body, header_of(ledger::merkle_root(std::move(txids)).root));
  append_compact_size(body, all.size());
  ledger::Guesses known;
  for (const ledger::TxPtr& transaction : all) {
    known.add(body.size(), transaction);
    append(body, transaction->bytes());
  }
  return ledger::parse_block(std::move(body), known).block;
}

wire::PageInfo page_info(const wire::BlockInfo& info) {
  return {info.header.merkle_root, info.body_bytes, info.sketch_bytes};
}

wire::BlockInfo block_info(const wire::PageInfo& page) {
  return {header_of(page.merkle_root), page.body_bytes, page.sketch_bytes};
}

}  // namespace tessera::transfer

#include "miner/assembly.h"

#include "ledger/merkle.h"

namespace tessera::miner {
namespace {

using ledger::Hash;

// A coinbase script may have 100 bytes, and the miner uses up to 14.
constexpr size_t kMaxScriptPadding = 80;
// An output's value and the longest encoding of its script's size.
constexpr size_t kPaddingOutputOverhead = 13;

// One witness item of 32 zeroes.
constexpr std::array<uint8_t, 2 + sizeof(Hash)> kNonceWitness{1, sizeof(Hash)};

Bytes join(const ledger::Header& header, const std::vector<ByteView>& transactions) {
  Bytes bytes(bytes_of(header).begin(), bytes_of(header).end());
  append_compact_size(bytes, transactions.size());
  for (const ByteView tx : transactions) append(bytes, tx);
  return bytes;
}

Bytes encode_with_nonce(ledger::TxFields coinbase) {
  coinbase.inputs[0].witness = kNonceWitness;
  return ledger::encode(coinbase);
}

void grind(ledger::Header& header, bool meet) {
  const ledger::Work target = ledger::target_of(header.bits).value();
  while (ledger::meets_target(header.hash(), target) != meet) {
    if (++header.nonce == 0) ++header.time;
  }
}

}  // namespace

void solve(ledger::Header& header) { grind(header, true); }

Bytes assemble(BlockParts parts, Flaw flaw) {
  std::vector<Hash> txids(1);
  std::vector<Hash> wtxids(1);
  std::vector<ByteView> transactions(1);
  for (const ledger::TxPtr& tx : parts.transactions) {
    txids.push_back(tx->txid());
    wtxids.push_back(tx->wtxid());
    transactions.push_back(tx->bytes());
  }
  Draft& coinbase = parts.coinbase;
  const bool witnesses =
      txids != wtxids || flaw == Flaw::wrong_commitment || flaw == Flaw::uncommitted_witness;
  if (witnesses && flaw != Flaw::uncommitted_witness) {
    Bytes script;
    append(script, ledger::kCommitmentPrefix);
    const Hash commitment = ledger::witness_commitment(std::move(wtxids), Hash{}.bytes);
    append_plain(script, flaw == Flaw::wrong_commitment ? Hash{} : commitment);
    coinbase.outputs.push_back({0, std::move(script)});
  }

  const auto encode_coinbase = [&] {
    return witnesses ? encode_with_nonce(coinbase.fields()) : ledger::encode(coinbase.fields());
  };
  const size_t others = join(parts.header, transactions).size();
  const auto lacking = [&] {
    return parts.bytes - std::min(parts.bytes, others + encode_coinbase().size());
  };
  if (lacking() > kMaxScriptPadding) {
    Bytes script{kOpReturn};
    script.resize(lacking() - kPaddingOutputOverhead);
    coinbase.outputs.push_back({0, std::move(script)});
  }
  coinbase.input_script.resize(coinbase.input_script.size() + lacking());

  const Bytes first = encode_coinbase();
  transactions[0] = first;
  txids[0] = coinbase.txid();
  parts.header.merkle_root = ledger::merkle_root(std::move(txids)).root;
  grind(parts.header, flaw != Flaw::no_work);
  Bytes bytes = join(parts.header, transactions);
  if (flaw == Flaw::wrong_body) bytes.back() ^= 1;
  return bytes;
}

std::vector<ledger::TxPtr> loose_transactions(const ledger::Block& block) {
  std::vector<ledger::TxPtr> loose;
  for (const ledger::BlockTx& tx : std::span(block.transactions()).subspan(1)) {
    const ByteView bytes = block.bytes(tx);
    loose.push_back(ledger::parse_transaction({bytes.begin(), bytes.end()}));
  }
  return loose;
}

std::optional<Bytes> mutate(const ledger::Block& block, Mutation mutation) {
  const size_t count = block.transactions().size();
  // The last subtree without a sibling is hashed with itself, so it can be spelled out twice.
  const size_t repeats =
      mutation == Mutation::repeated_transactions ? size_t{1} << std::countr_zero(count) : 0;
  if (repeats == count) return std::nullopt;
  std::vector<ByteView> transactions(count + repeats);
  for (size_t index = 0; index < transactions.size(); ++index) {
    transactions[index] =
        block.bytes(block.transactions()[index < count ? index : index - repeats]);
  }
  if (repeats > 0) return join(block.header(), transactions);

  ledger::TxFields last = ledger::fields_of(transactions.back());
  ByteView& witness = last.inputs[0].witness;
  if (mutation == Mutation::stripped_witness && witness.empty()) return std::nullopt;
  if (witness.empty()) witness = kNonceWitness;
  Bytes altered(witness.begin(), witness.end());
  altered.back() ^= 1;
  witness = mutation == Mutation::stripped_witness ? ByteView{} : altered;
  const Bytes changed = ledger::encode(last);
  transactions.back() = changed;
  return join(block.header(), transactions);
}

}  // namespace tessera::miner

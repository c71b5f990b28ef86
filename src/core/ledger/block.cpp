#include "ledger/block.h"

#include <cstring>

#include "base/workers.h"
#include "ledger/merkle.h"

namespace tessera::ledger {
namespace {

// One input and no outputs.
constexpr size_t kSmallestTransaction = 51;

// Transactions are hashed side by side in batches of this many. A typical one takes 50 us.
constexpr size_t kHashedTogether = 64;

bool same_bytes(ByteView a, ByteView b) {
  return a.size() == b.size() && std::memcmp(a.data(), b.data(), a.size()) == 0;
}

// The last commitment counts.
std::optional<Hash> find_commitment(const TxFields& coinbase) {
  std::optional<Hash> commitment;
  for (const TxOutput& output : coinbase.outputs) {
    Reader script(output.script);
    const bool marked =
        std::ranges::equal(script.take(kCommitmentPrefix.size()), kCommitmentPrefix);
    const auto hash = script.get<Hash>();
    if (marked && script.ok()) commitment = hash;
  }
  return commitment;
}

BodyFault check_tree(const MerkleRoot& merkle, const Header& header, const TxFields& first,
                     std::span<const TxEncoding> encodings) {
  if (merkle.root != header.merkle_root) return BodyFault::wrong_merkle_root;
  if (merkle.ambiguous) return BodyFault::repeated_transactions;
  // Inner nodes can be ground to parse as transactions, but not as a coinbase, whose input fixes
  // over 200 bits. Behind a coinbase, a 64-byte transaction is therefore a real one.
  const auto node_sized = [](const TxEncoding& tx) {
    return tx.stripped_size() == 2 * sizeof(Hash);
  };
  if (!first.is_coinbase() && std::ranges::any_of(encodings, node_sized)) {
    return BodyFault::inner_nodes_as_transactions;
  }
  return BodyFault::none;
}

}  // namespace

std::string_view to_string(BodyFault fault) {
  switch (fault) {
    case BodyFault::none:
      return "ok";
    case BodyFault::malformed:
      return "the bytes are not a well-formed block";
    case BodyFault::wrong_merkle_root:
      return "the transactions do not match the merkle root";
    case BodyFault::repeated_transactions:
      return "transactions are repeated in the merkle tree";
    case BodyFault::inner_nodes_as_transactions:
      return "a 64-byte transaction may be an inner node of the merkle tree";
    case BodyFault::wrong_witness_commitment:
      return "the witnesses do not match their commitment";
    case BodyFault::uncommitted_witness:
      return "the block has witnesses but no commitment";
  }
  return "unknown fault";
}

ParsedBlock parse_block(Bytes bytes, std::span<const TxPtr> likely, uint32_t witness_time) {
  Block block(std::move(bytes));
  if (const BodyFault fault = block.read(likely, witness_time); fault != BodyFault::none) {
    return {nullptr, fault, std::move(block.bytes_)};
  }
  return {std::make_shared<const Block>(std::move(block))};
}

BodyFault Block::read(std::span<const TxPtr> likely, uint32_t witness_time) {
  Reader reader(bytes_);
  header_ = reader.get<Header>();
  hash_ = header_.hash();
  const uint64_t count = reader.compact_size();
  if (count == 0 || count > bytes_.size() / kSmallestTransaction || bytes_.size() > UINT32_MAX) {
    return BodyFault::malformed;
  }

  std::vector<TxEncoding> encodings(count);
  TxFields fields;
  for (TxEncoding& tx : encodings) tx = read_transaction(reader, fields);
  if (!reader.finished()) return BodyFault::malformed;

  transactions_.reserve(count);
  std::vector<Hash> txids(count);
  std::vector<size_t> unknown;
  size_t unknown_bytes = 0;
  for (size_t index = 0; index < count; ++index) {
    const TxEncoding& tx = encodings[index];
    transactions_.push_back({static_cast<uint32_t>(tx.whole.data() - bytes_.data()),
                             static_cast<uint32_t>(tx.whole.size())});
    witness_bytes_ += tx.whole.size() - tx.stripped_size();
    const Transaction* guess = index < likely.size() ? likely[index].get() : nullptr;
    if (guess != nullptr && same_bytes(guess->bytes(), tx.whole)) {
      txids[index] = guess->txid();
      transactions_[index].wtxid = guess->wtxid();
    } else {
      unknown.push_back(index);
      unknown_bytes += tx.whole.size();
    }
  }

  spread((unknown.size() + kHashedTogether - 1) / kHashedTogether, 2 * unknown_bytes,
         [&](size_t batch) {
           const size_t end = std::min(unknown.size(), (batch + 1) * kHashedTogether);
           for (size_t i = batch * kHashedTogether; i < end; ++i) {
             const size_t index = unknown[i];
             txids[index] = encodings[index].txid();
             transactions_[index].wtxid = sha256d(encodings[index].whole);
           }
         });
  for (size_t index = 0; index < count; ++index) transactions_[index].txid = txids[index];

  const TxFields first = fields_of(encodings[0].whole);
  const BodyFault tree_fault = check_tree(merkle_root(std::move(txids)), header_, first, encodings);
  return tree_fault != BodyFault::none ? tree_fault : check_witnesses(first, witness_time);
}

BodyFault Block::check_witnesses(const TxFields& first, uint32_t witness_time) {
  const std::optional<Hash> commitment = find_commitment(first);
  if (!commitment) return witness_bytes_ == 0 ? BodyFault::none : BodyFault::uncommitted_witness;
  has_commitment_ = true;
  if (witness_bytes_ == 0 && header_.time < witness_time) return BodyFault::none;
  Reader witness(first.inputs[0].witness);
  const uint64_t items = witness.compact_size();
  const ByteView nonce = read_sized(witness);
  // The commitment leaves out the first transaction's witnesses, so there may be only the nonce.
  const bool only_nonce = items == 1 && nonce.size() == sizeof(Hash) &&
                          std::all_of(first.inputs.begin() + 1, first.inputs.end(),
                                      [](const TxInput& input) { return input.witness.empty(); });
  std::vector<Hash> wtxids(transactions_.size());
  std::ranges::transform(transactions_, wtxids.begin(), &BlockTx::wtxid);
  return only_nonce && witness_commitment(std::move(wtxids), nonce) == *commitment
             ? BodyFault::none
             : BodyFault::wrong_witness_commitment;
}

}  // namespace tessera::ledger

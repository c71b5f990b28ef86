#include "ledger/block.h"

#include <algorithm>
#include <cstring>

#include "base/warm_heap.h"
#include "ledger/tx_hashes.h"

namespace tessera::ledger {
namespace {

bool same_bytes(ByteView a, ByteView b) {
  return a.size() == b.size() &&
         (a.data() == b.data() || std::memcmp(a.data(), b.data(), a.size()) == 0);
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

void Guesses::add(uint32_t offset, TxPtr transaction) {
  guesses_.push_back({offset, transaction->bytes(), &transaction->txid(), &transaction->wtxid()});
  owners_.push_back(std::move(transaction));
}

void Guesses::add(uint32_t offset, const Block& source, std::span<const BlockTx> run) {
  for (const BlockTx& transaction : run) {
    guesses_.push_back({offset, source.bytes(transaction), &transaction.txid, &transaction.wtxid});
    offset += transaction.size;
  }
  if (owners_.empty() || owners_.back().get() != &source)
    owners_.push_back(source.shared_from_this());
}

ParsedBlock parse_block(Bytes bytes, const Guesses& likely, uint32_t witness_time) {
  note_block_in_memory(bytes.size());
  Block block(std::move(bytes));
  if (const BodyFault fault = block.read(likely, witness_time); fault != BodyFault::none) {
    return {nullptr, fault, std::move(block.bytes_)};
  }
  return {std::make_shared<const Block>(std::move(block))};
}

Bytes Block::index() const {
  Bytes index(sizeof witness_bytes_ + 1 + transactions_.size() * sizeof(BlockTx));
  Writer out(index);
  out.put(witness_bytes_);
  out.put(static_cast<uint8_t>(has_commitment_));
  for (const BlockTx& transaction : transactions_) out.put(transaction);
  return index;
}

BlockPtr Block::from_index(Bytes bytes, ByteView index) {
  note_block_in_memory(bytes.size());
  Block block(std::move(bytes));
  block.header_ = Reader(block.bytes_).get<Header>();
  block.hash_ = block.header_.hash();
  Reader in(index);
  block.witness_bytes_ = in.get<uint64_t>();
  block.has_commitment_ = in.get<uint8_t>() != 0;
  block.transactions_.resize(in.rest().size() / sizeof(BlockTx));
  for (BlockTx& transaction : block.transactions_) transaction = in.get<BlockTx>();
  assert(in.finished() && !block.transactions_.empty());
  const BlockTx& last = block.transactions_.back();
  assert(last.offset + last.size == block.bytes_.size());
  return std::make_shared<const Block>(std::move(block));
}

// Most guesses follow the one before.
void Block::take_hashes(const Guesses& likely) {
  auto place = transactions_.begin();
  for (const Guesses::Guess& guess : likely.guesses_) {
    if (place == transactions_.end() || place->offset != guess.offset)
      place = std::ranges::lower_bound(transactions_, guess.offset, {}, &BlockTx::offset);
    if (place == transactions_.end() || !same_bytes(bytes(*place), guess.bytes)) continue;
    place->txid = *guess.txid;
    place->wtxid = *guess.wtxid;
    ++place;
  }
}

BodyFault Block::read(const Guesses& likely, uint32_t witness_time) {
  Reader reader(bytes_);
  header_ = reader.get<Header>();
  hash_ = header_.hash();
  const uint64_t count = reader.compact_size();
  if (count == 0 || count > bytes_.size() / kSmallestTransaction || bytes_.size() > UINT32_MAX) {
    return BodyFault::malformed;
  }

  const std::vector<TxEncoding> encodings = read_transactions(reader, count);
  if (!reader.finished()) return BodyFault::malformed;
  for (const TxEncoding& tx : encodings) witness_bytes_ += tx.whole.size() - tx.stripped_size();
  transactions_ = places_in(bytes_, encodings);
  take_hashes(likely);
  hash_unknown(transactions_, encodings);

  const TxFields first = fields_of(encodings[0].whole);
  const BodyFault tree_fault =
      check_tree(merkle_root(ids_of(transactions_, &BlockTx::txid), likely.txid_subtrees_), header_,
                 first, encodings);
  return tree_fault != BodyFault::none ? tree_fault : check_witnesses(first, likely, witness_time);
}

BodyFault Block::check_witnesses(const TxFields& first, const Guesses& likely,
                                 uint32_t witness_time) {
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
  return only_nonce && witness_commitment(ids_of(transactions_, &BlockTx::wtxid), nonce,
                                          likely.wtxid_subtrees_) == *commitment
             ? BodyFault::none
             : BodyFault::wrong_witness_commitment;
}

}  // namespace tessera::ledger

// Transactions in Bitcoin's serialisation, with or without witnesses.
#pragma once

#include <memory>

#include "ledger/params.h"

namespace tessera::ledger {

struct OutPoint {
  Hash txid;
  uint32_t index = 0;

  friend auto operator<=>(const OutPoint&, const OutPoint&) = default;
};
// What a coinbase names as its input.
inline constexpr OutPoint kNoOutPoint{{}, UINT32_MAX};

struct TxInput {
  OutPoint spends;
  ByteView script;
  uint32_t sequence = UINT32_MAX;
  ByteView witness;  // As encoded: a count, then each item behind its size. Empty if no items.
};

struct TxOutput {
  Amount value = 0;
  ByteView script;
};

// A transaction's fields. They point into bytes that someone else keeps alive.
struct TxFields {
  uint32_t version = 2;
  std::vector<TxInput> inputs;
  std::vector<TxOutput> outputs;
  uint32_t lock_time = 0;

  bool is_coinbase() const { return inputs.size() == 1 && inputs[0].spends == kNoOutPoint; }
  bool has_witness() const;
};

// Where a transaction was read from.
struct TxEncoding {
  ByteView whole;
  ByteView core;  // The inputs and outputs.

  size_t stripped_size() const { return core.size() + 2 * sizeof(uint32_t); }
  bool has_witness() const { return whole.size() != stripped_size(); }
  // What the txid covers.
  std::array<ByteView, 3> stripped() const {
    return {whole.first(sizeof(uint32_t)), core, whole.last(sizeof(uint32_t))};
  }
  Hash txid() const;
};

// Reads one transaction into `fields`, whose memory is reused. If it is malformed, the reader
// fails. Only one encoding of each transaction is accepted.
TxEncoding read_transaction(Reader& reader, TxFields& fields);
// The fields of bytes that are known to be well formed.
TxFields fields_of(ByteView transaction);

Bytes encode(const TxFields& fields);
void append_output(Bytes& out, const TxOutput& output);

// A byte string behind its size, as scripts and witness items are written.
inline ByteView read_sized(Reader& reader) { return reader.take(reader.compact_size()); }
void append_sized(Bytes& out, ByteView bytes);

class Transaction;
using TxPtr = std::shared_ptr<const Transaction>;

// Null unless the bytes are exactly one well-formed transaction.
TxPtr parse_transaction(Bytes bytes);

// Picks transactions with witnesses out of pieces of a block that may start and end anywhere. It
// is a guess: it may miss some, and may find some that were never there.
std::vector<TxPtr> find_transactions(ByteView bytes);

// A well-formed transaction outside any block. It may still be invalid.
class Transaction {
 public:
  ByteView bytes() const { return bytes_; }
  const Hash& txid() const { return txid_; }
  const Hash& wtxid() const { return wtxid_; }

 private:
  friend TxPtr parse_transaction(Bytes bytes);
  Transaction() = default;

  Bytes bytes_;
  Hash txid_;
  Hash wtxid_;
};

}  // namespace tessera::ledger

#include "ledger/transaction.h"

namespace tessera::ledger {
namespace {

// Stands where the input count would, and says that witnesses follow the outputs.
constexpr std::array<uint8_t, 2> kWitnessMarker{0, 1};
// The same after the high bytes of any version below 256.
constexpr std::array<uint8_t, 5> kLikelyStart{0, 0, 0, 0, 1};
// Together these bound the time that hostile bytes can waste to about 0.1 s.
constexpr size_t kLargestFound = 256 << 10;
constexpr size_t kMostFalseStarts = 1000;

// What the reader has consumed since `rest()` was `before`.
ByteView consumed(ByteView before, const Reader& reader) {
  return before.first(before.size() - reader.rest().size());
}

// A block's transactions are read in turn, often from another core's cache, and in steps that the
// processor cannot foresee. To ask for an address that is not there does no harm.
[[gnu::always_inline]] inline void fetch_ahead_of(ByteView transaction) {
  constexpr size_t kAheadBytes = 4096;
  constexpr size_t kLineBytes = 64;
  const uintptr_t ahead = reinterpret_cast<uintptr_t>(transaction.data()) + kAheadBytes;
  for (size_t at = 0; at < std::min(transaction.size(), kAheadBytes); at += kLineBytes)
    __builtin_prefetch(std::bit_cast<const void*>(ahead + at));
}

// Counts are never trusted: each loop ends with the bytes, so memory follows the input's size.
void read_inputs_and_outputs(Reader& reader, TxFields& fields) {
  fields.inputs.clear();
  fields.outputs.clear();
  for (uint64_t left = reader.compact_size(); left > 0 && reader.ok(); --left) {
    fields.inputs.push_back({reader.get<OutPoint>(), read_sized(reader), reader.get<uint32_t>()});
  }
  for (uint64_t left = reader.compact_size(); left > 0 && reader.ok(); --left) {
    fields.outputs.push_back({reader.get<Amount>(), read_sized(reader)});
  }
}

ByteView read_witness(Reader& reader) {
  const ByteView start = reader.rest();
  const uint64_t items = reader.compact_size();
  for (uint64_t left = items; left > 0 && reader.ok(); --left) read_sized(reader);
  return items > 0 ? consumed(start, reader) : ByteView{};
}

}  // namespace

bool TxFields::has_witness() const {
  return std::ranges::any_of(inputs, [](const TxInput& input) { return !input.witness.empty(); });
}

Hash TxEncoding::txid() const {
  const std::array<ByteView, 3> parts = stripped();
  return sha256d({parts[0], parts[1], parts[2]});
}

TxEncoding read_transaction(Reader& reader, TxFields& fields) {
  const ByteView start = reader.rest();
  fields.version = reader.get<uint32_t>();
  const bool marked = !reader.rest().empty() && reader.rest()[0] == kWitnessMarker[0];
  if (marked && reader.get<std::array<uint8_t, 2>>() != kWitnessMarker) reader.fail();

  const ByteView core_start = reader.rest();
  read_inputs_and_outputs(reader, fields);
  const ByteView core = consumed(core_start, reader);

  if (marked) {
    for (TxInput& input : fields.inputs) input.witness = read_witness(reader);
    if (!fields.has_witness()) reader.fail();
  }
  fields.lock_time = reader.get<uint32_t>();
  fetch_ahead_of(consumed(start, reader));
  return {consumed(start, reader), core};
}

TxFields fields_of(ByteView transaction) {
  Reader reader(transaction);
  TxFields fields;
  read_transaction(reader, fields);
  assert(reader.finished());
  return fields;
}

void append_sized(Bytes& out, ByteView bytes) {
  append_compact_size(out, bytes.size());
  append(out, bytes);
}

void append_output(Bytes& out, const TxOutput& output) {
  append_plain(out, output.value);
  append_sized(out, output.script);
}

Bytes encode(const TxFields& fields) {
  const bool marked = fields.has_witness();
  Bytes out;
  append_plain(out, fields.version);
  if (marked) append(out, kWitnessMarker);
  append_compact_size(out, fields.inputs.size());
  for (const TxInput& input : fields.inputs) {
    append_plain(out, input.spends);
    append_sized(out, input.script);
    append_plain(out, input.sequence);
  }
  append_compact_size(out, fields.outputs.size());
  for (const TxOutput& output : fields.outputs) append_output(out, output);
  for (const TxInput& input : fields.inputs) {
    if (marked && input.witness.empty()) out.push_back(0);
    append(out, input.witness);
  }
  append_plain(out, fields.lock_time);
  return out;
}

TxPtr parse_transaction(Bytes bytes) {
  Reader reader(bytes);
  TxFields fields;
  const TxEncoding encoding = read_transaction(reader, fields);
  if (!reader.finished()) return nullptr;
  Transaction transaction;
  transaction.txid_ = encoding.txid();
  transaction.wtxid_ = sha256d(bytes);
  transaction.bytes_ = std::move(bytes);
  return std::make_shared<const Transaction>(std::move(transaction));
}

std::vector<TxPtr> find_transactions(ByteView bytes) {
  std::vector<TxPtr> found;
  TxFields fields;
  for (size_t false_starts = 0; !bytes.empty() && false_starts < kMostFalseStarts;) {
    const auto match = std::ranges::search(bytes.subspan(1), kLikelyStart);
    if (match.empty()) break;
    bytes = {match.begin() - 1, bytes.end()};
    Reader reader(bytes.first(std::min(bytes.size(), kLargestFound)));
    const ByteView whole = read_transaction(reader, fields).whole;
    if (reader.ok()) {
      found.push_back(parse_transaction({whole.begin(), whole.end()}));
    } else {
      ++false_starts;
    }
    bytes = bytes.subspan(reader.ok() ? whole.size() : 1);
  }
  return found;
}

}  // namespace tessera::ledger

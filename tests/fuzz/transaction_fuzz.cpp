// A transaction has one encoding, and no witness upsets the signature check.
#include "ledger/signature.h"

using namespace tessera;
using namespace tessera::ledger;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  for (const TxPtr& found : find_transactions({data, size})) assert(found);
  const TxPtr tx = parse_transaction({data, data + size});
  if (!tx) return 0;
  const TxFields fields = fields_of(tx->bytes());
  assert(std::ranges::equal(encode(fields), tx->bytes()));

  const TxSignatures signatures(fields);
  for (size_t input = 0; input < fields.inputs.size(); ++input) {
    // The coin belongs to whatever key the witness names.
    Reader witness(fields.inputs[input].witness);
    witness.compact_size();
    read_sized(witness);
    assert(signatures.verify(input, {.owner = hash160(read_sized(witness))}) != Violation::none);
  }
  return 0;
}

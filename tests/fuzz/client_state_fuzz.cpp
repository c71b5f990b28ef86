// A client's stored memory is refused with an InputError, or survives saving and loading. Its
// checksum is supplied, so that the parser behind it is reached.
#include "runner/memory_file.h"
#include "runner/stored.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  using namespace tessera::runner;
  static const auto tree = std::make_shared<ledger::HeaderTree>(ledger::ChainParams::regtest());
  for (const uint32_t version : {1, 2, 3}) {
    Bytes bytes;
    append_plain(bytes, FormatTag{.version = version});
    append(bytes, {data, size});
    append_plain(bytes, checksum(bytes));
    Bytes saved;
    try {
      saved = encode_memory(decode_memory(bytes, "a", {tree, tree->root()}));
    } catch (const InputError&) {
      continue;
    }
    assert(encode_memory(decode_memory(saved, "b")) == saved);
  }
  return 0;
}

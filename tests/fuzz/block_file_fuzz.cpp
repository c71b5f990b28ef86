// Any file is refused with an InputError, rejected with a reason, or is a block that reads the same
// as hexadecimal.
#include "base/error.h"
#include "client_cli/block_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  static const auto kChain = ledger::ChainParams::regtest();
  client_cli::BlockFile file;
  try {
    file = client_cli::decode_block({data, data + size}, "a", kChain);
  } catch (const InputError&) {
    return 0;
  }
  assert(!file.block != file.rejection.empty());
  if (!file.block) return 0;
  const std::string hex = to_hex(file.block->bytes());
  assert(client_cli::decode_block({hex.begin(), hex.end()}, "b", kChain).block->hash() ==
         file.block->hash());
  return 0;
}

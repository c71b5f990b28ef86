// A client's stored memory is refused with an InputError, or survives saving and loading. Its
// checksum is supplied, so that the parser behind it is reached.
#include "runner/state.h"
#include "runner/stored.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  using namespace tessera::runner;
  Bytes bytes;
  append_plain(bytes, FormatTag{});
  append(bytes, {data, size});
  append_plain(bytes, checksum(bytes));
  Bytes saved;
  try {
    saved = encode_memory(decode_memory(bytes, "a"));
  } catch (const InputError&) {
    return 0;
  }
  assert(encode_memory(decode_memory(saved, "b")) == saved);
  return 0;
}

// Any text is refused with an InputError, or is a roster that survives saving and loading.
#include "base/error.h"
#include "config/roster_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  std::string saved;
  try {
    saved = config::to_text(config::parse_roster({reinterpret_cast<const char*>(data), size}, "a"));
  } catch (const InputError&) {
    return 0;
  }
  assert(config::to_text(config::parse_roster(saved, "b")) == saved);
  return 0;
}

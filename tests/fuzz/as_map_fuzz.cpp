// Any file, compressed or not, is refused with an InputError or is a map. Read as a list of
// prefixes, the same input gives a map that agrees with a search for the longest one.
#include <fmt/format.h>

#include "base/error.h"
#include "directory/as_map.h"
#include "fuzz/input_file.h"

namespace {

using namespace tessera;

struct Prefix {
  uint32_t address = 0;
  uint32_t length = 0;
  uint32_t as = 0;

  uint32_t mask() const { return static_cast<uint32_t>(~uint64_t{0} << (32 - length)); }
};

directory::AsMap read_map(ByteView content) {
  return directory::AsMap::read(std::array{input_file(content)});
}

std::string dotted(uint32_t address) {
  return fmt::format("{}.{}.{}.0", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff);
}

// Of equal prefixes the last counts.
std::optional<uint32_t> search(const std::vector<Prefix>& prefixes, uint32_t address) {
  const Prefix* best = nullptr;
  for (const Prefix& prefix : prefixes) {
    const bool covers = ((prefix.address ^ address) & prefix.mask()) == 0;
    if (covers && (best == nullptr || prefix.length >= best->length)) best = &prefix;
  }
  return best != nullptr ? std::optional(best->as) : std::nullopt;
}

void compare_with_search(Reader in) {
  constexpr size_t kMostPrefixes = 32;
  std::vector<Prefix> prefixes;
  std::string text;
  for (uint32_t as = 1; as <= kMostPrefixes && !in.rest().empty(); ++as) {
    const Prefix prefix{in.get<uint32_t>(), in.get<uint8_t>() % 25U, as};
    prefixes.push_back(prefix);
    text += fmt::format("{}\t{}\t{}\n", dotted(prefix.address), prefix.length, as);
  }
  if (prefixes.empty()) return;
  const directory::AsMap map = read_map(bytes_of_text(text));
  for (const Prefix& prefix : prefixes) {
    const uint32_t first = prefix.address & prefix.mask();
    const uint32_t last = first | ~prefix.mask();
    for (const uint32_t address : {first - 1, first, last, last + 1}) {
      const wire::Endpoint host = wire::parse_endpoint(dotted(address)).value();
      assert(map.find(network_of(host)) == search(prefixes, address));
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  compare_with_search(Reader({data, size}));
  try {
    assert(read_map({data, size}).prefixes() > 0);
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}

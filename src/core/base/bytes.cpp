#include "base/bytes.h"

namespace tessera {

uint64_t Reader::long_compact_size(uint8_t first) {
  const uint64_t value = first == 0xfd   ? get<uint16_t>()
                         : first == 0xfe ? get<uint32_t>()
                                         : get<uint64_t>();
  const uint64_t least = first == 0xfd ? 0xfd : first == 0xfe ? 0x10000 : 0x100000000;
  if (value >= least) return value;
  fail();
  return 0;
}

void append_compact_size(Bytes& out, uint64_t value) {
  if (value < 0xfd) {
    out.push_back(static_cast<uint8_t>(value));
  } else if (value <= UINT16_MAX) {
    out.push_back(0xfd);
    append_plain(out, static_cast<uint16_t>(value));
  } else if (value <= UINT32_MAX) {
    out.push_back(0xfe);
    append_plain(out, static_cast<uint32_t>(value));
  } else {
    out.push_back(0xff);
    append_plain(out, value);
  }
}

}  // namespace tessera

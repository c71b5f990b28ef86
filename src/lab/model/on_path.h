// What an attacker on a path can do with the datagrams that cross it.
#pragma once

#include <algorithm>

#include "model/dice.h"

namespace tessera::model {

// What becomes of the datagrams in one direction of one path.
enum class Fate : uint8_t {
  drop,
  delay,   // by kAttackDelay
  tamper,  // one byte of each is changed
  replay,  // an earlier datagram of the path arrives instead
  pass,
};
inline constexpr Duration kAttackDelay = 20s;

template <class Engine>
void tamper(ByteSpan datagram, BasicDice<Engine>& dice) {
  const size_t at = dice.below(datagram.size());
  datagram[at] ^= 1 + dice.below(UINT8_MAX);
}

// Datagrams with the same bits here are alike to a replayer.
struct DatagramKind {
  explicit DatagramKind(ByteView datagram);
  bool operator==(const DatagramKind&) const = default;

  uint8_t type = 0;
  bool announces = false;  // It holds a signed announcement.
};

// Copies of what has crossed one path in one direction. Each kind is replayed as often as any
// other, so the rare ones are not lost among the data.
template <class Copy = Bytes>
class Replayer {
 public:
  // Where to put the copy of this datagram. Beyond `most` of its kind, the oldest gives way.
  Copy& place_for(ByteView datagram, size_t most = SIZE_MAX) {
    const DatagramKind kind(datagram);
    auto kept = std::ranges::find(kept_, kind, &Kept::kind);
    if (kept == kept_.end()) kept = kept_.insert(kept, {kind});
    if (kept->copies.size() < most) return kept->copies.emplace_back();
    return kept->copies[kept->replaced++ % most];
  }

  // Null if there is none.
  template <class Engine>
  const Copy* pick(BasicDice<Engine>& dice, bool only_announcements = false) const {
    const Kept* picked = nullptr;
    size_t candidates = 0;
    for (const Kept& kept : kept_) {
      if (only_announcements && !kept.kind.announces) continue;
      if (dice.below(++candidates) == 0) picked = &kept;
    }
    return picked != nullptr ? &picked->copies[dice.below(picked->copies.size())] : nullptr;
  }

 private:
  struct Kept {
    DatagramKind kind;
    uint32_t replaced = 0;
    std::vector<Copy> copies;
  };

  std::vector<Kept> kept_;
};

}  // namespace tessera::model

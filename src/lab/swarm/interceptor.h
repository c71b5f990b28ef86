// What an attacker on one client's paths can do with its datagrams: alter them, or send old ones.
#pragma once

#include <map>

#include "swarm/dice.h"
#include "swarm/packet.h"
#include "swarm/setup.h"

namespace tessera::swarm {

inline constexpr Duration kHijackDelay = 20s;

class Interceptor {
 public:
  explicit Interceptor(Dice dice) : dice_(dice) {}

  // Changes one byte of each datagram.
  void tamper(Packet& packet);

  // Keeps a train's first datagram: the latest of each kind, for each path and direction.
  void remember(Packet& packet, Direction direction);
  // One of those, at random. Empty if there is none.
  ByteView earlier(const Packet& like, Direction direction);
  // The same, of those from the relay that hold a signed announcement.
  ByteView earlier_announcement(const Packet& like);

 private:
  using PathKey = std::tuple<Peer, uint16_t, Direction>;
  struct Kept {
    uint8_t type = 0;
    bool announces = false;
    Bytes datagram;
  };

  ByteView pick(const PathKey& path, bool only_announcements);

  Dice dice_;
  std::map<PathKey, std::vector<Kept>> kept_;
};

}  // namespace tessera::swarm

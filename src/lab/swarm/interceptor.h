// What an attacker on one client's paths can do with its datagrams: alter them, or send old ones.
#pragma once

#include <map>

#include "swarm/packet.h"
#include "swarm/setup.h"

namespace tessera::swarm {

class Interceptor {
 public:
  explicit Interceptor(SmallDice dice) : dice_(dice) {}

  // Changes one byte of each datagram. A carried one has one changed in its head and one behind it:
  // no seal covers the head, so a change there alone can leave the path open.
  void tamper(Packet& packet);

  // Keeps a train's first datagram: the latest of each kind, for each path and direction.
  void remember(Packet& packet, Direction direction);
  // One of those, at random. Empty if there is none.
  ByteView earlier(const Packet& like, Direction direction);
  // The same, of those from the relay that hold a signed announcement.
  ByteView earlier_announcement(const Packet& like);

 private:
  using PathKey = std::tuple<Peer, uint16_t, Direction>;

  ByteView pick(const PathKey& path, bool only_announcements);

  SmallDice dice_;
  std::map<PathKey, model::Replayer<>> kept_;
};

}  // namespace tessera::swarm

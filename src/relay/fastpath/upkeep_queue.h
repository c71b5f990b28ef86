// Polls with riders, on their way from the fast path to the rest of its front, which checks each
// again.
//
// It is plain memory, so processes may share it, and either may die at any moment. One thread at a
// time may push, and one pop.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>

#include "wire/upkeep.h"

namespace tessera::fastpath {

class UpkeepQueue {
 public:
  struct Item {
    wire::Path path;
    Instant arrived;
    uint16_t size;
    std::array<uint8_t, sizeof(wire::Envelope) + sizeof(wire::Poll) + wire::kMostRiderBytes +
                            wire::kMacBytes>
        bytes;

    ByteView datagram() const {
      return ByteView(bytes).first(std::min<size_t>(size, bytes.size()));
    }
  };
  // 3 MB. One relay of eight gets so many in a quarter of a second from 150,000 clients.
  static constexpr size_t kCapacity = 8192;

  // What finds it full is lost.
  void push(const wire::Path& path, ByteView poll, Instant arrived) {
    Item item{path, arrived, static_cast<uint16_t>(poll.size())};
    copy_bytes(poll, item.bytes);
    items_.push(item);
  }
  bool pop(Item& item) { return items_.pop(item); }
  // Otherwise clients are to use the slow path's sockets. The rest is for those not yet told.
  bool has_room() const { return items_.write_available() > kCapacity / 2; }

 private:
  boost::lockfree::spsc_queue<Item, boost::lockfree::capacity<kCapacity>> items_;
};

}  // namespace tessera::fastpath

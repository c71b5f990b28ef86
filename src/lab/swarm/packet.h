// Datagrams on their way through the swarm, in pooled memory.
#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "base/time.h"
#include "model/on_path.h"
#include "transfer/push/pieces.h"
#include "wire/channel.h"

namespace tessera::swarm {

using model::Chance;
using model::Fate;
using model::scramble;
using model::SmallDice;

// The other end of a client's path.
struct Peer {
  enum class Kind : uint8_t {
    relay,
    client,
    outsider,  // no client of the run, such as a silent server
  };
  uint32_t index = 0;  // of the relay or the client
  Kind kind = Kind::relay;
  uint8_t address = 0;  // which of a relay's, or of a client's

  auto operator<=>(const Peer&) const = default;
};

class PacketPool;

// A train: datagrams end to end, all but the last of `stride` bytes. They follow this header.
//
// A folded train holds only the head of each datagram. The rest of each was compared with the bytes
// of `body` at the offset that its head names, and is read from there. So a herd's bytes stay in
// the processor's cache while they are in flight.
struct alignas(64) Packet {
  Packet* next = nullptr;  // in a link's queue, a stack or the pool
  PacketPool* home = nullptr;
  const uint8_t* body = nullptr;  // null unless it is folded
  Instant at;                     // when it arrived, or will reach the next stage
  wire::Path path;
  uint32_t owner = 0;  // what the receiving port was opened for
  Peer peer;
  uint32_t size = 0;
  uint32_t stride = 0;
  uint32_t unread = 0;  // bytes that followed, and that Ports::skim() skipped
  uint16_t port = 0;    // to which a neighbour in the same swarm sent it
  uint16_t sender = 0;  // in virtual time: the part that it comes from
  uint8_t size_class = 0;
  bool is_run = false;  // It is folded, and all of it is consecutive whole pieces under one token.

  // Neither is for a folded train.
  ByteSpan bytes() {
    assert(body == nullptr);
    return {reinterpret_cast<uint8_t*>(this + 1), size};
  }
  ByteSpan datagram_at(size_t offset) { return bytes().subspan(offset, size_at(offset)); }
  // The datagram at this offset, which may be put together in `buffer`.
  ByteView read(size_t offset, wire::DatagramBuffer& buffer);
  // Of a run: so many datagrams from this offset, with no times.
  transfer::Pieces pieces(size_t offset, size_t count);
  size_t size_at(size_t offset) const { return std::min<size_t>(stride, size - offset); }
  uint32_t datagrams() const { return (size + stride - 1) / stride; }
};

// Any thread may push, and one takes.
class alignas(64) PacketStack {
 public:
  void push(Packet* packet) {
    packet->next = top_.load(std::memory_order_relaxed);
    while (!top_.compare_exchange_weak(packet->next, packet, std::memory_order_release,
                                       std::memory_order_relaxed)) {
    }
  }
  bool empty() const { return top_.load(std::memory_order_relaxed) == nullptr; }
  // A list, with the last one pushed first.
  Packet* take_all() {
    if (empty()) return nullptr;
    return top_.exchange(nullptr, std::memory_order_acquire);
  }
  // The same with the oldest first.
  Packet* take_in_order() {
    Packet* oldest = nullptr;
    for (Packet* packet = take_all(); packet != nullptr;)
      oldest = std::exchange(packet, std::exchange(packet->next, oldest));
    return oldest;
  }

 private:
  std::atomic<Packet*> top_ = nullptr;
};

// For one thread. It owns every packet, grows as needed and never shrinks. The packet given back
// last is taken first, since it is the likeliest to be in the processor's cache.
class PacketPool {
 public:
  static constexpr size_t kLargest = 65'536;

  // A packet of one datagram of `size` bytes.
  Packet* take(size_t size);
  Packet* copy_of(ByteView bytes);
  // Null unless the train has only data of this body, which must outlast the packet.
  Packet* fold(ByteView train, size_t stride, ByteView body);
  // Exchanges a packet for one that is not folded, and otherwise the same.
  Packet* unfold(Packet* packet);
  // It may be of another thread's pool, and then returns there.
  void give_back(Packet* packet);
  // Touches memory now, so that the first block does not pay for the page faults.
  void reserve(size_t bytes);

 private:
  static constexpr std::array<size_t, 6> kSizes{128, 1280, 5120, 16'384, 32'768, kLargest};
  static constexpr size_t kSlabBytes = size_t{2} << 20;  // one huge page
  struct Free {
    void operator()(uint8_t* slab) const { std::free(slab); }
  };

  void add_slab();

  std::array<Packet*, kSizes.size()> free_{};
  std::array<PacketStack, kSizes.size()> returned_;  // by other threads
  std::vector<std::unique_ptr<uint8_t, Free>> slabs_;
  size_t slabs_begun_ = 0;
  ByteSpan uncut_;
};

}  // namespace tessera::swarm

#include "swarm/packet.h"

#include <sys/mman.h>

#include <algorithm>

namespace tessera::swarm {

void PacketPool::add_slab() {
  auto* slab = static_cast<uint8_t*>(std::aligned_alloc(kSlabBytes, kSlabBytes));
  if (slab == nullptr) throw std::bad_alloc();
  slabs_.emplace_back(slab);
  madvise(slab, kSlabBytes, MADV_HUGEPAGE);
}

void PacketPool::reserve(size_t bytes) {
  while (slabs_.size() * kSlabBytes < bytes) {
    add_slab();
    std::memset(slabs_.back().get(), 0, kSlabBytes);
  }
}

Packet* PacketPool::take(size_t size) {
  assert(size <= kLargest);
  const auto size_class =
      static_cast<uint8_t>(std::ranges::lower_bound(kSizes, size) - kSizes.begin());
  if (free_[size_class] == nullptr) free_[size_class] = returned_[size_class].take_all();
  void* memory = free_[size_class];
  if (memory != nullptr) {
    free_[size_class] = free_[size_class]->next;
  } else {
    const size_t needed = sizeof(Packet) + kSizes[size_class];
    if (uncut_.size() < needed) {
      if (slabs_begun_ == slabs_.size()) add_slab();
      uncut_ = {slabs_[slabs_begun_++].get(), kSlabBytes};
    }
    memory = uncut_.data();
    uncut_ = uncut_.subspan(needed);
  }
  const auto bytes = static_cast<uint32_t>(size);
  return new (memory)
      Packet{.home = this, .size = bytes, .stride = bytes, .size_class = size_class};
}

Packet* PacketPool::copy_of(ByteView bytes) {
  Packet* packet = take(bytes.size());
  copy_bytes(bytes, packet->bytes());
  return packet;
}

void PacketPool::give_back(Packet* packet) {
  if (packet->home != this) return packet->home->returned_[packet->size_class].push(packet);
  packet->next = free_[packet->size_class];
  free_[packet->size_class] = packet;
}

}  // namespace tessera::swarm

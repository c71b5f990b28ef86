#include "swarm/packet.h"

#include <sys/mman.h>

#include <algorithm>

namespace tessera::swarm {
namespace {

// A data datagram up to the bytes of its first chunk.
constexpr size_t kHeadBytes = wire::kDataBytes - wire::kPieceBytes;

uint8_t* head_of(Packet& packet, size_t index) {
  return reinterpret_cast<uint8_t*>(&packet + 1) + index * kHeadBytes;
}

size_t offset_in(const uint8_t* head) {
  return Reader(ByteView(head, kHeadBytes).last(wire::kChunkHeaderBytes)).get<uint32_t>();
}

wire::DataHeader header_in(const uint8_t* head) {
  Reader in(wire::unsealed_payload({head, kHeadBytes}));
  wire::DataHeader header;
  wire::decode(in, header);
  return header;
}

// Whether `next` has the same token, and the following piece.
bool continues(const uint8_t* head, const uint8_t* next) {
  constexpr size_t kToken = kHeadBytes - wire::kChunkHeaderBytes - sizeof(uint64_t);
  return std::memcmp(head + kToken, next + kToken, sizeof(uint64_t)) == 0 &&
         offset_in(next) == offset_in(head) + wire::kPieceBytes;
}

bool has_whole_piece(const uint8_t* head) {
  return Reader(ByteView(head, kHeadBytes).last(2)).get<uint16_t>() == wire::kPieceBytes;
}

bool ends_in(ByteView datagram, ByteView body) {
  if (datagram.size() < kHeadBytes) return false;
  const size_t offset = offset_in(datagram.data());
  const ByteView rest = datagram.subspan(kHeadBytes);
  return offset + rest.size() <= body.size() &&
         std::memcmp(rest.data(), body.data() + offset, rest.size()) == 0;
}

}  // namespace

ByteView Packet::read(size_t offset, wire::DatagramBuffer& buffer) {
  if (body == nullptr) return datagram_at(offset);
  const uint8_t* head = head_of(*this, offset / wire::kDataBytes);
  const ByteSpan datagram = ByteSpan(buffer).first(size_at(offset));
  copy_bytes({head, kHeadBytes}, datagram);
  copy_bytes({body + offset_in(head), datagram.size() - kHeadBytes}, datagram.subspan(kHeadBytes));
  return datagram;
}

transfer::Pieces Packet::pieces(size_t offset, size_t count) {
  assert(is_run && count > 0);
  const size_t first = offset / wire::kDataBytes;
  const size_t begin = offset_in(head_of(*this, first));
  return {.header = header_in(head_of(*this, first + count - 1)),
          .offset = static_cast<uint32_t>(begin),
          .bytes = {body + begin, count * wire::kPieceBytes}};
}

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

Packet* PacketPool::fold(ByteView train, size_t stride, ByteView body) {
  if (stride != wire::kDataBytes) return nullptr;
  const size_t datagrams = (train.size() + stride - 1) / stride;
  for (size_t offset = 0; offset < train.size(); offset += stride) {
    if (!ends_in(train.subspan(offset, std::min(stride, train.size() - offset)), body))
      return nullptr;
  }
  Packet* packet = take(datagrams * kHeadBytes);
  packet->is_run = train.size() % stride == 0;
  for (size_t i = 0; i < datagrams; ++i) {
    const uint8_t* head = &train[i * stride];
    std::memcpy(head_of(*packet, i), head, kHeadBytes);
    packet->is_run &= has_whole_piece(head) && (i == 0 || continues(head - stride, head));
  }
  packet->body = body.data();
  packet->size = train.size();
  packet->stride = stride;
  return packet;
}

Packet* PacketPool::unfold(Packet* packet) {
  if (packet->body == nullptr) return packet;
  Packet* whole = take(packet->size);
  const uint8_t size_class = whole->size_class;
  *whole = *packet;
  std::tie(whole->home, whole->body, whole->size_class) = std::tuple(this, nullptr, size_class);
  whole->is_run = false;
  wire::DatagramBuffer buffer;
  for (size_t offset = 0; offset < packet->size; offset += packet->stride)
    copy_bytes(packet->read(offset, buffer), whole->datagram_at(offset));
  give_back(packet);
  return whole;
}

void PacketPool::give_back(Packet* packet) {
  if (packet->home != this) return packet->home->returned_[packet->size_class].push(packet);
  packet->next = free_[packet->size_class];
  free_[packet->size_class] = packet;
}

}  // namespace tessera::swarm

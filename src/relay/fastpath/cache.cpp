#include "fastpath/cache.h"

#include <algorithm>

#include "fastpath/published.h"
#include "transfer/coding/page.h"

namespace tessera::fastpath {

Bulletin Bulletin::of(ByteView signed_announcement, uint64_t edition, const wire::Silence& silence,
                      Instant signed_at, std::optional<wire::Behind> behind) {
  Bulletin made{signed_at, edition, silence, static_cast<uint32_t>(signed_announcement.size())};
  copy_bytes(signed_announcement, made.bytes);
  made.behind = behind;
  return made;
}

struct Cache::Slot {
  // Unique to one stay of one block, and larger for later ones. 0 while the slot is empty or being
  // written.
  std::atomic<uint64_t> serial;
  ledger::Hash block;
  uint64_t offset;
  uint32_t body_bytes;
  uint32_t sketch_bytes;
  uint32_t repair_bytes;
  bool is_page;
  std::atomic<Instant> due_from;

  uint64_t end() const { return offset + body_bytes + sketch_bytes + repair_bytes; }
  bool overlaps(uint64_t start, uint64_t size) const {
    return serial != 0 && offset < start + size && start < end();
  }
};

struct Cache::Index {
  Published<Bulletin> bulletin;
  std::atomic<uint64_t> largest_bytes;
  std::atomic<Instant> announced_at;  // the latest block's due_from
  // Only the writer uses these four.
  bool unannounced;  // A block has come since the last announcement.
  uint64_t last_serial;
  uint64_t tip_serial;
  uint64_t cursor;  // the arena is a ring, and the next block goes here if it can
  std::array<Slot, kMaxBlocks> slots;
};

size_t Cache::memory_for(size_t block_bytes) { return sizeof(Index) + block_bytes; }

Cache::Cache(ByteSpan memory)
    : index_(reinterpret_cast<Index*>(memory.data())), arena_(memory.subspan(sizeof(Index))) {}

Cache::Slot* Cache::slot_of(const ledger::Hash& block) const {
  for (Slot& slot : index_->slots) {
    if (slot.block == block && slot.serial != 0) return &slot;
  }
  return nullptr;
}

std::optional<uint64_t> Cache::find_room(uint64_t size) const {
  const Slot* tip = nullptr;
  for (const Slot& slot : index_->slots) {
    if (slot.serial != 0 && slot.serial == index_->tip_serial) tip = &slot;
  }
  for (uint64_t offset : {index_->cursor, uint64_t{0}}) {
    if (tip != nullptr && tip->overlaps(offset, size)) offset = tip->end();
    if (offset + size <= arena_.size()) return offset;
  }
  return std::nullopt;
}

// Empties the slots in the way, and returns an empty one.
Cache::Slot& Cache::evict_for(uint64_t offset, uint64_t size, bool for_page) {
  for (Slot& slot : index_->slots) {
    if (slot.overlaps(offset, size)) slot.serial = 0;
  }
  const auto holds_page = [](const Slot& slot) { return slot.serial != 0 && slot.is_page; };
  const bool only_pages =
      for_page &&
      std::cmp_greater_equal(std::ranges::count_if(index_->slots, holds_page), kMaxPages);
  Slot& oldest = *std::ranges::min_element(index_->slots, {}, [&](const Slot& slot) {
    if (only_pages && !holds_page(slot)) return UINT64_MAX;
    const uint64_t serial = slot.serial;
    return serial != 0 && serial == index_->tip_serial ? UINT64_MAX : serial;
  });
  oldest.serial = 0;
  std::atomic_thread_fence(std::memory_order_release);
  return oldest;
}

Cache::Slot* Cache::copy_in(const ledger::Block& block, ByteView sketch, ByteView repair,
                            bool is_page) {
  if (Slot* slot = slot_of(block.hash())) return slot;
  const ByteView body = block.bytes();
  const uint64_t size = body.size() + sketch.size() + repair.size();
  const std::optional<uint64_t> offset = find_room(size);
  if (!offset) return nullptr;
  Slot& slot = evict_for(*offset, size, is_page);
  slot.block = block.hash();
  slot.offset = *offset;
  slot.body_bytes = body.size();
  slot.sketch_bytes = sketch.size();
  slot.repair_bytes = repair.size();
  slot.is_page = is_page;
  slot.due_from = kNever;
  ByteSpan out = arena_.subspan(*offset);
  for (const ByteView part : {body, sketch, repair}) out = copy_bytes(part, out);
  index_->cursor = slot.end();
  if (!is_page) {
    index_->unannounced = true;
    // A large block is forgotten by an eighth with each later one.
    index_->largest_bytes = std::max(body.size(), index_->largest_bytes / 8 * 7);
  }
  slot.serial = ++index_->last_serial;
  return &slot;
}

bool Cache::publish(const ledger::Block& block, ByteView sketch, bool is_tip, ByteView repair) {
  const Slot* slot = copy_in(block, sketch, repair, false);
  if (slot != nullptr && is_tip) index_->tip_serial = slot->serial;
  return slot != nullptr;
}

bool Cache::publish_page(const transfer::PreparedBlock& page) {
  assert(transfer::is_page(page.info().header));
  return copy_in(*page.block(), page.bytes(wire::Part::sketch), page.bytes(wire::Part::body_repair),
                 true) != nullptr;
}

void Cache::announce(ByteView signed_announcement, uint64_t edition, const ledger::Work& work,
                     const ledger::Hash& tip, Instant now, std::optional<wire::Behind> behind) {
  if (std::exchange(index_->unannounced, false)) {
    index_->announced_at = now;
    for (Slot& slot : index_->slots) slot.due_from = std::min(slot.due_from.load(), now);
  }
  index_->bulletin.write([&](Bulletin& next) {
    next = Bulletin::of(signed_announcement, edition, {work, tip}, now, behind);
  });
}

void Cache::fall_silent(const wire::Silence& silence) {
  index_->bulletin.write([&](Bulletin& next) { next = {.silence = silence}; });
}

std::optional<Cache::Found> Cache::find(const ledger::Hash& block) const {
  const Slot* slot = slot_of(block);
  if (slot == nullptr) return std::nullopt;
  Found found{.slot = static_cast<size_t>(slot - index_->slots.data()), .serial = slot->serial};
  const bool same_block = slot->block == block;
  const uint64_t offset = slot->offset;
  const uint32_t body_bytes = slot->body_bytes;
  const uint32_t sketch_bytes = slot->sketch_bytes;
  const uint32_t repair_bytes = slot->repair_bytes;
  found.is_page = slot->is_page;
  found.due_from = slot->due_from;
  if (!same_block || found.serial == 0 || !intact(found)) return std::nullopt;
  found.body = arena_.subspan(offset, body_bytes);
  found.sketch = arena_.subspan(offset + body_bytes, sketch_bytes);
  found.repair = arena_.subspan(offset + body_bytes + sketch_bytes, repair_bytes);
  return found;
}

bool Cache::intact(const Found& found) const {
  std::atomic_thread_fence(std::memory_order_acquire);
  return index_->slots[found.slot].serial.load(std::memory_order_relaxed) == found.serial;
}

Duration Cache::age_of(Instant due_from, Instant now) const {
  return due_from < index_->announced_at.load() ? now - due_from : Duration{};
}

Bulletin Cache::bulletin() const {
  return index_->bulletin.read([](const Bulletin& current) { return current; });
}

uint64_t Cache::largest_bytes() const { return index_->largest_bytes; }

}  // namespace tessera::fastpath

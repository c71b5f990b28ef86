// The recent validated blocks and the current announcement, in memory that a front writes from its
// feed and its fast path only reads.
//
// A Cache is a view of that memory and has no state of its own, so either process may restart.
// Zeroed memory is an empty cache. The one writer may die between any two instructions: readers
// then see whole entries or none. Neither side waits for the other. Blocks leave oldest first,
// except the tip, which stays.
#pragma once

#include "transfer/coding/prepared_block.h"
#include "wire/forecast.h"

namespace tessera::fastpath {

// Every client should have a block this soon.
inline constexpr Duration kDeadline = 5s;
// An announcement that the slow path has not refreshed for this long is withheld.
inline constexpr Duration kAnnouncementLife = 1500ms;

// What the relay has to say to a poll.
struct Bulletin {
  Instant refreshed{};
  uint64_t edition = 0;
  wire::Silence silence;  // the announcement's work and tip, if there is one
  uint32_t size = 0;      // 0: no announcement
  std::array<uint8_t, wire::kMaxStatementBytes> bytes;
  std::optional<wire::Behind> behind;

  static Bulletin of(ByteView signed_announcement, uint64_t edition, const wire::Silence& silence,
                     Instant signed_at, std::optional<wire::Behind> behind);
  ByteView announcement() const { return ByteView(bytes).first(size); }
  bool advertising(Instant now) const { return size > 0 && now - refreshed <= kAnnouncementLife; }
};

class Cache {
 public:
  static constexpr size_t kMaxBlocks = 256;
  static constexpr size_t kMaxPages = wire::kMostForecastPages;
  // The memory for `block_bytes` of blocks and sketches. Three times the largest block is enough
  // to always find room beside the tip.
  static size_t memory_for(size_t block_bytes);

  // `memory` is aligned to 8 bytes and outlives the cache.
  explicit Cache(ByteSpan memory);

  // The writer's side.

  // Copies the block in, unless it is there. False if it is too large for this cache.
  bool publish(const ledger::Block& block, ByteView sketch, bool is_tip, ByteView repair = {});
  // The same for a page of the forecast. Pages leave kMaxBlocks - kMaxPages slots to blocks.
  bool publish_page(const transfer::PreparedBlock& page);
  void announce(ByteView signed_announcement, uint64_t edition, const ledger::Work& work,
                const ledger::Hash& tip, Instant now, std::optional<wire::Behind> behind = {});
  void fall_silent(const wire::Silence& silence);

  // The readers' side.

  // A block's bytes may be overwritten at any time: copy them, then ask intact().
  struct Found {
    ByteView body;
    ByteView sketch;
    ByteView repair;  // of the body
    size_t slot = 0;
    uint64_t serial = 0;
    bool is_page = false;
    Instant due_from = kNever;  // its first announcement

    ByteView part(wire::Part which) const {
      if (which == wire::Part::body_repair) return repair;
      return which == wire::Part::body ? body : which == wire::Part::sketch ? sketch : ByteView{};
    }
  };
  std::optional<Found> find(const ledger::Hash& block) const;
  bool intact(const Found& found) const;
  // Of a block that was announced then; 0 while no later block has come.
  Duration age_of(Instant due_from, Instant now) const;

  Bulletin bulletin() const;

  // Of the recent blocks.
  uint64_t largest_bytes() const;

 private:
  struct Index;
  struct Slot;
  Slot* slot_of(const ledger::Hash& block) const;
  std::optional<uint64_t> find_room(uint64_t size) const;
  Slot& evict_for(uint64_t offset, uint64_t size, bool for_page);
  Slot* copy_in(const ledger::Block& block, ByteView sketch, ByteView repair, bool is_page);

  Index* index_;
  ByteSpan arena_;
};

}  // namespace tessera::fastpath

// The messages by which a forecast passes through serving clients, who cannot be believed.
//
// A forecast's pages form a chain: each *link* is the hash of the one before and of a page's
// PageInfo. A relay signs each link. So one signature proves a whole list, and whoever has a list
// can pass on any end of it.
#pragma once

#include "wire/catalogue.h"
#include "wire/page_push.h"

namespace tessera::wire {

inline ledger::Hash link_after(const ledger::Hash& link, const PageInfo& page) {
  return ledger::sha256(bytes_of(std::array{link, ledger::sha256(bytes_of(page))}));
}

// "My forecast's pages before the number `end` make this link."
struct Pagination {
  static constexpr uint8_t kKind = 0x66;
  RelayId relay = 0;
  uint32_t forecast = 0;
  uint32_t end = 0;
  ledger::Hash link{};
  TESSERA_FIELDS(relay, forecast, end, link)
};

// Of one page, or of several in a row.
struct PageSeal {
  RelayId relay = 0;
  ledger::Hash link{};    // before the first
  Signature signature{};  // of the Pagination that ends with the last
  TESSERA_FIELDS(relay, link, signature)
};

// In place of a PageList or a PagePush, from a relay or a serving port. Only the listed pages
// and their numbers are signed, and all else is a hint.
struct SignedPages {
  static constexpr Type kType = Type::signed_pages;
  // A forecast that has passed so many serving clients is passed on no further.
  static constexpr uint8_t kTooManyHops = 4;
  static constexpr size_t kMostSlices = 32;  // A full page's sketch has about 24.
  PageSeal seal;
  uint8_t hops = 0;  // Serving clients that have passed it on. Too many: its sender refuses.
  // Its sender has the pages before this one. A slice, if there is one, is of the last of those.
  uint32_t ready_end = 0;
  PagePush push;
  TESSERA_FIELDS(seal, hops, ready_end, push)
};

// A serving port's RecipeNotice, to a client that follows it.
struct PassedRecipe {
  static constexpr Type kType = Type::recipe_notice;
  uint32_t recipe_bytes = 0;
  Padding padding;
  Word word;  // a manifest or an announcement
  TESSERA_FIELDS(recipe_bytes, padding, word)
};

// A serving port forgets a follower that has been silent for this long.
inline constexpr Duration kNeighbourFollowLife = 8s;

}  // namespace tessera::wire

// The messages of forecasts (docs/forecasts.md). Only a client that sends a Follow gets the others.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// A relay never asks its followers to keep more of its forecast than this.
inline constexpr size_t kMostForecastBytes = size_t{18} << 20;
inline constexpr size_t kMostForecastPages = 128;
// A page holds this much, and at most one transaction more.
inline constexpr size_t kPageBytes = size_t{1} << 20;

// The pages of one forecast with numbers from `begin` to before `end`.
struct PageRange {
  uint32_t forecast = 0;  // drawn when the relay starts, and never 0
  uint32_t begin = 0;
  uint32_t end = 0;

  bool contains(uint32_t page) const { return page >= begin && page < end; }
  auto operator<=>(const PageRange&) const = default;
};

// All that is needed to fetch a page like a block.
struct PageInfo {
  ledger::Hash merkle_root{};
  uint32_t body_bytes = 0;
  uint32_t sketch_bytes = 0;
};

struct FollowTerms {
  uint32_t recipe_bytes = 0;  // of transactions that a neighbour's recipe may include
  TESSERA_FIELDS(recipe_bytes)
};

// From a subscriber, for kSubscriptionLife.
struct Follow {
  static constexpr Type kType = Type::forecast;
  enum class Wish : uint8_t {
    stop,
    report,  // of the pages that it has
    list,    // It also wants a PageList now, as a new follower gets anyway.
  };
  Wish wish = Wish::stop;
  PageRange held;
  uint16_t rtt_ms = 0;  // The farthest are pushed a block first.
  // If they are there, its lists come as SignedPages. A serving port takes none without.
  std::optional<FollowTerms> terms{};
  TESSERA_FIELDS(wish, held, rtt_ms, terms)
};

struct PageList {
  static constexpr Type kType = Type::forecast;
  PageRange current;           // what a follower should have
  uint32_t oldest = 0;         // Earlier pages will not be referred to.
  uint32_t waiting_bytes = 0;  // of the current pages' transactions, those still expected
  uint16_t wave_ms = 0;        // how long the port would need to push a block to all subscribers
  uint32_t start = 0;          // the number of the first in the list: the first that it lacks
  List<PageInfo, 24> pages;
  TESSERA_FIELDS(current, oldest, waiting_bytes, wave_ms, start, pages)
};

// A Notice of a new tip, behind which the block's recipe follows.
struct RecipeNotice {
  static constexpr Type kType = Type::recipe_notice;
  uint32_t recipe_bytes = 0;
  Padding padding;
  ByteView announcement;
  TESSERA_FIELDS(recipe_bytes, padding, announcement)
};

// Behind a Notice whose announcement lists a rival of the tip: the rival's recipe follows.
struct RivalNotice {
  static constexpr Type kType = Type::rival_notice;
  uint32_t recipe_bytes = 0;
  uint32_t height = 0;
  BlockInfo info;
  TESSERA_FIELDS(recipe_bytes, height, info)
};

}  // namespace tessera::wire

// A new page's sketch, sent unasked. A follower with a mempool then asks only for what it lacks.
#pragma once

#include "wire/forecast.h"

namespace tessera::wire {

// A report that also asks for PagePushes. A relay that has none takes it for a plain report.
inline constexpr Follow::Wish kReportForPushes{3};

// A PageList, and a slice of the sketch of its last page. All slices come in one train.
struct PagePush {
  static constexpr Type kType = Type::page_push;
  // About 550 transactions. A relay only lists a larger page, which waits its turn in the Order.
  static constexpr size_t kMostSlices = 4;
  PageList list;
  uint16_t offset = 0;
  uint8_t left = 0;  // slices
  ByteView slice;
  TESSERA_FIELDS(list, offset, left, slice)
};

// The report of a pushed page rides on a poll, so a follower may hold this many more than it has
// said: over a second's worth in the heaviest flow.
inline constexpr uint32_t kUnreportedPages = 8;
// One node in fifty is as far from its relay. To ask for anything would make it a block's last.
inline constexpr Duration kFarFollower = 80ms;

}  // namespace tessera::wire

// How a submitter shows a relay that a deep fork has more work, without holding all of its blocks.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// The reason of the OfferStatus that calls for it. The relay has then taken that block's header.
inline constexpr std::string_view kDeepForkReason =
    "it forks over 100 blocks below the tip, and its branch shows less work";
static_assert(kForkWindow == 100);
// The reason of a relay that has the whole block, and whose external validator judges it only if
// its branch overtakes.
inline constexpr std::string_view kSideBranchReason =
    "the validating node holds it on a side branch and has not validated it in full";

struct BranchPage {
  static constexpr Type kType = Type::branch_page;
  uint64_t branch = 0;
  uint32_t start = 0;  // in that branch; both mean something only to the submitter
  decltype(Headers::headers) headers;
  TESSERA_FIELDS(branch, start, headers)
};

struct BranchTaken {
  static constexpr Type kType = Type::branch_taken;
  uint64_t branch = 0;
  uint32_t start = 0;
  uint8_t count = 0;  // of the page's first headers, that the relay now knows
  TESSERA_FIELDS(branch, start, count)
};

}  // namespace tessera::wire

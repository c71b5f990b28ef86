#include "tcp/supply.h"

namespace tessera::tcp {

Fallback::Way Supply::judge(const Standing& standing, Instant now) {
  using Way = Fallback::Way;
  const bool has_a_block = standing.complete > last_.complete;
  if (has_a_block || standing.bytes >= bytes_ + kLeastBytes) {
    bytes_ = standing.bytes;
    fed_ = now;
  }
  if (has_a_block || !last_.in_want) waits_since_ = now;
  last_ = standing;
  if (standing.answers == Way::listed || (standing.in_want && now < judged_from_))
    judged_from_ = now + kPatience;

  const uint64_t all = standing.bytes - at_last_block_.bytes;
  const uint64_t listed = standing.listed_bytes - at_last_block_.listed_bytes;
  if (has_a_block && (listed > 0 || all >= kLeastBytes)) {
    needs_listed_ = 2 * listed > all && now >= judged_from_;
    if (standing.answers != Way::listed) judged_from_ = kLongAgo;
    at_last_block_ = standing;
  }
  needs_listed_ &= standing.answers == Way::other;

  if (standing.answers == Way::none || (standing.in_want && now >= fed_ + kSpell)) return Way::none;
  if (standing.in_want && now >= waits_since_ + kPatience) return Way::slow;
  return needs_listed_ ? Way::listed : standing.answers;
}

}  // namespace tessera::tcp

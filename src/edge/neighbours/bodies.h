// Which bytes a relay stands for. A neighbour's description of a block is nobody's word, and a hash
// does not cover witnesses.
//
// 1. Segments are passed down before their block is whole only if they match digests that a relay
//    has signed, or has sent itself.
// 2. A whole block is proven by its header, unless it is from before the chain's `witness_time`.
//    Such a hash has two bodies, with witnesses and bare. Their sizes differ, so a relay's
//    description tells which is valid.
// 3. With no such description, as for a tip's ancestors behind a neighbour, other blocks decide:
//    witnesses begin at one height and never end. So a bare body is taken at or below one that a
//    relay has described, and the other above that.
//
// It keeps the last 16 tips that each relay has signed.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/setup.h"

namespace tessera::neighbours {

class Bodies {
 public:
  explicit Bodies(const Setup& setup) : setup_(setup) {}

  // It is validly signed.
  void on_announcement(const wire::Announcement& announcement);

  // Rule 1.
  bool vouched(const transfer::Download& download) const;
  bool has_two_forms(const ledger::Block& block) const;
  // Rule 2, for a block that is at hand.
  bool proven(const ledger::Block& block) const;
  // Rules 2 and 3, for the block that a download has brought.
  bool admit(const transfer::Download& download, const ledger::Block& block);

 private:
  static constexpr size_t kTipsOfARelay = 16;

  bool any_signed(const std::function<bool(const wire::BlockInfo&)>& matches) const;
  bool is_signed(const ledger::Header& header, uint64_t body_bytes) const;

  const Setup& setup_;
  std::map<wire::RelayId, boost::circular_buffer<wire::BlockInfo>> signed_;
  // Of the blocks with two forms that a relay has described.
  std::optional<ledger::Height> highest_bare_;
  std::optional<ledger::Height> lowest_with_witnesses_;
};

}  // namespace tessera::neighbours

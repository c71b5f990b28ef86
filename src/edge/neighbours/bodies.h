// Which bytes a relay stands for. A neighbour's description of a block is nobody's word, and a hash
// does not cover witnesses.
//
// 1. Segments are passed down before their block is whole only if they match digests that a relay
//    has signed, or has sent itself.
// 2. A whole block is proven by its header, unless it is from before the chain's `witness_time`.
//    Such a hash has two bodies, with witnesses and bare. Their sizes differ, so a relay's
//    description tells which is valid.
// 3. Witnesses begin at one block of a chain and never end. So a body with witnesses is also taken
//    if it descends from one that a relay stands for, and a bare one if it is an ancestor of such.
// 4. Any other is in *doubt*, until a relay has signed its size: see SizeQuestions.
//
// It keeps the last 16 tips and 32 sizes that each relay has signed.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/setup.h"
#include "wire/body_sizes.h"

namespace tessera::neighbours {

class Bodies {
 public:
  struct Doubt {
    ledger::Hash block;
    ledger::Height height = 0;
    bool bare = false;
  };

  explicit Bodies(const Setup& setup) : setup_(setup) {}

  // Both are validly signed.
  void on_announcement(const wire::Announcement& announcement);
  void on_sizes(const wire::BodySizes& sizes);

  // Rule 1.
  bool vouched(const transfer::Download& download) const;
  bool has_two_forms(const ledger::Block& block) const;
  // Rule 2, for a block that is at hand.
  bool proven(const ledger::Block& block) const;
  // Rules 2 to 4, for the block that a download has brought. It asks again each time it advances.
  bool admit(const transfer::Download& download, const ledger::Block& block);
  // The bodies that have been refused since the last call.
  std::vector<Doubt> take_doubts() { return std::exchange(doubts_, {}); }

  // The blocks from which rule 3 goes: a bare one, and one with witnesses. Each is the last that
  // did not follow from the one before. They are as good after a restart.
  std::array<ledger::Hash, 2> marks{};

 private:
  // Relays that agree share one, which saves 25 KB with eight of them.
  using Tip = std::shared_ptr<const wire::BlockInfo>;
  struct Words {
    boost::circular_buffer<Tip> tips{16};
    boost::circular_buffer_space_optimized<wire::BodySizes::Body> sizes{32};

    // Null unless it is among the tips.
    const Tip* find(const wire::BlockInfo& info) const;
  };

  bool any_relay(const std::function<bool(const Words&)>& has_said) const;
  bool is_signed(const ledger::Block& block, uint64_t body_bytes) const;
  bool is_implied(const ledger::Entry& entry, bool bare) const;

  const Setup& setup_;
  std::map<wire::RelayId, Words> signed_;
  std::vector<Doubt> doubts_;
};

}  // namespace tessera::neighbours

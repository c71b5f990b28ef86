// One block as it is put together: its bytes and gaps, its sketch or recipe, and its checks. It has
// no clock and no peers. A writer is any small number.
//
// 1. With known transactions it wants the sketch first, and then only the ranges that are left.
// 2. The first writer of a byte wins.
// 3. The header decides whether the whole body is right. The digests only say where it is not, so
//    nothing is ever held against the block's hash.
// 4. A segment that a stranger wrote to is checked as soon as it is whole.
// 5. After a failure, what matched its digest is kept and all else is wanted again. Wrong bytes
//    name their writer only if it was the only one. But what a relay's sketch or recipe gave is
//    doubted only when a stranger's ranges beside it have failed three times.
//
// Invariants: checked() names only segments that match their digests; block() is the header's.
#pragma once

#include "transfer/coding/partial_part.h"
#include "transfer/coding/segments.h"

namespace tessera::transfer {

class Assembly {
 public:
  using Writer = uint32_t;
  struct Failure {
    Segments bad = 0;          // If none is, the description itself is of a bad body.
    bool by_stranger = false;  // One had a part in it.
    std::vector<Writer> liars;
    std::vector<Writer> suspects;  // The liars, or else all who wrote ranges of those segments.
    bool keeps_fill = false;
  };

  Assembly(const wire::BlockInfo& info, Assembler& assembler);

  // The assembler may know more transactions than it did, so a recipe is followed again. Returns
  // whether a sketch is now wanted.
  bool reconsider_sketch();
  void expect_recipe(uint32_t bytes);
  // Returns how many bytes were new.
  uint32_t write(Writer writer, bool stranger, wire::Part part, uint32_t offset, ByteView bytes);
  // Forgets what others have written to these segments, unless it is checked.
  void reserve(Segments segments, Writer writer);
  // Wants again the unchecked segments that this one has written ranges of, but for a fill.
  void forget(Writer writer);
  // Makes what it can of all that has been written.
  std::optional<Failure> advance();

  // The part to ask for now.
  wire::Part wanted() const { return sketch_ ? wire::Part::sketch : wire::Part::body; }
  // Nothing of a part that is not needed.
  const RangeSet& missing(wire::Part part) const;
  // It grows whenever missing() changes other than by write().
  uint32_t revision() const { return revision_; }
  bool expects_recipe() const { return recipe_.has_value(); }
  bool followed_recipe() const { return followed_ && filled_; }
  // Neither a sketch nor a recipe is of use to it.
  bool needs_whole_body() const { return !sketch_ && !recipe_ && !filled_; }
  // The part of the body that known transactions did not give.
  const RangeSet& novel() const { return novel_; }
  // Until it is whole. Only a false sketch can take a checked segment away again.
  ByteView body() { return body_.buffer().bytes(); }
  Segments checked() const { return checked_; }
  const ledger::BlockPtr& block() const { return block_; }
  // What was wrong with the last whole body.
  ledger::BodyFault fault() const { return fault_; }

 private:
  struct Contribution {
    Segments wrote = 0;  // of the body as it now stands
    bool fills = false;  // It has sent some of the sketch or recipe, so it has written to all.
    bool stranger = false;
    bool repairs = false;  // It has sent repair data of the body.
  };

  PartialPart* partial_of(wire::Part part);
  Segments written_by_strangers() const;
  void on_filled(RangeSet unknown);
  Segments check_segments();
  void reopen_ranges(Segments segments);
  Failure blame(Segments bad) const;
  Failure fail(Segments bad);

  wire::BlockInfo info_;
  Assembler& assembler_;
  std::optional<PartialPart> sketch_;    // until it has been used
  std::optional<PartialPart> recipe_;    // likewise
  std::optional<PartialPart> followed_;  // the recipe after that
  PartialPart body_;
  RangeSet novel_;
  std::vector<Contribution> writers_;
  bool changed_ = false;  // since the last advance()
  bool filled_ = false;   // The body as it stands owes something to a sketch or a recipe.
  uint8_t failures_ = 0;
  uint32_t revision_ = 0;
  std::array<Segments, 2> refetched_{};  // once and twice, beside the same fill
  Segments examined_ = 0;
  Segments checked_ = 0;
  ledger::BlockPtr block_;
  ledger::BodyFault fault_ = ledger::BodyFault::none;
};

}  // namespace tessera::transfer

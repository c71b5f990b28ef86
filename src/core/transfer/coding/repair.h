// Reed-Solomon repair data for one part of a block.
//
// The part is cut into pieces of one datagram each, and the pieces are dealt round to groups of at
// most 192, so a run of losses spreads over all groups. Repair symbols are dealt round likewise.
// Any n symbols of a group restore any n of its pieces, whether those were lost on the way or hold
// transactions that the receiver never had.
#pragma once

#include <map>

#include "transfer/assembler.h"

namespace tessera::transfer {

class RepairCode {
 public:
  using Symbol = std::array<uint8_t, wire::kPieceBytes>;

  explicit RepairCode(size_t part_bytes);

  uint32_t groups() const { return groups_; }
  uint32_t max_symbols() const { return groups_ * kRows; }
  // How many every holder keeps ready. They cover the last round trip of a lossy line.
  uint32_t requestable_symbols() const {
    return groups_ * std::min(kRequestableRows, pieces_ / 32);
  }
  // Enough symbols that `damaged` pieces, placed at random, are nearly always restored.
  uint32_t symbols_for(double damaged) const;

  // Appends whole rows of symbols to `repair` until it has at least `symbols`, or all there are.
  void extend(ByteView part, uint32_t symbols, Bytes& repair) const;

  // Whether these restore all of the part. It has an entry for each piece, and then for each
  // symbol.
  bool suffice(const std::vector<bool>& present) const;
  // Restores each group that has enough symbols, and takes what it restored out of `missing`.
  void restore(const std::map<uint32_t, Symbol>& symbols, PartBuffer& part,
               RangeSet& missing) const;

 private:
  // Together at most the 256 elements of the field.
  static constexpr uint32_t kColumns = 192;
  static constexpr uint32_t kRows = 64;
  static constexpr uint32_t kRequestableRows = 5;

  Range piece_range(uint32_t piece) const;
  // A whole symbol's worth of the piece. The last piece is copied to `padded`.
  const uint8_t* piece_bytes(ByteView part, uint32_t piece, Symbol& padded) const;
  void restore_group(const std::vector<uint32_t>& lost,
                     const std::vector<std::pair<uint32_t, const Symbol*>>& rows, PartBuffer& part,
                     RangeSet& missing) const;

  uint32_t part_bytes_;
  uint32_t pieces_;
  uint32_t groups_;
};

}  // namespace tessera::transfer

#include "transfer/coding/repair.h"

#include <cmath>

#include "transfer/coding/galois.h"

namespace tessera::transfer {
namespace {

using galois::coefficient;
using wire::kPieceBytes;

std::vector<uint8_t*> pointers_to(std::vector<RepairCode::Symbol>& symbols) {
  std::vector<uint8_t*> pointers;
  pointers.reserve(symbols.size());
  for (RepairCode::Symbol& symbol : symbols) pointers.push_back(symbol.data());
  return pointers;
}

}  // namespace

RepairCode::RepairCode(size_t part_bytes)
    : part_bytes_(static_cast<uint32_t>(part_bytes)),
      pieces_((part_bytes_ + kPieceBytes - 1) / kPieceBytes),
      groups_((pieces_ + kColumns - 1) / kColumns) {}

uint32_t RepairCode::symbols_for(double damaged) const {
  if (damaged <= 0 || groups_ == 0) return 0;
  const double mean = damaged / groups_;
  const auto rows = static_cast<uint32_t>(std::ceil(mean + 3 * std::sqrt(mean)));
  return groups_ * std::min(rows, kRows);
}

Range RepairCode::piece_range(uint32_t piece) const {
  return {piece * kPieceBytes, std::min((piece + 1) * kPieceBytes, part_bytes_)};
}

const uint8_t* RepairCode::piece_bytes(ByteView part, uint32_t piece, Symbol& padded) const {
  const Range range = piece_range(piece);
  if (range.size() == kPieceBytes) return part.data() + range.begin;
  padded = {};
  copy_bytes(part.subspan(range.begin), padded);
  return padded.data();
}

void RepairCode::extend(ByteView part, uint32_t symbols, Bytes& repair) const {
  if (groups_ == 0) return;
  const auto first_row = static_cast<uint32_t>(repair.size() / kPieceBytes / groups_);
  const uint32_t end_row = std::min((symbols + groups_ - 1) / groups_, kRows);
  if (end_row <= first_row) return;
  repair.resize(size_t{end_row} * groups_ * kPieceBytes);
  Symbol padded;
  for (uint32_t group = 0; group < groups_; ++group) {
    std::vector<const uint8_t*> inputs;
    for (uint32_t piece = group; piece < pieces_; piece += groups_) {
      inputs.push_back(piece_bytes(part, piece, padded));
    }
    Bytes matrix;
    std::vector<uint8_t*> outputs;
    for (uint32_t row = first_row; row < end_row; ++row) {
      for (uint32_t column = 0; column < inputs.size(); ++column) {
        matrix.push_back(coefficient(row, column));
      }
      outputs.push_back(repair.data() + size_t{row * groups_ + group} * kPieceBytes);
    }
    galois::multiply(std::move(matrix), inputs, outputs, kPieceBytes);
  }
}

bool RepairCode::suffice(const std::vector<bool>& present) const {
  std::vector<int> spare(groups_);
  for (uint32_t i = 0; i < present.size(); ++i) {
    if (i < pieces_ && !present[i]) --spare[i % groups_];
    if (i >= pieces_ && present[i]) ++spare[(i - pieces_) % groups_];
  }
  return std::ranges::min(spare) >= 0;
}

void RepairCode::restore(const std::map<uint32_t, Symbol>& symbols, PartBuffer& part,
                         RangeSet& missing) const {
  std::vector<std::vector<uint32_t>> lost(groups_);
  uint32_t next_piece = 0;
  for (const Range& range : missing.ranges()) {
    next_piece = std::max(next_piece, range.begin / kPieceBytes);
    for (; next_piece * kPieceBytes < range.end; ++next_piece) {
      lost[next_piece % groups_].push_back(next_piece);
    }
  }
  std::vector<std::vector<std::pair<uint32_t, const Symbol*>>> rows(groups_);
  for (const auto& [index, symbol] : symbols) {
    const uint32_t group = index % groups_;
    if (rows[group].size() < lost[group].size()) rows[group].emplace_back(index / groups_, &symbol);
  }
  for (uint32_t group = 0; group < groups_; ++group) {
    if (lost[group].empty() || rows[group].size() < lost[group].size()) continue;
    restore_group(lost[group], rows[group], part, missing);
  }
}

// Takes the pieces that are here out of the symbols, which leaves a square system in the rest.
void RepairCode::restore_group(const std::vector<uint32_t>& lost,
                               const std::vector<std::pair<uint32_t, const Symbol*>>& rows,
                               PartBuffer& part, RangeSet& missing) const {
  const ByteView bytes = part.bytes();
  Symbol padded;
  std::vector<uint32_t> present;
  std::vector<const uint8_t*> inputs;
  for (uint32_t piece = lost.front() % groups_; piece < pieces_; piece += groups_) {
    if (std::ranges::binary_search(lost, piece)) continue;
    present.push_back(piece);
    inputs.push_back(piece_bytes(bytes, piece, padded));
  }
  Bytes subtraction;
  Bytes system;
  for (const auto& [row, symbol] : rows) {
    inputs.push_back(symbol->data());
    for (const uint32_t piece : present) subtraction.push_back(coefficient(row, piece / groups_));
    for (const auto& other : rows) subtraction.push_back(other.first == row ? 1 : 0);
    for (const uint32_t piece : lost) system.push_back(coefficient(row, piece / groups_));
  }
  std::vector<Symbol> remainders(lost.size());
  std::vector<uint8_t*> outputs = pointers_to(remainders);
  galois::multiply(std::move(subtraction), inputs, outputs, kPieceBytes);

  inputs.assign(outputs.begin(), outputs.end());
  std::vector<Symbol> restored(lost.size());
  outputs = pointers_to(restored);
  galois::multiply(galois::inverse(std::move(system), lost.size()), inputs, outputs, kPieceBytes);
  for (size_t i = 0; i < lost.size(); ++i) {
    const Range range = piece_range(lost[i]);
    // The rest of the piece may have been checked, and the symbols have not.
    missing.for_each_within(range, [&](Range gap) {
      part.write(gap.begin, ByteView(restored[i]).subspan(gap.begin - range.begin, gap.size()));
    });
    missing.remove(range);
  }
}

}  // namespace tessera::transfer

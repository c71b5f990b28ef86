// Writes true and false pieces of a block to an Assembly, and to a plain array that remembers who
// wrote each. The two must agree on what is missing, what is checked and who is to blame.
#pragma once

#include <set>

#include "support/script.h"
#include "transfer/fetch/assembly.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {

class AssemblyModel {
 public:
  explicit AssemblyModel(Script script) : script_(script) {}

  void run() {
    while (!script_.over() && !assembly_.block()) {
      const Assembly::Writer writer = script_.below(kWriters);
      const size_t first = script_.below(cells_.size());
      if (script_.one_in(16)) reserve(segment_bit(first / kCellsPerSegment), writer);
      const size_t end = std::min(first + 1 + script_.below(4), cells_.size());
      for (size_t cell = first; cell < end; ++cell)
        write(writer, cell, writer >= kWriters / 2 && script_.one_in(4));
      if (script_.one_in(2)) advance();
    }
    for (int pass = 0; pass < 2 && !assembly_.block(); ++pass) {
      for (size_t cell = 0; cell < cells_.size(); ++cell) write(0, cell, false);
      advance();
    }
    require(assembly_.block() && std::ranges::equal(assembly_.block()->bytes(), body_),
            "an honest writer completes the block");
  }

  Tally tally;

 private:
  using Writers = std::set<Assembly::Writer>;
  static constexpr Assembly::Writer kWriters = 4;  // The odd ones are strangers.
  static constexpr size_t kCellsPerSegment = 2;

  struct Cell {
    std::optional<Assembly::Writer> writer;
    bool wrong = false;
  };

  Range range_of(size_t cell) const {
    const Range whole = segment_range(info_.body_bytes, cell / kCellsPerSegment);
    const uint32_t middle = whole.begin + whole.size() / 2;
    return cell % kCellsPerSegment == 0 ? Range{whole.begin, middle} : Range{middle, whole.end};
  }
  std::span<Cell> cells_of(size_t segment) {
    return std::span(cells_).subspan(segment * kCellsPerSegment, kCellsPerSegment);
  }
  Writers writers_of(size_t segment) {
    Writers writers;
    for (const Cell& cell : cells_of(segment)) {
      if (cell.writer) writers.insert(*cell.writer);
    }
    return writers;
  }
  // The segments with a cell of which this is true.
  template <class Predicate>
  Segments with(Predicate predicate) {
    Segments segments = 0;
    for (size_t cell = 0; cell < cells_.size(); ++cell)
      segments |= predicate(cells_[cell]) ? segment_bit(cell / kCellsPerSegment) : 0;
    return segments;
  }

  void write(Assembly::Writer writer, size_t cell, bool wrong) {
    const Range range = range_of(cell);
    Bytes bytes(body_.begin() + range.begin, body_.begin() + range.end);
    if (wrong) bytes[bytes.size() / 2] ^= 1;
    const uint32_t fresh =
        assembly_.write(writer, writer % 2 == 1, wire::Part::body, range.begin, bytes);
    require(fresh == (cells_[cell].writer ? 0 : range.size()), "the first writer of a byte wins");
    if (fresh > 0) cells_[cell] = {writer, wrong};
    written_ |= fresh > 0;
  }

  void reserve(Segments segment, Assembly::Writer writer) {
    const auto by_other = [&](const Cell& cell) { return cell.writer.value_or(writer) != writer; };
    forget(segment & with(by_other) & ~assembly_.checked());
    assembly_.reserve(segment, writer);
  }

  void forget(Segments segments) {
    for_each_segment(segments, [&](size_t index) { std::ranges::fill(cells_of(index), Cell{}); });
  }

  void advance() {
    const Segments whole = ~with([](const Cell& cell) { return !cell.writer; });
    const Segments bad = whole & with([](const Cell& cell) { return cell.wrong; });
    const Segments doubtful = with([](const Cell& cell) { return cell.writer.value_or(0) % 2; });
    const uint32_t revision = assembly_.revision();
    const std::optional<Assembly::Failure> failure = assembly_.advance();
    if (!std::exchange(written_, false)) return require(!failure, "only a write can fail it");
    require(!!assembly_.block() == (whole == kAllSegments && bad == 0),
            "a whole and true body is the block, and no other");
    require(failure.has_value() == ((bad & (whole == kAllSegments ? whole : doubtful)) != 0),
            "a stranger's segment is checked when it is whole, and any other with the body");
    if (assembly_.block()) return;
    const Segments good = whole & ~bad;
    require((assembly_.checked() & ~good) == 0, "checked segments are whole and true");
    require((good & doubtful & ~assembly_.checked()) == 0,
            "what a stranger wrote is checked at once");
    if (failure) {
      require(assembly_.revision() > revision, "a failure is a revision");
      blame(*failure, bad);
    }
    RangeSet missing;
    for (size_t cell = 0; cell < cells_.size(); ++cell) {
      if (!cells_[cell].writer) missing.add(range_of(cell));
    }
    require(assembly_.missing(wire::Part::body).ranges() == missing.ranges(),
            "it wants what nobody has written, and what has failed");
  }

  void blame(const Assembly::Failure& failure, Segments bad) {
    bool by_stranger = false;
    Writers liars;
    for_each_segment(bad, [&](size_t index) {
      const Writers writers = writers_of(index);
      by_stranger |= std::ranges::any_of(writers, [](auto writer) { return writer % 2 == 1; });
      if (writers.size() == 1) liars.insert(*writers.begin());
    });
    require(failure.bad == bad, "a failure names the wrong segments");
    require(failure.by_stranger == by_stranger, "it tells whether a stranger wrote to them");
    require(std::ranges::equal(failure.liars, liars), "only a segment's one writer is a liar");
    ++tally[liars.empty() ? "failed with no liar" : "named a liar"];
    forget(bad);
  }

  Script script_;
  const wire::BlockInfo& info_ = sample_prepared()->info();
  ByteView body_ = sample_prepared()->bytes(wire::Part::body);
  Assembler assembler_;
  Assembly assembly_{info_, assembler_};
  std::array<Cell, wire::kSegments * kCellsPerSegment> cells_;
  bool written_ = false;  // since the last advance()
};

}  // namespace tessera::transfer

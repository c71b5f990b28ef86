// Which of the relays' addresses answer a client. It follows a Report, in the same message.
#pragma once

#include "wire/report.h"
#include "wire/roster.h"

namespace tessera::wire {

struct Reach {
  enum class Mark : uint8_t { untried, reached, lost };
  static constexpr size_t kMarksInByte = 4;
  // Any further ones are never tried.
  static constexpr size_t kMostAddresses = 256;

  // The marks are of its relays' addresses in order, so they mean nothing under another edition.
  static uint16_t digest_of(const Roster& roster) {
    uint64_t digest = 0;
    for (const RosterRelay& relay : roster.relays) {
      for (const Endpoint& address : relay.addresses)
        digest = siphash({digest, relay.id}, bytes_of(address));
    }
    return static_cast<uint16_t>(digest);
  }

  Mark mark(size_t address) const {
    if (address / kMarksInByte >= marks.size()) return Mark::untried;
    return static_cast<Mark>(marks[address / kMarksInByte] >> address % kMarksInByte * 2 & 3);
  }
  // In rising order.
  void set_mark(size_t address, Mark mark) {
    if (address >= kMostAddresses || mark == Mark::untried) return;
    marks.resize(address / kMarksInByte + 1);
    marks.back() |= static_cast<uint8_t>(mark) << address % kMarksInByte * 2;
  }

  uint16_t roster = 0;   // its digest
  uint32_t lost_ds = 0;  // since the latest loss, in tenths of a second
  List<uint8_t, kMostAddresses / kMarksInByte> marks;

  TESSERA_FIELDS(roster, lost_ds, marks)
};

// With no reach it is a Report.
struct ReportWithReach {
  static constexpr Type kType = Type::report;
  Report report;
  std::optional<Reach> reach;

  TESSERA_FIELDS(report, reach)
};

}  // namespace tessera::wire

// Judges a history against the promises P1 to P8. docs/lab.md states each rule.
//
// It reads no clock and no file, so a run, a merge of several hosts' histories and a test all get
// the same verdict from the same records.
#pragma once

#include "check/duties.h"

namespace tessera::check {

// One rule, broken once or more in the same way.
struct Violation {
  int promise = 0;
  std::string rule;
  Duration at{};        // Of the first case.
  std::string example;  // The first case.
  size_t count = 0;
};

struct Findings {
  std::vector<Violation> violations;  // In order of time.
  // The longest waits from when a deadline started, which after a fault is not the first byte.
  Duration relay_wait{};
  Duration client_wait{};
  Duration stale_wait{};
};

// The history is the one that the duties were made from.
Findings judge(const Duties& duties, const History& history);

}  // namespace tessera::check

// Holds what the relays would tell their operators at the end of a run against the lab's own count.
// No promise depends on it, so it is no part of the verdict.
#pragma once

#include "check/verdict.h"
#include "overview/record.h"

namespace tessera::lab {

struct OperatorsView {
  // By relay, of Overview::Part::findings. Nothing for one that did not answer.
  std::vector<std::optional<overview::Record>> findings;
  Instant origin;                         // of the run's clock
  std::vector<wire::Endpoint> addresses;  // by client

  // The summary's "overview".
  check::Json compare(const check::Verdict& verdict) const;
};

}  // namespace tessera::lab

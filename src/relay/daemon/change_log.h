// Logs what an operator would want to find afterwards: when the relay fell silent or behind and
// why, and when it lost or regained a peer.
#pragma once

#include <set>

#include "slowpath/slow_path.h"

namespace tessera::daemon {

class ChangeLog {
 public:
  // Logs how the report differs from the last.
  void log(const slowpath::Report& report, Instant now);

 private:
  std::optional<bool> advertising_;
  std::string silent_because_;
  std::set<std::string> wordings_;  // Of this silence's reasons. A new one is logged at once.
  std::string held_back_because_;
  std::string behind_because_;
  Instant behind_logged_ = kLongAgo;
  Instant reason_logged_ = kLongAgo;
  std::map<wire::RelayId, bool> heard_;
};

}  // namespace tessera::daemon

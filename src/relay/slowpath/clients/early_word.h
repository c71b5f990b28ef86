// Tells each pool's sites of a new tip as soon as it is valid, while the announcement still waits
// for the disk: see wire/validated.h. Nothing is repeated, since the announcement follows.
#pragma once

#include "slowpath/context.h"

namespace tessera::slowpath {

class EarlyWord {
 public:
  // Of one pool. The one heard longest ago gives way.
  static constexpr size_t kMostSites = 64;

  explicit EarlyWord(Context& context) : context_(context) {}

  void on_subscribe(const wire::Channel& site, Instant now);
  void tell(const ledger::Header& header, Instant now);

 private:
  struct Site {
    wire::Channel channel;
    Instant expires;
  };

  Context& context_;
  std::map<uint64_t, std::vector<Site>> sites_;  // by credential, in the order heard
};

}  // namespace tessera::slowpath

// A set of relays, a bit for each, that outlasts a restart.
#pragma once

#include "slowpath/mesh/rewriter.h"

namespace tessera::slowpath {

class KeptPeers {
 public:
  KeptPeers(Host& host, Host::Memo memo)
      : host_(host), memo_(memo), mask_(Reader(host.kept(memo)).get<uint64_t>()) {}

  bool contain(wire::RelayId id) const { return (mask_ >> id & 1) != 0; }
  // Call it also while nothing changes, since a write may have failed.
  void set(uint64_t mask, Instant now) {
    if (std::exchange(mask_, mask) != mask) writer_.on_changed();
    writer_.advance(now, [&](const Host::OnWritten& done) {
      Bytes record;
      append_plain(record, mask_);
      host_.keep(memo_, record, done);
    });
  }

 private:
  Host& host_;
  Host::Memo memo_;
  uint64_t mask_;
  Rewriter writer_;
};

}  // namespace tessera::slowpath

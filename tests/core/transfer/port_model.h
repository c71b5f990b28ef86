// Tells a Port anything that askers and peers could, and requires that it keeps its rules.
#pragma once

#include <bit>

#include "support/script.h"
#include "transfer/coding/packer.h"
#include "transfer/serve/port.h"

namespace tessera::transfer {

class PortModel {
 public:
  explicit PortModel(Script script) : script_(script) {}

  void run() {
    while (!script_.over()) {
      if (script_.one_in(16)) port_.set_ceiling(script_.pick({1e8, 1e7, 1e9}));
      const Period period{.busy = script_.pick({1.0, 1.0, 0.5, 0.01, 0.0}),
                          .loss = script_.pick({0.0, 0.0, 0.01, 0.1, 0.5, 1.0, 30.0}),
                          .small_loss = script_.pick({0.0, 0.0, 0.0, 0.1, 1.0}),
                          .witnesses = script_.pick({0U, 0U, 1U, 2U, 6U})};
      for (uint32_t left = 1 + script_.below(30); left > 0; --left) play(period);
    }
    for (Instant end = now_ + 60s; now_ < end;) play({.busy = 1});
    require(port_.rate() == port_.ceiling(), "a busy port that loses nothing regains its ceiling");
  }

  Tally tally;

 private:
  struct Period {
    double busy = 0;
    double loss = 0;
    double small_loss = 0;
    uint32_t witnesses = 0;  // a bit for each peer
  };

  void play(const Period& period) {
    const double before = port_.rate();
    const double sent = period.busy * before * to_seconds(Port::kPeriod) / kWireBytesPerDatagram;
    port_.on_sent(static_cast<uint32_t>(sent));
    port_.on_lost(static_cast<uint32_t>(std::max(sent, 100.0) * period.loss));
    for (uint32_t peer = 0; peer < 3; ++peer) {
      if ((period.witnesses >> peer & 1) != 0) port_.on_peer_loss(peer);
    }
    const Instant due = port_.review(now_, period.small_loss);
    const double rate = port_.rate();
    require(due > now_ && port_.review(due - 1ns) == due && port_.rate() == rate,
            "it is reviewed once in a period");
    now_ = due;

    // A report may be of the period before.
    const bool witnessed = std::popcount(period.witnesses | last_.witnesses) > 1;
    const bool idle = period.busy <= 0.01 && last_.busy <= 0.01 && before == last_rate_;
    last_ = period;
    last_rate_ = before;
    require(rate <= port_.ceiling(), "the rate is at most the ceiling");
    require(rate >= port_.ceiling() / Port::kDeepestCut, "no cut is deeper than the deepest");
    require(port_.loss() >= 0 && port_.loss() < 1, "the loss is a share");
    tally["undone"] += rate > 1.5 * before ? 1 : 0;
    if (rate >= before) return;
    require(period.loss > 0 || period.small_loss > 0, "only loss that is reported counts");
    require(witnessed || !idle, "only two peers can slow an idle port down");
    require(witnessed || rate >= port_.ceiling() * floor_, "only two peers can pass the floor");
    ++tally[rate < port_.ceiling() * floor_ ? "cut under the floor" : "cut"];
  }

  Script script_;
  double floor_ = script_.pick({0.5, 0.1});
  Port port_{1e8, floor_};
  Period last_;
  double last_rate_ = 0;
  Instant now_;
};

}  // namespace tessera::transfer

// Tells a Port anything that askers and peers could, and requires that it keeps its rules.
#pragma once

#include "support/script.h"
#include "transfer/coding/packer.h"
#include "transfer/serve/port.h"

namespace tessera::transfer {

class PortModel {
 public:
  explicit PortModel(Script script) : script_(script) {}

  void run() {
    while (!script_.over()) {
      if (script_.one_in(16)) port_.set_ceiling(peak_ = script_.pick({1e8, 1e7, 1e9}));
      if (script_.one_in(8)) cut(script_.pick({1.5, 3.0, 100.0}));
      const Period period{.busy = script_.pick({1.0, 1.0, 0.5, 0.01, 0.0}),
                          .loss = script_.pick({0.0, 0.0, 0.01, 0.1, 0.5, 1.0, 30.0}),
                          .small_loss = script_.pick({0.0, 0.0, 0.0, 0.1, 1.0})};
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
  };

  void cut(double factor) {
    const double due = std::max(port_.rate() / factor, port_.ceiling() / Port::kDeepestCut);
    port_.cut(factor);
    require(port_.rate() == due, "a cut is taken at once");
    peak_ = due;
  }

  void play(const Period& period) {
    const double before = port_.rate();
    peak_ = std::max(peak_, before);
    const double sent = period.busy * before * to_seconds(Port::kPeriod) / kWireBytesPerDatagram;
    port_.on_sent(static_cast<uint32_t>(sent));
    port_.on_lost(static_cast<uint32_t>(std::max(sent, 100.0) * period.loss));
    const Instant due = port_.review(now_, period.small_loss);
    const double rate = port_.rate();
    require(due > now_ && port_.review(due - 1ns) == due && port_.rate() == rate,
            "it is reviewed once in a period");
    now_ = due;

    // A report may be of the period before.
    const bool idle = period.busy <= 0.01 && last_.busy <= 0.01 && before == last_rate_;
    last_ = period;
    last_rate_ = before;
    require(rate <= port_.ceiling(), "the rate is at most the ceiling");
    require(rate >= port_.ceiling() / Port::kDeepestCut, "no cut is deeper than the deepest");
    require(port_.loss() >= 0 && port_.loss() < 1, "the loss is a share");
    tally["undone"] += rate > 1.5 * before ? 1 : 0;
    if (rate >= before) return;
    require(period.loss > 0 || period.small_loss > 0, "only loss that is reported counts");
    require(!idle, "reports cannot slow an idle port down");
    require(rate >= peak_ * floor_, "reports cannot pass the floor");
    ++tally[rate < port_.ceiling() * floor_ ? "cut under the floor" : "cut"];
  }

  Script script_;
  double floor_ = script_.pick({0.5, 0.1});
  Port port_{1e8, floor_};
  double peak_ = port_.ceiling();
  Period last_;
  double last_rate_ = 0;
  Instant now_;
};

}  // namespace tessera::transfer

// What may leave a serving client for others in one day, from midnight UTC.
//
// 1. Nothing leaves once the day's bytes are spent. The last train may pass the limit.
// 2. Clients that have a relay get block data only from the first half. The rest is kept for those
//    that have none, which show that by asking for attestations. Anyone can claim it, so:
// 3. A network gets no more once it has had twice what is left. N greedy ones therefore leave
//    1 / (2N + 1) of the budget to others.
// 4. Block data and all else count apart for rule 3, so a client that has had its share of blocks
//    stays fresh and gets its own saved.
// 5. Replies to unproven addresses are nobody's share. ServingPort paces them by what is left.
//    Nor are new blocks on their way up, which their work paces.
//
// The day's total survives a restart. The networks' shares start anew.
#pragma once

#include "neighbours/usage.h"

namespace tessera::neighbours {

struct Spending {
  std::chrono::sys_days day{};
  uint64_t bytes = 0;

  bool operator==(const Spending&) const = default;
};

class DailyBudget {
 public:
  enum class Use : uint8_t { data, other, unproven };

  DailyBudget(uint64_t bytes, const Spending& earlier) : limit_(bytes), spent_(earlier) {}

  void set_time(WallTime wall);
  // The network has asked for an attestation.
  void on_cut_off(wire::Network network, Instant now) { cut_off_.charge(network, 1, now); }

  // `promised`: bytes of data that wait to be sent.
  bool has_data_for(wire::Network network, double promised, Instant now) const;
  // False if they may not be sent. Data is judged when it is promised, and here only by rule 1.
  bool spend(Use use, wire::Network network, size_t bytes);

  uint64_t limit() const { return limit_; }
  uint64_t spent() const { return spent_.bytes; }
  uint64_t left() const { return limit_ - std::min(limit_, spent_.bytes); }
  // Rounded up by under a hundredth, or to a kilobyte, so that it seldom needs saving.
  Spending to_save() const;

 private:
  static constexpr Duration kNoFading = Duration::max();

  uint64_t limit_;
  Spending spent_;
  Spending latest_;  // of the days that it has left. A clock that was behind may come back to it.
  Usage data_{kNoFading};
  Usage other_{kNoFading};
  Usage cut_off_{30s};
};

}  // namespace tessera::neighbours

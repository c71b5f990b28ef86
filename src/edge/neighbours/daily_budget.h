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
// 6. That first half lasts until midnight. What is left of it sets an even pace. As the server runs
//    ahead of that, it turns networks away one by one, in an order of its own, and serves the
//    others in full. So a shortage slows every hour alike, and the servers turn away different
//    ones. A network that has lately had much comes early, so one alone turns no other away.
//
// The day's total survives a restart. The server then counts as ahead by what it has sent beyond an
// even pace since midnight, and the networks' shares start anew.
#pragma once

#include "neighbours/usage.h"
#include "transfer/push/daily_need.h"

namespace tessera::neighbours {

struct Spending {
  std::chrono::sys_days day{};
  uint64_t bytes = 0;

  bool operator==(const Spending&) const = default;
};

class DailyBudget {
 public:
  enum class Use : uint8_t { data, other, unproven };

  // `order` decides which networks are turned away first.
  DailyBudget(uint64_t bytes, const Spending& earlier, uint64_t order = 0, Duration day_begins = {})
      : limit_(bytes), spent_(earlier), order_(order), day_begins_(day_begins) {}

  // What a server has spent so far into its day, if it is always asked for that many bytes a
  // second.
  static uint64_t spent_after(Duration time, uint64_t limit, double asked);

  void set_time(WallTime wall);
  // The network has asked for an attestation.
  void on_cut_off(wire::Network network, Instant now) { cut_off_.charge(network, 1, now); }

  // `promised`: bytes of data that wait to be sent.
  bool has_data_for(wire::Network network, double promised, Instant now) const;
  // False if they may not be sent. Data is judged when it is promised, and here only by rule 1.
  bool spend(Use use, wire::Network network, size_t bytes, Instant now);

  uint64_t limit() const { return limit_; }
  uint64_t spent() const { return spent_.bytes; }
  uint64_t left() const { return limit_ - std::min(limit_, spent_.bytes); }
  // Of the networks whose clients have a relay, by rules 2 and 6.
  uint8_t turned_away_percent() const;
  // Rounded up by under a hundredth, or to a kilobyte, so that it seldom needs saving.
  Spending to_save() const;

 private:
  static constexpr Duration kNoFading = Duration::max();

  bool is_cut_off(wire::Network network, Instant now) const;
  double calm_bytes_left() const;
  double pace() const;
  double turned_away(double promised) const;

  uint64_t limit_;
  Spending spent_;
  uint64_t order_;
  Duration day_begins_;
  std::optional<WallTime> paced_at_;
  Duration rest_of_day_ = 24h;
  double ahead_ = 0;  // of the pace, in bytes
  Spending latest_;   // of the days that it has left. A clock that was behind may come back to it.
  Usage data_{kNoFading};
  Usage other_{kNoFading};
  Usage calm_{transfer::kBudgetLead};
  Usage cut_off_{30s};
};

}  // namespace tessera::neighbours

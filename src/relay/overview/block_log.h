// How each block fared at the relays and the clients, and which pool it came from.
//
// Only a block that some relay has validated is entered. Each client counts once for each block,
// and only for one that came while it was running. After a long cut it gets more blocks than a
// report can list, so the others that its tip has passed count with the first in the list. A block
// that it still lacks is stored as late once no report of it can count: when the client has gone,
// or the block is summed. Until then it is late only in the findings.
//
// A relay that has run since before a block, and tells of a lower tip after the deadline, is late.
//
// The last kRecent blocks are kept whole. Older ones are summed by the hour for 30 days, and only
// each hour's slowest stay whole. With eight relays that is 3 MB, or 12 MB if every block is late
// in kMostLate prefixes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "overview/record.h"
#include "wire/report.h"
#include "wire/roster.h"

namespace tessera::overview {

// Of the mining power, by the pool's name.
using PoolPercent = std::map<std::string, double>;

class BlockLog {
 public:
  // A day of blocks. It gives a share of 40% to within a twentieth, 97 times in 100.
  static constexpr size_t kRecent = 2880;
  static constexpr size_t kWorstOfHour = 3;
  static constexpr size_t kMostLate = 64;

  // Since the start, for metrics.
  struct Totals {
    static constexpr std::array<Duration, 9> kBounds{50ms, 100ms, 250ms, 500ms, 1s,
                                                     2s,   5s,    10s,   30s};
    struct Waits {
      std::array<uint64_t, kBounds.size() + 1> counts{};
      double seconds = 0;

      void add(Duration wait);
    };
    // Both count as the deadlines do.
    Waits relays;
    Waits clients;
  };

  using Clients = std::span<const Client* const>;

  // `block` has one passage, and nothing of clients.
  void on_passage(const Block& block);
  // That relay's tip was no higher than `height`, and it had run since `started`.
  void on_relay_tip(wire::RelayId relay, uint32_t height, Instant started, Instant at);
  // Takes the report's blocks and its height. `pool` is empty for a node.
  void on_report(Client& client, std::string_view pool, const wire::Report& report, Instant at);
  // If it was cut off, the blocks that neither run can report were late.
  void on_restart(const Client& gone, const Client& heir);
  // The census has forgotten it.
  void on_gone(const Client& client);
  // `overdue` has the clients for which is_overdue() holds.
  void advance(Instant now, Clients overdue = {});
  void merge(const History& history, Instant made);

  // Of all blocks up to `until`, whoever mined them. `stated` makes up for those that the log does
  // not have yet. With neither, all pools are alike. The first of the pools' clients has `joined`.
  std::map<std::string, Share> shares(const wire::Roster& roster, const PoolPercent& stated,
                                      Instant joined, Instant until) const;
  // Whether its last report lacked a block that was overdue by then.
  bool is_overdue(const Client& client) const;
  // With such clients counted as late for each block that they lack, by as much as they had waited.
  History history_with(Clients overdue) const;
  const History& history() const { return history_; }
  const Totals& totals() const { return totals_; }
  void check() const;

 private:
  struct Wait {
    uint32_t block = 0;
    Instant until;
    std::optional<Prefix> client;  // Without one, it is a relay's.
  };

  Block* find(uint32_t short_name);
  void add(Block block);
  void count(Block& block, const Wait& wait);
  void count_unlisted(Client& client, const wire::Report& report, Instant at);
  void sum_oldest();

  History history_;
  boost::unordered_flat_map<uint32_t, uint32_t> numbers_;  // by short name
  uint32_t last_number_ = 0;
  std::vector<Wait> waits_;  // not counted yet
  Totals totals_;
};

}  // namespace tessera::overview

// Tells the relays' operators that this client is there, by which route, and when it had each
// block. wire/report.h has the message.
//
// 1. It has no timer. A report rides on a poll to each relay at which the client subscribes, so an
//    idle client sends no datagram for it.
// 2. With no relay in reach, one goes at a review instead: by the one-way path, or carried by the
//    guide to the relay that last answered through it.
// 3. A block is in every report for kMemory, so one lost report loses nothing.
// 4. A hidden address has a client of its own, and so reports as any node does.
// 5. Anyone on the way can read a report, and equal uptimes would tie a hidden address to its pool.
//    Relays need the uptime only to leave out the blocks from before the start. So once a client
//    has been fresh, and has stopped reporting those, its uptime leaps ahead by a secret time.
// 6. While no relay answers directly, it has the contacts send a wire::Call with some of their
//    polls.
// 7. A report that rides on a poll also says which of the relays' addresses answer: see ReachLog.
#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "client/chain/progress.h"
#include "client/freshness.h"
#include "client/relays/contact.h"
#include "neighbours/chain.h"
#include "wire/report.h"

namespace tessera::client {

class SelfReport {
 public:
  static constexpr Duration kMemory = 2 * wire::kReportPeriod + 2s;

  SelfReport(Context& context, const Progress& progress, const Freshness& freshness, Instant now);
  SelfReport(const SelfReport&) = delete;

  // A pool's own block counts from when it is submitted.
  void on_block(const ledger::Hash& block, Instant held);
  // That holds too for one that is claimed only later, though it may have come back meanwhile.
  void on_unclaimed(const ledger::Hash& block, Instant now) { unclaimed_.push_back({block, now}); }
  void on_claimed(const ledger::Hash& block);
  void ride(const std::deque<Contact>& contacts, const Contact& contact, transfer::Source& path,
            wire::WaitingRiders& riders, Instant now);
  void review(std::optional<Route> route, std::deque<Contact>& contacts,
              const neighbours::Chain& chain, Instant now);
  // Its silence from now on is no loss.
  void leave(const std::deque<Contact>& contacts, const neighbours::Chain& chain,
             Instant now) const;

 private:
  Duration period() const;
  std::optional<wire::Call> call(const std::deque<Contact>& contacts, Instant now) const;
  // `rtt` is that of the way to the relay.
  wire::Report report(wire::Report::Route route, const wire::Session& session, Duration rtt,
                      Instant now) const;
  wire::Reach reach(const std::deque<Contact>& contacts, Instant now) const;
  void probe(std::deque<Contact>& contacts, Instant now);
  bool send_one_way(wire::Report::Route route, const std::deque<Contact>& contacts,
                    Instant now) const;
  bool send_by_guide(wire::Report::Route route, const std::deque<Contact>& contacts,
                     const neighbours::Chain& chain, Instant now) const;

  Context& context_;
  const Progress& progress_;
  const Freshness& freshness_;
  uint64_t tag_;
  uint32_t leap_ds_;
  Instant started_;
  Instant leaps_at_ = kNever;
  std::vector<std::pair<uint32_t, Instant>> blocks_;  // the oldest first
  boost::circular_buffer<std::pair<ledger::Hash, Instant>> unclaimed_{16};
  std::map<wire::RelayId, Instant> reported_;
  Instant reported_detour_ = kLongAgo;
  Instant probed_;
};

}  // namespace tessera::client

// The one owner of the status that a runner gives, by its listener and by its snapshot alike. That
// is the client's, but only as far as the user has been given what the client has. No I/O.
//
// 1. Bad news counts at once, and waits for no disk.
// 2. `fresh` counts once the user has heard all that came before it, and has the chain up to the
//    tip of that time.
// 3. The user is `stale` while a tip has been on its way to it for kOverdueAfter.
// 4. No status outlasts its proof, even if the client has not run since, as after a pause.
//
// Any thread may use it.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "client/status.h"
#include "ledger/work.h"

namespace tessera::runner {

class UserStatus {
 public:
  // With a review every second, the listener hears of it within the 5 s of P8.
  static constexpr Duration kOverdueAfter = 3500ms;

  struct Change {
    client::Diagnosis diagnosis;
    ledger::Work tip;
    uint64_t serial = 0;

    bool is_fresh() const { return diagnosis.status == client::Status::fresh; }
  };

  // Of the client.
  void on_diagnosis(const client::Diagnosis& diagnosis);
  // Its proof and its detail change between those, which is not told.
  void renew(const client::Diagnosis& diagnosis);
  // If it is not `held`, its block is being fetched again, and the disk is not to blame.
  void on_tip(const ledger::Work& work, bool held, Instant now);
  // `deaf`: nothing is received for now. Pass the result to on_arrival(), where the listener is: if
  // it is `fresh`, behind all that is on its way there.
  std::optional<Change> review(bool deaf, Instant now);

  // These three return what to tell the user. It has heard of a tip with this much work,
  std::optional<client::Diagnosis> on_tip_told(const ledger::Work& work);
  // and has all of a chain with this much.
  std::optional<client::Diagnosis> on_chain_told(const ledger::Work& work);
  std::optional<client::Diagnosis> on_arrival(const Change& change);

  std::optional<client::Diagnosis> at(Instant now) const;
  bool has_told_a_tip() const;
  bool has_told_chain(const ledger::Work& work) const;
  // When the next tip that it has not heard of is overdue, or one that came now would be.
  Instant deadline(Instant now) const;

 private:
  struct Tip {
    ledger::Work work;
    bool held = true;
    Instant due;
  };

  std::optional<client::Diagnosis> judge(bool deaf, Instant now);
  std::optional<client::Diagnosis> release();
  void show(const client::Diagnosis& diagnosis);

  mutable std::mutex mutex_;
  std::optional<client::Diagnosis> clients_;
  client::Diagnosis renewed_;
  std::deque<Tip> recent_tips_;
  ledger::Work tip_;
  ledger::Work overdue_;       // of the last tip that is not recent,
  ledger::Work overdue_held_;  // and of the last of those that was held
  ledger::Work tip_told_;
  ledger::Work chain_told_;
  std::optional<Change> latest_;
  uint64_t arrived_ = 0;  // the serial of a `fresh` that only waits for its chain
  std::optional<client::Diagnosis> shown_;
};

}  // namespace tessera::runner

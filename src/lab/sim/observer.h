// Keeps the history of a simulation and the conditions that were in force, across every crash and
// restart, and has the checker in check/ judge them.
#pragma once

#include "check/history.h"
#include "scenario/plan.h"
#include "sim/disks.h"
#include "sim/wiretap.h"

namespace tessera::sim {

using scenario::kClientDeadline;
using scenario::kMeshDeadline;
using scenario::kStaleDeadline;
inline constexpr Duration kResyncTime = scenario::kRestartGrace;
// Twice what the slowest simulated relay takes to validate one.
inline constexpr Duration kCatchUpPerBlock = 40ms;

// The worst first.
enum class Severity : uint8_t { wrong_answer, undelivered, late, too_many_sends };
inline constexpr std::array kSeverityNames{"a wrong answer", "a block never delivered",
                                           "a missed deadline", "too many sends"};

struct Violation {
  std::string promise;  // "P1" to "P8", "privacy", "amplification", "sends" or "crash"
  Time time{};
  std::string what;
  size_t count = 1;  // of cases like it
  Severity severity = Severity::wrong_answer;
};
std::ostream& operator<<(std::ostream& out, const Violation& violation);

// How often each kind of thing was seen or excused, to show that a run was not empty.
using Tally = std::map<std::string_view, uint64_t>;

class Observer {
 public:
  explicit Observer(World& world) : world_(world) {}

  // Once the world's relays exist.
  void begin();
  // Takes note of the faults in force. Call it after every change of those.
  void review();

  // From the relays.
  void relay_started(const RelayHost& relay);
  void relay_stopped(const RelayHost& relay);
  void disk_harmed(const RelayHost& relay, bool emptied, const ledger::Work& floor);
  void given(const RelayHost& relay, const ledger::Hash& hash);
  void held(const RelayHost& relay, const ledger::Hash& hash);
  void rejected(const RelayHost& relay, const ledger::Hash& hash, std::string_view reason);
  void announced(const RelayHost& relay, const wire::Announcement& announcement);
  void polled(const RelayHost& relay, HostId from) { disks_.on_poll(relay, from); }
  void peer_received(const RelayHost& relay, const Packet& packet);

  // From the clients.
  void client_started(const ClientHost& client);
  void client_stopped(const ClientHost& client, bool keeps_state);
  void neighbours_changed(const ClientHost& client) { log_.update(client, stamp()); }
  void submitted(const ClientHost& client, const Block& block, const client::SubmitOptions& how);
  void submission_ended(const ClientHost& client, const client::SubmitResult& result);
  void client_has(const ClientHost& client, const ledger::Block& block, const ledger::Hash& hash);
  // Its height and work must be those of a block that has been mined.
  void client_gave(const ClientHost& client, const ledger::Entry& entry);
  void client_tip(const ClientHost& client, const ledger::Entry& entry);
  void client_heard(const ClientHost& client, const wire::Announcement& announcement,
                    bool directly);
  void client_took(const ClientHost& client, const wire::Attestation& attestation);
  // It sets the time, and for a client `who`.
  void add(check::Record record);
  void add(check::Record record, const ClientHost& client);
  // The time, or a nanosecond after the last stamp, so that the order within an instant is kept.
  Time stamp();

  // What these hosts sign and seal may be false from now on.
  void expect_lies_from(Hosts hosts);
  // One of them announces a block with real work, and gives it to nobody. No client need be fresh.
  void expect_withheld_tip() { log_.tip_withheld = std::min(log_.tip_withheld, stamp()); }
  bool lies(HostId host) const { return log_.liars.contains(host); }
  // This many blocks will come at once. The deadlines are for one block, and grow to match.
  void expect_backlog(size_t blocks) { backlog_ = kCatchUpPerBlock * static_cast<int64_t>(blocks); }
  // The faults are drawn, and may leave a hidden pool no way to learn that a block is saved.
  void expect_unknowable_saves() { unknowable_saves_ = true; }
  Duration backlog() const { return backlog_; }

  // For what a history cannot show. It stops the run.
  template <class... Args>
  void fail(std::string_view promise, fmt::format_string<Args...> format, Args&&... args) {
    stop_with({std::string(promise), {}, fmt::format(format, std::forward<Args>(args)...)});
  }
  // Judges the run so far. They are in order of time.
  std::vector<Violation> violations();
  std::optional<Violation> violation();

  void count(std::string_view what, uint64_t times = 1) { tally_[what] += times; }
  const check::History& history() const { return history_; }
  const Tally& tally() const { return tally_; }

 private:
  void stop_with(Violation violation);
  void record_new_blocks();

  World& world_;
  ConditionLog log_{world_};
  Disks disks_{world_, *this, log_};
  Wiretap wiretap_{world_, *this};
  check::History history_;
  Time stamped_{};
  size_t blocks_recorded_ = 0;
  PerRelay<bool> heard_peer_{};  // since its start
  std::multimap<const ClientHost*, ledger::Hash> submitting_;
  std::map<const ClientHost*, std::set<std::tuple<ledger::Hash, uint64_t, bool>>> heard_;
  Duration backlog_{};
  bool unknowable_saves_ = false;
  std::optional<Violation> failure_;
  Tally tally_;
};

}  // namespace tessera::sim

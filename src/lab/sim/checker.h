// Checks the promises while a simulation runs: safety as each thing happens (checker.cpp), and
// deadlines in virtual time (deadlines.cpp). It remembers across every crash and restart. The first
// broken promise stops the run. docs/promises.md lists the rules and their conditions.
#pragma once

#include <set>

#include "client/client.h"
#include "sim/liveness.h"
#include "wire/nonce_tree.h"

namespace tessera::sim {

class ClientHost;
class RelayHost;

inline constexpr Duration kMeshDeadline = 2s;
inline constexpr Duration kClientDeadline = 5s;
inline constexpr Duration kStaleDeadline = 5s;
// Twice what the slowest simulated relay takes to validate one.
inline constexpr Duration kCatchUpPerBlock = 40ms;

struct Violation {
  std::string promise;  // "P1" to "P8", or "crash"
  Time time{};
  std::string what;
};
std::ostream& operator<<(std::ostream& out, const Violation& violation);

// How often each kind of thing was checked or excused, to show that a run was not empty.
using Tally = std::map<std::string_view, uint64_t>;

class Checker {
 public:
  explicit Checker(World& world) : world_(world), liveness_(world) {}

  // Once the world's relays exist.
  void begin();
  // Checks what is due, and then takes note of the faults in force. Call it after every change of
  // those, and before anything that a deadline waits for is recorded.
  void review();

  // From the relays.
  void relay_started(const RelayHost& relay);
  void relay_stopped(const RelayHost& relay);
  void found_on_disk(const RelayHost& relay, const ledger::Work& work);
  void disk_harmed(const RelayHost& relay, bool emptied);
  void given(const RelayHost& relay, const ledger::Hash& hash);
  void held(const RelayHost& relay, const ledger::Entry& entry);
  void rejected(const RelayHost& relay, const ledger::Hash& hash, std::string_view reason);
  void announced(const RelayHost& relay, const wire::Announcement& announcement);
  void peer_received(const RelayHost& relay, const Packet& packet);

  // From the clients, before they record it themselves.
  void client_started(const ClientHost& client);
  void client_stopped(const ClientHost& client, bool keeps_state);
  void submitted(const ClientHost& client, const Block& block, const client::SubmitOptions& how);
  void submission_ended(const ClientHost& client, const client::SubmitResult& result);
  void client_has(const ClientHost& client, const ledger::Block& block, const ledger::Entry& entry);
  void client_tip(const ClientHost& client, const ledger::Entry& entry);
  void client_heard(const ClientHost& client, const wire::Announcement& announcement,
                    bool directly);
  void client_took(const ClientHost& client, const wire::Attestation& attestation);

  // What these hosts sign and seal may be false from now on.
  void expect_lies_from(Hosts hosts) { liars_ |= hosts; }

  // This many blocks will come at once. The deadlines are for one block, and grow to match.
  void expect_backlog(size_t blocks) {
    liveness_.catch_up = kCatchUpPerBlock * static_cast<int64_t>(blocks);
  }

  template <class... Args>
  void fail(std::string_view promise, fmt::format_string<Args...> format, Args&&... args) {
    record(promise, fmt::format(format, std::forward<Args>(args)...));
  }
  const std::optional<Violation>& violation() const { return violation_; }
  const Tally& tally() const { return tally_; }
  const Liveness& liveness() const { return liveness_; }

 private:
  struct BlockState {
    Time released = kForever;    // when it was first submitted or given
    Time arrived = -kForever;    // when a submitter last found it at a relay
    PerRelay<bool> held{};       // validated and on disk
    PerRelay<bool> rotten{};     // but damaged since, unknown to the relay
    PerRelay<bool> given{};      // to the slow path that runs now
    PerRelay<Since> source;      // held or given, and so are all its ancestors
    PerRelay<Time> last_held{};  // when a disk that held it was harmed
  };
  struct Seen {
    ledger::Work work;
    Time time{};
  };
  struct RelayState {
    Time started{};
    Time checked_live_since = kForever;
    bool disk_harmed = false;  // and it has not announced its old work again
    bool emptied = false;      // by the last harm, so that it must know
    bool ever_harmed = false;
    bool started_harmed = false;
    bool just_harmed = false;  // and it has not started since
    ledger::Work last_work;
    uint64_t last_seq = 0;
    std::deque<BlockState> blocks_at_start;
    PerRelay<ledger::Work> peer_held_at_start;
    PerRelay<Seen> seen;   // the most that this process has seen each peer announce
    PerRelay<Seen> asked;  // the same, as it was at the first inquiry since that peer's start
  };
  struct ClientState {
    Time started = kForever;
    Time first_tip = kForever;
    ledger::Work told;  // the most, by way of neighbours
    PerRelay<Seen> seen;
    std::vector<std::pair<const Block*, Time>> announced;  // tips above its own, and when
  };
  struct Submission {
    const ClientHost* client = nullptr;
    const Block* block = nullptr;
    Time time{};
    client::SubmitOptions how;
  };

  void record(std::string_view promise, std::string what);
  BlockState& state(const Block& block);
  const std::string& name(const ClientHost& client) const;
  // Null, after failing P5, unless the block is valid.
  const Block* valid_block(const ledger::Hash& hash, std::string_view who, std::string_view did);
  void watch_client_traffic(const Packet& packet);
  void watch_neighbour_traffic(const ClientHost& sender, const Packet& packet);
  void check_served(const Packet& packet);
  ledger::Work fetchable_work(size_t relay, size_t peer) const;
  void check_resynced(const RelayHost& relay, const ledger::Work& work);
  void check_not_less(const RelayHost& relay, const ledger::Work& work);
  std::optional<std::string> reachable_witness(const RelayHost& relay, const ledger::Work& work);

  bool overdue(Time since, Duration allowed) const;
  void update_sources();
  bool in_fork_window(const Block& block) const;
  Time owed_since(const Block& block, size_t relay);
  void check_relays_hold(const Block& block);
  void check_client_holds(const ClientHost& client, const Block& block);
  void check_submission(const Submission& submission);
  void check_saved(const Submission& submission, size_t relay, Time path_since);
  void check_carried(const Submission& submission, Duration uplink);
  void check_advertising(const RelayHost& relay);
  void check_staleness(const ClientHost& client);
  void check_freshness(const ClientHost& client);

  World& world_;
  Liveness liveness_;
  std::deque<BlockState> blocks_;
  PerRelay<RelayState> relays_;
  std::array<ClientState, kMaxHosts> clients_;
  std::vector<Submission> submissions_;
  std::map<uint64_t, ledger::Hash> requests_;  // by token
  std::set<ledger::Hash> pages_;               // of forecasts
  std::map<wire::Nonce, Time> attested_;       // when each root was signed
  Hosts liars_;
  Time last_release_{};
  std::optional<Violation> violation_;
  Tally tally_;
};

}  // namespace tessera::sim

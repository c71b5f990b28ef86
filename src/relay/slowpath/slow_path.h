// A relay's slow path: intake, validation, the mesh, the restart rule and announcing.
//
// It does no I/O and reads no clock. Its host passes in datagrams, then calls advance(), and calls
// advance() again at the instant that this returns. One thread uses it; what blocks is handed to
// the host's workers.
#pragma once

#include <functional>
#include <map>

#include "directory/as_map.h"
#include "fastpath/keyring.h"
#include "fastpath/load.h"
#include "fastpath/order.h"
#include "feed/messages.h"
#include "store/chain.h"
#include "transfer/serve/port.h"
#include "wire/about.h"
#include "wire/channel.h"
#include "wire/mesh_paths.h"

namespace tessera::overview {
class Overview;
}

namespace tessera::slowpath {

class Fronts;

// A block, or one body for it, that the relay has turned down.
struct Refusal {
  ledger::Hash block;
  std::string_view sender;
  std::string_view reason;
  bool costs_nothing = false;  // Anyone can cause it, with no work and no key.
};

// How long an accepted block took, stage by stage.
struct Stages {
  Duration receive{};   // from its offer to its last byte
  Duration wait{};      // for its turn, its parent, the clock, or a validator that was down
  Duration validate{};  // until it was on disk
};

// What came of a write.
struct [[nodiscard]] Written {
  std::string failure;

  bool durable() const { return failure.empty(); }
};

class Host {
 public:
  // Each worker runs its jobs one at a time and in order.
  enum class Worker : uint8_t { validation, archive, precheck };

  virtual ~Host() = default;
  // Runs `work` on the worker, later `done` on the slow path's thread, and then advance(). Neither
  // is called from inside run(), nor after the slow path is destroyed.
  virtual void run(Worker worker, std::function<void()> work,
                   std::function<void(Instant now)> done) = 0;
  // From inside a job: runs `news` as it will run `done`, and before that. A host may leave it out.
  virtual void post(const std::function<void(Instant now)>& /*news*/) {}

  // Milestones, for logs, traces and checkers.
  virtual void on_given(const ledger::Hash& /*block*/, Instant /*last_byte*/) {}
  virtual void on_coded(size_t /*body_bytes*/) {}  // on a worker
  virtual void on_held(const ledger::Entry& /*entry*/) {}
  virtual void on_rejected(const ledger::Hash& /*block*/, std::string_view /*reason*/) {}
  virtual void on_refused(const Refusal& /*refusal*/) {}
  virtual void on_timed(const Stages& /*stages*/) {}
  // Each new edition, before anyone can see it.
  virtual void on_announced(const wire::Announcement& /*announcement*/) {}

  // The floor's record is also kept on another disk, and given back at the next start. A host
  // without such a disk is done at once. Otherwise `done` is called as run()'s is.
  using OnWritten = std::function<void(const Written&)>;
  virtual ByteView floor_copy() const { return {}; }
  virtual void copy_floor(const Bytes& /*record*/, const OnWritten& done) { done({}); }
  // Likewise a block: see mesh/candidate.h.
  virtual ByteView candidate() const { return {}; }
  virtual void keep_candidate(const std::function<Bytes()>& /*record*/, const OnWritten& done) {
    done({"there is no disk for it"});
  }
  // Likewise the peers' announcements, the rejected branches, the peers that it waits for, whether
  // it is owed blocks, the overview, the checkpoint's certificate, the headers below a snapshot and
  // who mined each block, but nothing waits. The certificate is given back in Setup.
  enum class Memo : uint8_t {
    testimony,
    rejected,
    refill,
    laggards,
    owed,
    overview,
    certificate,
    older_headers,
    clients,
    miners
  };
  virtual ByteView kept(Memo /*memo*/) const { return {}; }
  virtual Bytes read_older_headers() const { return {}; }  // on a worker
  virtual void keep(Memo /*memo*/, const Bytes& /*record*/, const OnWritten& /*done*/) {}

  // A peer has given a newer signed roster. It is in force only after a reload() with it.
  virtual void on_roster(const wire::RosterPtr& /*roster*/) {}
};

// What a reload may change.
struct Identity {
  wire::RosterPtr roster;
  wire::RelayId id = 0;
  // Every key that the relay holds. One is the roster's current key for it, and signs.
  std::vector<wire::SecretKey> keys;
  // What each mesh socket sends from. Empty: one socket for each of its addresses on the roster.
  std::vector<wire::MeshSource> mesh_sources;
  std::optional<wire::About> about;
};

// What clients have shown of the relay's earlier announcements before the slow path started.
struct Witnessed {
  Instant since = kNever;
  Bytes highest;  // A signed announcement, or empty.
};

// Everything referred to must outlive the slow path.
struct Setup {
  Identity identity;
  store::Chain& chain;
  Fronts& fronts;
  const fastpath::Keyring& keyring;
  // These three are shared with the front on this machine.
  const fastpath::State& fast;
  const fastpath::Order& order;
  transfer::Port& port;
  wire::Outbox& mesh;  // Path::local indexes its mesh addresses
  Host& host;
  uint64_t seed = 0;           // new at every start
  bool has_validator = false;  // The built-in rules have BIP141 in force from the start.
  Witnessed witnessed;
  Bytes certificate;
  fastpath::Limits limits = fastpath::Limits::of({});
  bool trust_only_holder = false;  // See settings::ValidatorSettings.
};

struct Report {
  struct Peer {
    wire::RelayId id = 0;
    bool heard = false;
    Duration rtt{};
    uint32_t height = 0;
    ledger::Work work;
    std::optional<wire::About> about;  // Release 0.1.0 sends none.
    bool lapsed = false;               // See mesh/lag.h.
  };
  struct Pool {
    std::string name;
    bool ever_heard = false;
    Duration silent_for{};   // At most since this relay has known of it, and has resynced.
    Duration cut_off_for{};  // The same, but what its neighbours carry does not count.
    std::optional<Duration> rtt;
    uint64_t blocks = 0;          // that it was the first to offer as its own
    uint64_t unknown_blocks = 0;  // that it was the first to offer, without knowing their miner
  };
  // Clients by the serial of their roster.
  struct Census {
    std::map<uint32_t, size_t> by_serial;
    size_t other = 0;  // whose edition this relay does not have
    bool complete = true;
  };
  struct Front {
    std::string name;  // The one on this machine has none.
    bool heard = false;
    feed::Vitals vitals;
  };
  using Limit = fastpath::Load::Limit;
  bool advertising = false;
  std::string silent_because;      // while not advertising
  std::string behind_because;      // while it is behind its peers, and so proves no freshness
  std::string held_back_because;   // why valid blocks cannot be accepted now, if they cannot
  std::string incomplete_because;  // from its start until it has all that its peers hold
  ledger::Hash tip;
  uint32_t height = 0;
  ledger::Work work;
  Duration tip_age{};  // since the tip last moved, or since the start
  std::vector<Peer> peers;
  std::vector<Pool> pools;
  std::vector<Front> fronts;
  Census census;
  size_t node_subscribers = 0;
  size_t pool_subscribers = 0;
  // Those of them whose subscriptions come through neighbours, as on a one-way path.
  size_t carried_nodes = 0;
  size_t carried_pools = 0;
  size_t seniors = 0;
  bool crowded = false;
  std::vector<Limit> limits;
  size_t listed_servers = 0;
  double turned_away_percent = 0;  // by those, so that their budgets last
  size_t mempool_transactions = 0;
  size_t quarantined_blocks = 0;
  size_t unjudged_blocks = 0;  // of those: side blocks that the external validator would not judge
  std::map<std::string_view, uint64_t> events;  // counts by name
  std::map<std::string_view, uint64_t> drops;   // datagrams, by reason
};

class SlowPath {
 public:
  SlowPath(Setup setup, Instant now);
  ~SlowPath();

  // Takes what their lines have brought.
  void receive_from_fronts(Instant now);
  // `arrived` should be the kernel's time of arrival, on the monotonic clock.
  void receive_from_peer(const wire::Path& path, ByteView datagram, Instant arrived);
  Instant advance(Instant now, WallTime wall);

  // The keyring must already hold the new roster.
  void reload(Identity identity, Instant now);
  // Null: there is none.
  void set_as_map(std::shared_ptr<const directory::AsMap> map);
  Report report(Instant now) const;
  // Of the whole network.
  overview::Overview& overview() const;
  // Memo::clients, for a host that is about to end.
  Bytes clients_record(Instant now) const;
  std::optional<ledger::Height> height_on_best_chain(const ledger::Hash& block) const;
  // Of that peer's best chain, the highest block that is held. The tip, if that chain is unknown.
  ledger::Hash last_held_of(wire::RelayId peer) const;
  // On the chain of the best header, whether held or not.
  std::optional<ledger::Hash> header_at(ledger::Height height) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::slowpath

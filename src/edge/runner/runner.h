// A client of the relays on real sockets and a real disk: the library's front door.
//
// run() receives on the calling thread. The disk and the listener have a thread each, so neither
// delays a datagram. Only when they fall kMaxBacklogBytes behind does receiving wait for them:
// nothing is skipped, and memory stays bounded.
#pragma once

#include <filesystem>
#include <functional>

#include "client/client.h"
#include "client/risk.h"
#include "runner/stray_headers.h"
#include "runner/troubles.h"
#include "tcp/options.h"
#include "transfer/mempool.h"

namespace tessera::runner {

inline constexpr size_t kMaxBacklogBytes = size_t{256} << 20;
// What a submitter with many blocks should keep under way in one lane. A relay judges a branch that
// forks far below its tip only when it has seen enough of it, so the count is generous.
inline constexpr size_t kMaxLaneBlocks = 512;
// A withheld block (Listener::on_withheld) waits for later ones, so this many of those do not
// count. A relay's quarantine has room for both together.
inline constexpr size_t kMaxWithheldBlocks = 3072;
inline constexpr size_t kMaxLaneBytes = size_t{256} << 20;

// A record of the user's own in the state directory, which turns the settled chain into what the
// user is given. It hears on_block (with no bytes), on_settled, on_root, on_unavailable and the
// client's own on_diagnosis on the disk's thread, once the blocks are in their files. So its writes
// hold up no status.
class Keeper : public client::Listener {
 public:
  struct Kept {
    std::function<void()> tell;  // It is called where the listener is.
    // The user then has all of a chain with this much work. It is not fresh without its tip's.
    ledger::Work work;
  };

  // First of all, once the directory is this process's. Returns Options::from. `first` is the tip
  // of earlier runs less Options::history, or else where they were to begin. `stored` are their
  // headers, or null.
  virtual std::optional<ledger::Height> open(std::optional<ledger::Height> first,
                                             const ledger::HeaderTree* stored) = 0;
  // On the disk's thread, after each batch of writes.
  virtual Kept commit() = 0;
};

// A second listener, for a part of the program that only passes news on. It hears on_block,
// on_unavailable, on_gap, on_tip_announced, on_diagnosis, on_risk, on_route, on_roster,
// on_announcement and on_neighbours just before the listener does, and on_tip once no restart can
// tell of less work. It must not block, or keep an entry.
class Observer : public client::Listener {
 public:
  virtual void on_trouble(const Trouble& /*trouble*/) {}
};

struct Options {
  wire::RosterPtr roster;
  // Gives it anew, for reread_roster(). If it throws, that is logged, and the roster stays.
  std::function<wire::RosterPtr()> read_roster;
  std::optional<wire::SecretKey> pool_key;
  // Local addresses. Default: a wildcard of each family that the host has.
  // The host must have one of them at the start. The others are used when it gets them.
  std::vector<wire::Endpoint> bind;
  // Where headers, the tip and tickets are kept across restarts. Empty: nowhere.
  std::filesystem::path state;
  // For a client with no `state`: those of another on the same host, for its one-way paths.
  std::vector<client::Memory::Relay> tickets;
  // Where each block is written, as HASH.raw. Empty: nowhere.
  std::filesystem::path blocks;
  // False: it only submits.
  bool follow = true;
  // On a first start, this many blocks below the tip are fetched as well.
  uint32_t history = 0;
  // False: a later start, too, skips to the tip, instead of fetching all that was missed. See
  // also client::Options.
  bool catch_up = true;
  // Asks the relays for Snapshot::lowest_block.
  bool watch_lowest_block = false;
  // As in client::Options. If it is set, root() is valid only until the first on_root.
  ledger::Height kept_heights = 0;
  size_t mempool_bytes = transfer::Mempool::kDefaultBytes;
  // If set, a failure to write to `state` does not end the run: the write is tried again every
  // second, and a restart meanwhile may report less work. It is called on the disk's thread, with
  // the cause, and with nothing once a write has succeeded again.
  std::function<void(std::string_view cause)> on_state_error;
  // When one begins, and when it ends. It is called where the listener is.
  std::function<void(const Trouble&)> on_trouble;

  // A UDP port on which to serve other clients, and the cap on what leaves it. Not for a pool.
  std::optional<wire::Endpoint> serve;
  double serve_mbit = client::Serving{}.mbit;
  std::optional<uint16_t> serve_outside_port;  // as in client::Serving
  double serve_gb_per_day = client::Serving{}.gb_per_day;
  // Serving ports to use besides those that the relays list.
  std::vector<wire::Endpoint> neighbours;
  // It sends to nobody but the roster's relays and `neighbours`.
  bool relays_only = false;
  // Other clients see only one of its addresses, as they do of any pool.
  bool one_address = false;
  bool forecasts = true;
  // For a listener that queues what it hears. While this is false, `state` does not count blocks as
  // delivered, so a restart brings them again. It is called where the listener is.
  std::function<bool()> listener_is_done;
  // Further local addresses, each on a line of its own, at which the client is a plain node that
  // nobody can link to the others: see client::JoinedClient. No address may then be a wildcard.
  std::vector<wire::Endpoint> hidden_bind;
  // Those of another client on this host, whose lines this one keeps off: see net::HiddenLines.
  std::vector<wire::Endpoint> hidden_by_another;
  tcp::Options tcp;
  // Every block of the best chain from this height up is delivered, whatever earlier runs have had.
  std::optional<ledger::Height> from;
  std::string site;  // as in client::Options
  // Only with Delivery::after_disk. It must outlive the runner.
  Keeper* keeper = nullptr;
  // Only with Delivery::at_once: it follows each on_tip, once no restart can tell of less work. The
  // entry is valid only during the call, and may not be linked to its ancestors.
  std::function<void(const ledger::Entry&)> on_tip_stored;
  client::Risk::Limits risk;
  // For a listener that writes what it hears to a file, which this is to sync. It is called on the
  // disk's thread, after `listener_is_done` and before `state` counts the blocks as delivered.
  std::function<void()> sync_listener;
};

// Every datagram of every socket, with its IP and UDP headers.
struct Traffic {
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

struct Snapshot {
  std::optional<client::Status> status;
  std::vector<client::RelayView> relays;
  client::Counters counters;
  size_t mempool_transactions = 0;
  std::vector<client::NeighbourView> neighbours;
  std::optional<client::ServingView> serving;
  std::optional<uint32_t> hops;
  // The lowest height from which a relay has every block. Only with Options::watch_lowest_block.
  std::optional<ledger::Height> lowest_block;
  std::optional<client::Diagnosis> diagnosis;  // the status, with its reason
  std::optional<client::Route> route;
  std::vector<Trouble> troubles;
  Traffic traffic;
  ledger::Hash tip;
  ledger::Height height = 0;
  uint32_t roster_serial = 0;  // 0: it is not signed.
  struct Hidden {
    wire::Endpoint address{};
    std::optional<client::Route> route;  // from that address
    uint64_t blocks_sent = 0;            // Any may have exposed it.
    uint64_t blocks_brought = 0;         // before any other address did
    size_t neighbours = 0;
    std::vector<client::RelayView> relays;
  };
  std::vector<Hidden> hidden;
  ledger::Work work;  // of the tip
  std::vector<tcp::TunnelView> tunnels;
  std::optional<wire::HostPort> proxy;
  std::optional<size_t> tcp_clients;  // if it serves by TCP
  // What to do if nothing answers at all. Otherwise empty.
  std::string_view hint;
  std::optional<client::Risk> risk;  // Nothing in the first moments.
};

// Every member but run() may be called from any thread, from the listener too, and before run().
class Runner {
 public:
  enum class Delivery : uint8_t {
    // A block is in its file before on_block, and a tip is on disk before on_tip, so a restart
    // never reports less work. Other events overtake these. The status is `stale` while a tip waits
    // for long. The listener may block.
    after_disk,
    // On the receiving thread, ahead of a slow disk: see Options::on_tip_stored. The listener must
    // not block.
    at_once,
  };
  using SubmitHandler = std::function<void(const client::SubmitResult&)>;

  // Opens the sockets and the directories, or throws with the cause. The listener's first on_tip is
  // the tip of the last run, if there is one; but not with `at_once` and without Options::catch_up.
  // Entries stay valid, with their ancestors, as long as the runner, unless Options::kept_heights
  // is set.
  Runner(Options options, client::Listener& listener, Delivery delivery = Delivery::after_disk);
  ~Runner();

  // Only before run(), which it must outlast.
  void set_observer(Observer& observer);
  // Returns after stop(), when all is on disk and delivered. Throws what the listener throws, and
  // if the disk fails. Call it once.
  void run();
  // Also safe in a signal handler.
  void stop() noexcept;
  bool is_stopping() const;
  // Likewise. It needs Options::read_roster.
  void reread_roster() noexcept;

  // Blocks of one lane start in order, each once a relay has the one before, or right behind it if
  // that is its parent; lanes do not wait for each other. The timeout counts from the block's turn.
  // `done` is called where the listener is. A block that is under way already goes on with its
  // earlier options, unless this call `takes_over`.
  void submit(ledger::BlockPtr block, SubmitHandler done, client::SubmitOptions options = {},
              uint64_t lane = 0, bool takes_over = false);
  // Ends the submission of a block that is under way, as timed out.
  void withdraw(const ledger::Hash& block);
  // Whether a block is the pool's after all, whatever SubmitOptions::foreign said. The next
  // submit() that is not foreign claims it again.
  void claim(const ledger::Hash& block, bool is_pools);
  // See Client::mine_on().
  void mine_on(const ledger::Hash& block);
  // Known transactions need not be fetched with their block. When the mempool is full, the `source`
  // that gave most loses its oldest.
  void add_transactions(std::vector<ledger::TxPtr> transactions, uint64_t source = 0);
  // Gives transactions to the relays before their block. Needs a pool's key.
  void send_ahead(std::vector<ledger::TxPtr> transactions,
                  client::Audience audience = client::Audience::relays);
  // Has on_block called, again if need be, for an ancestor of a block that was reported.
  // If the client does not know its header, or forgets it meanwhile, `if_unknown` is called
  // instead, where the listener is.
  void fetch(const ledger::Hash& block, std::function<void()> if_unknown = {});
  // Reads all the headers below the root that the relays have. on_root follows, if they have any.
  void reach_back();
  // Calls `look` on the receiving thread, which it must not hold up.
  void look_at_headers(std::function<void(const ledger::HeaderTree&)> look);
  // Likewise, with where the block meets them. If that is not known, it reaches back.
  void locate(const ledger::Hash& block,
              std::function<void(const ledger::HeaderTree&, const Whereabouts&)> look);
  // What the runner's host finds wrong now, to be told like its own troubles.
  void set_troubles(std::vector<Trouble> troubles);

  // At most a second old, and never older than a block, stored tip, status, route or roster that
  // the listener has heard. Its status is `stale` once the proof has run out, also after a pause.
  Snapshot snapshot() const;
  // Where the headers begin at the start. The listener's on_root tells of any change.
  const ledger::Entry& root() const;
  // The last tip whose header `state` had at the start, or null. It owns its ancestors. Only before
  // run().
  std::shared_ptr<const ledger::Entry> stored_tip() const;
  // Only from inside the listener, and only with Delivery::at_once.
  const ledger::HeaderTree& headers() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Where Options::blocks has a block.
std::filesystem::path block_file(const std::filesystem::path& directory, const ledger::Hash& block);

}  // namespace tessera::runner
